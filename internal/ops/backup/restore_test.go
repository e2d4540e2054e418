package backup

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

const restoredRecords = 4

func blankCluster(t *testing.T) *config.Config {
	host := []string{"127.0.0.1"}
	c, err := bootstrap.Plan{North: host, South: host, Witness: host, Shards: 1}.Config()
	must(t, err)
	must(t, bootstrap.Create(t.TempDir(), c, bootstrap.ClientFile))
	return c
}

// interruptedBackup returns a backup that calls meanwhile in the middle of a restore: once it has been
// verified, and its first part is opened again to fill the disks.
func interruptedBackup(t *testing.T, meanwhile func()) Folder {
	disk := newDisk()
	f, opened := on(disk), 0
	take(t, f, withRecords(t, restoredRecords))
	disk.Intercept(func(op memfs.Op) error {
		if op.Kind == memfs.OpOpen && op.Path == f.join(partName(0)) {
			if opened++; opened == 2 {
				meanwhile()
			}
		}
		return nil
	})
	return f
}

// An operator loses the terminal in which a restore runs, and runs it again. The second takes the
// first's disks for those of a restore that was killed. The first must not then install the
// second's unfinished disks, and say that it has restored the backup.
func TestARestoreKeepsASecondOneOut(t *testing.T) {
	c := blankCluster(t)
	filling, release, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
	second := interruptedBackup(t, func() { close(filling); <-release })
	var running sync.WaitGroup
	defer running.Wait()
	defer close(release)
	first := interruptedBackup(t, func() {
		running.Go(func() {
			defer close(ended)
			_, _ = restore(t, second, c) // It should be refused.
		})
		select {
		case <-filling:
		case <-ended:
		}
	})
	origin, err := restore(t, first, c)
	must(t, err)
	for _, n := range c.Nodes {
		// Inspected as a copy, which is how the folder reaches its host.
		disk, err := store.Open(copyOf(t, n.DataDir), c.Charter(), n.ID, store.Options{})
		must(t, err)
		stored, _ := disk.Replica(topology.Shards(1)[0])
		if !n.ID.Site().IsRegion() { // A witness starts from its plan.
			stored.Last = planOn(t, disk).Shards[0].End.Index
		}
		if stored.Last < restoredRecords {
			t.Errorf("the restore reported %d records, and %v has %d entries, on a disk that is %v, with incarnation %d",
				origin.Shards[0].Records, n.ID, stored.Last, disk.Found(), disk.Incarnation())
		}
		must(t, disk.Close())
	}
}

// A node that started on its blank disk during a restore would acknowledge bets into files that are then deleted.
func TestARestoreKeepsNodesOut(t *testing.T) {
	c := blankCluster(t)
	n := c.Nodes[0]
	var running *store.Disk
	f := interruptedBackup(t, func() {
		var err error
		if running, err = store.Open(n.DataDir, c.Charter(), n.ID, store.Options{}); err != nil {
			return // The restore keeps nodes out.
		}
		synced := make(chan error, 1)
		bet := shardlog.Entry{Point: shardlog.Point{Index: 1, Epoch: 1}, Data: []byte("an acknowledged bet")}
		running.Write([]shardlog.Write{{Shard: topology.Shards(1)[0], Entries: []shardlog.Entry{bet}}}, func(err error) { synced <- err })
		must(t, <-synced)
	})
	_, err := restore(t, f, c)
	if running != nil {
		defer running.Close()
		if err == nil {
			t.Errorf("%v held the lock on its folder and had synced an entry, and the restore deleted the folder and reported success", n.ID)
		}
	}
}

func copyOf(t *testing.T, dir string) string {
	into := t.TempDir()
	must(t, os.CopyFS(into, os.DirFS(dir)))
	return into
}

func restore(t *testing.T, f Folder, c *config.Config) (*pb.Origin, error) {
	_, origin, err := Restore(t.Context(), f, c, generation.Occasion{Seed: 1}, &keyring{})
	return origin, err
}

type keyring struct {
	held    topology.Generation
	failure error
}

func (k *keyring) Holds(g topology.Generation) bool { return k.held == g }

func (*keyring) RequireNew(topology.Generation) error { return nil }

