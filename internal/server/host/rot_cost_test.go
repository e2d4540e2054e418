package host

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

func TestRotInTheIndexOfAFullDiskCostsNoRestart(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	if knownissue.StillFails(t, "rot-costs-more-than-its-entry", "one bad bit restarted the node") {
		return
	}
	c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 13})
	south := c.nodes[1]
	south.accept(creationOf("south.oaks"))
	for range 2 {
		south.pushOutOfMemory("south.oaks")
	}
	south.exhaustAndRotIndex("south-0")
	c.run(time.Minute)
	if south.boots > 1 {
		t.Errorf("one bad bit restarted the node: %v", south.exit)
	}
}

func TestRotInAStoppedNodesNewestSegmentCostsOnlyItsEntry(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	if knownissue.StillFails(t, "rot-costs-more-than-its-entry", "gave up its later entries") {
		return
	}
	rotInTheNewestSegment(t, (*diskNode).kill)
}

func TestRotAfterAnOrderlyStopCostsOnlyItsEntry(t *testing.T) {
	south := rotInTheNewestSegment(t, func(n *diskNode) {
		n.accept(betOn("south.oaks", "a-later-bet")) // With it, the node saves that the others are committed.
		n.c.must(n.Close())
		n.Host = nil
	})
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
	for _, replica := range south.Status().Replicas {
		if replica.Amnesiac {
			t.Errorf("for one bad bit, the node gave up its later entries of %v", replica.Shard)
		}
	}
	return south
}

func TestRotInAStoppedNodesLastEntryCostsOnlyItsEntry(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	if knownissue.StillFails(t, "rot-costs-more-than-its-entry", "counts as having lost") {
		return
	}
	c := newDiskCluster(t, 1, index.Tuning{})
	south := c.nodes[1]
	south.accept(creationOf("south.oaks"))
	south.accept(betOn("south.oaks", "the-rotten-bet"))
	south.kill()
	south.start() // This finalizes the newest segment.
	south.kill()
	south.rot("the-rotten-bet")
	south.start()
	for _, replica := range south.Status().Replicas {
		if replica.Amnesiac {
			t.Errorf("for one bad bit, the node counts as having lost its data of %v", replica.Shard)
		}
	}
}
