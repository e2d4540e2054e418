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
	settle time.Duration
	owner  topology.NodeID
	losses map[topology.NodeID]loss

	firstWasWell bool           // See watchFirstChoice.
	returnedIn   topology.Epoch // This replica ended that epoch by giving the shard back, so its grant is old news.
}

// loss is what is remembered of a node that once lost the shard to one that placement likes less.
type loss struct {
	displaced      bool          // It has yet to get the shard back.
	dueAt          lease.Instant // No wait for it ends before then.
	probationUntil lease.Instant // Another loss before then is a failed return,
	early          bool          // unless it got the shard before that was due.
	failures       int
}

// maxDoublings bounds the wait. The longest is also how long a return is on probation.
const maxDoublings = 4

func newHomecoming(settle time.Duration) homecoming {
	return homecoming{settle: settle, losses: map[topology.NodeID]loss{}}
}

// observe takes the owner that the newest grant names, and placement's order of preference.
func (h *homecoming) observe(owner topology.NodeID, rank []topology.NodeID, now lease.Instant) {
	previous := h.owner
	if owner == previous {
		return
	}
	h.owner = owner
	if l := h.losses[owner]; l.displaced {
		h.losses[owner] = loss{probationUntil: now.Add(h.settle << maxDoublings), early: now < l.dueAt, failures: l.failures}
	}
	if i := slices.Index(rank, previous); i < 0 || slices.Contains(rank[:i], owner) {
		return // That was placement's own wish.
	}
	failures := 0
	if l := h.losses[previous]; now < l.probationUntil {
		failures = l.failures
		if !l.early {
			failures = min(failures+1, maxDoublings)
		}
	}
	h.losses[previous] = loss{displaced: true, dueAt: now.Add(h.settle << failures), failures: failures}
}

// watchFirstChoice is for a replica that has restarted since placement's first choice lost the shard, and so has forgotten its failed
// returns. If it sees that node turn slow anew, it assumes one. Otherwise it would make those returns again, only to count them.
func (h *homecoming) watchFirstChoice(first topology.NodeID, node *peers.Facts) {
	turnedSlow := h.firstWasWell && node.Slow != peers.Well
	h.firstWasWell = node.Alive && node.Slow == peers.Well
	if !turnedSlow || h.owner == 0 || h.owner == first {
		return
	}
	if _, remembered := h.losses[first]; !remembered {
		h.losses[first] = loss{failures: 1}
	}
}

func (h *homecoming) displaced(node topology.NodeID) bool { return h.losses[node].displaced }

// recall is for a node that an operator wants to own the shard. Its failed returns still count.
func (h *homecoming) recall(node topology.NodeID) {
	if l := h.losses[node]; l.displaced {
		l.displaced = false
		h.losses[node] = l
	}
}

// wait returns how long a node must have been well before it gets the shard.
func (h *homecoming) wait(node topology.NodeID) time.Duration {
	return h.settle << h.losses[node].failures
}