func (k *keyring) Hold(g topology.Generation) error {
	k.held = g
	return k.failure
}

// restoredLog restores a backup, and returns north/0 as a node then has it, whose plan must begin just after that.
func restoredLog(t *testing.T, f Folder) oneShard {
	c := blankCluster(t)
	_, err := restore(t, f, c)
	must(t, err)
	disk, err := store.Open(c.Nodes[0].DataDir, c.Charter(), c.Nodes[0].ID, store.Options{})
	must(t, err)
	defer disk.Close()
	stored, log := disk.Replica(topology.Shards(1)[0])
	entries, err := log.Entries(1, stored.Last+1, 1<<20)
	must(t, err)
	if plan := planOn(t, disk); plan.Parent != generation.OfUpgraded(oldCluster) || plan.Halt == "" || plan.Shards[0].End != entries[len(entries)-1].Place() {
		t.Errorf("its plan is %+v", plan)
	}
	return entries
}

func TestARestoreKeepsEveryEntryAtItsIndex(t *testing.T) {
	f, log := on(newDisk()), upgradedLog(batchesOf(t, 9))
	take(t, f, log)
	if got := restoredLog(t, f); !got.equals(log) {
		t.Errorf("it was restored as %v", got)
	}
}

// Nobody could use the cluster, and a second restore would be refused.
func TestARestoreWhoseTokenCannotBeSavedLeavesNoDisk(t *testing.T) {
	f, c, full := on(newDisk()), blankCluster(t), errors.New("no room for the token")
	take(t, f, withRecords(t, restoredRecords))
	if _, _, err := Restore(t.Context(), f, c, generation.Occasion{}, &keyring{failure: full}); !errors.Is(err, full) {
		t.Errorf("got %v", err)
	}
	_, err := restore(t, f, c)
	must(t, err)
	if _, err := restore(t, f, c); !strings.Contains(fmt.Sprint(err), "has been used") {
		t.Errorf("on restored disks, it got %v", err)
	}
}

func planOn(t *testing.T, disk *store.Disk) *generation.Plan {
	slot, _ := disk.Replica(generation.Slot)
	saved, err := generation.DecodeSaved(slot.State)
	must(t, err)
	return saved.Current
}

// The disks are put in place one by one, and then the token. It is killed before each of those steps.
func TestAKilledRestoreCanBeRunAgain(t *testing.T) {
	f, other := on(newDisk()), on(newDisk())
	take(t, f, withRecords(t, restoredRecords))
	take(t, other, withRecords(t, restoredRecords+1))
	for inPlace := range 4 {
		c, keys := blankCluster(t), &keyring{}
		first, _, err := Restore(t.Context(), f, c, generation.Occasion{Seed: 1}, keys)
		must(t, err)
		for _, n := range c.Nodes[inPlace:] {
			must(t, os.Rename(n.DataDir, n.DataDir+stagedSuffix))
			must(t, os.MkdirAll(n.DataDir+retiredSuffix+"/half-deleted", 0o700))
		}
		if _, _, err := Restore(t.Context(), other, c, generation.Occasion{Seed: 2}, keys); !strings.Contains(fmt.Sprint(err), "other entries") {
			t.Errorf("with another backup, it got %v", err)
		}
		second, _, err := Restore(t.Context(), f, c, generation.Occasion{Seed: 3}, keys)
		must(t, err)
		for _, n := range c.Nodes {
			if got := planIn(c, n.ID, n.DataDir).Name(); got != first.Generation || got != second.Generation || got != keys.held {
				t.Errorf("after %d disks, %v has generation %v, and the token is of %v", inPlace, n.ID, got, keys.held)
			}
		}
	}
}

// Whatever it wrote there, a kill could leave half made, and the next restore would take that for a disk that had been used.
func TestARestoreOnlyLocksANodesFolderUntilItsDiskIsReady(t *testing.T) {
	c := blankCluster(t)
	_, err := restore(t, interruptedBackup(t, func() {
		if found, err := os.ReadDir(c.Nodes[0].DataDir); err != nil || len(found) != 1 {
			t.Errorf("it holds %v: %v", found, err)
		}
	}), c)
	must(t, err)
}
