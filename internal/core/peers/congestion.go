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
	waiting   lease.Instant       // The stamp of an old frame on Live that is not confirmed, or zero. It may no longer be kept.
	until     lease.Instant
	// away means that the peer has fallen silent after a steady spell. Frames that wait for it to come
	// back say nothing of the path. If it keeps falling silent it is starved, and its queue is real.
	away bool
	// backAt is the peer's own stamp as it came back, or as this node did. The frames that it had sent by then have waited out the same silence.
	backAt lease.Instant

	narrowAt, narrowUntil lease.Instant // See Facts.LatelyCongested.
	judgedAt              lease.Instant
	ownedAt               lease.Instant // When every replica of this node last had an owner.

	// usualWait follows the time that a confirmation takes: at once if that falls, and slowly if it rises.
	usualWait time.Duration
	waitedAt  lease.Instant
}

// noteConfirmed takes the stamps in a heartbeat, once the frames that they confirm are no longer kept.
func (v *View) noteConfirmed(p *Peer, stamps [Bulk]lease.Instant) {
	c := &p.congestion
	if c.away {
		c.since, c.backAt = v.now.Awake, p.in[Control].newest
		c.away = !p.InTouch
	}
	enough := congestedBy
	if v.now.Awake < c.until {
		enough = lateBy // Hysteresis: a throttled sender keeps the queue short, but the path is no wider.
	}
	overtaken := func(live, control lease.Instant) bool {
		return live > c.since && control.Since(live) > enough
	}
	// A long queue goes on delivering frames that are too old to have been kept.
	draining := stamps[Live] > c.confirmed[Live] && overtaken(stamps[Live], c.confirmed[Control])
	c.confirmed = stamps
	c.await(&p.out)
	switch {
	case draining:
		c.last(congestedFor, v.now.Awake)
		c.queued = max(c.queued, stamps[Live])
		c.foundNarrow(v.now.Awake)
	case overtaken(c.waiting, stamps[Control]): // That may be one lost packet, and is soon forgotten.
		c.last(2*troubleAfter, v.now.Awake)
		c.queued = max(c.queued, c.waiting)
		// A peer that is short of CPU needs no lost packet to fall behind, and a crowd must not follow once it has caught up.
		if stamps[Control].Since(c.waiting) > congestedFor || p.ShortOfCPU() {
			c.foundNarrow(v.now.Awake)
		}
	}
	v.noteGrowth(p)
}

// noteGrowth presumes that a path is narrow while the wait for a confirmation grows. On a very thin link Control queues too, so
// it overtakes Live late or never, and each second queues many. A path that has only become longer is soon the usual one.
func (v *View) noteGrowth(p *Peer) {
	c, now := &p.congestion, v.now.Awake
	oldest := c.confirmed[Control]
	if c.waiting != 0 {
		oldest = min(oldest, c.waiting)
	}
	wait := now.Since(max(oldest, c.since))
	c.usualWait = min(wait, c.usualWait+min(now.Since(c.waitedAt), congestedFor)/usualWaitGrowth)
	c.waitedAt = now
	if p.InTouch && !v.eitherStarved(p) && wait > c.usualWait+2*congestedBy { // Every path to a starved node is late.
		c.foundNarrow(now)
	}
}

// noteArrival looks for a queue on the way from a peer. The way back is then most likely as narrow.
func (v *View) noteArrival(p *Peer, e Envelope) {
	overtaken := e.Channel == Live && e.Via == p.in[Control].via && p.in[Control].newest.Since(e.Stamp) > congestedBy
	if waitedOutSilence := p.congestion.away || e.Stamp <= p.congestion.backAt; overtaken && !waitedOutSilence {
		p.congestion.foundNarrow(v.now.Awake)
	}
}

// congested reports whether frames queue on the way to a peer. They must if they do on the way to its relay.
func (v *View) congested(p *Peer) bool {
	return v.now.Awake < p.congestion.until || v.Of(p.Via).Congested && v.queuesBeyond(p)
}

