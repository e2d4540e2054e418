package host

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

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
	for _, everywhere := range []bool{true, false} {
		c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 12})
		north, south, sound := c.nodes[0], c.nodes[1], betOn("north.derby", "a-sound-bet")
		north.accept(creationOf("north.derby"))
		north.accept(betOn("north.derby", "the-rotten-bet"))
		north.pushOutOfMemory("north.derby")
		original := north.accept(sound)
		north.pushOutOfMemory("north.derby")
		c.run(time.Second)
		if everywhere {
			c.rotEverywhere("the-rotten-bet")
		} else {
			north.rot("the-rotten-bet")
		}
		for _, n := range []*diskNode{north, south} {
			n.kill()
			n.eachFooter(func(footer []byte) { footer[0] = 6 })
			n.start()
			c.run(45 * time.Second)
		}
		for _, n := range []*diskNode{north, south} {
			n.accept(betOn("north.derby", n.id))
			if retried := n.accept(sound); retried != original {
				t.Errorf("%+v has become %+v", original, retried)
			}
		}
		names, err := north.fs.List("/data/shard-index/north-0")
		c.must(err)
		if kept := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "kept") }); kept != everywhere {
			t.Errorf("with the entry rotten everywhere: %v, North has %v", everywhere, names)
		}
	}
}

// North cannot tell yet whether its old index must stay. South's is sound, so no bet may wait for North.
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
	south.kill()
	north.accept(betOn("north.derby", "without-south"))
}
