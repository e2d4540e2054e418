package node

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

func changedAt(r *registry.Registry, stamp registry.Stamp, changes ...registry.Change) *registry.Registry {
	for i := range changes {
		changes[i].Cluster = r.Cluster
	}
	return r.After(registry.Entry{Stamp: stamp, Changes: changes})
}

func TestANodeThatOwesAMergeHoldsNoLeaseAndDropsNoCopy(t *testing.T) {
	r := newRigs(t)[0]
	g, token := &r.registrar, registry.Token{Name: "stolen"}
	common := changedAt(g.newest, registry.Stamp{Epoch: 1, Position: 1}, registry.Change{Kind: registry.TokenCreated, Token: token})
	g.adopt(changedAt(common, registry.Stamp{Epoch: 2, Position: 2}))
	g.receiveRegistry(w1, changedAt(common, registry.Stamp{Epoch: 1, Position: 2}, registry.Change{Kind: registry.TokenRevoked, Token: token}).Encode())
	r.want("leased at first", r.leased(), true)
	for _, givenUp := range []topology.NodeID{s1, s1, w1} {
		r.keepCopies(lease.Permission{Without: []topology.NodeID{givenUp}})
		r.want("copies, and the lease", []any{len(g.kept.Copies), r.leased()}, []any{2, false})
	}
}

func TestANodeTakesNoNewerCopyThatUndoesWhatItHasKept(t *testing.T) {
	r := newRigs(t)[0]
	g, token := &r.registrar, registry.Token{Name: "stolen"}
	common := changedAt(g.newest, registry.Stamp{Epoch: 1, Position: 1}, registry.Change{Kind: registry.TokenCreated, Token: token})
	g.adopt(changedAt(common, registry.Stamp{Epoch: 1, Position: 2}, registry.Change{Kind: registry.TokenRevoked, Token: token}))
	r.keepCopies(lease.Permission{})
	g.adopt(changedAt(common, registry.Stamp{Epoch: 2, Position: 2}))
	r.want("it refuses the token", g.refuses(token.ID()), true)
}

// A voter may have moved on to a candidate that is frozen, before it had the revocation to send with its vote.
func TestARevocationWaitsWhileAVoterIsAheadOfTheOwner(t *testing.T) {
	r := newRigs(t)[0]
	lacks := func(id topology.NodeID) bool { return id == w1 }
	r.want("a shard is in doubt at first", r.shardThatMayLack(lacks) != nil, false)
	r.neighbors.last(s1).replicas[0].epoch++
	r.want("and then", r.shardThatMayLack(lacks) != nil, true)
}

// The node may have been frozen with its own lease, while the others revoked a token in what is now the rival.
func TestARenewalThatOnlyTheRivalGetsEndsTheNodesOwnLease(t *testing.T) {
	c := newRigs(t)
	r, token := c[0], registry.Token{Name: "stolen"}
	common := changedAt(r.registrar.newest, registry.Stamp{Epoch: 1, Position: 1}, registry.Change{Kind: registry.TokenCreated, Token: token})
	for _, each := range c {
		each.registrar.confirming = true // No read of the log ends.
		if each == r {
			each.registrar.adopt(changedAt(common, registry.Stamp{Epoch: topology.Era(2).Start(), Position: 2}))
		} else {
			each.registrar.adopt(changedAt(common, registry.Stamp{Epoch: topology.Era(1).Start(), Position: 2}, registry.Change{Kind: registry.TokenRevoked, Token: token}))
		}
	}
	c.run(time.Second)
	before := r.registrar.tokens.lastBeat()
	var outcomes []error
	r.RenewTokens(func(err error) { outcomes = append(outcomes, err) })
	r.want("leased at first", r.leased(), true)
	for len(outcomes) == 0 {
		c.run(tickEvery)
	}
	r.want("the lease that the gateway sees with the outcome", r.published.Leased(r.now), false)
	r.registrar.tokens.renew(before) // As heartbeats from before the freeze would.
	r.want("the outcome, and its lease", []any{outcomes[0], r.leased()}, []any{nil, false})
}

