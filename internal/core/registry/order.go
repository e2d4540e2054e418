package registry

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/placement"
)

// Order says when a node came and went, relative to the others. Placement needs that to move no more than it must.
// Zero is never, or before the protocol that records it.
type Order struct {
	Joined uint32 `json:",omitzero"` // By its last add, unless that only ended a drain.
	Left   uint32 `json:",omitzero"` // When a founder gave up the replicas that it was founded with.
	// EvenFrom is when the node was first added or drained under PlacementSince. From then on its site's owners are kept even.
	EvenFrom uint32 `json:",omitzero"`
}

// PlacementSince is the protocol from which steps are even, and shards may be moved. An older node would place them otherwise.
const PlacementSince protocol.Version = 14

// InOrder returns a change with the Order that its node is to have. That is stored with the change, so that
// what a node makes of a note never depends on the protocol.
func (r *Registry) InOrder(c Change, founders []topology.NodeID) Change {
	if c.Node.ID == 0 {
		return c
	}
	next := uint32(1)
	for _, n := range r.Nodes {
		next = max(next, n.Joined+1, n.Left+1, n.EvenFrom)
	}
	node := r.Node(c.Node.ID)
	asFounded := slices.Contains(founders, node.ID) && node.Joined == 0
	c.Node.Order = node.Order
	moves := c.Kind == NodeAdded && node.State != Active || c.Kind == NodeDrained && node.State == Active // A repeat moves nothing.
	if moves && node.EvenFrom == 0 && r.InForce() >= PlacementSince {
		c.Node.EvenFrom = next
	}
	switch {
	case c.Kind == NodeAdded && node.State == Removed:
		c.Node.Joined = next
	case c.Kind == NodeAdded && asFounded:
		c.Node.Left = 0
	case c.Kind == NodeDrained && asFounded && node.State == Active:
		c.Node.Left = next
	}
	return c
}

// Arrange returns where each shard should be, in a cluster that was founded as l. See placement.Layout.Arrange.
func (r *Registry) Arrange(l placement.Layout, shards []topology.ShardID) [][]topology.NodeID {
	evenFrom := map[topology.Site]uint32{}
	c := placement.Changes{Active: r.NodesIn(Active), Pins: r.Pins, Emptied: r.Emptied}
	for _, n := range r.Nodes {
		if site := n.ID.Site(); n.EvenFrom != 0 {
			if evenFrom[site] == 0 {
				c.Even = append(c.Even, site)
			}
			evenFrom[site] = min(n.EvenFrom, cmp.Or(evenFrom[site], n.EvenFrom))
		}
		if n.Left != 0 {
			c.Steps = append(c.Steps, placement.Step{Node: n.ID})
		}
		if n.Joined != 0 && n.State == Active {
			c.Steps = append(c.Steps, placement.Step{Node: n.ID, Joins: true})
		}
	}
	when := func(s placement.Step) uint32 {
		if s.Joins {
			return r.Node(s.Node).Joined
		}
		return r.Node(s.Node).Left
	}
	slices.SortStableFunc(c.Steps, func(a, b placement.Step) int { return cmp.Compare(when(a), when(b)) })
	for i, s := range c.Steps {
		from := evenFrom[s.Node.Site()]
		c.Steps[i].Even = from != 0 && when(s) >= from
	}
	return l.Arrange(shards, c)
}

// pin replaces a shard's pin. The node zero only takes it away.
func (r *Registry) pin(shard topology.ShardID, node topology.NodeID) {
	r.unpin(func(p placement.Pin) bool { return p.Shard == shard })
	if node != 0 {
		r.Pins = append(r.Pins, placement.Pin{Shard: shard, Node: node})
	}
}

func (r *Registry) unpin(which func(placement.Pin) bool) {
	if r.Pins = slices.DeleteFunc(slices.Clone(r.Pins), which); len(r.Pins) == 0 {
		r.Pins = nil
	}
}

func (r *Registry) objectToMoving(shard topology.ShardID, to topology.NodeID, shape Shape) string {
	switch {
	case r.InForce() < PlacementSince:
		return "a shard can be moved once every node runs this release: finish the upgrade"
	case !shard.Home().IsRegion() || shard.Number() >= shape.ShardsPerRegion:
		return fmt.Sprintf("the cluster has no shard %v: each region's are numbered from 0 to %d", shard, shape.ShardsPerRegion-1)
	case to == 0:
	case r.Node(to).State == Removed:
		return fmt.Sprint(NoSuchNode, " ", to)
	case to.Site() != shard.Home():
		return fmt.Sprintf("%v is at home in %v: choose a node there", shard, shard.Home())
	case r.Node(to).State == Draining:
		return fmt.Sprintf("%v has been drained: add it again, or choose another node", to)
	}
	return ""
}
