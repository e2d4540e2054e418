package host

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

func TestRotInTheIndexOfAFullDiskCostsNoRestart(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	known := knownissue.Open(t, "rot-costs-more-than-its-entry")
	c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 13})
	south := c.nodes[1]
	south.accept(creationOf("south.oaks"))
	for range 2 {
		south.pushOutOfMemory("south.oaks")
	}
	south.exhaustAndRotIndex("south-0")
	c.run(time.Minute)
	if south.boots > 1 {
		known.Miss(south.boots == 2, "one bad bit restarted the node: %v", south.exit)
	}
}

func TestRotInAStoppedNodesNewestSegmentCostsOnlyItsEntry(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	known := knownissue.Open(t, "rot-costs-more-than-its-entry").Times(2)
	for _, id := range rotInTheNewestSegment(t, (*diskNode).kill).amnesiacs() {
		known.Miss(true, "for one bad bit, the node gave up its later entries of %v", id)
	}
}

func TestRotAfterAnOrderlyStopCostsOnlyItsEntry(t *testing.T) {
	south := rotInTheNewestSegment(t, func(n *diskNode) {
		n.accept(betOn("south.oaks", "a-later-bet")) // With it, the node saves that the others are committed.
		n.c.must(n.Close())
		n.Host = nil
	})
	if lost := south.amnesiacs(); len(lost) > 0 {
		t.Errorf("for one bad bit, the node gave up its later entries of %v", lost)
	}
	south.c.run(5 * time.Second)
	if state := south.Disk.Inspect(); state.Found != "intact" || !state.Verified {
		t.Errorf("its disk was %s, and has the holes %v", state.Found, state.Holes)
	}
}

func rotInTheNewestSegment(t *testing.T, stop func(*diskNode)) *diskNode {
	c := newDiskCluster(t, 1, index.Tuning{})
	south := c.nodes[1]
	south.accept(creationOf("south.oaks"))
	south.accept(betOn("south.oaks", "the-rotten-bet"))
	for i := range 100 {
		south.accept(betOn("south.oaks", i))
	}
	c.run(5 * time.Second)
	stop(south)
	south.rot("the-rotten-bet")
	south.start()
	return south
}

// amnesiacs returns the shards of which the node counts as having lost its data.
func (n *diskNode) amnesiacs() (shards []topology.ShardID) {
	for _, replica := range n.Status().Replicas {
		if replica.Amnesiac {
			shards = append(shards, replica.Shard)
		}
	}
	return shards
}

func TestRotInAStoppedNodesLastEntryCostsOnlyItsEntry(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	known := knownissue.Open(t, "rot-costs-more-than-its-entry")
	c := newDiskCluster(t, 1, index.Tuning{})
	south := c.nodes[1]
	south.accept(creationOf("south.oaks"))
	south.accept(betOn("south.oaks", "the-rotten-bet"))
	south.kill()
	south.start() // This finalizes the newest segment.
	south.kill()
	south.rot("the-rotten-bet")
	south.start()
	for _, id := range south.amnesiacs() {
		known.Miss(id.Home() == topology.South, "for one bad bit, the node counts as having lost its data of %v", id)
	}
}
