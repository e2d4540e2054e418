package peers

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// View is all that one node knows of its peers. Several goroutines may call Of at once.
type View struct {
	self      topology.NodeID
	own       Facts
	speed     speed
	tide      tide
	copies    copyTimer
	settle    time.Duration
	badUplink symptom
	stranded  spell             // See Local.Stranded.
	emptied   topology.Site     // A region that an operator wants to own nothing.
	all       []*Peer           // In order of id. It only grows: a removed node just goes silent.
	ids       []topology.NodeID // Theirs. A turn looks up hundreds, and these fit in a cache line.

	now       Time
	bootedAt  lease.Instant
	stalledAt lease.Instant // When its last stall ended, by Time.Awake.
}

// Time is the node's clocks, read together.
type Time struct {
	Mono lease.Instant // Leases and promises go by this.
	// Awake leaves out the times when the node was paused or starved, and could hear nothing.
	// Impatience with others goes by this, so that a node does not blame them for its own stalls.
	Awake lease.Instant
	Wall  schema.Micros // Only stamps records, and judges their notAfter.
}

// Peer is the record of one other node.
type Peer struct {
	ID topology.NodeID
	Facts

	boot       topology.Boot
	beatAt     lease.Instant // When its last heartbeat came.
	aliveAt    lease.Instant // The same, or any later frame on Control.
	confirmed  lease.Instant // The stamp on Control that its last heartbeat confirmed.
	heardUpTo  lease.Instant // The highest that any has.
	contacts   []Contact     // From its last heartbeat.
	beatDelay  time.Duration // The delay in that one's reading of its clock.
	pace       lease.Pace
	link       link
	path       path
	congestion congestion
	ration     ration
	copies     copyTimer
	// overloaded rests it as a relay, after its link has been late under relayed frames.
	overloaded         lease.BackOff
	badUplink, severed symptom
	in                 [Channels]arrivals
	out                departures

	doubtedUntil lease.Instant // By Time.Awake. See doubtFor.
	wasCut       bool          // This boot of it has been out of touch, after being in touch.
	slowSinceCut bool          // It has found its links slow ever since just after it came back. See sharesSlowLinks.

	wellSinceChosen bool // It has been well at some time since this node became Chosen.
}

