package registry

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
)

// A recovery that accepts loss may give up the newest changes, which the nodes still have in
// their copies. Shards have moved because of those, and tokens have been revoked. The next
// change would replace every copy with one that lacks them, so they are first written again.
//
// That takes several notes, and their writer may die between two. So each says which copy it
// restores, and until an ordinary note follows them, nodes keep the copies that they have.

// Whole returns r, or if it ends in a restoration that is not finished, what it was before that.
func (r *Registry) Whole() *Registry {
	if r.before != nil {
		return r.before
	}
	return r
}

// Reflects returns the stamp of the newest copy that r is, or is being restored to.
func (r *Registry) Reflects() Stamp {
	if r.before != nil {
		return r.restoring
	}
	return r.Stamp
}

// NextToRestore returns the next change to write so that r, which was read from the log, comes
// to be like a node's copy. It reports false once there is none.
func (r *Registry) NextToRestore(kept *Registry) (Change, bool) {
	if !r.Reflects().Newer(kept.Stamp) && r.Stamp != kept.Stamp {
		if c, differs := r.firstDifference(kept); differs {
			c.Restores = kept.Stamp
			return c, true
		}
	}
	return Change{Kind: Noted, Detail: "the changes before this were written again, since a recovery gave them up"}, r.before != nil
}

// firstDifference returns a change that brings r closer to a later registry.
func (r *Registry) firstDifference(later *Registry) (Change, bool) {
	if later.Protocol > r.Protocol {
		return Change{Kind: ProtocolRaised, Protocol: later.Protocol}, true
	}
	for _, name := range later.Revoked {
		if !slices.Contains(r.Revoked, name) {
			return Change{Kind: TokenRevoked, Token: Token{Name: name}}, true
		}
	}
	for _, t := range r.Tokens {
		if !slices.Contains(later.Tokens, t) {
			return Change{Kind: TokenRevoked, Token: Token{Name: t.Name}}, true
		}
	}
	for _, want := range later.Nodes {
		switch have := r.Node(want.ID); {
		case have == want && r.Knows(want.ID):
		case want.State == Removed:
			return Change{Kind: NodeRemoved, Node: Node{ID: want.ID, Order: want.Order}}, true
		case want.State == Draining && have == Node{ID: want.ID, URL: want.URL, PeerAddress: want.PeerAddress, Order: have.Order}:
			return Change{Kind: NodeDrained, Node: Node{ID: want.ID, Order: want.Order}}, true
		default:
			return Change{Kind: NodeAdded, Node: Node{ID: want.ID, URL: want.URL, PeerAddress: want.PeerAddress, Order: want.Order}}, true
		}
	}
	for _, t := range later.Tokens {
		if !slices.Contains(r.Tokens, t) {
			return Change{Kind: TokenCreated, Token: t, Created: later.Created[t.ID()]}, true
		}
	}
	switch later.Emptied {
	case r.Emptied:
		return Change{}, false
	case 0:
		return Change{Kind: RegionReturned, Region: r.Emptied}, true
	}
	return Change{Kind: RegionEmptied, Region: later.Emptied}, true
}

// PartedFrom reports whether r knows nothing of the recovery after which another copy was last changed. Two recoveries that know
// nothing of each other draw their eras in no order, so r may have the newer stamp and yet be the one that was given up.
// A copy that has passed through an older release lists no eras, and is taken at its stamp.
func (r *Registry) PartedFrom(other Stamp) bool {
	era := other.Epoch.Era()
	return len(r.Eras) > 0 && !era.Plain() && !slices.Contains(r.Eras, era)
}

// Predates reports whether the recovery in whose era an entry lies was unknown when the copies were set aside.
func (k Kept) Predates(e Entry) bool {
	era := e.Epoch.Era()
	knows := func(r *Registry) bool { return slices.Contains(r.Eras, era) }
	return !era.Plain() && !slices.Contains(k.Heard, era) && !slices.ContainsFunc(k.Copies, knows)
}

