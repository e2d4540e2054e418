package shard

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// Raft sends a follower all that it lacks, up to megabytes. On a congested path that is a queue
// of many seconds, which the node's other shards and every later epoch must wait out.
//
// So such a follower is sent one append at a time, of a size that it acknowledges in good time.
// The backlog stays in the log, where it holds nothing up. To Raft this is only a lossy link.

// throttle is the flow control for one follower. Its instants are of Time.Awake.
type throttle struct {
	on      bool
	window  int           // Bytes for the next append, besides its first entry.
	size    int           // What the append that is in flight stands for.
	sentAt  lease.Instant // When that left. Zero if it is not being timed.
	movedAt lease.Instant // When an entry was last sent.
	unsent  bool          // Raft believes that it has sent entries that were dropped.
}

// acknowledged scales the window so that an append takes throttledTrip, as FAST TCP does. The first entry
// comes on top, so shards that share a path tend to equal shares. Without a queue, the window doubles at least.
func (th *throttle) acknowledged(congested bool, now lease.Instant) {
	if th.sentAt == 0 {
		return
	}
	took := max(now.Since(th.sentAt), time.Millisecond)
	th.sentAt = 0
	th.window = int(int64(th.size) * int64(throttledTrip) / int64(took))
	// A small append says little: it may have passed in a burst, or held no bets at all.
	th.window = min(th.window, 3*th.size)
	if !congested {
		th.window = max(th.window, 2*th.size)
	}
}

// fit returns as many of the entries as the window has room for, and starts to time them.
//
// Old entries come one read at a time, which may be less than the log grows by in a round trip. So with a backlog
// and a clear path, an append stands for the whole window. Otherwise that would never grow, nor the throttle end.
func (th *throttle) fit(entries []Entry, wholeWindow bool, now lease.Instant) []Entry {
	count, room := 1, th.window
	for count < len(entries) && len(entries[count].Data) <= room {
		room -= len(entries[count].Data)
		count++
	}
	th.size = len(entries[0].Data) + th.window
	if count == len(entries) && !wholeWindow { // The rest of the window has not been tried.
		th.size -= room
	}
	th.sentAt = now
	th.movedAt = now
	return entries[:count]
}

// transmit sends an append, or as much of it as the follower's throttle allows.
// The caller must then call rewindThrottled.
func (f *followers) transmit(p *progress, a *Append) {
	a.Landmarks = f.landmarksFor(p)
	if len(a.Entries) == 0 {
		f.out.send(p.node, a)
		return
	}
	th, congested := &p.throttle, f.group.node(p.node).Congested
	if th.on || congested {
		th.on = true
		th.unsent = true
		if p.match < p.sent {
			return
		}
		backlog := a.Entries[len(a.Entries)-1].Index < f.log.last
		a.Entries = th.fit(a.Entries, backlog && !congested, f.now.Awake)
		a.Bulk = false // The view sees queues only on Live.
		// A backlog must go too, or it would congest the path again at once.
		if caughtUp := a.Entries[len(a.Entries)-1].Index == f.log.last; !congested && (caughtUp || th.window >= maxAppendBytes) {
			*th = throttle{unsent: true}
		}
	}
	p.sent = a.Prev.Index + uint64(len(a.Entries))
	f.out.send(p.node, a)
}

// rewindThrottled has Raft forget the appends that transmit left unsent.
func (f *followers) rewindThrottled() {
	for _, p := range f.all() {
		if p.throttle.unsent {
			p.throttle.unsent = false
			f.raft.rewind(p.node)
		}
	}
}

// batchBytes returns the size at which to seal a batch. A throttle cannot split an entry, so while
// bets depend on a congested path, a crowd that has been waiting must not all go into one.
func (f *followers) batchBytes() int {
	open := func(n topology.NodeID) bool { return f.group.node(n).InTouch && !f.group.node(n).Congested }
	if !f.trickling(0) || f.group.members.Majority(open) {
		return maxBatchBytes
	}
	return min(1+2*f.log.meanEntryBytes(), maxBatchBytes)
}

// trickling reports whether some voter's entries are queued on their way, or have lately been let through.
func (f *followers) trickling(lately time.Duration) bool {
	return slices.ContainsFunc(f.group.members.Voters, func(n topology.NodeID) bool {
		th := &f.of(n).throttle
		return f.group.node(n).Congested || th.on && f.now.Awake.Since(th.movedAt) < lately
	})
}

// sentToMajority reports whether no throttle is holding back an entry that a majority needs.
func (f *followers) sentToMajority() bool {
	return f.group.members.Majority(func(n topology.NodeID) bool {
		p := f.of(n)
		return p == f.own || f.group.answering(p.peer) && (!p.throttle.on || p.sent == f.log.last)
	})
}