// Facts is the verdict on one node. The zero value describes a node that was never heard.
type Facts struct {
	Alive bool // Its heartbeats are arriving.
	// InTouch means that it is alive, and has also heard this node ever since InTouchSince.
	InTouch      bool
	InTouchSince lease.Instant
	Hears        []topology.NodeID // The nodes that it finds alive.

	// HeardAt is when a frame last came from it, but for those that a witness passed on: that path
	// takes twice as long as the witness's own copy would. It is zero if none has.
	HeardAt   lease.Instant
	RelayedAt lease.Instant   // The same, for the frames that HeardAt leaves out.
	Via       topology.NodeID // The node that passes frames on to it, if one does.
	OnTrial   bool            // They take the direct link as well, which is working.
	RoundTrip time.Duration   // By that path.
	Late      bool            // Frames to it are late, and no path does better.
	// CopyTime is how long it takes to have the node sync an entry and say so, leaving out the queues.
	CopyTime time.Duration
	// Far means that the direct link to it is long, has nothing else wrong with it, and would bear a lease. See judgeDistance.
	Far bool
	// Chosen means that it is far away, and that an operator has emptied the other region all the same. See judgeChosen.
	Chosen bool
	// Shaky means that the node's links to the other sites are worse than a neighbour's. Of a peer it
	// also means that the direct link to it is unfit, or was lately cut.
	Shaky bool
	// Congested means that frames to it queue, since more is sent than the path or the node can take.
	Congested bool
	// Overdue means that frames to it have gone unconfirmed for too long, whatever the reason turns out to be.
	Overdue bool
	// LatelyCongested outlasts the queue. That is gone as soon as its senders hold back, and would return with all that they had held.
	LatelyCongested bool
	// CrowdWaits means that this node may be holding a crowd of bets, and that some path to the peer was narrow in the last minute, or is presumed so.
	CrowdWaits bool
	// CatchUpRelayedAt is when the direct link to it last took catch-up that is relayed. Bulk may then hold seconds of that.
	CatchUpRelayedAt lease.Instant
	// Stale means that its frames take seconds to arrive. Its renewals are then too old to give it a
	// lease, and may go on draining from a queue long after it has died.
	Stale bool

	// Boot sent the last heartbeat, and its own Time.Mono then showed BeatAt.
	Boot   topology.Boot
	BeatAt lease.Instant

	Condition // As it last described itself.
	// Quicker means that its disk and its turns are much quicker than this node's.
	Quicker bool
	// Faltering is known only of this node itself. It has just been kept from running, while another could
	// have done much better. That makes it Slow only if it goes on.
	Faltering bool
	// Stalling means that it is faltering, and has been kept from running more than once in this spell.
	Stalling bool
	// Bursting too is known only of this node. Its logs take much more than they usually do. See tide.
	Bursting bool
	// Rehearsing, likewise, means that it has stepped aside for its links, and should now load them as an owner would.
	// A thin link looks well as soon as it is idle, so the node is well again only once that has made no queue.
	Rehearsing bool

	Clock   lease.WallClock
	ClockAt lease.Instant // When Clock was read, by Time.Mono. Zero if it never was.
	// ClockAfter is a moment, by Time.Awake, after which the peer is known to have looked at its clock.
	ClockAfter lease.Instant
	Outvoted   bool // Its wall clock disagrees with this node's, where most agree. See judgeClocks.
	ClockOff   bool // Its monotonic clock runs at a rate far from this node's.
}

// Prompt reports whether a bet can afford to wait for the node.
func (f *Facts) Prompt() bool { return f.InTouch && !f.Late && f.Slow == Well }

// Blocked reports whether anything more that is sent to the node would only join a queue.
func (f *Facts) Blocked() bool { return f.Congested || f.Overdue }

// Narrow reports whether the path to the node must be given its load a little at a time.
func (f *Facts) Narrow() bool { return f.Blocked() || f.LatelyCongested }

// Rationed reports whether bets are passed on to the node only in rounds. See ration.
func (f *Facts) Rationed() bool { return f.Narrow() || f.CrowdWaits }

// NewView is for a node that has just booted. settle is how long a node must do well to be trusted again.
func NewView(self topology.NodeID, settle time.Duration, now Time) *View {
	v := &View{self: self, settle: settle, now: now, bootedAt: now.Awake, tide: tide{judgedAt: now.Mono}}
	v.own = Facts{Alive: true, InTouch: true}
	return v
}

// Observe sets the time, at the start of every turn. due is when the node had asked for one.
func (v *View) Observe(now Time, due lease.Instant) {
	v.speed.turned(now.Mono.Since(v.now.Mono), now.Mono.Since(due))
	if now.Awake.Since(v.now.Awake) < now.Mono.Since(v.now.Mono) {
		v.stalledAt = now.Awake
	}
	v.now = now
}

// SetEmptied says which region an operator wants to own nothing, if any.
func (v *View) SetEmptied(region topology.Site) { v.emptied = region }

var stranger Facts

// Of returns the facts about a node, which may be this one. The caller must not change them.
func (v *View) Of(id topology.NodeID) *Facts {
	if id == v.self {
		return &v.own
	}
	if i, found := v.find(id); found {
		return &v.all[i].Facts
	}
	return &stranger
}

