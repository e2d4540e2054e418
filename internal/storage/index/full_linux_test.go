package index

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFullDiskFailsTheIndexAndLeavesItsLastCheckpoint(t *testing.T) {
	const perRun = 100
	for name, c := range map[string]struct {
		refused span
		want    uint64
	}{
		"in a checkpoint": {span{3 * perRun, 4 * perRun}, 3 * perRun},
		"in a merge":      {span{0, 4 * perRun}, 4 * perRun},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDisk(t)
			x, _ := d.start()
			must(t, os.Symlink("/dev/full", filepath.Join(x.dir, c.refused.fileName()+".tmp")))
			d.grow(x, mergeWidth, perRun)
			if _, err := x.Lookup(hashOf(1), nil); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
				t.Fatalf("got %v, want a full disk, which is not damage", err)
			}
			if names, err := os.ReadDir(x.dir); err != nil || len(names) != len(x.runs) {
				t.Fatalf("%d runs left %v, %v", len(x.runs), names, err)
			}
			x, last := d.start()
			if last != c.want {
				t.Fatalf("restored entry %d, want %d", last, c.want)
			}
			must(t, findAll(t, x, last))
		})
	}
}
