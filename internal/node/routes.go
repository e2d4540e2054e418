package node

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// routePlan is a node's routes, and the roster that they were planned under.
type routePlan struct {
	roster *roster
	routes []route // By slot.
}

// route says where one node sends one shard's calls. Zero is nowhere. Routes
// rest on hearsay, so they may be wrong: the replica has the last word.
type route struct {
	Route
	writes      topology.NodeID
	localReads  topology.NodeID
	ownerLostAt time.Time // When it last had an owner, if it has none.
	why         string    // What to say if there is nowhere to go.
	// outside is true from when this node should not keep the shard, until it
	// should and the shard is in place.
	outside bool
}

// readyAs reports whether the node may be ready while its replica has a role. Calls
// avoid one that is moving in or out. If that counted, a drain would make all of a
// node's neighbours unready at once, for as long as they took to copy its shards.
func (r *route) readyAs(role shard.Role) bool {
	return r.outside || role != shard.Unvouched && role != shard.Behind
}

// reachesOwner reports whether there is one, or was so lately that a call would wait the gap out.
func (r route) reachesOwner() bool {
	return r.writes != 0 && (r.Owner != 0 || time.Since(r.ownerLostAt) < shard.MaxWait)
}

// left reports whether the shard has gone on without this node's replica.
func (r *route) left() bool { return r.outside && r.Placed }

func (r *route) to(req *ledger.Request) topology.NodeID {
	switch {
	case req.Op.Writes():
		return r.writes
	case req.Local:
		return r.localReads
	}
	return r.Owner
}

// firstRoutes lead nowhere. Clients and operators may see them before the first plan.
func firstRoutes(self topology.NodeID, shards []topology.ShardID) []route {
	routes := make([]route, len(shards))
	for slot, id := range shards {
		routes[slot] = route{Route: Route{Shard: id}, why: self.String() + " has only just started"}
	}
	return routes
}

// option is a replica that is being heard, and what it last said of itself.
type option struct {
	node topology.NodeID
	post
	// staying is false for a replica that is about to be stopped or moved, after
	// which the calls that it held would have to be sent again.
	staying bool
}

// plan works out self's route to a shard. The options come in placement's order.
func plan(self topology.NodeID, id topology.ShardID, options []option) route {
	r := route{Route: Route{Shard: id, Epoch: presentEpoch(options)}}
	for i, o := range options {
		switch {
		case o.role == shard.Owning && o.epoch == r.Epoch:
			r.Owner, r.Placed = o.node, o.placed
		case o.role > shard.Ownerless && o.epoch < r.Epoch:
			options[i].role = shard.Ownerless // Its owner is deposed, though it has not heard.
		}
	}
	r.writes = pick(options, shard.Ownerless, func(o option) []bool {
		return []bool{o.role >= shard.Following, o.node.Site() == self.Site(), o.staying, o.node == self, o.role == shard.Owning}
	})
	r.localReads = pick(inSite(options, self.Site()), shard.Behind, func(o option) []bool {
		return []bool{o.role >= shard.Following, o.role > shard.Behind, o.staying, o.node == self}
	})
	for _, region := range []topology.Site{topology.North, topology.South} {
		entrance := pick(inSite(options, region), shard.Ownerless, func(o option) []bool {
			return []bool{o.role >= shard.Following, o.staying, o.role == shard.Owning}
		})
		if entrance != 0 {
			r.Entrances = append(r.Entrances, entrance)
		}
	}
	return r
}

// presentEpoch returns the newest epoch that has an owner, or failing that the newest.
// A bid that failed out of the owner's hearing raises an epoch, and deposes nobody.
func presentEpoch(options []option) topology.Epoch {
	var owned, newest topology.Epoch
	for _, o := range options {
		if newest = max(newest, o.epoch); o.role >= shard.Following {
			owned = max(owned, o.epoch)
		}
	}
	return cmp.Or(owned, newest)
}

// inSite returns the options in a region. The witness belongs to neither, and may use both.
func inSite(options []option, site topology.Site) []option {
	return slices.DeleteFunc(slices.Clone(options), func(o option) bool { return site.IsRegion() && o.node.Site() != site })
}

// pick returns the first option with the best merits, among those with at least
// the given role. Each merit outweighs all that follow it.
func pick(options []option, least shard.Role, merits func(option) []bool) (best topology.NodeID) {
	bestScore := -1
	for _, o := range options {
		score := 0
		for _, merit := range merits(o) {
			if score *= 2; merit {
				score++
			}
		}
		if o.role >= least && score > bestScore {
			best, bestScore = o.node, score
		}
	}
	return best
}

// replan makes new routes from the latest pulses.
func (n *Node) replan() {
	before, pulses := n.router.plan.Load().routes, n.neighbors.pulses()
	next := &routePlan{roster: n.roster.Load(), routes: make([]route, len(n.shards))}
	maps.DeleteFunc(pulses, func(_ topology.NodeID, p *pulse) bool { return p.deaf })
	heard := slices.Sorted(maps.Keys(pulses))
	for slot, id := range n.shards {
		options, silent := next.roster.options(slot, heard, pulses)
		r := plan(n.Self, id, options)
		if r.ownerLostAt = before[slot].ownerLostAt; before[slot].Owner != 0 {
			r.ownerLostAt = time.Now()
		}
		r.Preferred, r.why = next.roster.ranks[slot][0], whyNowhere(n.Self, id, silent, options)
		r.outside = !next.roster.keeps(n.Self, slot) || before[slot].outside && !r.Placed
		next.routes[slot] = r
	}
	n.router.plan.Store(next)
}

// options lists the replicas that should keep a shard, and then any others that
// still do. One that has been moved out may not know it, and would hold calls for
// an owner that will never speak to it again. So those count only while they follow one.
func (r *roster) options(slot int, heard []topology.NodeID, pulses map[topology.NodeID]*pulse) (options []option, silent []string) {
	add := func(id topology.NodeID, wanted bool) {
		p := pulses[id]
		o := option{node: id, post: p.post(slot), staying: wanted && !p.leaving}
		o.placed = o.placed && p.registry == r.Stamp
		if wanted || o.role >= shard.Following {
			options = append(options, o)
		}
	}
	for _, id := range r.ranks[slot] {
		if pulses[id] != nil {
			add(id, true)
		} else {
			silent = append(silent, id.String())
		}
	}
	for _, id := range heard {
		if !r.keeps(id, slot) {
			add(id, false)
		}
	}
	return options, silent
}

// whyNowhere names the replicas that are of no use to a call, and says why not. A
// pulse cannot tell a restart from a lost disk, so it points to what can.
func whyNowhere(self topology.NodeID, id topology.ShardID, silent []string, options []option) string {
	why := fmt.Sprintf("shard %v, as %v sees it: no replica can take this just now", id, self)
	note := func(what string, nodes []string) {
		if len(nodes) > 0 {
			why += "; " + what + ": " + strings.Join(nodes, ", ")
		}
	}
	var inRole [shard.Owning + 1][]string
	for _, o := range options {
		inRole[o.role] = append(inRole[o.role], o.node.String())
	}
	note("silent", silent)
	note("restarted or lost their data, and not yet vouched for", inRole[shard.Unvouched])
	note("catching up", inRole[shard.Behind])
	note("waiting for an owner", inRole[shard.Ownerless])
	return why + "; send it again, and see `homeward status` if this lasts"
}
