package placement

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

func TestANewcomerTakesItsShareAndNothingElseMoves(t *testing.T) {
	l, shards, newcomer := layout(3, 1, 2, 1), topology.Shards(24), topology.Node(topology.North, 4)
	kept, owned := 0, 0
	for i, voters := range l.Arrange(shards, append(l.Nodes, newcomer), 0) {
		for rank, n := range voters {
			if n == newcomer {
				kept++
			} else if n != l.Replicas(shards[i])[rank] {
				t.Errorf("%v moved from %v to %v", shards[i], l.Replicas(shards[i]), voters)
			}
		}
		if voters[0] == newcomer {
			owned++
		}
	}
	if kept != 24 || owned != 6 {
		t.Errorf("the fourth node keeps %d of 96 replicas, and owns %d of 24 shards", kept, owned)
	}
}

func TestEveryArrangementKeepsItsVotersInEachSite(t *testing.T) {
	l, all, shards := layout(3, 3, 2, 3), layout(4, 4, 2, 3).Nodes, topology.Shards(5)
	for mask := range 1 << len(all) {
		var active []topology.NodeID
		count := map[topology.Site]int{}
		for i, n := range all {
			if mask>>i&1 == 1 {
				active = append(active, n)
				count[n.Site()]++
			}
		}
		if count[topology.North] < 2 || count[topology.South] < 2 || count[topology.Witness] < 3 {
			continue
		}
		for i, voters := range l.Arrange(shards, active, 0) {
			for rank, n := range voters {
				if !slices.Contains(active, n) || slices.Index(voters, n) != rank || n.Site() != l.Replicas(shards[i])[rank].Site() {
					t.Fatalf("with %v, %v is on %v", active, shards[i], voters)
				}
			}
		}
	}
}

func TestAnEmptiedRegionKeepsItsCopiesAndOwnsNothing(t *testing.T) {
	l, shards := layout(3, 1, 2, 1), topology.Shards(24)
	for i, voters := range l.Arrange(shards, l.Nodes, topology.North) {
		same := slices.Equal(slices.Sorted(slices.Values(voters)), slices.Sorted(slices.Values(l.Replicas(shards[i]))))
		if !same || voters[0].Site() != topology.South || voters[1].Site() != topology.South {
			t.Errorf("%v is on %v", shards[i], voters)
		}
	}
}
