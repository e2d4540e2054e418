package peers

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// Cause says why a node is slow.
type Cause uint8

// The causes.
const (
	Well      Cause = iota
	SlowDisk        // Its syncs take long, or its reads or its index are stuck.
	Starved         // It is often not running.
	SlowLinks       // Every path to the other sites is late.
)

func (c Cause) String() string { return [...]string{"", "disk", "cpu", "links"}[c] }

// speed decides whether this node is so much slower than another that bettors are better off
// without it. There is one measure for every cause: what it would add to a bet's wait.
//
// A slow node gives up its shards, is not ready, and has calls sent elsewhere. It still follows and
// votes, which is how it finds out that it is well again. It compares itself with the best node in
// the regions, so when all are slow none is, and nothing moves.
type speed struct {
	syncTime, turnLateness, secondSite time.Duration // Moving averages.

	// ran is Time.Mono, less the part of each pause that is beyond averageOver. A starved node must
	// judge itself in real time, but one long pause is no proof that it is slow now.
	ran      lease.Instant
	judgedAt lease.Instant // This and those below are by ran.
	unwell   spell
	unwellAt lease.Instant
	stalls   int // Turns that were overdue by stallOf, in this spell.
	// Until suspectUntil it has only just been slow, so it needs less proof that it is again.
	suspectUntil lease.Instant
	suspectLinks bool // Its links were the cause.

	stuckUntil lease.Instant // By Time.Awake. See judgeClocks.
}

// average moves a moving average towards a sample that held for some time.
func average(mean *time.Duration, sample, held time.Duration) {
	*mean += (sample - *mean) * (min(held, averageOver) / time.Microsecond) / (averageOver / time.Microsecond)
}

// turned takes the time since the last turn, and how long this one is overdue. An event that came
// while the node was not running has waited half of that, on average.
func (s *speed) turned(gap, overdue time.Duration) {
	s.ran = s.ran.Add(min(gap, averageOver))
	if overdue >= stallOf {
		s.stalls++
	}
	average(&s.turnLateness, min(max(overdue, 0), averageOver)/2, gap)
}

func (s *speed) linksWereSlow() bool { return s.suspectLinks && s.ran < s.suspectUntil }

func (v *View) judgeSpeed(local Local) {
	s, own := &v.speed, &v.own
	held := s.ran.Since(s.judgedAt)
	s.judgedAt = s.ran
	syncTime := min(own.LastSync, 2*averageOver)
	if local.Stuck { // To a bet, that is the same as a sync that never ends.
		syncTime = 2 * averageOver
	} else if local.Idle {
		syncTime = 0
	}
	average(&s.syncTime, syncTime, held)
	secondSite, reached := v.secondSite(local.HeldUp)
	if reached {
		average(&s.secondSite, secondSite, held)
	}
	// Links that were slow look well once the shards have left them, and are no standard for others. Nor do frames that go into a cut link load any.
	own.Loaded = !s.linksWereSlow() && slices.ContainsFunc(v.all, func(p *Peer) bool {
		carries := p.link.sampledAt != 0 && v.now.Awake.Since(p.link.sampledAt) < slowAfter && !v.LinkCut(p)
		return p.Alive && p.ID.Site() != v.self.Site() && carries
	})
	own.SyncTime = s.syncTime
	own.TurnLateness = s.turnLateness
	own.Delay = own.ownDelay() + s.secondSite

	for _, p := range v.all {
		p.Quicker = p.Alive && muchSlower(own.ownDelay(), p.Delay)
		if p.Alive && p.SyncTime > averageOver {
			p.doubtedUntil = v.now.Awake.Add(doubtFor)
		}
	}
	// The averages stay high for a while after a trouble has ended. That must not start a rest.
	passing := s.cause() != Starved && 2*(syncTime+secondSite) < s.syncTime+s.secondSite
	s.unwell.note(v.outpaced(local.Stuck), s.ran)
	if !s.unwell.on {
		s.stalls = 0
	}
	own.Faltering = s.unwell.on && s.cause() == Starved
	own.Stalling = own.Faltering && s.stalls > 1
	shared := slices.ContainsFunc(v.all, v.sharesSlowLinks) && v.otherRegionIsSound()
	onTrial := own.Slow == SlowLinks && !local.Stranded && mayRehearse(v)
	queuesAcross := func(p *Peer) bool { return p.InTouch && p.ID.Site() == v.self.Site().Other() && v.betsQueueTo(p) }
	if s.unwell.on || shared || onTrial && slices.ContainsFunc(v.all, queuesAcross) {
		s.unwellAt = s.ran
	}
	own.Rehearsing = onTrial && s.ran.Since(s.unwellAt) >= rehearseAfter
	// Bets are stuck on every way out of its site. If it were dead, its shards would have left by now.
	stranded := s.cause() == SlowLinks && secondSite >= congestedBy && v.Backlog() > 0
	patience := slowAfter
	if own.Slow != Well {
		s.suspectUntil = s.ran.Add(16 * slowAfter)
		s.suspectLinks = own.Slow == SlowLinks
	} else if s.ran < s.suspectUntil || stranded {
		patience = troubleAfter
	}
	switch {
	case own.Slow == Well && s.unwell.lasted(patience, s.ran) && !passing:
		own.Slow = s.cause()
	case own.Slow == Well && own.Faltering && s.stalls >= stallsToStarve:
		own.Slow = Starved
	case own.Slow == Well && shared:
		own.Slow = SlowLinks
	case s.ran.Since(s.unwellAt) >= 2*slowAfter:
		own.Slow = Well
	}
	if !reached {
		own.Delay = lease.Longest // It is cut off, which is no standard for others.
	}
}

