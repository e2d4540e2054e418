package index

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/internal/ledger"
	"github.com/kestrel-odds/homeward/internal/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/topology"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// disk is a directory, and the store that has it open.
type disk struct {
	t     testing.TB
	dir   string
	store *Store
}

func newDisk(t testing.TB) *disk {
	d := &disk{t: t, dir: filepath.Join(t.TempDir(), "index")}
	t.Cleanup(d.close)
	return d
}

func (d *disk) close() {
	if d.store != nil {
		must(d.t, d.store.Close())
		d.store = nil
	}
}

func (d *disk) boot() ledger.Index {
	d.close()
	var err error
	d.store, err = Open(d.dir, slog.New(slog.DiscardHandler))
	must(d.t, err)
	index, err := d.store.Shard(topology.Shard(topology.North, 1))
	must(d.t, err)
	return index
}

func TestConformance(t *testing.T) {
	ledgertest.Run(t, func(t *testing.T) ledgertest.Boot { return newDisk(t).boot })
}

func TestDamagedIndexStartsEmpty(t *testing.T) {
	d := newDisk(t)
	index := d.boot()
	_, err := index.Restore()
	must(t, err)
	must(t, index.Checkpoint(7, []byte{1, 0}))
	d.close()

	manifests, _ := filepath.Glob(filepath.Join(d.dir, "MANIFEST-*"))
	for _, path := range manifests {
		must(t, os.Remove(path))
	}
	if restored, err := d.boot().Restore(); err != nil || restored.Applied != 0 {
		t.Fatalf("restored entry %d, error %v; want an empty index", restored.Applied, err)
	}
}

func BenchmarkBets(b *testing.B) { ledgertest.BenchmarkBets(b, newDisk(b).boot(), 4000, 64) }

func BenchmarkIndex(b *testing.B) {
	d := newDisk(b)
	ledgertest.BenchmarkIndex(b, d.boot)
	d.close()
	var size int64
	must(b, filepath.Walk(d.dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return err
	}))
	b.ReportMetric(float64(size)/float64(b.N), "disk-B/op")
}
