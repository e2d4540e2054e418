package node

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/placement"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

var (
	n1, n2, n3 = topology.Node(topology.North, 1), topology.Node(topology.North, 2), topology.Node(topology.North, 3)
	s1, s2, s3 = topology.Node(topology.South, 1), topology.Node(topology.South, 2), topology.Node(topology.South, 3)
	w1         = topology.Node(topology.Witness, 1)
)

func TestRoutes(t *testing.T) {
	at := func(n topology.NodeID, role shard.Role, epoch topology.Epoch) option {
		return option{node: n, replicaState: replicaState{role: role, epoch: epoch}, staying: true}
	}
	healthy := func() []option {
		return []option{at(n1, shard.Owning, 1), at(n2, shard.Following, 1), at(s1, shard.Following, 1), at(s2, shard.Following, 1), at(w1, shard.Seat, 1)}
	}
	congestedOwner := func() []option {
		options := healthy()
		options[0].congested = true
		return options
	}
	slowBesideALeaver := func() []option {
		options := []option{at(n1, shard.Owning, 1), at(s2, shard.Following, 1), at(s1, shard.Following, 1)}
		options[1].slow = true
		options[2].staying, options[2].unwanted = false, true
		return options
	}
	for _, c := range []struct {
		name                      string
		self                      topology.NodeID
		options                   []option
		writes, localReads, owner topology.NodeID
	}{
		{"its own replica", s2, healthy(), s2, s2, n1},
		{"the owner next door", n3, healthy(), n1, n1, n1},
		{"a replica in its region", s3, healthy(), s1, s1, n1},
		{"the witness goes to the owner", w1, healthy(), n1, n1, n1},
		{"past its own, while that catches up", s1, []option{at(n1, shard.Owning, 1), at(s1, shard.Behind, 1)}, n1, s1, n1},
		{"never to one that restarted", s1, []option{at(s1, shard.Unvouched, 1)}, 0, 0, 0},
		{"calls wait out a failover", s3, []option{at(s1, shard.Ownerless, 1), at(w1, shard.Seat, 1)}, s1, s1, 0},
		{"away from a deposed owner", n1, []option{at(n1, shard.Owning, 1), at(s1, shard.Owning, 2)}, s1, n1, s1},
		{"past its own, once that is on its way out", s1, []option{at(n1, shard.Owning, 1), {node: s1, replicaState: replicaState{role: shard.Following, epoch: 1}}, at(s2, shard.Following, 1)}, s2, s2, n1},
		{"past its own, while its disk is slow", s1, []option{at(n1, shard.Owning, 1), {node: s1, replicaState: replicaState{role: shard.Following, epoch: 1}, staying: true, slow: true}}, n1, s1, n1},
		{"past its own, while the way to the owner is congested", s1, congestedOwner(), s2, s1, n1},
		{"but not out of its region for that", s1, congestedOwner()[:3], s1, s1, n1},
		{"no local read to one that may have left", s2, slowBesideALeaver(), s1, s2, n1},
		{"past a stray whose bid failed", s3, []option{at(n1, shard.Owning, 1), at(s1, shard.Ownerless, 2), at(s2, shard.Following, 1)}, s2, s2, n1},
	} {
		if r := plan(c.self, 0, c.options); r.Nearest != c.writes || r.localReads != c.localReads || r.Owner != c.owner {
			t.Errorf("%s: writes go to %v, local reads to %v and owner reads to %v", c.name, r.Nearest, r.localReads, r.Owner)
		}
	}
}

// planner is as much of north-2 as plans routes. Shard north/0 starts on north-1.
type planner struct {
	cfg   *Config
	heard *neighbors
	router
}

func newPlanner() *planner {
	cfg := &Config{Cluster: "c", Self: n2, ShardsPerRegion: 1, Addresses: map[topology.NodeID]Address{}}
	cfg.Founding = placement.Layout{Nodes: []topology.NodeID{n1, n2, s1, w1}, Copies: 1, Seats: 1}
	for _, id := range cfg.Founding.Nodes {
		cfg.Addresses[id] = Address{Peer: id.String() + ":7501"}
	}
	return &planner{cfg: cfg, heard: newNeighbors(n2), router: newRouter(n2, topology.Shards(1)[:1])}
}

func (p *planner) founding() *registry.Registry { return registry.Founding("c", p.cfg.Founding.Nodes) }

// under plans under r, on the word of an owner that has r too.
func (p *planner) under(r *registry.Registry, h heartbeat) *route {
	h.registry = r.Stamp
	p.heard.hear(s1, &h)
	p.replan(newRoster(p.cfg, r), p.heard, 0)
	return &p.routes[0]
}

