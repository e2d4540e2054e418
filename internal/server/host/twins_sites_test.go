package host

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

// In these a replaced machine runs on, out of reach, while another site's disk goes bad. Every shard has every copy again in between.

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
func splitBetweenOldAndNew(t *testing.T, copied, eraseSouth bool) {
	c := newDiskCluster(t, 1, index.Tuning{})
	oldNorth, south, oldWitness := c.nodes[0], c.nodes[1], c.nodes[2]
	oldNorth.accept(creationOf("north.final"))
	replacements := c.strand(copied, oldWitness, oldNorth)
	witness, north := replacements[0], replacements[1]
	if eraseSouth {
		south.kill()
		south.fs = memfs.New(c.random)
		south.start()
		c.run(20 * time.Second)
		c.wantEveryCopy()
	}
	south.accept(betOn("north.final", "before"))

	isNew := func(n *diskNode) bool { return n == north || n == witness }
	c.linked = func(from, to *diskNode) bool { return isNew(from) == isNew(to) }
	c.run(10 * time.Second)
	first := north.accept(betOn("north.final", "twice"))
	if second := south.insist(10*time.Second, rivalBet()); !second.Code.Undecided() {
		t.Errorf("both sides decide one key: the replacements with a stake of %d, and the old machines with %d", first.Bet.Stake, second.Record.Unpack().Bet.Stake)
	}
}

func TestMachinesThatWereReplacedInTwoSitesStartNoSecondLedger(t *testing.T) {
	t.Run("replaced by copies", func(t *testing.T) { splitBetweenOldAndNew(t, true, true) })
	t.Run("replaced by empty disks", func(t *testing.T) { splitBetweenOldAndNew(t, false, false) })
}

func TestARebuiltNodeStartsNoSecondLedgerWithReplacedMachines(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	if knownissue.StillFails(t, "a-replaced-machine-votes-again", "both sides decide one key") {
		return
	}
	splitBetweenOldAndNew(t, false, true)
}

func TestAReplacedMachineDoesNotHelpAnOldDiskToLoseABet(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	for name, copied := range map[string]bool{"replaced by a copy": true, "replaced by an empty disk": false} {
		t.Run(name, func(t *testing.T) {
			if knownissue.StillFails(t, "a-replaced-machine-votes-again", "a key is decided twice") {
				return
			}
			rollBackBeside(t, copied, true)
		})
	}
	t.Run("it has been stopped", func(t *testing.T) { rollBackBeside(t, false, false) })
}

// rollBackBeside has North and a new witness take a bet without South. North's disk then goes back, and the new witness is cut off.
func rollBackBeside(t *testing.T, copied, oldRuns bool) {
	c := newDiskCluster(t, 1, index.Tuning{})
	north, south, old := c.nodes[0], c.nodes[1], c.nodes[2]
	north.accept(creationOf("north.final"))
	witness := c.strand(copied, old)[0]
	c.linked = apart([2]*diskNode{old}, [2]*diskNode{south})
	c.run(time.Second)
	earlier := north.fs.Clone()
	first := north.accept(betOn("north.final", "twice"))

	north.kill()
	north.fs = earlier
	north.start()
	if c.linked = apart([2]*diskNode{witness}); !oldRuns {
		old.kill()
	}
	c.run(10 * time.Second)
	if second := south.insist(10*time.Second, rivalBet()); !second.Code.Undecided() {
		t.Errorf("a key is decided twice: with a stake of %d, and then of %d", first.Bet.Stake, second.Record.Unpack().Bet.Stake)
	}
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
