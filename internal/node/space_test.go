package node

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

const mib, gib = 1 << 20, 1 << 30

func TestAWitnessBudgetFollowsItsDisk(t *testing.T) {
	for name, c := range map[string]struct {
		space        store.Space
		used, budget int64
		full         bool
	}{
		"a large disk":         {store.Space{Free: 200 * gib, Size: 256 * gib}, gib, 64 * gib, false},
		"a spent budget":       {store.Space{Free: 100 * gib, Size: 256 * gib}, 64 * gib, 64 * gib, true},
		"a small disk":         {store.Space{Free: 4 * gib, Size: 5 * gib}, gib, 4*gib + 512*mib, false},
		"a small disk, filled": {store.Space{Free: 500 * mib, Size: 5 * gib}, 4 * gib, 4 * gib, true},
		"no figures":           {store.Space{}, gib, 64 * gib, false},
	} {
		if r := judgeRoom(room{}, topology.Witness, c.space, c.used, 64*gib); r.budget != c.budget || r.full() != c.full {
			t.Errorf("%s: the budget is %d, and full is %t", name, r.budget, r.full())
		}
	}
}

func TestADiskThatHoversAtAThresholdDoesNotFlap(t *testing.T) {
	var r room
	for _, step := range []struct {
		free int64
		want store.Fullness
	}{
		{100, store.Roomy}, {99, store.Full}, {105, store.Full}, {49, store.Exhausted}, {55, store.Exhausted}, {70, store.Full}, {115, store.Roomy},
	} {
		if r = judgeRoom(r, topology.North, store.Space{Free: step.free * mib, Size: 1000 * mib}, 0, 0); r.level != step.want {
			t.Fatalf("with %d MiB free the level is %d, want %d", step.free, r.level, step.want)
		}
	}
}
