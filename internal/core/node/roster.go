package node

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// roster is a registry, and what follows from it. It never changes.
type roster struct {
	*registry.Registry
	members []Member
	removed []topology.NodeID
	ranks   [][]topology.NodeID // By slot: who should keep the shard, best owner first.

	contacts  []topology.NodeID // The other nodes to talk to, in order.
	addresses map[topology.NodeID]string
}

func newRoster(cfg *Config, r *registry.Registry) *roster {
	addressOf := func(id topology.NodeID) Address {
		if configured, ok := cfg.Addresses[id]; ok {
			return configured
		}
		return Address{r.Node(id).URL, r.Node(id).PeerAddress}
	}
	next := &roster{
		Registry: r, addresses: map[topology.NodeID]string{},
		ranks: r.Arrange(cfg.Founding, topology.Shards(cfg.ShardsPerRegion)),
	}
	members, removed := r.NodesIn(registry.Active, registry.Draining), r.NodesIn(registry.Removed)
	next.removed = removed
	for _, id := range members {
		next.members = append(next.members, Member{ID: id, URL: addressOf(id).URL, Draining: r.Node(id).State == registry.Draining})
	}
	// The configuration's nodes count even if the registry has never heard of them. A node
	// that has lost its registry may find nobody else left to give it a new one.
	for _, id := range slices.AppendSeq(members, maps.Keys(cfg.Addresses)) {
		if address := addressOf(id).Peer; address != "" && id != cfg.Self && !slices.Contains(removed, id) {
			next.addresses[id] = address
		}
	}
	next.contacts = slices.Sorted(maps.Keys(next.addresses))
	return next
}

// meeting returns a roster whose contacts include the nodes that were introduced, and that r's registry has yet to hear of.
func (r *roster) meeting(cfg *Config, introduced map[topology.NodeID]registry.Introduction) *roster {
	next := *r
	next.addresses = maps.Clone(r.addresses)
	for _, id := range slices.Sorted(maps.Keys(introduced)) {
		if in := introduced[id]; r.IsNews(in) {
			next.addresses[id] = cmp.Or(cfg.Addresses[id].Peer, in.PeerAddress)
		}
	}
	next.contacts = slices.Sorted(maps.Keys(next.addresses))
	return &next
}

// talksTo reports whether a node is among the contacts.
func (r *roster) talksTo(id topology.NodeID) bool { return slices.Contains(r.contacts, id) }

// keeps reports whether a node should keep a shard.
func (r *roster) keeps(id topology.NodeID, slot int) bool { return slices.Contains(r.ranks[slot], id) }
