package sim

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// registryKnowledge is what operators have been told of the registry.
type registryKnowledge struct {
	confirmed registry.Stamp // The newest that any command has shown.
	revoked   []string       // The names of tokens. None is used twice.
}

// sawRegistry follows the newest registry that any node has. Where it says that
// each shard should be is what the cluster must come to rest at.
func (h *history) sawRegistry(r *registry.Registry) {
	if r.Generation != h.plan.Name() {
		h.world.fail(neverMix, "a node of generation %v has the registry %s", h.plan.Name(), r.Encode())
	}
	if h.registry != nil && r.Stamp == h.registry.Stamp && !sameContents(r, h.registry) {
		h.world.fail("a stamp names one registry", "one node has %s, and another %s", h.registry.Encode(), r.Encode())
	}
	if h.registry != nil && !r.Newer(h.registry.Stamp) {
		return
	}
	h.registry = r
	ranks := r.Arrange(h.world.founding, h.world.shards)
	for slot, ref := range h.referees {
		ref.rank = ranks[slot]
		for _, replica := range ref.replicas {
			replica.steady = replica.steady && slices.Contains(ref.rank, replica.id)
		}
	}
	if len(r.NodesIn(registry.Removed)) > 0 {
		h.world.reach(NodeRemoved)
	}
}

func sameContents(a, b *registry.Registry) bool {
	return slices.Equal(a.Nodes, b.Nodes) && slices.Equal(a.Tokens, b.Tokens) && slices.Equal(a.Revoked, b.Revoked) && a.Emptied == b.Emptied &&
		slices.Equal(a.Pins, b.Pins)
}

// sawAmended is called when a node says that it has made a change.
func (h *history) sawAmended(n *machine, change registry.Change) {
	if change.Kind == registry.TokenRevoked {
		h.revoked = append(slices.Clip(h.revoked), change.Token.Name)
		h.sawConfirmed(n, registryKnowledge{revoked: []string{change.Token.Name}})
	} else {
		h.sawConfirmed(n, registryKnowledge{})
	}
}

// sawConfirmed holds the registry that a node checks tokens against to what was known
// before it was asked to confirm it.
func (h *history) sawConfirmed(n *machine, known registryKnowledge) {
	const check = "a confirmed registry is never stale"
	view := n.process.host.Registry()
	if known.confirmed.Newer(view.Stamp) {
		h.world.fail(check, "%v confirms the registry at %+v, after an operator saw %+v", n.id, view.Stamp, known.confirmed)
	}
	for _, token := range view.Tokens {
		if slices.Contains(known.revoked, token.Name) {
			h.world.fail(check, "%v still accepts token %s, which was revoked", n.id, token.Name)
		}
	}
	if view.Newer(h.confirmed) {
		h.confirmed = view.Stamp
	}
}
