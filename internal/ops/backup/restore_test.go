package backup

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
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
			_, _ = second.Restore(t.Context(), c) // It should be refused.
		})
		select {
		case <-filling:
		case <-ended:
		}
	})
	origin, err := first.Restore(t.Context(), c)
	must(t, err)
	for _, n := range c.Nodes {
		// Inspected as a copy, which is how the folder reaches its host.
		disk, err := store.Open(copyOf(t, n.DataDir), c.Charter(), n.ID, store.Options{})
		must(t, err)
		if stored, _ := disk.Replica(topology.Shards(1)[0]); stored.Last < restoredRecords {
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
		bet := shard.Entry{Point: shard.Point{Index: 1, Epoch: 1}, Data: []byte("an acknowledged bet")}
		running.Write([]shard.Write{{Shard: topology.Shards(1)[0], Entries: []shard.Entry{bet}}}, func(err error) { synced <- err })
		must(t, <-synced)
	})
	_, err := f.Restore(t.Context(), c)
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

// Its suspensions would take the versions that the old cluster's reopens name.
func TestARestoreRefusesAClusterThatAnOlderReleaseMade(t *testing.T) {
	f, c := on(newDisk()), blankCluster(t)
	take(t, f, withRecords(t, restoredRecords))
	c.FirstProtocol--
	if _, err := f.Restore(t.Context(), c); !strings.Contains(fmt.Sprint(err), "set first_protocol") {
		t.Errorf("got the error %v", err)
	}
	c.FirstProtocol++ // That is enough, so a standby cluster keeps the certificates and tokens that have been given out.
	_, err := f.Restore(t.Context(), c)
	must(t, err)
}
