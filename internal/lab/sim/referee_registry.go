package sim

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// registryKnowledge is what operators have been told of the registry.
type registryKnowledge struct {
	confirmed registry.Stamp // The newest that any command has shown.
	revoked   []string       // The names of tokens. None is used twice.
	losses    int            // Counts the recoveries that may have given changes up.
}

// sawRegistry follows the newest registry that any node has. Where it says that
// each shard should be is what the cluster must come to rest at.
func (h *history) sawRegistry(r *registry.Registry) {
	if h.registry != nil && r.Stamp == h.registry.Stamp && !sameContents(r, h.registry) {
		h.world.fail("a stamp names one registry", "one node has %s, and another %s", h.registry.Encode(), r.Encode())
	}
	if h.registry != nil && (!r.Newer(h.registry.Stamp) || h.wasGivenUp(r)) {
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

// wasGivenUp reports whether a copy knows nothing of the recovery that stands, and is not in its log. Its node must drop it.
func (h *history) wasGivenUp(r *registry.Registry) bool {
	ref := h.refereeOf(registry.Market)
	return r.PartedFrom(h.registry.Stamp) && ref.last != nil && !ref.holdsChange(ref.last, r.Stamp)
}

func sameContents(a, b *registry.Registry) bool {
	return slices.Equal(a.Nodes, b.Nodes) && slices.Equal(a.Tokens, b.Tokens) && slices.Equal(a.Revoked, b.Revoked) && a.Emptied == b.Emptied
}

// holdsChange reports whether a replica's log has the change to the registry that bears a stamp.
func (ref *referee) holdsChange(r *replica, stamp registry.Stamp) bool {
	var before, through uint64 // The registry's records in earlier epochs, and with the stamp's own.
	for d, p := range ref.homes {
		if d.Market != registry.Market || !r.synced.holds(p) {
			continue
		}
		if d.epoch < stamp.Epoch {
			before++
		}
		if d.epoch <= stamp.Epoch {
			through++
		}
	}
	return before < stamp.Position && stamp.Position <= through
}

// writeOffRegistry is for a recovery that has given up the newest change. Only the copies that
// running nodes have can keep it alive. A node that is down shows its own when it starts.
func (h *history) writeOffRegistry() {
	var newest *registry.Registry
	for _, n := range h.world.where((*machine).up) {
		if r := n.process.host.Registry().Registry; newest == nil || r.Newer(newest.Stamp) {
			newest = r
		}
	}
	h.registry = nil
	h.sawRegistry(newest)
}

// sawAmended is called when a node says that it has made a change.
func (h *history) sawAmended(n *machine, change registry.Change) {
	if change.Kind == registry.TokenRevoked {
		h.revoked = append(slices.Clip(h.revoked), change.Token.Name)
		h.sawConfirmed(n, registryKnowledge{revoked: []string{change.Token.Name}, losses: h.losses})
	} else {
		h.sawConfirmed(n, registryKnowledge{losses: h.losses})
	}
}

// sawConfirmed holds the registry that a node checks tokens against to what was known
// before it was asked to confirm it.
func (h *history) sawConfirmed(n *machine, known registryKnowledge) {
	const check = "a confirmed registry is never stale"
	if known.losses != h.losses {
		return
	}
	view := n.process.host.Registry()
	if known.confirmed.Newer(view.Stamp) {
		h.world.fail(check, "%v confirms the registry at %+v, after an operator saw %+v", n.id, view.Stamp, known.confirmed)
	}
	for _, token := range view.Tokens {
		if slices.Contains(known.revoked, token.Name) {
			h.world.fail(check, "%v still accepts token %s, which was revoked", n.id, token.Name)
		}
	}
	if view.Newer(h.confirmed) && h.losses == 0 {
		h.confirmed = view.Stamp
	}
}
