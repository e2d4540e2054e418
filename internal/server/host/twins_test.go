package host

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

// replace cuts a machine off, leaves it running, and starts another under its name.
func (c *diskCluster) replace(old *diskNode, disk *memfs.FS) *diskNode {
	c.linked = func(from, to *diskNode) bool { return from != old && to != old }
	c.run(time.Second)
	twin := &diskNode{c: c, id: old.id, fs: disk}
	c.nodes = append(c.nodes, twin)
	twin.start()
	c.run(5 * time.Second)
	return twin
}

func TestAClonedMachineLetsNoKeyBeAcceptedTwice(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{})
	north, south, old := c.nodes[0], c.nodes[1], c.nodes[2]
	north.accept(creationOf("north.final"))
	clone := c.replace(old, old.fs.Clone())
	for range 70 {
		clone.kill()
		clone.start()
		c.run(500 * time.Millisecond)
	}
	c.run(3 * time.Second)
	withOld := func(n *diskNode) bool { return n == north || n == old }
	c.linked = func(from, to *diskNode) bool { return withOld(from) == withOld(to) }
	south.accept(betOn("north.final", "twice"))
	if a := north.insist(10*time.Second, betOn("north.final", "twice")); !a.Code.Undecided() {
		t.Errorf("North and the old witness decide the key too: %+v", a)
	}
}

func TestAReplacementOutlastsAnOldMachineThatIsStartedAgain(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{})
	north, south, old := c.nodes[0], c.nodes[1], c.nodes[2]
	north.accept(creationOf("north.final"))
	replacement := c.replace(old, memfs.New(c.random))
	for _, deaf := range []*diskNode{replacement, old} { // The other has the address.
		c.linked = func(_, to *diskNode) bool { return to != deaf }
		for range 3 {
			old.kill()
			old.start()
			c.run(3 * time.Second)
		}
	}
	if c.run(3 * time.Second); replacement.Host == nil {
		t.Fatalf("the replacement has exited: %v", replacement.exit)
	}
	north.kill()
	south.accept(betOn("north.final", "needs-its-vote"))
}

func TestTwoMachinesInReachDoNotTakeTurns(t *testing.T) {
	for name, split := range map[string]bool{"both reach both regions": false, "each reaches one": true} {
		t.Run(name, func(t *testing.T) {
			c := newDiskCluster(t, 1, index.Tuning{})
			north, south, old := c.nodes[0], c.nodes[1], c.nodes[2]
			replacement := c.replace(old, memfs.New(c.random))
			cut := map[*diskNode]*diskNode{old: south, replacement: north}
			c.linked = func(from, to *diskNode) bool { return !split || cut[from] != to && cut[to] != from }
			c.run(10 * time.Second)
			settled := old.boots + replacement.boots
			if c.run(30 * time.Second); old.boots+replacement.boots > settled || !split && replacement.boots > 1 {
				t.Errorf("the old machine has booted %d times, and its replacement %d", old.boots, replacement.boots)
			}
		})
	}
}

func TestAStrayStartInAnOutageStopsNoShard(t *testing.T) {
	for name, cloned := range map[string]bool{"replaced by an empty disk": false, "replaced by a copy": true} {
		t.Run(name, func(t *testing.T) {
			c := newDiskCluster(t, 1, index.Tuning{})
			north, south, old := c.nodes[0], c.nodes[1], c.nodes[2]
			disk := memfs.New(c.random)
			if cloned {
				disk = old.fs.Clone()
			}
			c.replace(old, disk)
			old.kill()
			south.accept(creationOf("south.final"))
			north.kill()
			south.accept(betOn("south.final", "before"))
			c.linked = func(_, to *diskNode) bool { return to != old }
			old.start()
			c.run(2 * time.Second)
			old.kill()
			c.run(6 * time.Second)
			south.accept(betOn("south.final", "after"))
		})
	}
}
