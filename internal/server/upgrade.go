package server

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

const finishFirst = "finish it with the release that began it, until every shard has every copy, or else empty this node"

// checkUpgrade refuses the two kinds of disk from before generations that this release would
// misread. It is for `serve --check`, while the release that wrote them can still put them right.
func checkUpgrade(cfg *config.Config, me config.Node) error {
	replicas, err := segment.Outline(store.LogOptions(me.DataDir, cfg.Charter(), me.ID, store.Options{}))
	if _, upgraded := replicas[generation.Slot]; upgraded || err != nil { // A node knows what to do about an empty or damaged log.
		return nil
	}
	if len(replicas) == 0 && store.IsFromFormat(me.DataDir, store.Options{}) {
		return fmt.Errorf("%s is a first disk that has never been started, and this release takes it for an empty one: remove it. If the cluster is new, start its nodes and run homeward found", me.DataDir)
	}
	if registry.UnfinishedRecovery(store.SavedRegistry(me.DataDir, store.Options{})) {
		return fmt.Errorf("the list of nodes and tokens in %s is in the midst of a recovery: %s", me.DataDir, finishFirst)
	}
	for _, id := range slices.Sorted(maps.Keys(replicas)) {
		if endsInRecovery(replicas[id]) {
			return fmt.Errorf("the log of %v in %s ends in a recovery that is not known to have taken effect: %s", id, me.DataDir, finishFirst)
		}
	}
	return nil
}

// endsInRecovery goes by how earlier releases numbered epochs: in blocks of a million, of which each recovery drew a new one.
func endsInRecovery(log shardlog.Stored) bool {
	const block topology.Epoch = 1_000_000
	committed := min(max(log.Committed(), log.Base.Index), log.Last)
	return committed < log.Last && log.Point(committed).Epoch/block != log.Point(log.Last).Epoch/block
}
