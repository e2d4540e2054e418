package peers

import "github.com/kestrel-odds/homeward/internal/core/lease"

// ration is the flow control for bets that are passed on over a narrow path. As soon as its queue has gone,
// every bet that was dropped meanwhile is offered again, all at once, and would queue for many seconds.
// So they go in rounds, which double for as long as each is confirmed promptly.
type ration struct {
	extra   int // A round has one bet, and so many more.
	used    int
	beganAt lease.Instant
}

// TakesBet reports whether a bet, or its answer, may be sent to a peer, and counts it if so.
func (v *View) TakesBet(p *Peer) bool {
	r := &p.ration
	if !p.Rationed() {
		return true
	}
	if p.Blocked() || r.used > r.extra {
		return false
	}
	if r.used == 0 {
		r.beganAt = v.now.Awake
	}
	r.used++
	return true
}

// review ends the round once its first frame has arrived, or the path has been found full.
func (r *ration) review(p *Peer, now lease.Instant) {
	switch c := &p.congestion; {
	case p.Congested:
		*r = ration{}
	case r.used == 0:
	case now.Since(r.beganAt) > c.usualWait+lateBy:
		*r = ration{extra: r.extra / 2}
	case c.confirmed[Live] >= r.beganAt:
		*r = ration{extra: max(r.extra, 2*r.used)}
	}
}
