package feed

import (
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/node"
)

// idleAfter is how long a node's logs must have stood still, before it counts as idle.
const idleAfter = time.Second

// lull tells when a node has no bets that its readers could hold up, as in a migration or after a restore.
// The first status that shows a new entry ends that, which takes a tenth of a second.
type lull struct {
	idle atomic.Bool

	// Only note touches these.
	seen    *node.Status
	entries uint64 // The sum of the replicas' horizons.
	movedAt time.Time
}

// note takes the node's status after each turn. An idle node still takes a turn for each tick.
func (l *lull) note(status *node.Status, now func() time.Time) {
	if status == l.seen {
		return
	}
	var entries uint64
	for i := range status.Replicas {
		entries += status.Replicas[i].Horizon.Index
	}
	if l.seen == nil || entries != l.entries {
		l.movedAt = now()
	}
	l.seen, l.entries = status, entries
	l.idle.Store(len(status.Replicas) > 0 && now().Sub(l.movedAt) >= idleAfter)
}