// Peer returns the record of another node, making one if need be.
func (v *View) Peer(id topology.NodeID) *Peer {
	i, found := v.find(id)
	if !found {
		p := &Peer{ID: id, aliveAt: v.now.Awake, link: link{echoed: v.now.Awake, best: farthest}}
		p.path.rests = map[topology.NodeID]*lease.BackOff{}
		p.overloaded.Schedule = relayRests
		p.path.doubt.Schedule = linkDoubts
		v.all, v.ids = slices.Insert(v.all, i, p), slices.Insert(v.ids, i, id)
	}
	return v.all[i]
}

func (v *View) find(id topology.NodeID) (int, bool) { return slices.BinarySearch(v.ids, id) }

// Confirmed returns a time, by this node's Time.Awake, after which the peer sent its latest heartbeat.
func (p *Peer) Confirmed() lease.Instant { return p.confirmed }

// SilentFor returns the time since a peer was last seen alive, or since it was first known of.
func (v *View) SilentFor(p *Peer) time.Duration { return v.now.Awake.Since(p.aliveAt) }

// LongestLateTrip returns the longest round trip to a peer that is in touch by a late path, or zero.
func (v *View) LongestLateTrip() (longest time.Duration) {
	for _, p := range v.all {
		if p.InTouch && p.Late {
			longest = max(longest, p.RoundTrip)
		}
	}
	return longest
}

// Local is how a node's own disk and replicas stand. See Condition.
type Local struct {
	LastSync         time.Duration
	Idle             bool // The disk has had nothing to do for a while, so LastSync is not held against it.
	Stuck            bool // The disk has stopped answering reads, or taking the index, although the log may still sync.
	Full, CatchingUp bool
	RoomForResolves  bool
	Spare            Spare
	Logged           int64 // The bytes of all the entries that its replicas have written since the boot.
	Ownerless        bool  // Some replica knows of no owner that takes bets, for longer than a handover explains.
	Stranded         bool  // Some shard has no owner that is well.
	// HeldUp is how long the oldest bet in any shard that it owns has waited for a copy in a second site.
	HeldUp time.Duration
}

// Tick judges every peer and this node itself. Call it every few milliseconds. It returns the peers
// whose path has changed.
func (v *View) Tick(local Local) (rerouted []*Peer) {
	v.stranded.note(local.Stranded, v.now.Mono)
	v.own.Hears = nil
	for _, p := range v.all {
		if v.SilentFor(p) > SilentAfter {
			p.lose(v.now.Awake)
		}
		if p.Alive {
			v.own.Hears = append(v.own.Hears, p.ID)
		}
		p.link.judge(v.now.Awake)
		p.out.expire(v.now.Awake)
	}
	for _, p := range v.all {
		before := p.Via
		if v.steer(p); p.Via != before {
			rerouted = append(rerouted, p)
		}
		v.judgeWidth(p, local)
		v.judgeDistance(p)
		p.copies.judge(&p.Facts, p.bareTrip(), v.now.Awake)
	}
	v.judgeShaky()
	v.judgeClocks(local)
	v.judgeChosen()
	v.own.Full = local.Full
	v.own.RoomForResolves = local.RoomForResolves
	v.own.Spare = local.Spare
	v.own.CatchingUp = local.CatchingUp
	v.own.LastSync = local.LastSync
	v.copies.judge(&v.own, 0, v.now.Awake)
	v.own.Bursting = v.tide.bursting(local.Logged, v.now.Mono)
	v.judgeSpeed(local)
	return rerouted
}

func (p *Peer) lose(now lease.Instant) {
	p.setInTouch(false, now)
	p.Alive = false
	p.Hears = nil
	p.contacts = nil
}

func (p *Peer) setInTouch(inTouch bool, now lease.Instant) {
	if inTouch && !p.InTouch {
		p.InTouchSince = now
	}
	if p.InTouch && !inTouch {
		p.wasCut = true
		p.congestion.away = now.Since(p.InTouchSince) > congestedFor && !p.Congested
	}
	p.InTouch = inTouch
}

