package node

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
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
		r.keepCopies(func(id topology.NodeID) bool { return id == givenUp })
		r.want("copies, and the lease", []any{len(g.kept), r.leased()}, []any{2, false})
	}
}

func TestANodeTakesNoNewerCopyThatUndoesWhatItHasKept(t *testing.T) {
	r := newRigs(t)[0]
	g, token := &r.registrar, registry.Token{Name: "stolen"}
	common := changedAt(g.newest, registry.Stamp{Epoch: 1, Position: 1}, registry.Change{Kind: registry.TokenCreated, Token: token})
	g.adopt(changedAt(common, registry.Stamp{Epoch: 1, Position: 2}, registry.Change{Kind: registry.TokenRevoked, Token: token}))
	r.keepCopies(func(topology.NodeID) bool { return false })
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
