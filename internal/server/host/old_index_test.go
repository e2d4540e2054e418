package host

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

// eachFooter lets a test see or change the footers of the runs of North's shard. The first byte is the format, and a checksum ends them.
func (n *diskNode) eachFooter(change func(footer []byte)) {
	const size = 96
	for _, path := range n.fs.Files("/data/shard-index/north-0") {
		f, err := n.fs.OpenReadWrite(path)
		n.c.must(err)
		end, err := f.Size()
		n.c.must(err)
		footer := make([]byte, size)
		_, err = f.ReadAt(footer, end-size)
		n.c.must(err)
		change(footer)
		binary.LittleEndian.PutUint64(footer[size-8:], xxh3.Hash(footer[:size-8]))
		_, err = f.WriteAt(footer, end-size)
		n.c.must(errors.Join(err, f.Close()))
	}
}

func TestAnUpgradeGetsPastARottenEntry(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	const dir = "/data/shard-index/north-0"
	for name, story := range map[string]struct{ everywhere, noted bool }{
		"from a peer": {}, "once it is mended": {everywhere: true}, "with the index that f1015449 kept": {everywhere: true, noted: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, id := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 12}), topology.Shard(topology.North, 0)
			regions, north, sound := c.nodes[:2], c.nodes[0], betOn("north.derby", "a-sound-bet")
			north.accept(creationOf("north.derby"))
			north.accept(betOn("north.derby", "the-rotten-bet"))
			north.pushOutOfMemory("north.derby")
			original := north.accept(sound)
			backup, err := north.Disk.Entries(id, 1, 100, 1<<20)
			c.must(err)
			north.pushOutOfMemory("north.derby")
			c.run(time.Second)
			if story.everywhere {
				c.rotEverywhere("the-rotten-bet")
			} else {
				north.rot("the-rotten-bet")
			}
			for _, n := range regions {
				n.kill()
				if n.eachFooter(func(footer []byte) { footer[0] = 6 }); story.noted {
					rotten := slices.IndexFunc(backup, func(e shardlog.Entry) bool { return strings.Contains(string(e.Data), "the-rotten-bet") })
					c.must(n.fs.MkdirAll(fmt.Sprintf("%s/kept-for-entry-%d", dir, backup[rotten].Index)))
				}
				n.start()
				c.run(45 * time.Second)
			}
			if story.everywhere && !story.noted {
				for _, n := range regions {
					if a := n.insist(time.Minute, betOn("north.derby", n.id)); !a.Code.Undecided() {
						t.Fatalf("%v decides %+v, although its index may lack that key", n.id, a)
					}
				}
				north.Disk.Fill(id, backup)
				c.run(45 * time.Second)
			}
			for _, n := range regions {
				n.accept(betOn("north.derby", n.id))
				if retried := n.accept(sound); retried != original {
					t.Errorf("%+v has become %+v", original, retried)
				}
			}
			names, err := north.fs.List(dir)
			c.must(err)
			if kept := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "kept") }); kept != story.noted {
				t.Errorf("North has %v", names)
			}
		})
	}
}

// North cannot replace its old index. South's is sound, so no bet may wait for North, which serves again once it has copied that.
func TestAnUpgradedNodeThatWaitsLeavesItsShardToASoundPeer(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 12})
	north, south := c.nodes[0], c.nodes[1]
	north.accept(creationOf("north.derby"))
	north.accept(betOn("north.derby", "the-rotten-bet"))
	north.pushOutOfMemory("north.derby")
	c.rotEverywhere("the-rotten-bet")
	north.kill()
	north.eachFooter(func(footer []byte) { footer[0] = 6 })
	north.start()
	for second := range 60 {
		c.run(time.Second)
		if a := south.insist(2*time.Second, betOn("north.derby", second)); a.Code.Undecided() {
			t.Fatalf("after %d s, a bet gets %q", second, a.Detail)
		}
	}
	north.replaceDisk()
	south.kill()
	north.accept(betOn("north.derby", "without-south"))
}