// mayRehearse reports whether no bet needs this node's links: the other region and the witness are sound, and no operator has emptied that region.
func mayRehearse(v *View) bool {
	soundWitness := func(c Contact) bool { return c.Sound && atWitness(c.Node) }
	return v.self.Site().IsRegion() && v.emptied != v.self.Site().Other() && v.otherRegionIsSound() && v.anyContact(soundWitness)
}

// betsQueueTo reports whether frames on Live to a node fall behind those on Control, by whatever path.
func (v *View) betsQueueTo(p *Peer) bool {
	now := v.now.Awake
	return p.out.unconfirmedFor(Live, now) > p.out.unconfirmedFor(Control, now)+lateBy
}

// judgeChosen notes the nodes whose distance must not be held against them. If those stepped aside for it, the shards
// would stay in the region that is emptied, and no node would be ready. This node is one if any link to another site is far.
func (v *View) judgeChosen() {
	wanted := func(id topology.NodeID) bool { return v.emptied != 0 && id.Site() == v.emptied.Other() }
	v.own.Chosen = wanted(v.self) && slices.ContainsFunc(v.all, func(p *Peer) bool { return p.Far && p.ID.Site() != v.self.Site() })
	for _, p := range v.all {
		p.Chosen = wanted(p.ID) && p.Far
		p.wellSinceChosen = v.own.Chosen && (p.wellSinceChosen || p.Alive && p.Slow == Well)
	}
}

// sharesSlowLinks reports whether a neighbour finds every path to the other sites late. That includes
// the path by way of this node, which would find the same once it had the neighbour's load.
// It does not if the link to that neighbour was lately cut: the trouble is then the neighbour's own. Nor can a clock that runs wrong time a link.
// A neighbour that turned slow as it came back may stay so for seconds, on its detours, so it is not believed until it has been well again.
func (v *View) sharesSlowLinks(p *Peer) bool {
	if v.own.Chosen && !p.wellSinceChosen {
		return false // The neighbour may be slow only for the distance, which an operator has accepted.
	}
	steady := p.InTouch && v.now.Awake.Since(p.InTouchSince) > steadyAfter && !p.slowSinceCut
	return p.ID.Site() == v.self.Site() && steady && !p.ClockOff && !p.Late && p.Via == 0 && p.Slow == SlowLinks && p.Delay-p.ownDelay() > slowBy
}

