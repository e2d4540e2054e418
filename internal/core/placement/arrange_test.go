package placement

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

func TestANewcomerTakesItsShareAndNothingElseMoves(t *testing.T) {
	l, shards, newcomer := layout(3, 1, 2, 1), topology.Shards(24), topology.Node(topology.North, 4)
	kept, owned := 0, 0
	for i, voters := range l.Arrange(shards, Changes{Active: append(l.Nodes, newcomer)}) {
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
		for i, voters := range l.Arrange(shards, Changes{Active: active}) {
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
	for i, voters := range l.Arrange(shards, Changes{Active: l.Nodes, Emptied: topology.North}) {
		same := slices.Equal(slices.Sorted(slices.Values(voters)), slices.Sorted(slices.Values(l.Replicas(shards[i]))))
		if !same || voters[0].Site() != topology.South || voters[1].Site() != topology.South {
			t.Errorf("%v is on %v", shards[i], voters)
		}
	}
}

func nodesOf(site topology.Site, numbers ...int) (ids []topology.NodeID) {
	for _, n := range numbers {
		ids = append(ids, topology.Node(site, n))
	}
	return ids
}

// Nodes of different releases must agree on where each shard should be, or they would move it to and fro.
func TestArrangementsAreThoseOfEarlierReleases(t *testing.T) {
	dice, sum := rand.New(rand.NewPCG(1, 1)), fnv.New64a()
	for range 500 {
		l := layout(2+dice.IntN(3), 3, 1+dice.IntN(2), 1+2*dice.IntN(2))
		var active []topology.NodeID
		for _, site := range []topology.Site{topology.North, topology.South, topology.Witness} {
			active = append(active, slices.DeleteFunc(nodesOf(site, 1, 2, 3, 4, 5, 6, 7), func(topology.NodeID) bool { return dice.IntN(3) == 0 })...)
		}
		fmt.Fprint(sum, l.Arrange(topology.Shards(1+dice.IntN(30)), Changes{Active: active}))
	}
	if got := sum.Sum64(); got != 0x994702f367f9fb4f {
		t.Errorf("the arrangements sum to %#x", got)
	}
}

// Arrange runs in a node's turn. What it allocates stands for its work, since no test asserts speed.
func TestTheWorkOfArrangingGrowsNoFasterThanTheShards(t *testing.T) {
	l := layout(3, 1, 2, 1)
	active := slices.Concat(nodesOf(topology.North, 4, 5, 6), nodesOf(topology.South, 1, 2, 3), nodesOf(topology.Witness, 1))
	allocated := func(shards int) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		l.Arrange(topology.Shards(shards), Changes{Active: active})
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := allocated(32), allocated(256); many > 16*few {
		t.Errorf("eight times the shards take %d times the memory", many/few)
	}
}
