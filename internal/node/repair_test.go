package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/index"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

func TestOneDamagedRunCostsNoOtherIndex(t *testing.T) {
	for cause, wantKept := range map[error]bool{index.ErrDamaged: true, shard.ErrIndexAhead: false} {
		dir, self := filepath.Join(t.TempDir(), "data"), topology.Node(topology.North, 1)
		if err := store.Format(dir, "cluster", self, store.Options{}); err != nil {
			t.Fatal(err)
		}
		disk, err := store.Open(dir, "cluster", self, store.Options{})
		if err != nil {
			t.Fatal(err)
		}
		other, stopped := filepath.Join(disk.IndexDir(), "another-shard"), fmt.Errorf("a shard failed: %w", cause)
		if err := errors.Join(os.MkdirAll(other, 0o700), (&Node{disk: disk}).closeStorage(stopped)); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(other); (err == nil) != wantKept || !Repairable(stopped) {
			t.Errorf("after %q: repairable is %t, and looking for the other index gave %v", cause, Repairable(stopped), err)
		}
	}
}