// otherRegionIsSound reports whether there is anywhere to step aside to. Without it, two neighbours
// would go on taking each other's word that they are slow, and no node at all would be ready.
func (v *View) otherRegionIsSound() bool {
	there := func(c Contact) bool {
		return c.Sound && c.Node.Site().IsRegion() && c.Node.Site() != v.self.Site() && !v.Of(c.Node).Outvoted
	}
	return v.anyContact(there)
}

// anyContact tests the peers, and those that each of them hears.
func (v *View) anyContact(test func(Contact) bool) bool {
	return slices.ContainsFunc(v.all, func(p *Peer) bool { return p.Alive && test(p.asContact()) || slices.ContainsFunc(p.contacts, test) })
}

// muchSlower compares two delays.
func muchSlower(a, b time.Duration) bool { return a > 2*b+slowBy }

func (s *speed) cause() Cause {
	switch max(2*s.turnLateness, s.syncTime, s.secondSite) {
	case 2 * s.turnLateness:
		return Starved
	case s.syncTime:
		return SlowDisk
	}
	return SlowLinks
}

// secondSite returns how much longer than it should the best path to another site takes. Distance
// alone makes no node slow.
//
// Connections share a thin link equally, so one with little to carry looks well long after a hot shard's have queued.
// If any has a queue, the node therefore counts as no quicker than its own bets, which have been heldUp for so long.
func (v *View) secondSite(heldUp time.Duration) (least time.Duration, reached bool) {
	least = 2 * averageOver
	var queued time.Duration
	for _, p := range v.all {
		if p.InTouch && p.ID.Site() != v.self.Site() {
			// A new path's round trip starts afresh, but the frames that it carries have waited all along.
			took := max(p.RoundTrip, p.out.unconfirmedFor(Live, v.now.Awake)-Beat)
			if p.Congested { // Then they wait in the log instead.
				took = max(took, p.link.best+congestedBy)
			}
			// Probes that were out while the peer was down say nothing of the link.
			least = min(least, max(0, took-p.link.best), v.now.Awake.Since(p.InTouchSince))
			reached = true
			if v.betsQueueTo(p) {
				queued = max(queued, min(heldUp, 2*averageOver))
			}
		}
	}
	return max(least, queued), reached
}

// outpaced reports whether some node that could take over is much quicker. That includes those which
// only a peer can hear. Links count only against the other region, since a neighbour shares this
// node's links or else relays for it. And they count only if that region's are loaded: idle links always look well.
// Nor do they without the witness, for both regions then depend on the same link. Nor if one loaded node
// there does no better: its neighbour would find the same once it had the shards. A node that is stuck leaves out those that lately were.
func (v *View) outpaced(stuck bool) bool {
	witnessAlive := slices.ContainsFunc(v.all, func(p *Peer) bool {
		return p.Alive && (atWitness(p.ID) || slices.ContainsFunc(p.Hears, atWitness))
	})
	noBetter := v.anyContact(func(c Contact) bool {
		there := c.Node.Site().IsRegion() && c.Node.Site() != v.self.Site()
		return there && c.Sound && c.Loaded && c.Delay > slowBy && !muchSlower(v.own.Delay, c.Delay)
	})
	quicker := func(c Contact) bool {
		if stuck && slices.ContainsFunc(v.all, func(p *Peer) bool { return p.ID == c.Node && v.now.Awake < p.doubtedUntil }) {
			return false
		}
		delay := v.own.Delay
		if c.Node.Site() == v.self.Site() || !c.Loaded || !witnessAlive || noBetter || v.own.Chosen {
			delay -= v.speed.secondSite
		}
		return c.Sound && c.Node != v.self && c.Node.Site().IsRegion() && muchSlower(delay, c.Delay) && !v.Of(c.Node).Outvoted
	}
	return v.anyContact(quicker)
}

func atWitness(id topology.NodeID) bool { return id.Site() == topology.Witness }
