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
func (c *cluster) sawRegistry(r *registry.Registry) {
	if c.registry != nil && r.Stamp == c.registry.Stamp && !sameContents(r, c.registry) {
		c.fail("a stamp names one registry", "one node has %s, and another %s", c.registry.Encode(), r.Encode())
	}
	if c.registry != nil && (!r.Newer(c.registry.Stamp) || c.wasGivenUp(r)) {
		return
	}
	c.registry = r
	ranks := r.Arrange(c.founding, c.shards)
	for slot, ref := range c.referees {
		ref.rank = ranks[slot]
		for _, replica := range ref.replicas {
			replica.steady = replica.steady && slices.Contains(ref.rank, replica.id)
		}
	}
	if len(r.NodesIn(registry.Removed)) > 0 {
		c.reach(NodeRemoved)
	}
}

// wasGivenUp reports whether a copy knows nothing of the recovery that stands, and is not in its log. Its node must drop it.
func (c *cluster) wasGivenUp(r *registry.Registry) bool {
	ref := c.refereeOf(registry.Market)
	return r.PartedFrom(c.registry.Stamp) && ref.last != nil && !ref.holdsChange(ref.last, r.Stamp)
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
func (c *cluster) writeOffRegistry() {
	var newest *registry.Registry
	for _, n := range c.where((*machine).up) {
		if r := n.process.host.Registry().Registry; newest == nil || r.Newer(newest.Stamp) {
			newest = r
		}
	}
	c.registry = nil
	c.sawRegistry(newest)
}

// sawAmended is called when a node says that it has made a change.
func (c *cluster) sawAmended(n *machine, change registry.Change) {
	if change.Kind == registry.TokenRevoked {
		c.revoked = append(slices.Clip(c.revoked), change.Token.Name)
		c.sawConfirmed(n, registryKnowledge{revoked: []string{change.Token.Name}, losses: c.losses})
	} else {
		c.sawConfirmed(n, registryKnowledge{losses: c.losses})
	}
}

// sawConfirmed holds the registry that a node checks tokens against to what was known
// before it was asked to confirm it.
func (c *cluster) sawConfirmed(n *machine, known registryKnowledge) {
	const check = "a confirmed registry is never stale"
	if known.losses != c.losses {
		return
	}
	view := n.process.host.Registry()
	if known.confirmed.Newer(view.Stamp) {
		c.fail(check, "%v confirms the registry at %+v, after an operator saw %+v", n.id, view.Stamp, known.confirmed)
	}
	for _, token := range view.Tokens {
		if slices.Contains(known.revoked, token.Name) {
			c.fail(check, "%v still accepts token %s, which was revoked", n.id, token.Name)
		}
	}
	if view.Newer(c.confirmed) && c.losses == 0 {
		c.confirmed = view.Stamp
	}
}