// queuesBeyond reports whether a queue has been seen on the way to a peer's relay, or to the relay of that one, and so on.
// Two peers may each be the other's relay, and their verdicts would otherwise keep each other up for ever.
func (v *View) queuesBeyond(p *Peer) bool {
	for range v.all {
		if p.Via == 0 {
			break
		}
		if p = v.Peer(p.Via); v.now.Awake < p.congestion.until {
			return true
		}
	}
	return false
}

func (c *congestion) foundNarrow(now lease.Instant) {
	c.narrowAt = now
	c.narrowUntil = now.Add(narrowFor)
}

// judgeWidth comes after the path has been chosen. While a shard is without an owner, the path may be clear
// only because it is idle, and a crowd is gathering for it. So that time does not count.
func (v *View) judgeWidth(p *Peer, local Local) {
	c, now := &p.congestion, v.now.Awake
	// A crowd that has gathered for seconds would queue for minutes at a node that is short of CPU, ahead of the entries that end its wait.
	if p.ShortOfCPU() && v.stranded.lasted(narrowFor, v.now.Mono) {
		c.narrowAt = now
	}
	wasNarrow := c.narrowAt != 0 && now.Since(c.narrowAt) < longestNarrow
	switch {
	case !local.Ownerless:
		c.ownedAt = now
	case wasNarrow && now < c.narrowUntil:
		c.narrowUntil = c.narrowUntil.Add(now.Since(c.judgedAt))
	case wasNarrow && now.Since(c.ownedAt) > longestNarrow: // No change of path has helped, and this node may be the one to decide the crowd.
		c.narrowUntil = now.Add(narrowFor)
	}
	c.judgedAt = now
	p.Congested = v.congested(p)
	p.Overdue = p.overdue(now)
	onHearsay := v.own.Slow == SlowLinks && p.ID.Site() != v.self.Site() // It may have only a neighbour's word for that.
	p.LatelyCongested = now < c.narrowUntil || onHearsay || p.Via != 0 && v.narrowToRelay(p)
	// A node that is without an owner or behind may hold a crowd for minutes. A new path looks wide, but its bottleneck may be the same.
	// So may one whose peer is starved. That path is clear only because the crowd is kept off it.
	p.CrowdWaits = wasNarrow && (local.Ownerless || local.CatchingUp || v.speed.linksWereSlow() || p.Slow == Starved || p.ShortOfCPU())
	p.ration.review(p, now)
}

// narrowToRelay reports whether the first link of a peer's path may be narrow. One to the third site may look well only
// because this node has little to say there, while a neighbour's bets depend on the same wire.
func (v *View) narrowToRelay(p *Peer) bool {
	relay := v.Peer(p.Via)
	findsUnfit := func(other *Peer) bool { return other.ID.Site() == v.self.Site() && other.findsUnfit(relay.ID) }
	return v.now.Awake < relay.congestion.narrowUntil || !v.sharesLink(relay, p) && !p.path.oneWay && (p.findsUnfit(relay.ID) || slices.ContainsFunc(v.all, findsUnfit))
}

// overdue reports whether a frame on Live has gone unconfirmed for much longer than is usual. Unlike congestion
// that needs no word from the peer, which may be slow to come, and it ends with the confirmation.
func (p *Peer) overdue(now lease.Instant) bool {
	c := &p.congestion
	c.await(&p.out)
	return c.waiting != 0 && now.Since(max(c.waiting, p.path.chosenAt)) > c.usualWait+overdueBy
}

// await moves on to the oldest frame that is kept, once the one that it waits for needs no more waiting.
func (c *congestion) await(out *departures) {
	if c.waiting <= max(c.confirmed[Live], c.since) {
		c.waiting = 0
	}
	if kept := &out.kept[Live]; c.waiting == 0 && kept.Len() > 0 {
		c.waiting = kept.At(0).stamp
	}
}

// forget is called when the path leaves its bottleneck, whose queue says nothing of the new one.
func (c *congestion) forget(now lease.Instant) {
	c.since = now
	c.until = 0
	c.narrowUntil = 0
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
