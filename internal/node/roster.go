package node

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/placement"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// roster is a registry, and what follows from it. It never changes.
type roster struct {
	*registry.Registry
	members []Member
	ranks   [][]topology.NodeID // By slot: who should keep the shard, best owner first.
}

// Member is a node of the cluster.
type Member struct {
	ID       topology.NodeID
	URL      string
	Draining bool
}

// founding is the layout with which every shard's log begins.
func (n *Node) founding() placement.Layout {
	return placement.Layout{Nodes: n.Config.FounderIDs(), Copies: n.Config.Copies, Seats: n.Config.Seats}
}

func (n *Node) newRoster(r *registry.Registry) *roster {
	next := &roster{Registry: r, ranks: n.founding().Arrange(n.shards, r.NodesIn(registry.Active), r.Emptied)}
	for _, id := range r.NodesIn(registry.Active, registry.Draining) {
		url, _ := n.addresses(r, id)
		next.members = append(next.members, Member{ID: id, URL: url, Draining: r.Node(id).State == registry.Draining})
	}
	return next
}

// addresses lets the configuration overrule the registry, so that a node can be
// given another machine even while the cluster is down.
func (n *Node) addresses(r *registry.Registry, id topology.NodeID) (url, peerAddress string) {
	if configured, ok := n.Config.Node(id); ok {
		return configured.URL, configured.PeerAddress
	}
	return r.Node(id).URL, r.Node(id).PeerAddress
}

// contacts returns whom to talk to: the members, and also the configuration's
// nodes that the registry has never heard of. A node that has lost its registry
// may find nobody else left to give it a new one.
func (n *Node) contacts(r *registry.Registry) map[topology.NodeID]string {
	contacts, removed := map[topology.NodeID]string{}, r.NodesIn(registry.Removed)
	for _, id := range slices.Concat(r.NodesIn(registry.Active, registry.Draining), n.Config.NodeIDs()) {
		if _, address := n.addresses(r, id); address != "" && !slices.Contains(removed, id) {
			contacts[id] = address
		}
	}
	return contacts
}

// follow puts a roster into effect. The shards' owners do the rest.
func (n *Node) follow(r *roster) {
	contacts := n.contacts(r.Registry)
	for id := range contacts {
		n.neighbors.meet(id)
	}
	n.mesh.SetPeers(contacts)
	n.roster.Store(r)
	n.neighbors.changed.Store(true)
	n.eachShard(func(s *shard.Shard, _ shard.Time) { s.Steer(r.ranks[n.slot(s.ID())]) })
}

// keeps reports whether a node should keep a shard.
func (r *roster) keeps(id topology.NodeID, slot int) bool { return slices.Contains(r.ranks[slot], id) }

// resting reports whether an operator wants clients kept away from a node.
func (r *roster) resting(id topology.NodeID) bool {
	return r.Node(id).State != registry.Active || id.Site() == r.Emptied
}
