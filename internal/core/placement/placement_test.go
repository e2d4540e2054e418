package placement

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

func layout(perRegion, witnesses, copies, seats int) Layout {
	l := Layout{Copies: copies, Seats: seats}
	for n := 1; n <= perRegion; n++ {
		l.Nodes = append(l.Nodes, topology.Node(topology.South, n), topology.Node(topology.North, n))
	}
	for n := 1; n <= witnesses; n++ {
		l.Nodes = append(l.Nodes, topology.Node(topology.Witness, n))
	}
	return l
}

func TestEveryNodeKeepsItsShare(t *testing.T) {
	for _, l := range []Layout{layout(1, 1, 1, 1), layout(2, 1, 2, 1), layout(3, 3, 2, 3), layout(6, 2, 2, 1), layout(12, 4, 2, 3)} {
		kept, owned := map[topology.NodeID]int{}, map[topology.NodeID]int{}
		for _, shard := range topology.Shards(24) {
			replicas := l.Replicas(shard)
			if distinct := slices.Compact(slices.Sorted(slices.Values(replicas))); len(distinct) != 2*l.Copies+l.Seats {
				t.Fatalf("%v is on %v", shard, replicas)
			}
			if replicas[0].Site() != shard.Home() {
				t.Fatalf("%v would be owned by %v", shard, replicas[0])
			}
			owned[replicas[0]]++
			for _, n := range replicas {
				kept[n]++
			}
		}
		for _, n := range l.Nodes {
			if first := topology.Node(n.Site(), 1); kept[n] != kept[first] || owned[n] != owned[first] {
				t.Errorf("of %d nodes, %v keeps %d and owns %d, but %v keeps %d and owns %d",
					len(l.Nodes), n, kept[n], owned[n], first, kept[first], owned[first])
			}
		}
	}
}

func TestADeadNodesShardsSpreadOverItsNeighbours(t *testing.T) {
	heirs := map[topology.NodeID]int{}
	for _, shard := range topology.Shards(24) {
		if replicas := layout(3, 1, 2, 1).Replicas(shard); replicas[0] == topology.Node(topology.North, 1) {
			heirs[replicas[1]]++
		}
	}
	if heirs[topology.Node(topology.North, 2)] != 4 || heirs[topology.Node(topology.North, 3)] != 4 {
		t.Fatalf("north-1's shards would go to %v", heirs)
	}
}
