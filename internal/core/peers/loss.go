package peers

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// losses counts the probes from a peer that never came. A link that is cut often, and never for long,
// is not late, since the next probe gets through. Yet each frame that it loses costs a shard a time-out.
type losses struct {
	newest lease.Instant              // When the last was sent, by the peer's clock.
	steady bool                       // None was missed between the last two that came.
	until  [lossyProbes]lease.Instant // When each of the last losses ceases to count, oldest first.

	beatSent  lease.Instant // When the last heartbeat was sent, by the peer's clock.
	everyBeat bool          // That followed the one before it by no more than a beat, by whatever path.
}

// noteBeat takes in a heartbeat.
func (l *losses) noteBeat(sentAt lease.Instant) {
	apart := sentAt.Since(l.beatSent)
	l.everyBeat = apart >= 0 && apart < 3*Beat/2
	l.beatSent = sentAt
}

// mayBeSparing reports whether a peer may be sending only every other probe and heartbeat, as it does on a path that is narrow
// and slow. If that excused every peer, a link that is cut for every other beat would never be found lossy.
func (v *View) mayBeSparing(p *Peer) bool {
	if p.link.late.on || p.LatelyCongested {
		return true // Its probes may be much older than its heartbeats, or it may be sparing them by fits.
	}
	leg := p.contact(v.self).Leg
	callsLinkQuick := leg != 0 && leg <= SilentAfter
	return !callsLinkQuick && !p.link.losses.everyBeat
}

// note takes in a probe.
func (l *losses) note(sentAt lease.Instant, starved, sparing bool, now lease.Instant) {
	apart := sentAt.Since(l.newest)
	if apart <= 0 && apart > -staleAfter {
		if apart < 0 { // It was counted as lost, and had only been overtaken.
			copy(l.until[1:], l.until[:])
			l.until[0] = 0
		}
		return
	}
	l.newest = sentAt
	missed := int((apart - Beat/2) / Beat)
	lost := missed
	if sparing && !l.steady && missed%2 == 1 {
		lost /= 2
	}
	l.steady = missed == 0
	if starved || apart > SilentAfter+Beat/2 { // A longer gap is a cut or a restart.
		return
	}
	for range lost {
		copy(l.until[:], l.until[1:])
		l.until[lossyProbes-1] = now.Add(lossyFor)
	}
}

// lossy reports whether the direct link to a peer in another site keeps losing frames.
func (v *View) lossy(p *Peer) bool {
	return p.ID.Site() != v.self.Site() && v.now.Awake < p.link.losses.until[0]
}

// wayRoundLoss returns a relay in the third site, if the path to a peer crosses between the same sites as its
// lossy link, or else zero. Only that is gained by a change: a neighbour's link most likely loses as much.
func (v *View) wayRoundLoss(p *Peer) topology.NodeID {
	if !v.lossy(p) || p.Via != 0 && !v.sharesLink(v.Peer(p.Via), p) {
		return 0
	}
	relay := v.wellRelay(p)
	if relay == 0 || v.sharesLink(v.Peer(relay), p) || v.lossy(v.Peer(relay)) {
		return 0
	}
	return relay
}
