package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// newLoneRelease is the part alone, with ten entries synced and eight committed.
func newLoneRelease() *release {
	return &release{log: &replicaLog{last: 10, written: 10, synced: 10}, raft: &replicator{committed: 8}}
}

func TestTheReleaseRule(t *testing.T) {
	for name, c := range map[string]struct {
		copies  copies
		standIn bool
		skipped uint64
		want    string // Released, and in both regions.
	}{
		"all have it":                   {copies{9, 9, 9}, false, 0, "8 8"},
		"the owner's disk is last":      {copies{5, 9, 9}, false, 0, "5 5"},
		"the other region is last":      {copies{9, 5, 9}, false, 0, "5 5"},
		"the witness stands in":         {copies{9, 5, 7}, true, 0, "7 5"},
		"the witness is behind too":     {copies{9, 5, 3}, true, 0, "5 5"},
		"it skipped what both had":      {copies{9, 0, 7}, true, 6, "7 6"},
		"a skip alone releases nothing": {copies{4, 0, 7}, true, 6, "4 4"},
	} {
		r := newLoneRelease()
		r.byRule(c.copies, c.standIn, c.skipped)
		if got := fmt.Sprint(r.released, r.inBoth); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestReleasedGoesBackOnlyWithANewEpochAndOnlyToWhatIsCommitted(t *testing.T) {
	r := newLoneRelease()
	for _, step := range []struct {
		name string
		do   func()
		want string // Released, in both regions, and applicable.
	}{
		{"the owner's word", func() { r.learn(12, 11) }, "12 11 8"},
		{"a late message", func() { r.learn(3, 3) }, "12 11 8"},
		{"copies that were forgotten", func() { r.byRule(copies{}, false, 0) }, "12 11 8"},
		{"a new epoch", r.retract, "8 8 8"},
		{"a disk that lags", func() { r.log.synced = 6 }, "8 8 6"},
	} {
		step.do()
		if got := fmt.Sprint(r.released, r.inBoth, r.applicable()); got != step.want {
			t.Errorf("after %s: got %s, want %s", step.name, got, step.want)
		}
	}
}

func TestWhenAnEntryIsReleasedAndWhereItIsDurable(t *testing.T) {
	withBet := func(t *testing.T) *replicaRig {
		r := newOwnerRig(t)
		r.place("a")
		return r
	}
	outcomes(t, withBet, func(r *replicaRig) any { return fmt.Sprint(r.release.released, r.release.inBoth) }, map[string]func(*replicaRig){
		"a majority, in both regions: 3 3":   func(r *replicaRig) { r.acks(north2, south) },
		"both regions, no majority: 2 2":     func(r *replicaRig) { r.acks(south) },
		"a majority without South: 2 2":      func(r *replicaRig) { r.acks(north2, witness) },
		"one replica in South is heard: 2 2": func(r *replicaRig) { r.silent(south2); r.acks(north2, witness) },
		"South is silent: 3 2":               func(r *replicaRig) { r.silent(south, south2); r.acks(north2, witness) },
		"South is late: 3 2":                 func(r *replicaRig) { r.acks(north2, witness); r.run(3 * RenewEvery) },
		"South is back, and behind: 3 2": func(r *replicaRig) {
			r.silent(south, south2)
			r.acks(north2, witness)
			r.run(RenewEvery)
		},
		"only a learner in South has it: 2 2": func(r *replicaRig) {
			r.progress(south3).match = 3
			r.acks(north2, witness)
		},
	})
}

func TestAnyWitnessMayStandInAndWhatOneSkippedIsInBothRegions(t *testing.T) {
	r, witness2 := newOwnerRig(t), topology.Node(topology.Witness, 2)
	r.group.members.Voters = append(slices.Clone(five), witness2)
	r.group.peer(witness2)
	r.place("a")
	r.silent(south, south2)
	r.acks(north2, witness)
	r.want("released, and in both", []uint64{r.release.released, r.release.inBoth}, "[3 2]")
	r.hear(witness, &message.Ack{Index: 9, Base: shardlog.Point{Index: 9, Epoch: 1}})
	r.hear(witness, &message.Ack{Index: 3, Base: shardlog.Point{Index: 3, Epoch: 7}})
	r.want("after skips of entries that the owner never had", []uint64{r.tenure.followers.match(witness), r.release.inBoth}, "[3 2]")
	r.hear(witness, &message.Ack{Index: 3, Base: shardlog.Point{Index: 3, Epoch: 1}})
	r.hear(witness, &message.Ack{Index: 2, Base: shardlog.Point{Index: 2, Epoch: 1}})
	r.place("b")
	r.acks(north2, witness2)
	r.want("after a skip", r.release.inBoth, 3)
	r.want("a stand-in does not wait for the witness", releasable(5, copies{owner: 5, otherRegion: 5}, true), 5)
}

func TestAReplicaShowsOnlyWhatItKnowsToBeReleased(t *testing.T) {
	outcomes(t, newSouthRig, func(r *replicaRig) any { return fmt.Sprint(r.release.horizon().Index, r.View().DurableIn(2) != 0) }, map[string]func(*replicaRig){
		"all is well: 2 true":                       func(*replicaRig) {},
		"more is released than applied: 2 true":     func(r *replicaRig) { r.release.released = 4 },
		"it applied more before a restart: 1 false": func(r *replicaRig) { r.release.released = 1 },
		"it is not vouched for: 0 true":             func(r *replicaRig) { r.trust.level = lease.Rejoining },
	})
	outcomes(t, newSouthRig, func(r *replicaRig) any {
		r.place("a")
		return fmt.Sprint(receivers[*message.Forward](r), len(r.effects.Replies))
	}, map[string]func(*replicaRig){
		"a bet: [north-1] 0":                 func(*replicaRig) {},
		"while it is far behind: [] 0":       func(r *replicaRig) { r.release.released += BehindEntries + 1 },
		"once its promise has run out: [] 0": func(r *replicaRig) { r.pass(r.cfg.Lease); r.Tick(r.now) },
		"before the owner takes bets: [] 0": func(r *replicaRig) {
			r.hearIn(2, north2, &message.Renewal{Renewal: lease.Renewal{Length: time.Second}})
		},
		"once the owner has let go: [] 0": func(r *replicaRig) { r.reports(nil, north) },
		"before it is vouched for: [] 1":  func(r *replicaRig) { r.trust.level = lease.Rejoining },
	})
}

func TestWhereAFollowerSaysThatAStandInsEntryIsDurable(t *testing.T) {
	outcomes(t, newSouthRig, func(r *replicaRig) any { r.release.inBoth = 1; return r.View().DurableIn(2) == topology.BothRegions }, map[string]func(*replicaRig){
		"its owner is in the other region: true":   func(*replicaRig) {},
		"that owner has yet to sync it all: false": func(r *replicaRig) { r.following.serving = false },
		"its owner is in this region: false":       func(r *replicaRig) { r.following.owner = south2 },
	})
}
