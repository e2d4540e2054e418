package lean

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// refreshEvery is the SDK's. Routes only save a hop, because any node takes any request.
const refreshEvery = 250 * time.Millisecond

// routes holds one region's route for each shard, North's shards first. It never changes once it is published.
type routes []route

type route struct {
	entrance, reader *node // Nil if it is not known.
	// Only the other region has a replica for local reads, or for bets, as during a rebuild.
	unreadable, unwritable bool
}

// followRoutes learns each region's routes now, and keeps them fresh. It returns the number of shards in a home.
func (c *Cluster) followRoutes(ctx context.Context) (perHome int, _ error) {
	var failures error
	for _, r := range regionsByName {
		failures = errors.Join(failures, c.refresh(ctx, r, 0))
		if known := c.routes[r].Load(); known != nil {
			perHome = len(*known) / len(c.routes)
		}
	}
	if perHome == 0 {
		return 0, fmt.Errorf("no node says where the shards are: %w", failures)
	}
	c.following.Do(func() {
		for _, r := range regionsByName {
			c.running.Go(func() {
				for turn := 1; pause.For(c.open, refreshEvery) == nil; turn++ {
					_ = c.refresh(c.open, r, turn) // The routes that it had will do meanwhile.
				}
			})
		}
	})
	return perHome, nil
}

// refresh asks one of the region's own nodes, which know its routes even when the regions are cut apart.
func (c *Cluster) refresh(ctx context.Context, r region, turn int) error {
	n := c.firstThatIs(notReady, r, turn)
	if n == nil {
		return fmt.Errorf("no node of %s answers", r.site())
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var status v1.GetStatusResponse
	if err := n.checks.invoke(ctx, messages{homewardv1connect.ClusterServiceGetStatusProcedure, &v1.GetStatusRequest{RoutesOnly: true}, &status}); err != nil {
		return err
	}
	shards := topology.Shards(max(int(status.ShardsPerHome), 1))
	fresh := make(routes, len(shards))
	if old := c.routes[r].Load(); old != nil {
		for i := range min(len(fresh), len(*old)) {
			fresh[i].entrance = (*old)[i].entrance // A node that has just started knows none.
		}
	}
	for _, told := range status.Routes {
		i := slices.IndexFunc(shards, func(s topology.ShardID) bool { return s.String() == told.Shard })
		if i < 0 {
			continue
		}
		known, entrance := &fresh[indexOf(shards[i], len(shards)/len(c.routes))], c.named(r, told.Entrances)
		switch {
		case told.Owner != "":
			reader := c.named(r, told.Readers)
			*known = route{entrance: entrance, reader: reader, unreadable: reader == nil && len(told.Readers) > 0}
			known.unwritable = entrance == nil && len(told.Entrances) > 0
		case status.Ready && entrance != nil: // One that is cut off hears no other replica, and so names itself.
			known.entrance = entrance
		}
	}
	c.routes[r].Store(&fresh)
	return nil
}

// indexOf numbers a shard as the API does, from 0 and North's first.
func indexOf(shard topology.ShardID, perHome int) int {
	if shard.Home() == topology.South {
		return perHome + shard.Number()
	}
	return shard.Number()
}

func (c *Cluster) named(r region, names []string) *node {
	for _, n := range c.in[r] {
		if slices.Contains(names, n.name) {
			return n
		}
	}
	return nil
}

func (c *Cluster) routeOf(r region, shard int) route {
	if known := c.routes[r].Load(); known != nil && shard < len(*known) {
		return (*known)[shard]
	}
	return route{}
}

// firstThatServes is the SDK's: it passes over a region which has said that it has no replica for a bet or a local read.
func (c *Cluster) firstThatServes(usual region, shard int, op history.Op) region {
	var instead *node
	switch own, other := c.routeOf(usual, shard), c.routeOf(usual.other(), shard); {
	case op == history.ReadLocal && own.unreadable:
		instead = other.reader
	case op == history.Place && own.unwritable:
		instead = other.entrance
	}
	if instead != nil && !instead.silent() {
		return usual.other()
	}
	return usual
}

// nodeFor returns a shard's entrance or reader in a region, or else another node there that answers, or nil.
// One that is cut off from its peers still answers, so a ready one comes first.
func (c *Cluster) nodeFor(r region, shard int, localRead bool) *node {
	route := c.routeOf(r, shard)
	if localRead && route.reader != nil && !route.reader.silent() {
		return route.reader
	}
	if route.entrance != nil && !route.entrance.silent() {
		return route.entrance
	}
	if n := c.firstThatIs(ready, r, shard); n != nil {
		return n
	}
	return c.firstThatIs(notReady, r, shard)
}

func (c *Cluster) firstThatIs(least health, r region, from int) *node {
	nodes := c.in[r]
	for i := range nodes {
		if n := nodes[(from+i)%len(nodes)]; n.health.Load() >= least {
			return n
		}
	}
	return nil
}
