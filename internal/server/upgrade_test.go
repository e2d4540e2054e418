package server

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

func TestTheCheckRefusesAFirstDiskThatWasNeverStarted(t *testing.T) {
	me := config.Node{ID: topology.Node(topology.South, 1), DataDir: filepath.Join(t.TempDir(), "data")}
	cfg := &config.Config{Cluster: "c", Nodes: []config.Node{me}}
	if err := checkUpgrade(cfg, me); err != nil {
		t.Errorf("with no disk: %v", err)
	}
	if err := store.Format(me.DataDir, cfg.Charter(), me.ID, store.Options{}); err != nil {
		t.Fatal(err)
	}
	if err := checkUpgrade(cfg, me); err == nil || !strings.Contains(err.Error(), "homeward found") {
		t.Errorf("with a first disk: %v", err)
	}
}

// All up to a log's base is committed.
func TestOnlyAnUncommittedLeapOfEpochsIsAnUnfinishedRecovery(t *testing.T) {
	const recovered = 61734502000001
	for name, c := range map[string]struct {
		committed, last topology.Epoch
		want            bool
	}{
		"an election":                  {3, 4, false},
		"a recovery":                   {3, recovered, true},
		"an election after a recovery": {recovered, recovered + 1, false},
	} {
		log := shardlog.Stored{Base: shardlog.Point{Index: 5, Epoch: c.committed}, Last: 6, Epochs: []shardlog.Point{{Index: 6, Epoch: c.last}}}
		if got := endsInRecovery(log); got != c.want {
			t.Errorf("a log that ends in %s: got %t", name, got)
		}
	}
}
