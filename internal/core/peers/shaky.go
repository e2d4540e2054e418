package peers

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// Routing hides a bad link, and the node at its end then looks as good as any. But it would make a
// worse owner, since one more fault stops its bets. Facts.Shaky keeps shards from moving to such a node.

// symptom is a condition that counts once it has lasted troubleAfter, and for a while after it ends.
type symptom struct {
	spell
	until lease.Instant
}

func (s *symptom) shows(on bool, lingers time.Duration, now lease.Instant) bool {
	if s.note(on, now); s.lasted(troubleAfter, now) {
		s.until = now.Add(lingers)
	}
	return now < s.until
}

func (v *View) judgeShaky() {
	now := v.now.Awake
	v.own.Shaky = v.badUplink.shows(v.hasBadUplink(v.self), v.settle, now)
	for _, p := range v.all {
		badUplink := p.badUplink.shows(v.hasBadUplink(p.ID), v.settle, now)
		heard := v.anyContact(func(c Contact) bool { return c.Node == p.ID })
		// A link that was cut may flap, so it must last much longer than a node must.
		mayFlap := p.severed.shows(heard && v.LinkCut(p), 5*v.settle/2, now)
		p.Shaky = badUplink || mayFlap || p.leg() == 0
	}
}

// hasBadUplink reports whether some peer in another site finds its link to a node unfit, and its link
// to a neighbour of that node fit.
func (v *View) hasBadUplink(id topology.NodeID) bool {
	unfit := func(c Contact) bool { return c.Node == id && c.Leg == 0 }
	fitBeside := func(c Contact) bool { return c.Node.Site() == id.Site() && c.Leg != 0 }
	return slices.ContainsFunc(v.all, func(p *Peer) bool {
		return p.ID.Site() != id.Site() && slices.ContainsFunc(p.contacts, unfit) && slices.ContainsFunc(p.contacts, fitBeside)
	})
}
