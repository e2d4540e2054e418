package registry

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/placement"
)

// growing is a cluster whose operator changes it.
type growing struct {
	*Registry
	layout placement.Layout
	shards []topology.ShardID
}

func newGrowing(founders, copies, shards int, in protocol.Version) *growing {
	l := placement.Layout{Copies: copies, Seats: 1, Nodes: []topology.NodeID{topology.Node(topology.Witness, 1)}}
	for n := 1; n <= founders; n++ {
		l.Nodes = append(l.Nodes, north(n), topology.Node(topology.South, n))
	}
	g := &growing{Founding("c", l.Nodes), l, topology.Shards(shards)}
	g.Protocol = in
	return g
}

func north(n int) topology.NodeID { return topology.Node(topology.North, n) }

func (g *growing) try(c Change) error {
	err := g.Check(c, Shape{Copies: g.layout.Copies, Seats: 1, ShardsPerRegion: len(g.shards) / 2})
	if err == nil {
		g.Registry = g.With(g.InOrder(c, g.layout.Nodes))
	}
	return err
}

func (g *growing) do(kind Kind, n topology.NodeID) bool {
	return g.try(Change{Kind: kind, Node: Node{ID: n}}) == nil
}

func (g *growing) table() [][]topology.NodeID { return g.Arrange(g.layout, g.shards) }

// checkShares holds a region to its shares of its own shards, and of those that it owns when the other is lost.
func (g *growing) checkShares(t *testing.T, site topology.Site) {
	t.Helper()
	nodes := slices.DeleteFunc(g.NodesIn(Active), func(n topology.NodeID) bool { return n.Site() != site })
	share, table := (len(g.shards)/2+len(nodes)-1)/len(nodes), g.table()
	owned := map[[2]any]int{}
	for i, voters := range table {
		for rank, n := range voters {
			if g.Node(n).State != Active || slices.Index(voters, n) != rank || n.Site() != g.layout.Replicas(g.shards[i])[rank].Site() {
				t.Fatalf("%v is on %v, with %s", g.shards[i], voters, g.Encode())
			}
			if key := [2]any{n, rank}; n.Site() == site && rank%g.layout.Copies == 0 {
				if owned[key]++; owned[key] > share {
					t.Fatalf("%v leads more than %d at rank %d in %v, with %s", n, share, rank, table, g.Encode())
				}
			}
		}
	}
}

func TestNoNodeOwnsMoreThanItsShareAsARegionGrowsAndShrinks(t *testing.T) {
	for seed := range uint64(16) {
		dice := rand.New(rand.NewPCG(seed, 0))
		copies := 1 + dice.IntN(3)
		g := newGrowing(copies+dice.IntN(4), copies, []int{1, 5, 6, 12, 24, 37}[dice.IntN(6)], PlacementSince-protocol.Version(seed%2))
		site := []topology.Site{topology.North, topology.South}[dice.IntN(2)]
		step := func(kind Kind, number int) {
			before, n := g.Node(topology.Node(site, number)), topology.Node(site, number)
			if g.do(kind, n) && g.Node(n).State != before.State && kind != NodeRemoved && g.Protocol >= PlacementSince {
				g.checkShares(t, site)
			}
		}
		for range 10 { // Half of the clusters take these before their upgrade.
			step([]Kind{NodeAdded, NodeAdded, NodeDrained}[dice.IntN(3)], 1+dice.IntN(12))
		}
		g.Protocol = PlacementSince
		for _, n := range dice.Perm(30) {
			step(NodeAdded, n+1)
		}
		for _, n := range dice.Perm(30) {
			if step(NodeDrained, n+1); dice.IntN(2) == 0 {
				step(NodeRemoved, n+1)
			}
		}
		for range 30 {
			step([]Kind{NodeAdded, NodeDrained, NodeRemoved}[dice.IntN(3)], 1+dice.IntN(30))
		}
	}
}

func TestAnEvenStepCopiesShardsOnlyToTheNewNode(t *testing.T) {
	for _, shards := range []int{1, 6, 12, 24, 37} {
		for founders := 2; founders <= 4; founders++ {
			g := newGrowing(founders, 2, shards, PlacementSince)
			for n := founders + 1; n <= 30; n++ {
				before := g.table()
				g.do(NodeAdded, north(n))
				for i, voters := range g.table() {
					if slices.ContainsFunc(voters, func(v topology.NodeID) bool { return v != north(n) && !slices.Contains(before[i], v) }) {
						t.Fatalf("of %d shards, adding %v moves %v from %v to %v", shards, north(n), g.shards[i], before[i], voters)
					}
				}
			}
		}
	}
}

func TestAnUpgradeMovesNothingUntilAnOperatorChangesTheRegion(t *testing.T) {
	g := newGrowing(3, 2, 6, PlacementSince-1)
	for n := 4; n <= 7; n++ {
		g.do(NodeAdded, north(n))
	}
	before := g.table()
	if owned := slices.DeleteFunc(g.table(), func(voters []topology.NodeID) bool { return voters[0] != north(7) }); len(owned) != 3 {
		t.Fatalf("an older node gives the seventh three shards, and this one %d", len(owned))
	}
	g.Protocol = PlacementSince
	g.do(NodeAdded, north(7)) // A repeat.
	g.do(NodeAdded, topology.Node(topology.Witness, 2))
	for i, voters := range g.table() {
		if !slices.Equal(voters[:4], before[i][:4]) {
			t.Errorf("%v has moved from %v to %v", g.shards[i], before[i], voters)
		}
	}
}

func TestAMovedShardStaysWithItsNodeWhileThatIsActive(t *testing.T) {
	g := newGrowing(3, 2, 6, PlacementSince-1)
	move := func(shard topology.ShardID, to topology.NodeID) error {
		return g.try(Change{Kind: ShardMoved, Shard: shard, Node: Node{ID: to}})
	}
	first, founded := g.shards[0], g.table()
	if move(first, north(2)) == nil {
		t.Error("a shard was moved while an older node may be a member")
	}
	g.Protocol = PlacementSince
	if move(first, north(9)) == nil || move(first, topology.Node(topology.South, 1)) == nil || move(topology.Shard(topology.North, 6), north(1)) == nil {
		t.Error("a move to no node, to the other region or of no shard was allowed")
	}
	for to, want := range map[topology.NodeID][]topology.NodeID{north(2): {north(2), north(1)}, north(3): {north(3), north(2)}, 0: founded[0][:2]} {
		if err := move(first, to); err != nil || !slices.Equal(g.table()[0][:2], want) || !reflect.DeepEqual(g.table()[1:], founded[1:]) {
			t.Errorf("a move to %v leaves %v, with error %v", to, g.table(), err)
		}
	}
	_ = move(first, north(3))
	if g.do(NodeDrained, north(3)); slices.Contains(g.table()[0], north(3)) || move(g.shards[1], north(3)) == nil {
		t.Errorf("a drained node keeps %v", g.table())
	}
	g.do(NodeAdded, north(3))
	if saved, _ := Decode(g.Successor(Token{}).Encode(), "c"); saved.Arrange(g.layout, g.shards)[0][0] != north(3) {
		t.Errorf("the move is forgotten in %s", saved.Encode())
	}
	if g.do(NodeDrained, north(3)); !g.do(NodeRemoved, north(3)) || g.Pins != nil {
		t.Errorf("a removed node leaves %v", g.Pins)
	}
}
