package registry

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/placement"
)

// Names are used again, drains are undone, and the protocol rises part of the way through.
func TestAnAddMovesNothingElseAfterAFounderHasGone(t *testing.T) {
	shards := topology.Shards(12)
	for seed := range uint64(40) {
		dice := rand.New(rand.NewPCG(seed, 0))
		l := placement.Layout{Copies: 1 + dice.IntN(2), Seats: 1, Nodes: []topology.NodeID{topology.Node(topology.Witness, 1)}}
		for number := range l.Copies + dice.IntN(2) {
			l.Nodes = append(l.Nodes, topology.Node(topology.North, number+1), topology.Node(topology.South, number+1))
		}
		r, upgradeAt := Founding("c", l.Nodes), dice.IntN(2)*20
		for step := range 60 {
			id := topology.Node(topology.North, 1+dice.IntN(6))
			c := Change{Kind: []Kind{NodeAdded, NodeDrained, NodeRemoved}[dice.IntN(3)], Node: Node{ID: id}}
			if r.Check(c, Shape{Copies: l.Copies, Seats: l.Seats}) != nil {
				continue
			}
			was, before := r.Node(id).State, r.Arrange(l, shards)
			if step >= upgradeAt { // The first releases recorded no order.
				c = r.InOrder(c, l.Nodes)
			}
			r = amend(t, r, r, c)
			for i, voters := range r.Arrange(l, shards) {
				for rank, n := range voters {
					if r.Node(n).State != Active || slices.Index(voters, n) != rank || n.Site() != before[i][rank].Site() {
						t.Fatalf("seed %d: with %+v, %v is on %v", seed, r.Nodes, shards[i], voters)
					}
					if step >= upgradeAt && c.Kind == NodeAdded && was == Removed && n != id && n != before[i][rank] {
						t.Fatalf("seed %d: adding %v copies %v to %v", seed, id, shards[i], n)
					}
				}
			}
			if step >= upgradeAt && c.Kind == NodeDrained && was == Active {
				undone := amend(t, r, r, r.InOrder(Change{Kind: NodeAdded, Node: c.Node}, l.Nodes))
				if !reflect.DeepEqual(undone.Arrange(l, shards), before) {
					t.Fatalf("seed %d: the end of %v's drain does not bring its replicas back", seed, id)
				}
			}
		}
	}
}

// The registry, and the sum of its arrangement, are those that 73b537c made.
func TestAnAddMovesNothingElseAfterAnOlderReleaseReplacedAFounder(t *testing.T) {
	r, err := Decode([]byte(`{"Cluster":"c","Epoch":1,"Position":4,"Nodes":[{"ID":"north-1","State":"removed"},{"ID":"north-2"},{"ID":"north-3"},{"ID":"north-4"},`+
		`{"ID":"south-1"},{"ID":"south-2"},{"ID":"south-3"},{"ID":"witness-1"}],"Tokens":null,"Protocol":7}`), "c")
	if err != nil {
		t.Fatal(err)
	}
	l := placement.Layout{Copies: 2, Seats: 1}
	for _, site := range []topology.Site{topology.North, topology.South} {
		l.Nodes = append(l.Nodes, topology.Node(site, 1), topology.Node(site, 2), topology.Node(site, 3))
	}
	l.Nodes = append(l.Nodes, topology.Node(topology.Witness, 1))
	shards, newcomer := topology.Shards(24), topology.Node(topology.North, 5)

	before, sum := r.Arrange(l, shards), fnv.New64a()
	if fmt.Fprint(sum, before); sum.Sum64() != 0x9acbab9a767c6f54 {
		t.Error("the upgrade moves replicas")
	}
	r = amend(t, r, r, r.InOrder(Change{Kind: NodeAdded, Node: Node{ID: newcomer}}, l.Nodes))
	for i, voters := range r.Arrange(l, shards) {
		for rank, n := range voters {
			if n != newcomer && n != before[i][rank] {
				t.Errorf("adding %v copies %v to %v", newcomer, shards[i], n)
			}
		}
	}
}