func owning(placed bool) heartbeat {
	state := replicaState{role: shard.Owning, epoch: 1}
	if placed {
		state.placedIn = topology.AllSites
	}
	return heartbeat{replicas: []replicaState{state}}
}

func after(r *registry.Registry, kind registry.Kind, id topology.NodeID) *registry.Registry {
	change := registry.Change{Kind: kind, Node: registry.Node{ID: id}, Cluster: r.Cluster}
	return r.After(registry.Entry{Stamp: registry.Stamp{Epoch: 1, Position: r.Position + 1}, Changes: []registry.Change{change}})
}

func TestCallsAvoidANodeThatDoesNotHearThisOne(t *testing.T) {
	p, h := newPlanner(), owning(true)
	if r := p.under(p.founding(), h); r.Nearest != s1 {
		t.Errorf("writes go to %v", r.Nearest)
	}
	h.vitals = hearsNobody
	if r := p.under(p.founding(), h); r.Nearest != 0 {
		t.Errorf("writes go to %v, which is deaf", r.Nearest)
	}
}

func TestARouteKnowsWhenItsReplicaIsMovingInOrOut(t *testing.T) {
	p := newPlanner()
	drained := after(p.founding(), registry.NodeDrained, n1)
	back := after(drained, registry.NodeAdded, n1)
	for _, step := range []struct {
		name                  string
		registry              *registry.Registry
		placed, outside, left bool
	}{
		{"elsewhere", p.founding(), true, true, true},
		{"moving in", drained, false, true, false},
		{"kept", drained, true, false, false},
		{"kept, and between owners", drained, false, false, false},
		{"moving out", back, false, true, false},
		{"gone", back, true, true, true},
	} {
		if r := p.under(step.registry, owning(step.placed)); r.outside != step.outside || r.left() != step.left {
			t.Errorf("%s: outside %v, left %v", step.name, r.outside, r.left())
		}
	}
}

func TestAnEarlierDrainDoesNotPermitARemoval(t *testing.T) {
	p, remove := newPlanner(), registry.Change{Kind: registry.NodeRemoved, Node: registry.Node{ID: n1}}
	drained := after(p.founding(), registry.NodeDrained, n1)
	again := after(after(drained, registry.NodeAdded, n1), registry.NodeDrained, n1)
	p.under(drained, owning(true))
	if err := checkChange(p.cfg, &p.router, again, remove); !errors.Is(err, registry.ErrRefused) {
		t.Errorf("a node that had missed the shard's return said %v", err)
	}
	p.under(again, owning(true))
	if err := checkChange(p.cfg, &p.router, again, remove); err != nil {
		t.Error(err)
	}
	p.under(again, owning(false))
	if err := checkChange(p.cfg, &p.router, after(again, registry.NodeRemoved, n1), remove); err != nil {
		t.Errorf("a removal cannot be repeated: %v", err)
	}
}

func TestANameIsNotGivenAnAddressThatTheConfigurationOverrules(t *testing.T) {
	p := newPlanner()
	add := registry.Change{Kind: registry.NodeAdded, Node: registry.Node{ID: n1, PeerAddress: "elsewhere:7501"}}
	removed := after(p.founding(), registry.NodeRemoved, n1)
	if err := checkChange(p.cfg, &p.router, removed, add); !errors.Is(err, registry.ErrRefused) {
		t.Errorf("got %v", err)
	}
	same := registry.Change{Kind: registry.NodeAdded, Node: registry.Node{ID: n1, PeerAddress: p.cfg.Addresses[n1].Peer}}
	p.under(p.founding(), owning(false))
	if err := checkChange(p.cfg, &p.router, after(p.founding(), registry.NodeDrained, n1), same); err != nil {
		t.Errorf("a drain cannot be undone: %v", err)
	}
	delete(p.cfg.Addresses, n1)
	if err := checkChange(p.cfg, &p.router, removed, add); err != nil {
		t.Error(err)
	}
}

func TestANodeNeedsEveryOwnerToBecomeReadyAndOneToStaySo(t *testing.T) {
	var r reporter
	owned, ownerless := route{Route: Route{Owner: s1, Nearest: s1}}, route{Route: Route{Nearest: n1}}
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
		if r.reachesEnough(step.routes, 0) != step.ready {
			t.Errorf("step %d: want %v", i, step.ready)
		}
	}
}

func TestAShardIsPlacedOnlyOnTheWordOfAnOwnerWithTheSameRegistry(t *testing.T) {
	p := newPlanner()
	p.under(p.founding(), owning(true))
	if p.replan(newRoster(p.cfg, after(p.founding(), registry.NodeDrained, n1)), p.heard, 0); p.routes[0].Placed {
		t.Error("a drain is complete before the owner has heard of it")
	}
}

