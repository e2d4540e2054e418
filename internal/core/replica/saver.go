package replica

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// saver hands the disk what has changed, and holds the messages that must wait for that.
// Its times are those of Time.Awake.
type saver struct {
	*env
	log *replicaLog

	exhausted    bool // The disk has no room for entries. See SetExhausted.
	stateChanged bool // The next write must include the state, before the held messages leave.
	stateAt      lease.Instant
	savedCommit  uint64            // The commit index in the last state that this boot has written.
	held         []message.Message // Messages that wait for the next write.
	pending      fifo.Queue[pendingWrite]

	synced   uint64 // Counts the writes that the disk has confirmed in this boot.
	syncedAt lease.Instant
}

// pendingWrite is a write that the disk has not confirmed.
type pendingWrite struct {
	last  uint64 // The log will be synced up to here.
	since lease.Instant
	held  []message.Message
}

// sendWhenSynced sends a message once everything that the replica now holds is fsynced. If an
// acknowledgement left earlier, a power cut could lose a bet that had been answered. If a vote
// or a request for votes did, the replica could forget it, and vote or stand twice in one
// epoch.
func (sv *saver) sendWhenSynced(to topology.NodeID, body message.Body) {
	sv.held = append(sv.held, sv.out.message(to, body))
}

// changeState says that the state must be on disk before any message that is now held may leave.
func (sv *saver) changeState() { sv.stateChanged = true }

func (sv *saver) setExhausted(exhausted bool) { sv.exhausted = exhausted }

// save hands the disk whatever has changed, and returns the held messages that need no write.
func (sv *saver) save(current func() shardlog.State) []message.Message {
	now := sv.now.Awake
	w, changed := sv.log.takeWrite()
	dropsEntries := w.Reset || w.Base.Index > 0
	checkpointDue := changed && now.Since(sv.stateAt) >= checkpointEvery
	if sv.stateChanged || dropsEntries || checkpointDue {
		st := current()
		w.State, changed = st.Encode(), true
		sv.stateChanged, sv.stateAt, sv.savedCommit = false, now, st.Committed.Index
	}
	if changed {
		w.Shard = sv.cfg.Shard
		sv.out.Writes = append(sv.out.Writes, w)
		sv.began(sv.log.last, now)
	}
	return sv.unheld()
}

// hasWork reports whether save has anything to do.
func (sv *saver) hasWork() bool {
	return len(sv.held) > 0 || sv.stateChanged || sv.log.written < sv.log.last
}

// nextWrite returns the value that synced will have once the next write is durable.
func (sv *saver) nextWrite() uint64 { return sv.synced + uint64(sv.pending.Len()) + 1 }

// began notes a write, after which the log will be synced up to last.
func (sv *saver) began(last uint64, now lease.Instant) {
	sv.pending.Push(pendingWrite{last: last, since: now})
}

// unheld makes the held messages wait for the newest write. If none is in progress, it returns them.
func (sv *saver) unheld() []message.Message {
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

// onSynced notes that the oldest write is durable, and returns the messages that waited for it.
func (sv *saver) onSynced() []message.Message {
	w := sv.pending.Pop()
	sv.synced++
	sv.syncedAt = sv.now.Awake
	sv.log.markSynced(w.last)
	return w.held
}

// unsync is called when the entries after last are dropped. The writes in progress hold the
// old entries, and must not mark the new ones at those indexes as synced.
func (sv *saver) unsync(last uint64) {
	for i := range sv.pending.Len() {
		w := sv.pending.At(i)
		w.last = min(w.last, last)
	}
}

// holdsVote reports whether a vote is waiting for a write.
func (sv *saver) holdsVote() bool {
	isVote := func(m message.Message) bool {
		_, ok := m.Body.(*message.Vote)
		return ok
	}
	for i := range sv.pending.Len() {
		if slices.ContainsFunc(sv.pending.At(i).held, isVote) {
			return true
		}
	}
	return false
}

// stuckFor returns how long the disk has had work and finished none. A disk that is slow,
// but finishing writes, is not stuck however long its queue.
func (sv *saver) stuckFor(now lease.Instant) time.Duration {
	if sv.pending.Len() == 0 {
		return 0
	}
	return now.Since(max(sv.pending.At(0).since, sv.syncedAt))
}

// idleFor returns how long the disk has had nothing to do for this replica.
func (sv *saver) idleFor(now lease.Instant) time.Duration {
	if sv.pending.Len() > 0 {
		return 0
	}
	return now.Since(sv.syncedAt)
}
