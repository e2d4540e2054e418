package driver

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func TestOnlyADiskThatHasCaughtUpMovesItsMark(t *testing.T) {
	plan := new(generation.Plan)
	for name, st := range map[string]*node.Status{
		"sound":        {Plan: plan, Replicas: []shard.Status{{Role: shard.Following}}},
		"empty":        {},
		"unvouched":    {Plan: plan, Replicas: []shard.Status{{Role: shard.Following}, {Role: shard.Unvouched}}},
		"maybe old":    {Plan: plan, MayBeOld: topology.Shards(1)},
		"in a salvage": {Plan: plan, Stopped: true},
		"full":         {Plan: plan, Disk: node.DiskStatus{Full: true}},
	} {
		if got := mayMoveMark(st); got != (name == "sound") {
			t.Errorf("one that is %s: %v", name, got)
		}
	}
}
