package sim

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// giveUpBothRegions tells every node that runs, since the operator has not heard of the removal either.
func (s *story) giveUpBothRegions() {
	permission := lease.Permission{Without: ids(s.nodes("north,south")), AcceptLoss: true}
	for _, n := range s.c.where((*machine).up) {
		n.process.host.Do(func(core *node.Node) { s.must(core.Recover(permission)) })
	}
}

func (s *story) requireRecovery() {
	s.play("run 5s")
	if statusOf(s.nodes("witness-1")[0]).Owner == 0 {
		s.Fatal("the recovery had no effect, so this shows nothing")
	}
}

// Only South knows that north-1 was removed, and a recovery without South makes north-1 the owner.
func TestARegionThatWasGivenUpRejoinsAnOwnerThatItHadRemoved(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 1+1+1 extra \n cut witness from all")
	s.must(s.amend("south-1", registry.Change{Kind: registry.NodeDrained, Node: registry.Node{ID: s.nodes("north-1")[0].id}}))
	s.play("run 5s")
	s.must(s.amend("south-1", registry.Change{Kind: registry.NodeRemoved, Node: registry.Node{ID: s.nodes("north-1")[0].id}}))
	s.play(`run 1s
		crash south
		wipe north
		abandon all
		heal witness
		start north
		run 4s`)
	s.giveUpBothRegions()
	s.requireRecovery()
	s.play("create")
	s.must(s.amend("north-1", registry.Change{Kind: registry.Noted}))
	s.play("start south \n rest")
}

// Only North knows that south-2 was removed. A recovery without North leaves south-2 a voter, which every majority needs.
func withARemovalLost(t *testing.T) *story {
	s := &story{T: t}
	s.play("cluster 2+2+1 \n add south-3 \n run 1s \n cut witness from all")
	s.must(s.amend("north-1", registry.Change{Kind: registry.NodeDrained, Node: registry.Node{ID: s.nodes("south-2")[0].id}}))
	s.play("run 5s")
	s.must(s.amend("north-1", registry.Change{Kind: registry.NodeRemoved, Node: registry.Node{ID: s.nodes("south-2")[0].id}}))
	s.play(`run 1s
		crash north
		wipe south
		abandon all
		heal witness
		start south
		run 4s`)
	s.giveUpBothRegions()
	return s
}

func TestARegionThatWasGivenUpRemovesNoVoterAsItReturns(t *testing.T) {
	s := withARemovalLost(t)
	s.requireRecovery()
	s.play("start north \n run 10s")
	s.requireOwner()
}

// The recovery has had no time to write its note.
func TestARegionThatReturnsJustAfterARecoveryRemovesNoVoter(t *testing.T) {
	s := withARemovalLost(t)
	s.wait(func() bool {
		return !slices.ContainsFunc(s.c.referees, func(r *referee) bool { return len(r.leaders()) == 0 })
	})
	s.play("start north \n run 10s")
	s.requireOwner()
}
