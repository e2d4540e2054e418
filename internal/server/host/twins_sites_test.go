package host

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

// In these a replaced machine runs on, out of reach, while another site's disk goes bad. Every shard has every copy again in between.

// replacing says how a machine is replaced, and what then becomes of it.
type replacing struct {
	copied  bool // The replacement begins with a copy of its disk.
	byHand  bool // It is restarted before any peer has refused it.
	stopped bool
}

func restart(nodes ...*diskNode) {
	for _, n := range nodes {
		n.kill()
		n.start()
	}
}

// strand replaces each machine in turn, with a copy of its disk or an empty one. The old ones run on, and reach nobody.
func (c *diskCluster) strand(copied bool, machines ...*diskNode) (replacements []*diskNode) {
	var away [][2]*diskNode
	for _, old := range machines {
		away = append(away, [2]*diskNode{old})
		c.linked = apart(away...)
		c.run(time.Second)
		twin := &diskNode{c: c, id: old.id, fs: memfs.New(c.random)}
		if copied {
			twin.fs = old.fs.Clone()
		}
		c.nodes, replacements = append(c.nodes, twin), append(replacements, twin)
		twin.start()
		c.run(20 * time.Second)
		c.wantEveryCopy()
	}
	return replacements
}

// splitBetweenOldAndNew replaces the witness and North. It then leaves South with the two old machines, and offers both sides one key.
func splitBetweenOldAndNew(t *testing.T, h replacing, eraseSouth bool) {
	c := newDiskCluster(t, 1, index.Tuning{})
	oldNorth, south, oldWitness := c.nodes[0], c.nodes[1], c.nodes[2]
	oldNorth.accept(creationOf("north.final"))
	replacements := c.strand(h.copied, oldWitness, oldNorth)
	witness, north := replacements[0], replacements[1]
	if eraseSouth {
		south.kill()
		south.fs = memfs.New(c.random)
		south.start()
		c.run(20 * time.Second)
		c.wantEveryCopy()
	}
	south.accept(betOn("north.final", "before"))

	if h.byHand {
		restart(oldNorth, oldWitness)
	}
	isNew := func(n *diskNode) bool { return n == north || n == witness }
	c.linked = func(from, to *diskNode) bool { return isNew(from) == isNew(to) }
	c.run(10 * time.Second)
	first := north.accept(betOn("north.final", "twice"))
	if second := south.insist(10*time.Second, rivalBet()); !second.Code.Undecided() {
		t.Errorf("both sides decide one key: the replacements with a stake of %d, and the old machines with %d", first.Bet.Stake, second.Record.Unpack().Bet.Stake)
	}
}

func TestMachinesThatWereReplacedInTwoSitesStartNoSecondLedger(t *testing.T) {
	t.Run("replaced by copies", func(t *testing.T) { splitBetweenOldAndNew(t, replacing{copied: true}, true) })
	t.Run("replaced by empty disks", func(t *testing.T) { splitBetweenOldAndNew(t, replacing{}, false) })
}

func TestARebuiltNodeStartsNoSecondLedgerWithReplacedMachines(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	t.Run("they start again by themselves", func(t *testing.T) { splitBetweenOldAndNew(t, replacing{}, true) })
	t.Run("they are restarted by hand", func(t *testing.T) { splitBetweenOldAndNew(t, replacing{byHand: true}, true) })
}

