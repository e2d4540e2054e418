package node

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/space"
)

const mib, gib = 1 << 20, 1 << 30

func TestAWitnessBudgetFollowsItsDisk(t *testing.T) {
	for name, c := range map[string]struct {
		space        space.Space
		used, budget int64
		full         bool
	}{
		"a large disk":         {space.Space{Free: 200 * gib, Size: 256 * gib}, gib, 64 * gib, false},
		"a spent budget":       {space.Space{Free: 100 * gib, Size: 256 * gib}, 64 * gib, 64 * gib, true},
		"a small disk":         {space.Space{Free: 4 * gib, Size: 5 * gib}, gib, 4*gib + 512*mib, false},
		"a small disk, filled": {space.Space{Free: 500 * mib, Size: 5 * gib}, 4 * gib, 4 * gib, true},
		"no figures":           {space.Space{}, gib, 64 * gib, false},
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
		want space.Fullness
	}{
		{100, space.Roomy}, {99, space.Full}, {105, space.Full}, {49, space.Exhausted}, {55, space.Exhausted}, {70, space.Full}, {115, space.Roomy},
	} {
		if r = judgeRoom(r, topology.North, space.Space{Free: step.free * mib, Size: 1000 * mib}, 0, 0); r.level != step.want {
			t.Fatalf("with %d MiB free the level is %d, want %d", step.free, r.level, step.want)
		}
	}
}