// Heard notes that a frame has come from some boot of a peer, and reports whether to take it in.
func (v *View) Heard(p *Peer, boot topology.Boot, e Envelope) bool {
	if p.boot != boot {
		p.lose(v.now.Awake)
		p.boot = boot
		p.wasCut = false
		p.pace = lease.Pace{}
		p.in = [Channels]arrivals{}
		p.Stale = false
		p.link.restart(v.now.Awake)
		p.path.rest(0).Reset() // A trial that failed while the peer was down says nothing of the link.
		p.congestion = congestion{since: v.now.Awake, judgedAt: v.now.Awake, backAt: e.Stamp}
		v.excuseRelay(p)
	}
	if e.Via.Site() != topology.Witness {
		p.HeardAt = v.now.Awake
	} else {
		p.RelayedAt = v.now.Awake
	}
	if e.Via == 0 && e.Channel == Live {
		p.link.heard.Live = e.Stamp
	}
	if !p.in[e.Channel].admit(e) {
		return false
	}
	v.noteArrival(p, e)
	if p.Alive && e.Channel == Control { // A node whose clock has stopped sends no heartbeats, but still follows.
		p.aliveAt = v.now.Awake
	}
	return true
}

// HeardVitals takes in a peer's heartbeat.
func (v *View) HeardVitals(p *Peer, m *Vitals) {
	now := v.now
	p.link.losses.noteBeat(m.Mono)
	p.beatAt = now.Awake
	p.Boot, p.BeatAt = p.boot, m.Mono
	p.aliveAt = now.Awake
	p.Alive = true
	p.Condition = m.Condition
	p.contacts = m.Contacts
	p.Hears = make([]topology.NodeID, len(m.Contacts))
	for i, c := range m.Contacts {
		p.Hears[i] = c.Node
	}
	p.setInTouch(slices.Contains(p.Hears, v.self), now.Awake)
	justBack := p.wasCut && now.Awake.Since(p.InTouchSince) <= steadyAfter
	p.slowSinceCut = p.Slow == SlowLinks && (p.slowSinceCut || justBack)

	p.pace.Compare(m.Mono, now.Mono, SilentAfter)
	p.ClockOff = p.pace.Off()

	// It left after the frame that it confirms had arrived, so it cannot have taken longer than this.
	sentAfter := m.Confirms[Control]
	if sentAfter < v.bootedAt || sentAfter > p.out.newest {
		return // It has yet to hear this boot.
	}
	took := now.Awake.Since(sentAfter)
	p.Stale = took > staleAfter
	p.beatDelay = p.clockDelay(sentAfter, took)
	// The stamps of frames that leave together run a little ahead of the clock. So an answer that has just come may prove more.
	if after := sentAfter.Add(-time.Millisecond); after >= p.ClockAfter {
		p.Clock = lease.ReadWallClock(p.ID, m.Wall.SinceUnixEpoch(), now.Mono, p.beatDelay)
		p.ClockAt, p.ClockAfter = now.Mono, after
	}
	p.confirmed = sentAfter
	p.out.confirm(m.Confirms)
	v.noteConfirmed(p, m.Confirms)
	p.heardUpTo = max(p.heardUpTo, sentAfter)
}

// HeardClock takes in a peer's answer to a question for the time, which this node asked at a moment of Time.Awake.
func (v *View) HeardClock(p *Peer, askedAt lease.Instant, wall schema.Micros) {
	if !p.InTouch || askedAt < v.bootedAt || askedAt <= p.ClockAfter || askedAt > v.now.Awake {
		return // It is no news, or cannot be for this boot.
	}
	took := min(v.now.Awake.Since(askedAt), lease.Longest)
	// No stricter than a heartbeat, or a clock that is a little fast would be disputed only while a bet waits for it.
	p.Clock = lease.ReadWallClock(p.ID, wall.SinceUnixEpoch(), v.now.Mono, max(took, p.beatDelay))
	p.ClockAt = v.now.Mono
	p.ClockAfter = askedAt
}