func TestAReplacedMachineDoesNotHelpAnOldDiskToLoseABet(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	for name, h := range map[string]replacing{
		"replaced by a copy":        {copied: true},
		"replaced by an empty disk": {},
		"it is restarted by hand":   {byHand: true},
		"it has been stopped":       {stopped: true},
	} {
		t.Run(name, func(t *testing.T) {
			if err := rollBackBeside(t, h); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestACopiedMachineThatIsRestartedByHandLosesNoBet(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	known := knownissue.Limit(t, "a-copied-machine-passes-for-a-snapshot")
	if err := rollBackBeside(t, replacing{copied: true, byHand: true}); err != nil {
		known.Miss(true, "%v", err)
	}
}

// rollBackBeside has North and a new witness take a bet without South. North's disk then goes back, and the new witness is cut off.
// It returns an error if the bet's key is then decided again.
func rollBackBeside(t *testing.T, h replacing) error {
	c := newDiskCluster(t, 1, index.Tuning{})
	north, south, old := c.nodes[0], c.nodes[1], c.nodes[2]
	north.accept(creationOf("north.final"))
	witness := c.strand(h.copied, old)[0]
	c.linked = apart([2]*diskNode{old}, [2]*diskNode{south})
	c.run(time.Second)
	earlier := north.fs.Clone()
	first := north.accept(betOn("north.final", "twice"))

	north.kill()
	north.fs = earlier
	north.start()
	c.linked = apart([2]*diskNode{witness})
	switch {
	case h.stopped:
		old.kill()
	case h.byHand:
		restart(old)
	}
	c.run(10 * time.Second)
	if second := south.insist(10*time.Second, rivalBet()); !second.Code.Undecided() {
		return fmt.Errorf("a key is decided twice: with a stake of %d, and then of %d", first.Bet.Stake, second.Record.Unpack().Bet.Stake)
	}
	return nil
}

// A spare takes the witness's name while North is down, so nobody can vouch for it. The witness must start again, and has lost nothing.
func TestASpareThatNeverCaughtUpCostsTheSoundMachineNoVote(t *testing.T) {
	ends := map[string]func(north, south, witness *diskNode){
		"North comes back": func(north, _, _ *diskNode) { north.start() },
		"an operator recovers without North": func(north, south, witness *diskNode) {
			south.recoverWithout(north)
			witness.recoverWithout(north)
		},
	}
	for name, end := range ends {
		for _, copied := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s; a copy: %v", name, copied), func(t *testing.T) {
				c := newDiskCluster(t, 1, index.Tuning{})
				north, south, witness := c.nodes[0], c.nodes[1], c.nodes[2]
				south.accept(creationOf("south.final"))
				north.kill()
				spare := &diskNode{c: c, id: witness.id, fs: memfs.New(c.random)}
				if copied {
					spare.fs = witness.fs.Clone()
				}
				c.nodes = append(c.nodes, spare)
				spare.start()
				c.run(2 * time.Second)
				spare.kill()
				if c.run(10 * time.Second); witness.boots != 2 {
					t.Fatalf("the witness has booted %d times", witness.boots)
				}
				end(north, south, witness)
				south.accept(betOn("south.final", "after"))
			})
		}
	}
}

func TestAReplacedMachineThatIsNeededAgainOnlyTakesARecovery(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{})
	north, south, old := c.nodes[0], c.nodes[1], c.nodes[2]
	north.accept(creationOf("north.final"))
	c.strand(true, old)[0].kill()
	first := north.accept(betOn("north.final", "before"))
	restart(north, south)
	c.linked = nil
	c.run(15 * time.Second)
	if a := north.ask(betOn("north.final", "after"))[0]; !a.Code.Undecided() {
		t.Fatalf("the replaced machine helps to elect an owner: %+v", a)
	}
	for _, r := range north.Status().Replicas {
		if r.Wait.Cure != shard.CureRecover || !slices.Equal(r.Wait.Amnesiac, []topology.NodeID{old.id}) {
			t.Errorf("North does not ask to recover without the witness: %+v", r.Wait)
		}
	}
	north.recoverWithout(old)
	south.recoverWithout(old)
	if again := south.accept(betOn("north.final", "before")); again.Position != first.Position {
		t.Errorf("the bet at %d is now at %d", first.Position, again.Position)
	}
	c.run(20 * time.Second)
	restart(north, south, old) // It has caught up, and so counts again.
	north.accept(betOn("north.final", "after"))
}

// A region dies just before it would have heard that the replacement has caught up. When it next stands, only the other's vote tells it.
func TestACandidateLearnsFromAVoteThatAMachineWasReplaced(t *testing.T) {
	for unaware, market := range twinMarkets {
		t.Run(market, func(t *testing.T) {
			c := newDiskCluster(t, 1, index.Tuning{})
			candidate, voter, old := c.nodes[unaware], c.nodes[1-unaware], c.nodes[2]
			candidate.accept(creationOf(market))
			c.linked = apart([2]*diskNode{old})
			c.run(time.Second)
			twin := &diskNode{c: c, id: old.id, fs: memfs.New(c.random)}
			c.nodes = append(c.nodes, twin)
			for twin.start(); !twin.caughtUp(); c.run(clusterTick) {
				if c.now > time.Minute {
					t.Fatal("the replacement never catches up")
				}
			}
			candidate.kill()
			c.run(peers.Beat)
			twin.kill()
			c.run(time.Second)
			c.linked = nil
			restart(old, voter, candidate)
			if a := candidate.insist(15*time.Second, betOn(market, "after")); !a.Code.Undecided() {
				t.Errorf("the replaced machine helps to elect an owner: %+v", a)
			}
		})
	}
}

func (n *diskNode) caughtUp() bool {
	return !slices.ContainsFunc(topology.Shards(1), func(id topology.ShardID) bool {
		role, _ := n.Replica(id).Role()
		return !role.Current()
	})
}

func (n *diskNode) recoverWithout(lost *diskNode) {
	n.Do(func(core *node.Node) { core.Recover(lease.Permission{Without: []topology.NodeID{lost.id}}) })
}

// wantEveryCopy fails unless the latest machine of some name calls each shard redundant, as homeward status would.
func (c *diskCluster) wantEveryCopy() {
	c.Helper()
	latest, redundant := map[topology.NodeID]*diskNode{}, 0
	for _, n := range c.nodes {
		latest[n.id] = n
	}
	for _, n := range latest {
		for _, r := range n.Status().Replicas {
			if r.Redundant {
				redundant++
			}
		}
	}
	if shards := len(topology.Shards(1)); redundant != shards {
		c.Fatalf("%d of %d shards have every copy", redundant, shards)
	}
}
