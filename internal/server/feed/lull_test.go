package feed

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func TestANodeIsIdleOnlyWhileAllItsLogsStandStill(t *testing.T) {
	var l lull
	for _, step := range []struct {
		at       time.Duration
		horizons []uint64
		idle     bool
	}{
		{0, nil, false},
		{5 * time.Second, nil, false}, // It may be relaying bets.
		{6 * time.Second, []uint64{7, 7}, false},
		{6900 * time.Millisecond, []uint64{7, 7}, false},
		{7 * time.Second, []uint64{7, 7}, true},
		{7100 * time.Millisecond, []uint64{7, 8}, false},
		{8 * time.Second, []uint64{7, 8}, false},
		{9 * time.Second, []uint64{7, 8}, true},
	} {
		status := &node.Status{Replicas: make([]shard.Status, len(step.horizons))}
		for i, index := range step.horizons {
			status.Replicas[i].Horizon.Index = index
		}
		if l.note(status, func() time.Time { return time.Unix(1, 0).Add(step.at) }); l.idle.Load() != step.idle {
			t.Errorf("at %v, idle is %v", step.at, !step.idle)
		}
	}
}
