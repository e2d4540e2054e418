package node

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

var (
	north2           = topology.Node(topology.North, 2)
	south1, witness1 = topology.Node(topology.South, 1), topology.Node(topology.Witness, 1)
)

// planner returns as much of north-2 as plans routes. Its one shard is on north-1.
func planner() *Node {
	c := &config.Config{Cluster: "c", Shards: 1, Copies: 1, Seats: 1}
	for _, id := range []topology.NodeID{north1, north2, south1, witness1} {
		c.Nodes = append(c.Nodes, config.Node{ID: id, URL: "http://" + id.String(), PeerAddress: id.String() + ":7501"})
	}
	n := &Node{Options: Options{Config: c, Self: north2}, shards: topology.Shards(1)[:1]}
	n.neighbors.init(n)
	n.neighbors.meet(south1)
	n.roster.Store(n.newRoster(n.foundingRegistry()))
	n.router.init(n)
	return n
}

func after(r *registry.Registry, kind registry.Kind, id topology.NodeID) *registry.Registry {
	change := registry.Change{Kind: kind, Node: registry.Node{ID: id}, Cluster: r.Cluster}
	return r.After(registry.Entry{Stamp: registry.Stamp{Epoch: 1, Position: r.Position + 1}, Change: change})
}

// routeUnder plans under r, on the word of an owner that has r too.
func routeUnder(n *Node, r *registry.Registry, placed bool) *route {
	n.roster.Store(n.newRoster(r))
	n.neighbors.all()[south1].pulse = &pulse{registry: r.Stamp, posts: []post{{role: shard.Owning, epoch: 1, placed: placed}}}
	n.replan()
	return &n.router.plan.Load().routes[0]
}

func TestAReplicaThatIsMovingInOrOutLeavesItsNodeReady(t *testing.T) {
	n := planner()
	founding := n.foundingRegistry()
	drained := after(founding, registry.NodeDrained, north1)
	back := after(drained, registry.NodeAdded, north1)
	for _, step := range []struct {
		name                string
		registry            *registry.Registry
		placed, ready, left bool
	}{
		{"elsewhere", founding, true, true, true},
		{"moving in", drained, false, true, false},
		{"kept", drained, true, false, false},
		{"kept, and between owners", drained, false, false, false},
		{"moving out", back, false, true, false},
		{"gone", back, true, true, true},
	} {
		if r := routeUnder(n, step.registry, step.placed); r.readyAs(shard.Unvouched) != step.ready || r.left() != step.left {
			t.Errorf("%s: ready %v, left %v", step.name, r.readyAs(shard.Unvouched), r.left())
		}
	}
}

func TestAnEarlierDrainDoesNotPermitARemoval(t *testing.T) {
	n, remove := planner(), registry.Change{Kind: registry.NodeRemoved, Node: registry.Node{ID: north1}}
	drained := after(n.foundingRegistry(), registry.NodeDrained, north1)
	again := after(after(drained, registry.NodeAdded, north1), registry.NodeDrained, north1)
	routeUnder(n, drained, true)
	if err := n.check(again, remove); !errors.Is(err, registry.ErrRefused) {
		t.Errorf("a node that had missed the shard's return said %v", err)
	}
	routeUnder(n, again, true)
	if err := n.check(again, remove); err != nil {
		t.Error(err)
	}
	routeUnder(n, again, false)
	if err := n.check(after(again, registry.NodeRemoved, north1), remove); err != nil {
		t.Errorf("a removal cannot be repeated: %v", err)
	}
}

func TestANameIsNotGivenAnAddressThatTheConfigurationOverrules(t *testing.T) {
	n := planner()
	add := registry.Change{Kind: registry.NodeAdded, Node: registry.Node{ID: north1, PeerAddress: "elsewhere:7501"}}
	removed := after(n.foundingRegistry(), registry.NodeRemoved, north1)
	if err := n.check(removed, add); !errors.Is(err, registry.ErrRefused) {
		t.Errorf("got %v", err)
	}
	n.Config.Nodes = slices.Delete(n.Config.Nodes, 0, 1)
	if err := n.check(removed, add); err != nil {
		t.Error(err)
	}
}

func TestANodeNeedsEveryOwnerToBecomeReadyAndOneToStaySo(t *testing.T) {
	n := planner()
	n.registrar.current.Store(true)
	owned, ownerless := route{Route: Route{Owner: south1}, writes: south1}, route{writes: north1}
	for i, step := range []struct {
		routes []route
		ready  bool
	}{
		{[]route{owned, ownerless}, false},
		{[]route{owned, owned}, true},
		{[]route{owned, ownerless}, true},
		{[]route{ownerless, ownerless}, false},
		{[]route{ownerless, owned}, true},
	} {
		plan := &routePlan{n.roster.Load(), step.routes}
		if n.judgeReady(plan, nil) != step.ready || n.judgeReady(plan, []shard.Status{{Shard: n.shards[0], Role: shard.Behind}}) {
			t.Errorf("step %d: it should be ready only with sound replicas, and then %v", i, step.ready)
		}
	}
}