// clockDelay returns the delay to allow for in a reading of the peer's clock. The longer it is, the faster
// a clock the peer agrees with. So only a round trip counts, and not the time for which it has heard nothing.
func (p *Peer) clockDelay(confirmed lease.Instant, took time.Duration) time.Duration {
	switch {
	case !p.InTouch:
		return 0
	case confirmed == p.confirmed:
		took = min(took, p.Clock.Delay)
	}
	return min(max(took, 0), lease.Longest)
}

// judgeClocks notes each peer in a region whose wall clock disagrees with this node's, while most nodes' agree.
// It cannot own a shard, however quick it is. So no node may count itself slow beside it, and step aside.
// A node whose disk is stuck, or keeps stalling, still does, since that stops the bets without a deadline too.
func (v *View) judgeClocks(local Local) {
	own := lease.ReadWallClock(v.self, v.now.Wall.SinceUnixEpoch(), v.now.Mono, 0)
	read := func(p *Peer) bool {
		delayed := p.Late && !p.Far || p.Stale
		return p.InTouch && p.ClockAt != 0 && !delayed && !p.Blocked()
	}
	// A heartbeat's delay includes the wait for its beat. With that, a clock that is a little slow would pass here while its own
	// node finds it outvoted. No more than that is taken off, or a queue on the link would pass for a wrong clock.
	agrees := func(p *Peer) bool {
		return own.Agrees(lease.WallClock{Offset: p.Clock.Offset, Delay: max(min(p.Clock.Delay, p.RoundTrip), p.Clock.Delay-2*Beat)})
	}
	if local.Stuck || local.LastSync > time.Second {
		v.speed.stuckUntil = v.now.Awake.Add(v.settle)
	}
	stuck := v.now.Awake < v.speed.stuckUntil
	agreeing := 1
	for _, p := range v.all {
		if read(p) && agrees(p) {
			agreeing++
		}
	}
	mostAgree := 2*agreeing > 1+len(v.own.Hears)
	for _, p := range v.all {
		p.Outvoted = !stuck && mostAgree && !atWitness(p.ID) && read(p) && !agrees(p)
	}
}

// CouldDoWithout reports whether some other nodes, all sound and quick, are enough.
// It goes by what its peers say of each other, since a node whose links are slow may hear only some of them.
func (v *View) CouldDoWithout(enough func(counts func(topology.NodeID) bool) bool) bool {
	quicker := func(c Contact) bool {
		return c.Sound && c.Node != v.self && c.Delay <= slowBy && !v.Of(c.Node).Outvoted
	}
	return slices.ContainsFunc(v.all, func(p *Peer) bool {
		return quicker(p.asContact()) && enough(func(id topology.NodeID) bool {
			return id == p.ID || quicker(p.contact(id)) && !v.crossesCongestion(p.ID, id)
		})
	})
}

// asContact returns what the peer last said of itself.
func (p *Peer) asContact() Contact {
	return Contact{Node: p.ID, Sound: p.Alive && p.sound() && !p.Outvoted, Loaded: p.Loaded, Delay: p.Delay}
}

// contact returns what the peer last said of another node, or nothing.
func (p *Peer) contact(id topology.NodeID) Contact {
	if i := slices.IndexFunc(p.contacts, func(c Contact) bool { return c.Node == id }); i >= 0 {
		return p.contacts[i]
	}
	return Contact{}
}

// findsUnfit reports whether the peer hears a node, and would not have their direct link pass frames on.
func (p *Peer) findsUnfit(id topology.NodeID) bool {
	c := p.contact(id)
	return c.Node == id && c.Leg == 0
}

// Backlog counts the frames with bets in them that are kept for sending again.
func (v *View) Backlog() (frames int) {
	for _, p := range v.all {
		frames += p.out.kept[Live].Len() + p.link.samples.Len()
	}
	return frames
}
