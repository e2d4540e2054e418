package shard

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// saver tracks a replica's writes in progress, and the messages that must wait for them.
// Its times are those of Time.Awake.
type saver struct {
	stateChanged bool // The next write must include the state, before the held messages leave.
	stateAt      lease.Instant
	held         []Message // Messages that wait for the next write.
	pending      fifo.Queue[pendingWrite]

	synced   uint64 // Counts the writes that the disk has confirmed in this boot.
	syncedAt lease.Instant
	took     time.Duration // How long the last of them took.
}

// pendingWrite is a write that the disk has not confirmed.
type pendingWrite struct {
	last  uint64 // The log will be synced up to here.
	since lease.Instant
	held  []Message
}

// nextWrite returns the value that synced will have once the next write is durable.
func (sv *saver) nextWrite() uint64 { return sv.synced + uint64(sv.pending.Len()) + 1 }

// began notes a write, after which the log will be synced up to last.
func (sv *saver) began(last uint64, now lease.Instant) {
	sv.pending.Push(pendingWrite{last: last, since: now})
}

// unheld makes the held messages wait for the newest write. If none is in progress, it returns them.
func (sv *saver) unheld() []Message {
	held := sv.held
	sv.held = nil
	if sv.pending.Len() == 0 {
		return held
	}
	if newest := sv.pending.At(sv.pending.Len() - 1); newest.held == nil {
		newest.held = held
	} else {
		newest.held = append(newest.held, held...)
	}
	return nil
}

// ended returns the oldest write, which is now durable.
func (sv *saver) ended(now lease.Instant) pendingWrite {
	w := sv.pending.Pop()
	sv.synced, sv.syncedAt, sv.took = sv.synced+1, now, now.Since(w.since)
	return w
}

// unsync is called when the entries after last are dropped. The writes in progress hold the
// old entries, and must not mark the new ones at those indexes as synced.
func (sv *saver) unsync(last uint64) {
	for i := range sv.pending.Len() {
		w := sv.pending.At(i)
		w.last = min(w.last, last)
	}
}

// stuckFor returns how long the disk has had work and finished none. A disk that is slow,
// but finishing writes, is not stuck however long its queue.
func (sv *saver) stuckFor(now lease.Instant) time.Duration {
	if sv.pending.Len() == 0 {
		return 0
	}
	return now.Since(max(sv.pending.At(0).since, sv.syncedAt))
}

// syncTime returns what a write can be expected to take.
func (sv *saver) syncTime(now lease.Instant) time.Duration { return max(sv.took, sv.stuckFor(now)) }
