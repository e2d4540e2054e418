package peers

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// path is the way to one peer: the direct link while that is not late, and otherwise by way of one
// other node, the relay, whose two links are not. The sender chooses, and a relay always passes a
// frame on directly, so there are no loops. Nothing is gained by choosing among paths that are all
// late, which probably share their bottleneck, so then the path stays as it is.
//
// A thin link looks healthy as soon as its traffic has left. So the way back is a trial, in which
// frames take both paths. Whichever copy arrives first counts, so a trial that fails delays nothing.
type path struct {
	chosenAt lease.Instant
	// A relay that has failed lately gets no second chance until then, and passes on only Control.
	probationUntil lease.Instant
	late           spell
	trial          spell
	rest           backOff // Before the next trial.
	brokenLeg      spell   // One of the relay's two links is late.
}

func (pa *path) onProbation(now lease.Instant) bool { return now < pa.probationUntil }

// steer measures the path to a peer, and changes it if need be.
func (v *View) steer(p *Peer) {
	now := v.now.Awake
	if p.Via == 0 {
		v.steerDirect(p)
	} else {
		v.steerRelayed(p)
	}
	p.Late = p.Alive && p.path.late.lasted(troubleAfter, now)
}

// Relays notes that the direct link to a peer carries a frame of which it is not both ends.
func (v *View) Relays(p *Peer) { p.link.relaysUntil = v.now.Awake.Add(firstRest) }

func (v *View) steerDirect(p *Peer) {
	p.RoundTrip = p.link.roundTrip
	p.path.late = p.link.late
	// If the link is late under relayed frames, it is those that must leave it.
	if !p.link.late.on || v.now.Awake < p.link.relaysUntil {
		return
	}
	if relay := v.bestRelay(p); relay != 0 {
		v.take(p, relay)
	}
}

func (v *View) steerRelayed(p *Peer) {
	now, relay := v.now.Awake, v.Peer(p.Via)
	unconfirmedFor := now.Since(max(p.out.oldest(now), p.path.chosenAt))
	p.RoundTrip = max(relay.link.roundTrip+relay.contact(p.ID).Leg, unconfirmedFor-Beat)
	p.path.late.note(p.RoundTrip > farthest+lateBy, now)

	p.path.brokenLeg.note(relay.link.late.on || relay.contact(p.ID).Leg == 0, now)

	var next topology.NodeID
	if p.path.late.on {
		next = v.bestRelay(p)
	}
	// Bets may depend on what the relay's links carry for the relay itself, and that comes first.
	overloads := p.path.brokenLeg.lasted(troubleAfter, now) || p.path.brokenLeg.on && p.path.onProbation(now)
	if next != 0 || overloads || p.path.late.on && !p.link.late.on {
		v.leave(p, next)
	} else {
		v.tryDirect(p)
	}
}

// tryDirect begins, judges and ends the direct link's trial. A link that has failed before must rest
// for longer, and then pass a longer trial.
func (v *View) tryDirect(p *Peer) {
	now, trial, rest := v.now.Awake, &p.path.trial, &p.path.rest
	switch {
	case trial.on && p.link.late.on:
		trial.note(false, now)
		rest.begin(now)
	case trial.lasted(firstRest+rest.length, now):
		p.Via = 0
		p.path.trial.note(false, now)
	case !trial.on && !p.link.late.on && now >= rest.until:
		trial.note(true, now)
		p.out.resendTo(0)
	}
}

// leave gives up a relay that has failed.
func (v *View) leave(p *Peer, next topology.NodeID) {
	if rest := &v.Peer(p.Via).relayRest; v.now.Awake >= rest.until {
		rest.begin(v.now.Awake)
	}
	v.take(p, next)
}

func (v *View) take(p *Peer, via topology.NodeID) {
	p.Via = via
	p.path.chosenAt = v.now.Awake
	p.path.late.on = false
	p.path.brokenLeg.on = false
	p.path.trial.on = false
	if via != 0 && v.Peer(via).relayRest.recent(v.now.Awake) {
		p.path.probationUntil = v.now.Awake.Add(firstRest)
	} else {
		p.path.probationUntil = 0
		p.out.resendTo(via)
	}
}

// bestRelay returns the node by way of which a peer is nearest, or zero if none will do.
func (v *View) bestRelay(p *Peer) (best topology.NodeID) {
	var least time.Duration
	for _, relay := range v.all {
		second := relay.contact(p.ID).Leg
		if relay.ID == p.Via || relay.leg() == 0 || second == 0 || v.now.Awake < relay.relayRest.until {
			continue
		}
		// When a peer dies, every link to it turns late, but not all in the same beat. Without newer
		// news than that, its frames would go to the witness just as a failover needs those links.
		if relay.beatAt < p.path.late.since.Add(Beat+Beat/2+relay.link.roundTrip) {
			continue
		}
		cost := relay.leg() + second
		if relay.Slow != Well {
			cost += staleAfter
		}
		if best == 0 || cost < least {
			best, least = relay.ID, cost
		}
	}
	return best
}

// leg returns the round trip of the direct link, or zero unless it is fit to carry relayed frames.
// One that this node has itself left may look well only because it is idle.
func (p *Peer) leg() time.Duration {
	if !p.Alive || p.link.lastTrip == 0 || p.link.late.on || p.Via != 0 {
		return 0
	}
	return p.link.roundTrip
}