// The copy has the newer stamp, so it would pass for changes that the log has lost.
func TestANodeWritesNothingOfItsCopyIntoALogThatIsItsRival(t *testing.T) {
	g, token := &newRigs(t)[0].registrar, registry.Token{Name: "stolen"}
	common := changedAt(g.newest, registry.Stamp{Epoch: 1, Position: 1}, registry.Change{Kind: registry.TokenCreated, Token: token})
	g.adopt(changedAt(common, registry.Stamp{Epoch: 2, Position: 2}))
	logged := changedAt(common, registry.Stamp{Epoch: 1, Position: 2}, registry.Change{Kind: registry.TokenRevoked, Token: token})
	if c, lost := g.nextToWriteAgain(logged); lost {
		t.Errorf("it would write %+v", c)
	}
}

// A running node is named if it has lost its data, and may yet have the only copy with some revocation.
func TestANodeDropsItsCopiesOnlyIfAnotherRecoveryHasGivenItUp(t *testing.T) {
	known, heard, later := topology.Era(1).Start(), topology.Era(2).Start(), topology.Era(3).Start()
	r := newRigs(t)[0]
	g, self := &r.registrar, r.cfg.Self
	g.adopt(changedAt(g.newest, registry.Stamp{Epoch: known, Position: 1}))
	r.neighbors.last(s1).replicas[r.cfg.slotOfMarket(registry.Market)].epoch = heard
	r.keepCopies(lease.Permission{Without: []topology.NodeID{s1, self}, AcceptLoss: true})
	g.kept = registry.DecodeKept(g.newest.EncodeWith(g.kept)) // As after a restart.
	keepsAfter := func(in topology.Epoch, without ...topology.NodeID) bool {
		g.noticeRecovery(registry.Entry{Stamp: registry.Stamp{Epoch: in}, Changes: []registry.Change{{Cluster: r.cfg.Cluster, Without: without}}})
		return len(g.kept.Copies) > 0
	}
	r.want("an earlier recovery", keepsAfter(known, self), true)
	r.want("one that only a log knew of", keepsAfter(heard, self), true)
	r.want("its own", keepsAfter(later, self, s1), true)
	r.want("one without another node", keepsAfter(later, w1), true)
	r.want("another without it", keepsAfter(later, self), false)
}

// An owner of an older release lets a node that was given up read the log before the note.
func TestANodeThatWasNotToldWritesNoCopyThatTheOwnerLacks(t *testing.T) {
	r := newRigs(t)[0]
	a := &r.amender
	logged := a.newest
	a.adopt(changedAt(logged, registry.Stamp{Epoch: 1, Position: 1}, registry.Change{Kind: registry.TokenCreated, Token: registry.Token{Name: "lost"}}))
	a.queue = []amendment{{deadline: a.asker.now.Add(amendTimeout)}}
	writes := func() int {
		a.asker.takeCalls()
		a.restore(logged, 1)
		return len(a.asker.takeCalls())
	}
	r.want("its writes", writes(), 0)
	r.keepCopies(lease.Permission{})
	r.want("and once it is told", writes(), 1)
}

// The rival is from a recovery that lost the removal. It counts only while some node that remains has such a copy.
func TestACopyThatIsGivenUpTakesNoRemovalOutOfOneThatIsKept(t *testing.T) {
	for _, holder := range []string{"is dead", "is named for its data", "is dead, but another has it too", "is not named"} {
		r := newRigs(t)[0]
		g, dead := &r.registrar, topology.Node(topology.South, 9)
		common := changedAt(g.newest, registry.Stamp{Epoch: 1, Position: 1}, registry.Change{Kind: registry.ProtocolRaised, Protocol: protocol.OrderedNodes})
		g.adopt(changedAt(common, registry.Stamp{Epoch: 1, Position: 2}, registry.Change{Kind: registry.NodeRemoved, Node: registry.Node{ID: s2}}))
		g.rival.copy, g.rival.from = changedAt(common, registry.Stamp{Epoch: topology.Era(5).Start() + 1, Position: 2}), dead
		if holder == "is named for its data" || holder == "is not named" {
			g.rival.from = w1
		}
		if holder != "is dead" {
			r.neighbors.last(w1).registry = g.rival.copy.Stamp
		}
		without := []topology.NodeID{dead}
		if holder == "is named for its data" {
			without = append(without, w1)
		}
		r.keepCopies(lease.Permission{Without: without})
		r.want("the removal is kept, if the rival's node "+holder, g.kept.Copies[0].Node(s2).State == registry.Removed, holder == "is dead")
	}
}
