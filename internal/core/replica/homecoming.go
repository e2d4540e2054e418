package replica

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
)

// homecoming is the back-off for a shard's return to a node that placement prefers. A return fails
// if that node soon loses the shard again, for whatever reason. Only that doubles the wait: a node
// that is unwell again and again while it owns nothing has cost no bettor anything. Nor is it a return if
// the node gets the shard before its wait is over, because another owner failed. No wait prevents that.
//
// Every replica keeps count from the grants that it sees, since any of them may be the next owner.
type homecoming struct {
	schedule lease.Schedule
	owner    topology.NodeID
	losses   map[topology.NodeID]*loss

	firstWasWell bool           // See watchFirstChoice.
	returnedIn   topology.Epoch // This replica ended that epoch by giving the shard back, so its grant is old news.
}

// loss is what is remembered of a node that once lost the shard to one that placement likes less.
type loss struct {
	lease.BackOff      // Its rest is the wait before a return. A loss within its Memory of a return is a failed one,
	early         bool // unless it got the shard before that rest was over.
	displaced     bool // It has yet to get the shard back.
}

func newHomecoming(settle time.Duration) homecoming {
	const doublings = 4
	return homecoming{schedule: lease.Schedule{First: settle, Doublings: doublings, Memory: settle << doublings}, losses: map[topology.NodeID]*loss{}}
}

func (h *homecoming) of(node topology.NodeID) *loss {
	if h.losses[node] == nil {
		h.losses[node] = &loss{BackOff: lease.BackOff{Schedule: h.schedule}}
	}
	return h.losses[node]
}

// observe takes the owner that the newest grant names, and placement's order of preference.
func (h *homecoming) observe(owner topology.NodeID, rank []topology.NodeID, now lease.Instant) {
	previous := h.owner
	if owner == previous {
		return
	}
	h.owner = owner
	if l := h.of(owner); l.displaced {
		l.displaced, l.early = false, l.Resting(now)
		l.Warn(now)
	}
	if i := slices.Index(rank, previous); i < 0 || slices.Contains(rank[:i], owner) {
		return // That was placement's own wish.
	}
	l := h.of(previous)
	if l.early && l.Recent(now) {
		l.RestAgain(now)
	} else {
		l.Fail(now)
	}
	l.displaced, l.early = true, false
}

// watchFirstChoice is for a replica that has restarted since placement's first choice lost the shard, and so has forgotten its failed
// returns. If it sees that node turn slow anew, it assumes one. Otherwise it would make those returns again, only to count them.
func (h *homecoming) watchFirstChoice(first topology.NodeID, node *peers.Facts, now lease.Instant) {
	turnedSlow := h.firstWasWell && node.Slow != peers.Well
	h.firstWasWell = node.Alive && node.Slow == peers.Well
	if !turnedSlow || h.owner == 0 || h.owner == first {
		return
	}
	if l := h.of(first); l.Setbacks() == 0 {
		l.Fail(now) // The loss,
		l.Fail(now) // and the return.
	}
}

func (h *homecoming) displaced(node topology.NodeID) bool { return h.of(node).displaced }

// recall is for a node that an operator wants to own the shard. Its failed returns still count.
func (h *homecoming) recall(node topology.NodeID) { h.of(node).displaced = false }

// wait returns how long a node must have been well before it gets the shard.
func (h *homecoming) wait(node topology.NodeID) time.Duration {
	return max(h.schedule.First, h.of(node).Rest())
}
