package host

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/index"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

func needsDescriptor(op memfs.Op) bool {
	return slices.Contains([]memfs.Kind{memfs.OpOpen, memfs.OpCreate, memfs.OpList, memfs.OpLock, memfs.OpSyncDir}, op.Kind)
}

// Each open of a boot fails in turn, once.
func TestABootWithoutAFileDescriptorIsTriedAgainAndLosesNothing(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 12})
	north := c.nodes[0]
	north.accept(creationOf("north.derby"))
	north.pushOutOfMemory("north.derby")
	saved := *north.Registry().Registry
	saved.Position = 7 // It may hold a revocation.
	c.must(north.Disk.SaveRegistry(saved.Encode()))
	north.kill()
	stopped, runs := north.fs, north.fs.Files("/data/shard-index")

	for nth := 1; ; nth++ {
		var opens int
		var refused memfs.Op
		north.Host, north.fs = nil, stopped.Clone()
		north.fs.Intercept(func(op memfs.Op) error {
			if !needsDescriptor(op) {
				return nil
			}
			if opens++; opens != nth {
				return nil
			}
			refused = op
			return syscall.EMFILE
		})
		north.start()
		switch {
		case opens < nth:
			return
		case north.Host == nil:
			t.Errorf("after %+v the node does not start again: %v", refused, north.exit)
		case north.Disk.disk.Found() != store.Intact || !slices.Equal(north.fs.Files("/data/shard-index"), runs):
			t.Errorf("after %+v the disk is %v, and has %v", refused, north.Disk.disk.Found(), north.fs.Files("/data"))
		case north.Registry().Registry.Position != saved.Position:
			t.Errorf("after %+v the node has forgotten its registry", refused)
		}
	}
}

func TestARegistryIsSavedOnceThereIsAFileDescriptor(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{})
	north, south := c.nodes[0], c.nodes[1]
	refusals := 0
	south.fs.Intercept(func(op memfs.Op) error {
		if op.Kind != memfs.OpCreate || !strings.HasSuffix(op.Path, "homeward.tmp") {
			return nil
		}
		refusals++
		return syscall.EMFILE
	})
	newer := *north.Registry().Registry
	newer.Position = 7
	c.must(north.Disk.SaveRegistry(newer.Encode()))
	north.kill()
	north.start() // It offers that registry to South.
	for refusals == 0 && c.now < time.Minute {
		c.run(clusterTick)
	}
	c.run(time.Second)
	south.fs.Intercept(nil)
	c.run(time.Second)
	if south.Host == nil || south.boots > 1 {
		t.Fatalf("the node stopped with %v", south.exit)
	}
	if got := store.SavedRegistry("/data", store.Options{FS: south.fs}); refusals == 0 || !bytes.Equal(got, newer.Encode()) {
		t.Errorf("after %d refusals it has saved %s", refusals, got)
	}
}
