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
	v.own.Shaky = v.judgeUplink(v.self, &v.badUplink)
	for _, p := range v.all {
		badUplink := v.judgeUplink(p.ID, &p.badUplink)
		heard := v.anyContact(func(c Contact) bool { return c.Node == p.ID })
		// A link that was cut may flap, so it must last much longer than a node must.
		mayFlap := p.severed.shows(heard && v.LinkCut(p), 5*v.settle/2, now)
		p.Shaky = badUplink || mayFlap || p.leg() == 0
	}
}

// judgeUplink reports whether some peer in another site has lately found its link to a node unfit, and its link
// to a neighbour of that node fit.
//
// When a region's own way out turns thin, its busiest links turn late first, so it accuses every node that could
// take over from it. Once it has found itself slow, its word no longer counts, nor does what it said before.
func (v *View) judgeUplink(id topology.NodeID, badUplink *symptom) bool {
	ownFault := func(p *Peer) bool { return p.Alive && p.ID.Site() != id.Site() && p.Slow == SlowLinks }
	unfit := func(c Contact) bool { return c.Node == id && c.Leg == 0 }
	fitBeside := func(c Contact) bool { return c.Node.Site() == id.Site() && c.Leg != 0 }
	accused := slices.ContainsFunc(v.all, func(p *Peer) bool {
		return p.ID.Site() != id.Site() && !ownFault(p) && slices.ContainsFunc(p.contacts, unfit) && slices.ContainsFunc(p.contacts, fitBeside)
	})
	if !accused && slices.ContainsFunc(v.all, ownFault) {
		*badUplink = symptom{}
	}
	return badUplink.shows(accused, v.settle, v.now.Awake)
}