// Rivals reports whether the newer of two copies cannot have come from the older. Only the log can tell which of them stands.
func Rivals(a, b *Registry) bool {
	if a.Stamp == b.Stamp {
		return false
	}
	if b.Newer(a.Stamp) {
		a, b = b, a
	}
	_, revives := a.revocationMissing(b)
	return revives || a.PartedFrom(b.Stamp) || a.InForce() < b.InForce() || a.MissedRemoval(b)
}

// MissedRemoval reports whether r has a member that another copy has removed, and that has not been added since.
// Only a node's Order can tell that.
func (r *Registry) MissedRemoval(other *Registry) bool {
	return other.Has(protocol.OrderedNodes) && slices.ContainsFunc(other.Nodes, r.lacksRemovalOf)
}

// lacksRemovalOf is false of a name that r has used again since. To remove that would cut off a node that holds shards.
func (r *Registry) lacksRemovalOf(theirs Node) bool {
	ours := r.Node(theirs.ID)
	return theirs.State == Removed && ours.State != Removed && ours.Joined <= theirs.Joined
}

// WithoutLostRemovals returns r, less the removals that a recovery has already given up. That is so if another copy
// has been changed since in a later era, and has those nodes in service. They may be voters that every majority needs.
func (r *Registry) WithoutLostRemovals(other *Registry) *Registry {
	if !other.Newer(r.Stamp) || other.Epoch.Era() == r.Epoch.Era() || other.Epoch.Era().Plain() || other.PartedFrom(r.Stamp) {
		return r
	}
	rest := r
	for _, n := range r.Nodes {
		if theirs := other.Node(n.ID); theirs.State == Active && other.lacksRemovalOf(n) {
			rest = rest.clone()
			rest.setNode(theirs)
		}
	}
	return rest
}

// NextToMerge returns the next change to write so that r, which was read from the log, has what must be kept of a rival
// copy. That is what the rival took away, and the nodes that it added, which may be voters. It reports false once there is none.
//
// Adds come first, since a removal or a revocation may be all that shows the two to be rivals.
func (r *Registry) NextToMerge(rival *Registry) (Change, bool) {
	if !Rivals(r, rival) {
		return Change{}, false
	}
	for _, n := range rival.Nodes {
		if n.State != Removed && !r.Knows(n.ID) {
			return Change{Kind: NodeAdded, Node: Node{ID: n.ID, URL: n.URL, PeerAddress: n.PeerAddress, Order: n.Order}}, true
		}
	}
	for _, n := range rival.Nodes {
		if r.lacksRemovalOf(n) {
			order := Order{Joined: n.Joined, Left: r.Node(n.ID).Left} // So that a later add counts as later than the rival's too.
			return Change{Kind: NodeRemoved, Node: Node{ID: n.ID, Order: order}}, true
		}
	}
	if rival.InForce() > r.InForce() {
		return Change{Kind: ProtocolRaised, Protocol: rival.Protocol}, true
	}
	name, found := r.revocationMissing(rival)
	return Change{Kind: TokenRevoked, Token: Token{Name: name}}, found
}

func (r *Registry) noteEra(s Stamp) {
	if era := s.Epoch.Era(); !era.Plain() && !slices.Contains(r.Eras, era) {
		r.Eras = append(slices.Clip(r.Eras), era)
	}
}

// pass notes that r has every change of an era up to s. Its own stamp says that of its own era.
func (r *Registry) pass(s Stamp) {
	if s == (Stamp{}) || r.hasPassed(s) {
		return
	}
	sameEra := func(other Stamp) bool { return other.Epoch.Era() == s.Epoch.Era() }
	r.Passed = append(slices.DeleteFunc(slices.Clone(r.Passed), sameEra), s)
}

// hasPassed reports whether the change with a stamp is sure to be in r's past. Within an era there is one log.
func (r *Registry) hasPassed(s Stamp) bool {
	reaches := func(ours Stamp) bool {
		return ours.Epoch.Era() == s.Epoch.Era() && ours.Epoch >= s.Epoch && ours.Position >= s.Position
	}
	return reaches(r.Stamp) || slices.ContainsFunc(r.Passed, reaches)
}
