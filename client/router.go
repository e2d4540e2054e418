package client

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Routes only save a hop, because any node takes any request. So it is enough to
// ask for them now and then, and to forget about an answer that does not come.
const refreshEvery = 250 * time.Millisecond

// region indexes whatever a client keeps for each of the two.
type region uint8

const (
	north region = iota
	south
)

var regions = [...]region{north, south}

func (r region) other() region { return 1 - r }

func (r region) String() string { return [...]string{"north", "south"}[r] }

func parseRegion(name string) (region, bool) {
	if name == "south" {
		return south, true
	}
	return north, name == "north"
}

func homeOf(market string) string {
	if strings.HasPrefix(market, "south.") {
		return "south"
	}
	return "north"
}

// router chooses the node for each attempt.
type router struct {
	client *Client
	table  atomic.Pointer[table]

	mu    sync.Mutex       // Held to replace the table.
	seeds map[string]*link // By URL. Not nil until the nodes are known.
	// met has every node that a status has listed. Nil until the first.
	met map[string]bool
}

// table never changes once it is published.
type table struct {
	links     [2][]*link
	named     map[string]*link
	perHome   int // Zero until a node has said.
	entrances [2]map[shard]*link
	serving   [2][]*link // The nodes that are some shard's entrance, and so are known to work.
}

// start uses exactly the nodes that are listed in a region. If there are none,
// the URLs are seeds, which stand for both regions until one says who is who.
func (r *router) start(c *Client, nodes []Node) {
	r.client = c
	t := &table{named: make(map[string]*link)}
	for _, n := range nodes {
		if region, ok := parseRegion(n.Site); ok {
			t.add(region, n.Name, openLink(c, n.URL))
		}
	}
	if len(t.named) == 0 {
		r.seeds = make(map[string]*link)
		for _, n := range nodes {
			r.seeds[n.URL] = openLink(c, n.URL)
			t.links[north] = append(t.links[north], r.seeds[n.URL])
		}
		t.links[south] = t.links[north]
	}
	r.table.Store(t)
	for _, region := range regions {
		c.background.Go(func() { r.keepFresh(c.ctx, region) })
	}
}

func (t *table) add(region region, name string, l *link) {
	t.named[name] = l
	t.links[region] = append(t.links[region], l)
}

func (r *router) links(region region) []*link { return r.table.Load().links[region] }

// pick returns the market's entrance in a region, or else another node there
// that answers, or nil.
func (r *router) pick(region region, market string) *link {
	t := r.table.Load()
	shard := shardOf(market, max(t.perHome, 1))
	if l := t.entrances[region][shard]; l != nil && l.answers() {
		if r.client.options.Transport != nil {
			return relieve(l, t.serving[region])
		}
		return l
	}
	return firstToAnswer(t.links[region], shard.number)
}

// spareCalls is how many more lone calls an entrance may have open than a neighbour.
const spareCalls = 32

// relieve passes over an entrance that has far more lone calls open than a neighbour
// has. Such a call costs a node several times what passing it on does, so a hot
// market's calls would fill one node's cores and connections while the others idled.
func relieve(entrance *link, neighbours []*link) *link {
	best, fewest := entrance, entrance.backlog()-spareCalls
	if fewest <= 0 {
		return entrance
	}
	for _, l := range neighbours {
		if calls := l.backlog(); calls < fewest && l.answers() {
			best, fewest = l, calls
		}
	}
	return best
}

func firstToAnswer(links []*link, from int) *link {
	for i := range links {
		if l := links[(from+i)%len(links)]; l.answers() {
			return l
		}
	}
	return nil
}

// trouble returns what is wrong with some node, to explain why a request that
// never reached one was given up.
func (r *router) trouble() error {
	for _, region := range regions {
		for _, l := range r.links(region) {
			if err := l.trouble.Load(); err != nil {
				return *err
			}
		}
	}
	return nil
}

func (r *router) keepFresh(ctx context.Context, region region) {
	for turn := 0; ; turn++ {
		r.refresh(ctx, region, turn)
		if sleep(ctx, refreshEvery) != nil {
			return
		}
	}
}

// refresh learns a region's entrances from one of its own nodes, which know them
// even when the regions are cut apart.
func (r *router) refresh(ctx context.Context, region region, turn int) {
	l := firstToAnswer(r.links(region), turn)
	if l == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status, err := l.session.Load().routes(ctx)
	if err != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	t := *r.table.Load()
	if r.seeds != nil {
		r.discover(&t, status, l)
	}
	r.welcome(&t, status)
	t.learn(region, status)
	r.table.Store(&t)
}

// discover replaces the seeds with the nodes that a status lists. The node that
// answered keeps the URL that is known to work.
func (r *router) discover(t *table, status *Status, answered *link) {
	found := table{named: make(map[string]*link)}
	for _, n := range status.Nodes {
		region, ok := parseRegion(n.Site)
		switch {
		case !ok:
		case n.Name == status.Node:
			found.add(region, n.Name, answered)
		case r.seeds[n.Url] != nil:
			found.add(region, n.Name, r.seeds[n.Url])
		default:
			found.add(region, n.Name, openLink(r.client, n.Url))
		}
	}
	if len(found.named) > 0 {
		*t, r.seeds = found, nil
	}
}

// welcome adds the nodes that join the cluster while the client runs. Those that
// were there before it, and that it was not given, it is meant to leave alone.
func (r *router) welcome(t *table, status *Status) {
	first := r.met == nil
	if first {
		r.met = make(map[string]bool)
	}
	for _, n := range status.Nodes {
		if region, ok := parseRegion(n.Site); ok && !first && !r.met[n.Name] && t.named[n.Name] == nil && r.seeds == nil {
			t.named, t.links[region] = maps.Clone(t.named), slices.Clip(t.links[region])
			t.add(region, n.Name, openLink(r.client, n.Url))
		}
		r.met[n.Name] = true
	}
}

func (t *table) learn(region region, status *Status) {
	if status.ShardsPerHome == 0 {
		return
	}
	t.perHome = int(status.ShardsPerHome)
	entrances := make(map[shard]*link, len(status.Routes))
	maps.Copy(entrances, t.entrances[region]) // A node that has just started knows none.
	for _, route := range status.Routes {
		shard, ok := parseShard(route.Shard)
		for _, name := range route.Entrances {
			if l := t.named[name]; ok && slices.Contains(t.links[region], l) {
				entrances[shard] = l
			}
		}
	}
	t.entrances[region] = entrances
	used := slices.Collect(maps.Values(entrances))
	t.serving[region] = slices.DeleteFunc(slices.Clone(t.links[region]), func(l *link) bool { return !slices.Contains(used, l) })
}
