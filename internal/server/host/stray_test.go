package host

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

func TestNoDeafMachineStopsAShardInAnOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	for name, erased := range map[string]bool{"its disk is empty": true, "the sound one is briefly out of touch": false} {
		t.Run(name, func(t *testing.T) {
			c := newDiskCluster(t, 1, index.Tuning{})
			north, south, extra := c.nodes[0], c.nodes[1], c.nodes[2]
			sound := c.replace(extra, memfs.New(c.random))
			extra.kill()
			south.accept(creationOf("south.final"))
			north.kill()
			south.accept(betOn("south.final", "before"))
			if erased {
				extra.fs = memfs.New(c.random)
			}
			var cutOff *diskNode
			c.linked = func(from, to *diskNode) bool { return to != extra && from != cutOff && to != cutOff }
			extra.start()
			c.run(2 * time.Second)
			if !erased {
				cutOff = sound
				c.run(600 * time.Millisecond)
				cutOff = nil
			}
			c.run(2 * time.Second)
			extra.kill()
			c.run(6 * time.Second)
			if a := south.insist(10*time.Second, betOn("south.final", "after")); a.Code.Undecided() {
				t.Errorf("after the extra machine has gone, a bet is undecided: %+v", a)
			}
		})
	}
}

// A node's own connections come up before those of its peers, so its first packet may be any.
func TestAnOldDiskIsNoticedWheneverItsPeersFirstReachIt(t *testing.T) {
	for deafFor := 2 * peers.Beat; deafFor < 3*peers.Beat; deafFor += 2 * clusterTick {
		c := newDiskCluster(t, 1, index.Tuning{})
		north, south, witness := c.nodes[0], c.nodes[1], c.nodes[2]
		north.accept(creationOf("north.final"))
		earlier := witness.fs.Clone()
		south.kill()
		north.accept(betOn("north.final", "stood-in"))
		south.start()
		c.run(6 * time.Second)
		witness.kill()
		c.run(time.Second)

		witness.fs = earlier
		c.linked = func(_, to *diskNode) bool { return to != witness }
		witness.start()
		c.run(deafFor)
		c.linked = nil
		north.accept(betOn("north.final", "after"))
		if c.run(time.Second); witness.Status().Disk.Found != "old" {
			t.Errorf("reached after %v, it finds its disk %s", deafFor, witness.Status().Disk.Found)
		}
	}
}
