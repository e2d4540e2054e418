package peers

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// congestion watches for a standing queue on the way to a peer, by whatever path.
//
// Control and Live share a path but not a queue. So Live has one if frames on Control arrive
// ahead of much older frames on Live. That holds however long the path is, and a pause delays both alike.
type congestion struct {
	since     lease.Instant       // Earlier frames may have been for another boot, or queued on another link.
	confirmed [Bulk]lease.Instant // The stamps that its last heartbeat confirmed.
	queued    lease.Instant       // The stamp of the newest frame that was seen to queue.
	until     lease.Instant
	// away means that the peer has fallen silent after a steady spell. Frames that wait for it to come
	// back say nothing of the path. If it keeps falling silent it is starved, and its queue is real.
	away bool
}

// noteConfirmed takes the stamps in a heartbeat, once the frames that they confirm are no longer kept.
func (v *View) noteConfirmed(p *Peer, stamps [Bulk]lease.Instant) {
	c, kept := &p.congestion, &p.out.kept[Live]
	if c.away {
		c.since = v.now.Awake
		c.away = !p.InTouch
	}
	enough := congestedBy
	if v.now.Awake < c.until {
		enough = lateBy // Hysteresis: a throttled sender keeps the queue short, but the path is no wider.
	}
	overtaken := func(live, control lease.Instant) bool {
		return live > c.since && control.Since(live) > enough
	}
	stuck := kept.Len() > 0 && overtaken(kept.At(0).stamp, stamps[Control])
	// A long queue goes on delivering frames that are too old to have been kept.
	draining := stamps[Live] > c.confirmed[Live] && overtaken(stamps[Live], c.confirmed[Control])
	switch {
	case draining:
		c.last(congestedFor, v.now.Awake)
		c.queued = max(c.queued, stamps[Live])
	case stuck: // That may be one lost packet, and is soon forgotten.
		c.last(2*troubleAfter, v.now.Awake)
		c.queued = max(c.queued, kept.At(0).stamp)
	}
	c.confirmed = stamps
}

// congested reports whether frames queue on the way to a peer. They must if they do on the way to its relay.
func (v *View) congested(p *Peer) bool {
	return v.now.Awake < p.congestion.until || v.Of(p.Via).Congested
}

// forget is called when the path leaves its bottleneck, whose queue says nothing of the new one.
func (c *congestion) forget(now lease.Instant) {
	c.since = now
	c.until = 0
}

func (c *congestion) last(d time.Duration, now lease.Instant) { c.until = max(c.until, now.Add(d)) }

// crossesCongestion reports whether the link between two other nodes joins the same sites as one that this
// node finds congested. It looks well only because it is idle, or this node would be going that way.
func (v *View) crossesCongestion(a, b topology.NodeID) bool {
	far := a.Site()
	if far == v.self.Site() {
		far = b.Site()
	} else if b.Site() != v.self.Site() {
		return false
	}
	return slices.ContainsFunc(v.all, func(p *Peer) bool { return p.Congested && p.ID.Site() == far && far != v.self.Site() })
}
