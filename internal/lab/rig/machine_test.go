package rig

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

func TestOnlyALargeComputerIsDivided(t *testing.T) {
	witness := topology.Node(topology.Witness, 1)
	nodes := []topology.NodeID{witness}
	for n := 1; n <= 3; n++ {
		nodes = append(nodes, topology.Node(topology.North, n), topology.Node(topology.South, n))
	}
	for _, c := range []struct{ cores, budget, threads, own, rest int }{
		{cores: 2, budget: 2, threads: 2, own: 2, rest: 2},
		{cores: 28, budget: 28, threads: 4, own: 28, rest: 28},
		{cores: 32, budget: 32, threads: 4, own: 4, rest: 8},
		{cores: 64, budget: 64, threads: 9, own: 9, rest: 10},
		{cores: 64, budget: 8, threads: 2, own: 64, rest: 64}, // A container with a quota.
		{cores: 0, budget: 32, threads: 4},                    // Not Linux.
	} {
		cores := make([]int, c.cores)
		for i := range cores {
			cores[i] = 2 * i
		}
		m := divide(cores, c.budget, nodes)
		if m.threads != c.threads || len(m.coresOf(nodes[1])) != c.own || len(m.coresOf(witness)) != c.rest {
			t.Errorf("%+v was divided as %+v", c, m)
		}
		var dealt []int
		for _, n := range nodes {
			dealt = append(dealt, m.coresOf(n)...)
		}
		if slices.Sort(dealt); m.divided() && !slices.Equal(dealt, cores) {
			t.Errorf("%+v: cores %v were dealt, not each once", c, dealt)
		}
	}
}
