package registry

import (
	"cmp"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/placement"
)

// Order says when a node came and went, relative to the others. Placement needs that to move no more than it must.
// Zero is never, or before the protocol that records it.
type Order struct {
	Joined uint32 `json:",omitzero"` // By its last add, unless that only ended a drain.
	Left   uint32 `json:",omitzero"` // When a founder gave up the replicas that it was founded with.
}

// InOrder returns a change with the Order that its node is to have. That is stored with the change, so that
// what a node makes of a note never depends on the protocol.
func (r *Registry) InOrder(c Change, founders []topology.NodeID) Change {
	if c.Node.ID == 0 {
		return c
	}
	next := uint32(1)
	for _, n := range r.Nodes {
		next = max(next, n.Joined+1, n.Left+1)
	}
	node := r.Node(c.Node.ID)
	asFounded := slices.Contains(founders, node.ID) && node.Joined == 0
	c.Node.Order = node.Order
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
	var steps []placement.Step
	for _, n := range r.Nodes {
		if n.Left != 0 {
			steps = append(steps, placement.Step{Node: n.ID})
		}
		if n.Joined != 0 && n.State == Active {
			steps = append(steps, placement.Step{Node: n.ID, Joins: true})
		}
	}
	when := func(s placement.Step) uint32 {
		if s.Joins {
			return r.Node(s.Node).Joined
		}
		return r.Node(s.Node).Left
	}
	slices.SortStableFunc(steps, func(a, b placement.Step) int { return cmp.Compare(when(a), when(b)) })
	return l.Arrange(shards, r.NodesIn(Active), r.Emptied, steps...)
}
