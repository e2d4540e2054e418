package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// giveUpBothRegions tells every node that runs, since the operator has not heard of the removal either.
func (s *story) giveUpBothRegions() {
	permission := lease.Permission{Without: ids(s.nodes("north,south")), AcceptLoss: true}
	for _, n := range s.c.where((*machine).up) {
		n.process.host.Do(func(core *node.Node) { s.must(core.Recover(permission)) })
	}
}

func (s *story) awaitLeaders() {
	s.wait(func() bool {
		return !slices.ContainsFunc(s.c.referees, func(r *referee) bool { return len(r.leaders()) == 0 })
	})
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
	s.awaitLeaders()
	s.play("start north \n run 10s")
	s.requireOwner()
}

// The log is lost, and the note must wait until each token has been written again. South-4 is as near to the owner as
// any node, and has the removal. It is down until the caller starts it. lastly is what happens to it before that.
func withASlowNote(t *testing.T, lastly func(*story)) *story {
	if testing.Short() {
		t.Skip("it writes the whole registry again")
	}
	s := &story{T: t}
	s.play("cluster 2+2+1 extra \n add south-4 \n drain south-4 \n run 8s")
	for i := range 20 {
		s.must(s.amend("north-1", registry.Change{Kind: registry.TokenCreated, Token: registry.Token{Name: fmt.Sprint("t", i)}}))
	}
	s.play("run 1s \n cut witness from all \n drain south-2 \n run 5s \n remove south-2 \n run 1s \n crash north")
	lastly(s)
	s.play(`crash south-4
		wipe south-1,south-2,south-3
		abandon all
		heal witness
		start south-1,south-2,south-3
		run 4s`)
	s.giveUpBothRegions()
	s.awaitLeaders()
	return s
}

func TestAChangeThroughANodeThatReturnsJustAfterARecoveryRemovesNoVoter(t *testing.T) {
	s := withASlowNote(t, func(*story) {})
	s.play("run 100ms \n start south-4")
	s.c.operator.ask(s.nodes("south-4")[0], registry.Change{Kind: registry.Noted}, func(error) {})
	s.play("run 8s")
	s.requireOwner()
}

// South-4 alone was told of an earlier recovery, and would go on with that unasked.
func TestAMergeByANodeThatReturnsJustAfterARecoveryRemovesNoVoter(t *testing.T) {
	s := withASlowNote(t, func(s *story) {
		permission := lease.Permission{Without: ids(s.nodes("north,witness")), AcceptLoss: true}
		s.nodes("south-4")[0].process.host.Do(func(core *node.Node) { s.must(core.Recover(permission)) })
		s.play("run 100ms")
	})
	s.play("run 40ms \n start south-4 \n run 8s")
	s.requireOwner()
}

// Only North has removed north-2, and no log can be read. The witness has South's copy, and writes letters for north-2 from it.
func TestARivalThatMissedARemovalLetsNoRemovedNodeIn(t *testing.T) {
	s := withStolenToken(t, "1+1+1", 0)
	s.play("add north-2 \n drain north-2 \n run 8s \n crash north-2")
	s.leaveRivals(func() {}, func() { s.play("remove north-2") })
	s.play("start north-2 \n run 5s")
	north, removed := s.nodes("north-1")[0].process, s.nodes("north-2")[0].id
	if r := north.host.Registry(); r.Node(removed).State != registry.Removed || r.Rival == nil || !r.Rival.Newer(r.Stamp) {
		t.Fatalf("this shows nothing, since north-1 has %s", r.Encode())
	}
	if north.peers[removed] != "" {
		t.Error("north-1 talks to north-2")
	}
}

// The power fails before North has returned, so it cannot read the log. It is a remaining node in the next recovery.
func TestARegionThatWasGivenUpRemovesNoVoterInALaterRecovery(t *testing.T) {
	if testing.Short() {
		t.Skip("its stories take seconds together")
	}
	for name, then := range map[string]string{
		"beside an empty witness": "wipe witness \n start all",
		"beside a dead witness":   "start north,south",
		"beside two dead voters":  "start north-1,south",
		"beside a dead neighbour": "start north-1,south,witness",
	} {
		t.Run(name, func(t *testing.T) {
			s := withARemovalLost(t)
			s.requireRecovery()
			s.play("crash all \n" + then + "\n run 4s")
			for look := 0; look < 3 && len(s.survey().Waiting()) > 0; look++ {
				s.recoverAsAdvised()
				s.play("run 6s")
			}
			s.requireOwner()
			for _, n := range s.c.where((*machine).up) {
				if r := n.process.host.Registry(); len(r.NodesIn(registry.Removed)) > 0 || !holdsTokenLease(n) {
					t.Errorf("%v has %s, and its lease holds: %v", n.id, r.Encode(), holdsTokenLease(n))
				}
			}
		})
	}
}

// South-3 has checked the removal of south-2, and its write is held up for a whole recovery, which loses the drain.
// The new log may be just as long as the one that it read.
func TestARemovalThatWasCheckedBeforeARecoveryRemovesNoVoter(t *testing.T) {
	if testing.Short() {
		t.Skip("its stories take seconds together")
	}
	for notes := range 4 {
		t.Run(fmt.Sprint(notes), func(t *testing.T) {
			s := &story{T: t}
			s.play("cluster 1+1+1 \n add north-2 \n drain north-2 \n add south-2 \n run 5s \n backup south,witness \n drain south-2 \n run 5s")
			for range notes {
				s.must(s.amend("north-1", registry.Change{Kind: registry.Noted}))
			}
			asker, leaver := s.nodes("north-2")[0], s.nodes("south-2")[0]
			s.c.operator.ask(asker, registry.Change{Kind: registry.NodeRemoved, Node: registry.Node{ID: leaver.id}}, func(error) {})
			s.holdFromWrite(asker)
			s.play("crash north-1 \n abandon all \n restore south,witness \n run 1s \n start south,witness \n run 3500ms")
			s.play("recover without north accepting loss \n run 2s")
			s.deliver()
			s.play("run 8s")
			if r := leaver.process.host.Registry(); r.Node(leaver.id).State != registry.Active || len(s.nodes("witness")[0].process.host.Registry().NodesIn(registry.Removed)) > 0 {
				t.Errorf("south-2 has %s", r.Encode())
			}
		})
	}
}

// holdFromWrite cuts a node off just as it would write a change to the registry.
func (s *story) holdFromWrite(n *machine) {
	cut := false
	s.c.network.intercept = func(p *packet) *packet {
		decoded, err := node.DecodePacket(p.sender, p.to.id, p.payload)
		s.must(err)
		for _, f := range decoded.Frames {
			if !cut && p.from == n && slices.ContainsFunc(f.Calls, func(c shard.Call) bool { return c.Request.Note != "" }) {
				cut = true
				all := s.nodes("all")
				s.rules = []rule{{kind: "everything", from: []*machine{n}, to: all}, {kind: "everything", from: all, to: []*machine{n}}}
			}
		}
		return s.intercept(p)
	}
	s.wait(func() bool { return cut })
}
