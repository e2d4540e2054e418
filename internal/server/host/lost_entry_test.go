package host

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

func (n *diskNode) replaceDisk() {
	n.kill()
	n.fs = memfs.New(n.c.random)
	n.start()
	n.c.run(time.Minute)
}

// Both regions lose their disks in turn, so all that is left has been copied twice with the hole in it.
func TestOnlyTheCallsThatNeedALostEntryAreUndecidedAfterRebuilds(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	for name, rot := range map[string]func(*diskCluster){
		"in a segment": func(c *diskCluster) { c.rotEverywhere("the-rotten-bet") },
		"in a volume": func(c *diskCluster) {
			c.nodes[1].replaceDisk() // North packs its log for that.
			for _, n := range c.nodes[:2] {
				c.must(n.fs.FlipBit(n.fs.Files("/data/shard-volumes/north-0")[0], 3000, 0))
			}
			c.run(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, id := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 12}), topology.Shard(topology.North, 0)
			north, south, records := c.nodes[0], c.nodes[1], []schema.Record(nil)
			north.accept(creationOf("north.derby"))
			for i := range 1000 {
				if records = append(records, north.accept(betOn("north.derby", i))); i == 500 {
					records = append(records, north.accept(betOn("north.derby", "the-rotten-bet")))
				}
			}
			backup, err := north.Disk.Entries(id, 1, 2000, 1<<20)
			c.must(err)
			north.pushOutOfMemory("north.derby")
			undecided := func(n *diskNode) (count int) {
				for _, first := range records {
					if a := n.ask(betOn(first.Market, first.RequestID))[0]; a.Code.Undecided() {
						count++
					} else if *a.Record.Unpack() != first {
						t.Fatalf("at %v, %+v has become %+v", n.id, first, a)
					}
				}
				return count
			}
			rot(c)
			lost := undecided(north)
			for _, n := range []*diskNode{south, north} {
				n.replaceDisk()
				n.kill()
				if n.start(); n.Disk.Inspect().Unstored[id] == 0 {
					t.Errorf("%v counts as a copy of what it lacks", n.id)
				}
				n.accept(betOn("north.derby", n.id))
				if now := undecided(n); now != lost || lost == 0 || n.Disk.Stored(id).Base.Index > 0 {
					t.Fatalf("%d bets were lost. At %v, %d are undecided, and the log begins after %v", lost, n.id, now, n.Disk.Stored(id).Base)
				}
				n.pushOutOfMemory("north.derby")
			}
			north.Disk.Fill(id, backup)
			c.run(20 * time.Second)
			for _, n := range []*diskNode{south, north} {
				if state := n.Disk.Inspect(); !state.Verified || len(state.Unstored) > 0 || undecided(n) > 0 {
					t.Errorf("once a copy has come, %v has the holes %v, and is no copy up to %v", n.id, state.Holes, state.Unstored)
				}
			}
		})
	}
}

func TestAShardOutlivesALostEntryThatNoIndexCovers(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	known := knownissue.Limit(t, "rotted-in-every-copy")
	c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 12})
	north := c.nodes[0]
	north.accept(creationOf("north.derby"))
	north.accept(creationOf("north.oaks"))
	north.accept(betOn("north.derby", "the-rotten-bet"))
	north.pushOutOfMemory("north.oaks")
	c.rotEverywhere("the-rotten-bet")
	for _, n := range c.nodes[:2] {
		n.kill()
		c.must(n.fs.RemoveAll("/data/shard-index"))
		n.start()
	}
	if a := north.insist(time.Minute, betOn("north.oaks", "a-new-bet")); a.Code != call.OK {
		known.Miss(a.Code.Undecided(), "a bet on another market gets %q", a.Detail)
	}
}