func TestARouteRemembersWhenItLostItsOwner(t *testing.T) {
	p := newPlanner()
	roster, r := newRoster(p.cfg, p.founding()), &p.routes[0]
	for range 2 {
		if p.replan(roster, p.heard, 0); r.hadOwnerWithin(10, 0) {
			t.Fatal("it never had one")
		}
	}
	p.under(p.founding(), owning(true))
	p.heard.hear(s1, new(heartbeat))
	p.replan(roster, p.heard, 100)
	if p.replan(roster, p.heard, 105); !r.hadOwnerWithin(10, 109) || r.hadOwnerWithin(10, 110) {
		t.Errorf("it lost its owner at 100, and says %+v", r)
	}
}

func TestWhichEntranceARegionHas(t *testing.T) {
	following := heartbeat{replicas: []replicaState{{role: shard.Following, epoch: 1}}}
	leaving, deaf := following, following
	leaving.leaving = true
	deaf.vitals = hearsNobody
	ownerless := heartbeat{replicas: []replicaState{{role: shard.Ownerless, epoch: 1}}}
	for name, c := range map[string]struct {
		keeper, former heartbeat // north-1 should keep the shard, and north-3 should not.
		want           string
	}{
		"the keeper":                      {following, following, "[north-1 south-1]"},
		"the former, while it follows":    {heartbeat{}, following, "[north-3 south-1]"},
		"not once it has no owner":        {heartbeat{}, ownerless, "[south-1]"},
		"nor while it is deaf":            {heartbeat{}, deaf, "[south-1]"},
		"a keeper that leaves is no less": {leaving, following, "[north-1 south-1]"},
	} {
		p := newPlanner()
		p.heard.hear(n1, &c.keeper)
		p.heard.hear(n3, &c.former)
		if got := p.under(p.founding(), owning(true)).Entrances; fmt.Sprint(got) != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestARegionThatHasSteppedAsideHasNoEntrance(t *testing.T) {
	in := func(id topology.NodeID, role shard.Role, aside bool) option {
		return option{node: id, replicaState: replicaState{role: role, epoch: 1}, staying: true, slow: aside, aside: aside}
	}
	for name, c := range map[string]struct {
		options []option
		want    string
	}{
		"all of it":          {[]option{in(n1, shard.Following, true), in(n2, shard.Following, true), in(s1, shard.Owning, false)}, "[south-1]"},
		"one node":           {[]option{in(n1, shard.Following, true), in(n2, shard.Following, false), in(s1, shard.Owning, false)}, "[north-2 south-1]"},
		"as has the owner":   {[]option{in(n1, shard.Following, true), in(s1, shard.Owning, true)}, "[north-1 south-1]"},
		"with the shard yet": {[]option{in(n1, shard.Owning, true), in(s1, shard.Following, false)}, "[north-1 south-1]"},
	} {
		if got := plan(n3, topology.Shard(topology.North, 0), c.options).Entrances; fmt.Sprint(got) != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestADeposedOwnersFollowersCountAsOwnerless(t *testing.T) {
	at := func(id topology.NodeID, role shard.Role) option {
		return option{node: id, replicaState: replicaState{role: role, epoch: 1}, staying: true}
	}
	options := []option{at(n1, shard.Ownerless), at(n2, shard.Following), at(s1, shard.Ownerless)}
	disown(at(n1, shard.Owning), options)
	if got := plan(s1, topology.Shard(topology.North, 0), options).Nearest; got != s1 {
		t.Errorf("south-1 sends its bets to %v, which has yet to hear that its owner has stepped down", got)
	}
}

func TestWhichReaderARegionHas(t *testing.T) {
	in := func(id topology.NodeID, role shard.Role) option {
		return option{node: id, replicaState: replicaState{role: role, epoch: 1}, staying: true}
	}
	slow := in(n2, shard.Following)
	slow.slow = true
	for name, c := range map[string]struct {
		options []option
		want    string
	}{
		"the copy that is not the entrance": {[]option{in(n1, shard.Owning), in(n2, shard.Following), in(s1, shard.Following)}, "[north-2 south-1]"},
		"unless that is behind":             {[]option{in(n1, shard.Owning), in(n2, shard.Behind)}, "[north-1]"},
		"or slow":                           {[]option{in(n1, shard.Owning), slow}, "[north-1]"},
		"none in a rebuild":                 {[]option{in(n1, shard.Owning), in(s1, shard.Rebuilding)}, "[north-1]"},
	} {
		if got := plan(n3, topology.Shard(topology.North, 0), c.options).Readers; fmt.Sprint(got) != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestCallsAvoidANodeThatIsLeaving(t *testing.T) {
	r, leaving := newNodeRig(t, n1), inRole(shard.Owning)
	leaving.leaving = true
	r.beats[s1], r.beats[s2] = leaving, inRole(shard.Following)
	r.run(tickEvery)
	r.want("bets go to", r.status.Routes[0].Nearest, s2)
}

func TestOnlyTheDelayedFundedBetsOfABusyMarketGoToItsOwnersNeighbour(t *testing.T) {
	type options = []option
	for name, c := range map[string]struct {
		self   topology.NodeID
		change func(*call.Label, options)
		want   topology.NodeID
	}{
		"from the owner":            {n1, func(*call.Label, options) {}, n2},
		"from the neighbour":        {n2, func(*call.Label, options) {}, n2},
		"from a third node":         {n3, func(*call.Label, options) {}, n2},
		"from the other region":     {s3, func(*call.Label, options) {}, s1},
		"from one that is rebuilt":  {s3, func(_ *call.Label, o options) { o[2].role = shard.Rebuilding }, n2},
		"in the calm":               {n1, func(l *call.Label, _ options) { l.Delayed = false }, n1},
		"on a quiet market":         {n3, func(l *call.Label, _ options) { l.Busy = false }, n1},
		"plain":                     {n3, func(l *call.Label, _ options) { l.Unpaid = false }, n1},
		"of a doubted token":        {n1, func(l *call.Label, _ options) { l.Doubted = true }, n1},
		"the neighbour is behind":   {n1, func(_ *call.Label, o options) { o[1].role = shard.Behind }, n1},
		"the neighbour is slow":     {n1, func(_ *call.Label, o options) { o[1].slow = true }, n1},
		"it has stepped aside":      {n1, func(_ *call.Label, o options) { o[1].aside = true }, n1},
		"the way to it is narrow":   {n1, func(_ *call.Label, o options) { o[1].congested = true }, n1},
		"the neighbour is stopping": {n1, func(_ *call.Label, o options) { o[1].staying = false }, n1},
	} {
		at := func(n topology.NodeID, role shard.Role) option {
			return option{node: n, replicaState: replicaState{role: role, epoch: 1}, staying: true}
		}
		replicas := options{at(n1, shard.Owning), at(n2, shard.Following), at(s1, shard.Following)}
		slab := &call.Slab{Label: call.Label{Class: call.Class{Reach: call.Nearest, Busy: true, Unpaid: true}, Delayed: true}}
		c.change(&slab.Label, replicas)
		if r := plan(c.self, 0, replicas); r.takerOf(slab) != c.want {
			t.Errorf("%s: they go to %v, want %v", name, r.takerOf(slab), c.want)
		}
	}
}

func TestABetThatItsOwnerLeavesToTheNeighbourIsAnsweredOnce(t *testing.T) {
	for delayed, want := range map[bool]string{false: "[]", true: "[north-2]"} {
		c := newRigs(t)
		owner := c[0]
		owner.offer(1)
		key := callsIn(owner.events.Slabs[0])[0].Request.Key
		key.Account = "south.ana"
		bet := schema.Request{Op: schema.Place, Key: key, Bet: schema.Bet{Selection: 1, Side: schema.Back, Price: 200, Stake: 1}}
		owner.events.Slabs = owner.sort([]call.Call{{Request: bet}})
		owner.events.Slabs[0].Busy, owner.events.Slabs[0].Delayed = true, delayed
		owner.turn(tickEvery)
		owner.want("the bet was relayed to", owner.gotOne(func(f *Frame) bool {
			return slices.ContainsFunc(f.Calls, func(c RelayedCall) bool { return c.Request().Op == schema.Place })
		}), want)
		c.run(relayAgainAfter / 2)
		if len(owner.replies) != 1 || owner.replies[0].Answer.Code != call.OK {
			t.Errorf("delayed %v: the answers are %+v", delayed, owner.replies)
		}
	}
}

func TestOnlyARoutesLongerPathAllowsForARegionThatIsBeingRebuilt(t *testing.T) {
	const standInAfter = 120 * time.Millisecond
	r := bootNodeRig(t, n3, 1, func(cfg *Config) { cfg.StandInAfter = standInAfter })
	for id, role := range map[topology.NodeID]shard.Role{n1: shard.Owning, n2: shard.Following, s1: shard.Rebuilding, s2: shard.Rebuilding, w1: shard.Seat} {
		h := inRole(role)
		h.vitals.LastSync = time.Millisecond
		r.beats[id] = h
	}
	r.run(time.Second)
	if route := r.status.Routes[0]; route.Path != standInAfter || route.LeastPath == 0 || route.LeastPath > standInAfter/3 {
		t.Errorf("its path is %v, and at least %v", route.Path, route.LeastPath)
	}
}
