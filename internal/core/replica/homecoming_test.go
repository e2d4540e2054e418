package replica

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestOnlyAReturnThatSoonFailsDoublesTheWait(t *testing.T) {
	const settle = time.Second
	h, now := newHomecoming(settle), lease.Instant(0)
	for i, step := range []struct {
		after         time.Duration
		owner         topology.NodeID
		first, second time.Duration // The waits for north-1 and north-2.
	}{
		{0, north, settle, settle},
		{settle, south, settle, settle},
		{settle, north, settle, settle},
		{settle, north2, 2 * settle, settle},
		{settle, south, 2 * settle, settle},
		{settle, north2, 2 * settle, settle},
		{settle, south, 2 * settle, 2 * settle},
		{settle, north2, 2 * settle, 2 * settle},
		{settle, north, 2 * settle, 2 * settle}, // North-2 gave it up on purpose.
		{time.Minute, south, settle, 2 * settle},
	} {
		now = now.Add(step.after)
		h.observe(step.owner, five, now)
		if h.wait(north) != step.first || h.wait(north2) != step.second {
			t.Fatalf("after step %d the waits are %v and %v", i, h.wait(north), h.wait(north2))
		}
	}
}

func TestTheDoubledWaitRunsBesideTheHeirsOwnRest(t *testing.T) {
	r := newOwnerRig(t)
	r.Steer([]topology.NodeID{south, south2, north, north2, witness})
	r.displace(south, 2)
	r.runWith(peers.Beat, only(stalled, south, south2))
	r.runWith(r.cfg.Settle, only(func(m *said) { m.Resting = true }, south, south2))
	r.run(r.cfg.Settle + peers.Beat)
	r.want("the heir", r.Heir(), south)
}

func TestAShakyLinkKeepsAShardAwayUnlessAnOperatorWantsItMoved(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any {
		r.displace(south, 1)
		r.runWith(2*r.cfg.Settle, only(func(m *said) { m.Shaky = true }, south))
		return r.Heir()
	}, map[string]func(*replicaRig){
		"it would only undo a failover: nobody": func(r *replicaRig) { r.Steer([]topology.NodeID{south, south2, north, north2, witness}) },
		"its node is drained: south-1":          func(r *replicaRig) { r.Steer([]topology.NodeID{south, south2, north2, witness}) },
		"its region is emptied: south-1": func(r *replicaRig) {
			r.Steer([]topology.NodeID{south, south2, north, north2, witness})
			r.SetEmptied(true)
		},
	})
}

func TestAReturnThatFailsBeforeItsGrantDoublesTheWait(t *testing.T) {
	r := newOwnerRig(t)
	r.Steer([]topology.NodeID{south, south2, north, north2, witness})
	r.displace(south, 1)
	r.part(&parting{heir: south})
	r.Tick(r.now)
	r.want("the wait, while the heir stands", r.group.homecoming.wait(south), r.cfg.Settle)
	r.raft.learnGrant(shardlog.Grant{Epoch: 3, Owner: north})
	r.Tick(r.now)
	r.want("the wait, once the shard is back", r.group.homecoming.wait(south), 2*r.cfg.Settle)
}

func TestAShardGoesToANeighbourOnlyOnceItsFirstChoiceStaysSilent(t *testing.T) {
	r := newOwnerRig(t)
	r.Steer([]topology.NodeID{south, north2, north, south2, witness})
	r.runWith(4*r.cfg.Settle, only(stalled, south))
	r.silent(south)
	wait := func(d time.Duration, heardByOthers bool) {
		for range d / RenewEvery {
			r.pass(RenewEvery)
			r.reports(nil, north2, south2, witness)
			for _, n := range five {
				if !heardByOthers {
					r.node(n).Hears = []topology.NodeID{north, north2, south2, witness}
				}
			}
			r.Tick(r.now)
		}
	}
	wait(2*r.cfg.Settle, true)
	r.want("the heir, while others hear it", r.Heir(), "nobody")
	wait(r.cfg.Settle/2, false)
	r.want("the heir, at first", r.Heir(), "nobody")
	wait(r.cfg.Settle, false)
	r.want("the heir, later", r.Heir(), north2)
}

func TestAShardThatComesBackBeforeItsWaitIsOverDoesNotDoubleIt(t *testing.T) {
	const settle = time.Second
	h, now := newHomecoming(settle), lease.Instant(0)
	h.observe(north, five, now)
	for i, step := range []struct{ away, wait time.Duration }{
		{settle / 2, settle},
		{settle, 2 * settle},
		{settle, 2 * settle},
		{settle, 2 * settle},
		{2 * settle, 4 * settle},
	} {
		h.observe(south, five, now)
		now = now.Add(step.away)
		h.observe(north, five, now)
		h.observe(south, five, now)
		if h.wait(north) != step.wait {
			t.Fatalf("after step %d the wait is %v", i, h.wait(north))
		}
	}
}

// displace has a node lose the shard so many times, long enough ago for its wait to be over.
func (r *replicaRig) displace(node topology.NodeID, times int) {
	l := r.group.homecoming.of(node)
	for range times {
		l.Fail(r.now.Mono.Add(-l.Longest()))
	}
	l.displaced = true
}

func TestAShardStaysAwayUntilItsHomeCanCarryIt(t *testing.T) {
	outcomes(t, func(t *testing.T) *replicaRig {
		r := newOwnerRig(t)
		r.Steer([]topology.NodeID{south, south2, north, north2, witness})
		r.displace(south, 1)
		r.run(2 * r.cfg.Settle)
		return r
	}, func(r *replicaRig) any { return r.Heir() }, map[string]func(*replicaRig){
		"nothing is wrong: south-1":           func(*replicaRig) {},
		"the load is a burst: nobody":         func(r *replicaRig) { r.node(north).Bursting = true },
		"other shards catch up there: nobody": func(r *replicaRig) { r.node(south).CatchingUp = true },
		"its path was lately full: nobody":    func(r *replicaRig) { r.node(south).LatelyCongested = true },
		"an operator does not wait: south-1":  func(r *replicaRig) { r.node(north).Bursting = true; r.Recall() },
	})
}
