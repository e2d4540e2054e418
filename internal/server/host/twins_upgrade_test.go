package host

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

// The witness is replaced before protocol 14 is put in force. A region's disk later goes back to a copy from between the two, so it
// knows of the replacement, but does not tell of it in its requests for votes. The other region's vote tells of it, which is no news.
func TestACandidateWithAnOldRegistryCountsNoReplacedMachine(t *testing.T) {
	for home, market := range twinMarkets {
		for _, founded := range []protocol.Version{13, 14} {
			for _, lossy := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s founded at %d, gossip lost: %v", market, founded, lossy), func(t *testing.T) {
					rollBackAcrossTheRaise(t, home, market, founded, lossy)
				})
			}
		}
	}
}

func rollBackAcrossTheRaise(t *testing.T, home int, market string, founded protocol.Version, lossy bool) {
	c := newDiskClusterAt(t, 1, index.Tuning{}, founded)
	candidate, voter, old := c.nodes[home], c.nodes[1-home], c.nodes[2]
	candidate.accept(creationOf(market))
	witness := c.strand(false, old)[0]
	earlier := candidate.fs.Clone()

	change := registry.Change{Kind: registry.ProtocolRaised, Protocol: 14}
	if founded == 14 {
		change = registry.Change{Kind: registry.Noted, Detail: "control"}
	}
	candidate.Do(func(core *node.Node) { core.Amend(change, c.must) })
	c.run(3 * time.Second)
	c.wantEveryCopy()
	for _, n := range []*diskNode{candidate, voter, witness} {
		if inForce := n.Registry().InForce(); inForce != 14 {
			t.Fatalf("%v has protocol %d in force", n.id, inForce)
		}
	}

	c.linked = apart([2]*diskNode{old}, [2]*diskNode{voter})
	c.run(time.Second)
	first := candidate.accept(betOn(market, "twice"))

	candidate.kill()
	candidate.fs = earlier
	candidate.start()
	restart(old)
	c.linked = apart([2]*diskNode{witness})
	if newer := voter.Registry().Encode(); lossy { // Whole packets are lost: those that have the registry and no vote.
		c.loses = func(from node.Sender, to *diskNode, payload []byte) bool {
			return to == candidate && bytes.Contains(payload, newer) && !hasVote(from, to, payload)
		}
	}
	c.run(10 * time.Second)
	c.loses = nil
	rival := betOn(market, "twice")
	rival.Bet.Stake++
	if second := voter.insist(10*time.Second, rival); !second.Code.Undecided() {
		t.Errorf("a key is decided twice: with a stake of %d, and then of %d", first.Bet.Stake, second.Record.Unpack().Bet.Stake)
	}
}

func hasVote(from node.Sender, to *diskNode, payload []byte) bool {
	p, _ := node.DecodePacket(from, to.id, payload)
	for _, f := range p.Frames {
		for _, m := range f.Messages {
			if _, votes := m.Body.(*shard.Vote); votes {
				return true
			}
		}
	}
	return false
}

// As above, but the other region is cut off just before the raise reaches it. So neither region has protocol 14 in force at the election.
func TestARegionThatMissedTheRaiseCountsNoReplacedMachine(t *testing.T) {
	for _, founded := range []protocol.Version{13, 14} {
		t.Run(fmt.Sprint("founded at ", founded), func(t *testing.T) {
			c := newDiskClusterAt(t, 1, index.Tuning{}, founded)
			north, south, old := c.nodes[0], c.nodes[1], c.nodes[2]
			north.accept(creationOf("north.final"))
			witness := c.strand(false, old)[0]
			c.linked = apart([2]*diskNode{old}, [2]*diskNode{south})
			c.run(time.Second)
			earlier := north.fs.Clone()
			if founded == 13 {
				north.Do(func(core *node.Node) {
					core.Amend(registry.Change{Kind: registry.ProtocolRaised, Protocol: 14}, c.must)
				})
			}
			if c.run(3 * time.Second); north.Registry().InForce() != 14 || witness.Registry().InForce() != 14 {
				t.Fatal("protocol 14 is not in force")
			}
			first := north.accept(betOn("north.final", "twice"))

			north.kill()
			north.fs = earlier
			north.start()
			restart(old)
			c.linked = apart([2]*diskNode{witness})
			c.run(10 * time.Second)
			if second := south.insist(10*time.Second, rivalBet()); !second.Code.Undecided() {
				t.Errorf("a key is decided twice: with a stake of %d, and then of %d", first.Bet.Stake, second.Record.Unpack().Bet.Stake)
			}
		})
	}
}

// The witness and North are replaced under protocol 13, and the raise reaches every member. South's disk then goes back to a copy from before the raise.
func TestASnapshotFromBeforeTheRaiseStartsNoSecondLedgerWithReplacedMachines(t *testing.T) {
	for _, founded := range []protocol.Version{13, 14} {
		t.Run(fmt.Sprint("founded at ", founded), func(t *testing.T) {
			c := newDiskClusterAt(t, 1, index.Tuning{}, founded)
			oldNorth, south, oldWitness := c.nodes[0], c.nodes[1], c.nodes[2]
			oldNorth.accept(creationOf("north.final"))
			earlier := south.fs.Clone()
			replacements := c.strand(false, oldWitness, oldNorth)
			witness, north := replacements[0], replacements[1]
			if founded == 13 {
				north.Do(func(core *node.Node) {
					core.Amend(registry.Change{Kind: registry.ProtocolRaised, Protocol: 14}, c.must)
				})
			}
			c.run(20 * time.Second)
			c.wantEveryCopy()
			for _, n := range []*diskNode{north, south, witness} {
				if inForce := n.Registry().InForce(); inForce != 14 {
					t.Fatalf("%v has protocol %d in force", n.id, inForce)
				}
			}

			south.kill()
			south.fs = earlier
			isNew := func(n *diskNode) bool { return n == north || n == witness }
			c.linked = func(from, to *diskNode) bool { return isNew(from) == isNew(to) }
			south.start()
			restart(oldNorth, oldWitness)
			c.run(10 * time.Second)
			first := north.accept(betOn("north.final", "twice"))
			if second := south.insist(10*time.Second, rivalBet()); !second.Code.Undecided() {
				t.Errorf("both sides decide one key: with a stake of %d, and of %d", first.Bet.Stake, second.Record.Unpack().Bet.Stake)
			}
		})
	}
}
