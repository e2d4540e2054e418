package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

func TestVolumesThatASalvageGaveUpAreNeverPruned(t *testing.T) {
	dir := directory{fs: memfs.New(rand.New(rand.NewPCG(1, 2))), path: "/data"}
	for _, create := range []func() (string, error){dir.newLastingAside, dir.newAside, dir.newLastingAside, dir.newAside, dir.newAside} {
		if _, err := create(); err != nil {
			t.Fatal(err)
		}
	}
	if err := dir.pruneAsides(); err != nil {
		t.Fatal(err)
	}
	if left, err := dir.asides(); !slices.Equal(left, []int{1, 3, 4, 5}) {
		t.Errorf("the folders %v are left: %v", left, err)
	}
}
