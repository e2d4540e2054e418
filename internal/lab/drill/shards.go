package drill

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const never = time.Duration(math.MaxInt64)

// tenure is what is known of one epoch of one shard, from the nodes' statuses
// and from the records that clients got.
type tenure struct {
	epoch uint64
	owner history.Sites // Empty if no status showed it.

	seen          time.Duration // The first sign of it, from either source.
	firstAccepted time.Duration // The first answer that it had accepted a bet.
	firstDue      time.Duration // The earliest bet that it decided.
	lastDecided   time.Duration // By the owner's clock, which in a drill is this machine's.
}

// shardLife is a shard's tenures, oldest first.
type shardLife []tenure

func lifeOf(reigns []reign) (life shardLife) {
	for _, r := range reigns {
		t := life.in(r.epoch)
		t.owner, t.seen = history.SiteOf(r.owner), r.seen
	}
	return life
}

// in returns the tenure of an epoch, adding it if it is new.
func (life *shardLife) in(epoch uint64) *tenure {
	i, found := slices.BinarySearchFunc(*life, epoch, func(t tenure, epoch uint64) int { return cmp.Compare(t.epoch, epoch) })
	if !found {
		*life = slices.Insert(*life, i, tenure{epoch: epoch, seen: never, firstAccepted: never, firstDue: never})
	}
	return &(*life)[i]
}

// note learns from the answer to a bet, in a history that began at start.
func (life *shardLife) note(e *history.Entry, start time.Time) {
	t := life.in(e.Record.Epoch)
	t.seen, t.firstDue = min(t.seen, e.Answered), min(t.firstDue, e.Due)
	if e.Record.Outcome == history.Accepted {
		t.firstAccepted = min(t.firstAccepted, e.Answered)
	}
	t.lastDecided = max(t.lastDecided, time.UnixMicro(e.Record.DecidedAt).Sub(start))
}

// around returns the tenure in force at a moment, and those that followed.
func (life shardLife) around(at time.Duration) (current tenure, later shardLife) {
	if len(life) == 0 {
		return tenure{}, nil
	}
	i := slices.IndexFunc(life, func(t tenure) bool { return t.seen > at })
	if i < 0 {
		i = len(life)
	}
	i = max(i, 1) // The first tenure that is known is never a move.
	return life[i-1], life[i:]
}

// movedBy reports whether the shard's epoch changed in a fault's aftermath. A
// takeover that took longer than that counts too, if bets due in it had to wait.
func (life shardLife) movedBy(f history.Fault) bool {
	_, later := life.around(f.Began)
	return slices.ContainsFunc(later, func(t tenure) bool { return min(t.seen, t.firstDue) < f.Began+aftermath })
}

// resumed returns when a shard that moved after a fault next accepted a bet.
// It returns false if the move was the doing of the rig's next action: the old
// owner lived through this fault, and the new one appeared only after that action.
func (life shardLife) resumed(f history.Fault, nextAction time.Duration) (time.Duration, bool) {
	old, later := life.around(f.Began)
	if old.lastDecided > f.InForce && later[0].seen > nextAction {
		return 0, false
	}
	first := slices.MinFunc(later, func(a, b tenure) int { return cmp.Compare(a.firstAccepted, b.firstAccepted) })
	if first.firstAccepted == never {
		return later[0].seen, true // Nobody bet on it again, so its grant is all there is to go by.
	}
	// In a sparse trace the next bet may come long after the grant. That time is not the cluster's.
	idle := max(first.firstDue-later[0].seen, 0)
	return first.firstAccepted - idle, true
}

// handovers counts the changes of epoch up to a moment.
func handovers(lives map[topology.ShardID]*shardLife, to time.Duration) (n int) {
	for _, life := range lives {
		_, later := life.around(0)
		for _, t := range later {
			if t.seen <= to {
				n++
			}
		}
	}
	return n
}
