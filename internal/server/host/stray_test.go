package host

import (
	"testing"
	"time"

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
