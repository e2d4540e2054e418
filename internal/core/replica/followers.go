package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// followers is a leader's side of copying the log. It knows how far each replica has come, and
// sends each what it lacks. It lasts for one epoch.
type followers struct {
	*env
	log     *replicaLog
	group   *group
	raft    *replicator
	release *release
	lease   *lease.Lease

	own    *progress   // Of the leader's own disk.
	others []*progress // In the order of group.peers. Use all, which keeps it complete.

	openedAt    lease.Instant // By Time.Awake.
	openedAfter uint64        // Where the log ended before this epoch. Raft opens with a probe of that.
	crowdAt     lease.Instant // When bets were last kept out of the log, by an election or a backlog. By Time.Awake.
	lag         regionLag
	skipped     uint64        // A witness has acknowledged up to here without holding the entries.
	changeAt    uint64        // The last change of members that was proposed.
	changedAt   lease.Instant // When that was, or else when the epoch began. By Time.Awake.

	trimmable     shardlog.Place // The last trim point whose hash it had.
	trimHash      hashFinder
	skipHash      hashFinder
	backlogSkip   backlogSkip
	trimStoppedAt uint64 // Unless zero, the witness trims no further, and a learner must have this much. See mayPromote.
}

// progress is what an owner knows of a replica. It starts afresh with each
// epoch, and with each boot of that replica.
type progress struct {
	*peer // Only the group changes it.

	match      uint64         // It has synced the owner's log up to here.
	sent       uint64         // The last entry of the latest Append to it.
	vouchAt    uint64         // The entry that vouches for its boot.
	mayRejoin  bool           // It may be told of that entry. See allowRejoins.
	shared     shardlog.Place // What it is shown with that. See Vouch.
	sharedHash hashFinder

	whole   bool               // Its log is known to start at the first entry. See rebuild.go.
	wholeAt uint64             // Where its log ended when it last said whether it does.
	skipTo  *message.TrimPoint // Where it should begin, if it is empty.
	skipBy  lease.Instant      // When to stop looking for such a point.

	padding int // How many entries padLogFor last added for it.

	renewedAt lease.Instant // When it was last sent a renewal, by Time.Awake.

	refusalDue bool          // Its vote showed that it will refuse the opening probe.
	probeAt    lease.Instant // When to probe it, if it still lacks entries.
	probes     int           // Those sent since it last acknowledged anything new.
	probing    bool          // Send Raft's next Append to it, even if that is empty.
	bulk       bool          // It is catching up.
	holdBack   holdBack      // For the witness.
	throttle   throttle
	sentOnBulk bool  // The latest Append to it was.
	onBulk     stamp // The end of an append that was sent on Bulk, until it is acknowledged.

	wants      uint64 // It holds calls whose records lie at or before this entry.
	told       uint64 // It has been told that it can release up to here by itself.
	toldPaired uint64 // It has been told that it can release up to here with its partner.
	noticed    uint64 // It has been told that this much is released.

	fit       bool // It has been fit to take the shard over since fitSince,
	fitSince  lease.Instant
	well      bool // and has been so since wellSince, but for a rest of its own.
	wellSince lease.Instant

	steady      bool // It would have been fit since steadySince, but for the length of its path.
	steadySince lease.Instant
}

func newFollowers(p *parts, l *lease.Lease) *followers {
	f := &followers{env: p.env, log: p.log, group: p.group, raft: p.raft, release: p.release, lease: l, openedAfter: p.log.last, changedAt: p.now.Awake}
	f.openedAt, f.crowdAt = f.now.Awake, f.now.Awake
	f.own = &progress{peer: p.group.self}
	for _, other := range f.all() {
		other.probeAt = f.now.Mono.Add(probeEvery)
	}
	return f
}

// all returns the progress of every peer.
func (f *followers) all() []*progress {
	for _, p := range f.group.peers[len(f.others):] {
		f.others = append(f.others, &progress{peer: p})
	}
	return f.others
}

func (f *followers) of(node topology.NodeID) *progress {
	if node == f.cfg.Self {
		return f.own
	}
	p := f.group.peer(node)
	return f.all()[slices.Index(f.group.peers, p)]
}

func (f *followers) match(node topology.NodeID) uint64 { return f.of(node).match }

// healthy reports whether an owner can count on a replica.
func (f *followers) healthy(node topology.NodeID) bool {
	p := f.of(node)
	return p == f.own || f.group.answering(p.peer) && p.standing.Trust == lease.Vouched &&
		!p.standing.Stalled && !p.standing.Behind && p.match+f.release.slack() >= f.log.last
}

// prompt reports whether a bet can also afford to wait for it.
func (f *followers) prompt(node topology.NodeID) bool {
	return f.healthy(node) && f.group.node(node).Prompt()
}

func (f *followers) sitePrompt(site topology.Site) bool {
	return f.group.members.Everyone(func(n topology.NodeID) bool { return n.Site() != site || f.prompt(n) })
}

func (f *followers) anyHealthy(site topology.Site) bool {
	return !f.group.members.Everyone(func(n topology.NodeID) bool { return n.Site() != site || !f.healthy(n) })
}

// propose appends an entry to the leader's log, and returns its index. It copies body.
func (f *followers) propose(kind byte, body []byte) uint64 {
	f.raft.propose(kind, body)
	f.ship()
	size := shardlog.ChainedHeader + len(body)
	f.lag.appended(f.log.last, size, f.now.Awake)
	for _, p := range f.all() {
		if p.bulk && f.group.answering(p.peer) {
			f.raft.history.spare(size)
		}
	}
	return f.log.last
}

func (f *followers) proposeMembers(next quorum.Members) {
	f.changeAt = f.propose(shardlog.EntryMembers, next.Append(nil))
	f.changedAt = f.now.Awake
}

// ship acts on all that follows from the replicator's last step.
func (f *followers) ship() {
	for n := range f.raft.ready() {
		if n.members != nil {
			f.onMembers(*n.members)
		} else {
			f.sendAppend(f.of(n.to), n.append)
		}
	}
	f.rewindThrottled()
}

func (f *followers) onMembers(next quorum.Members) {
	for _, n := range next.Learners {
		f.of(n).reset()
	}
	if next.Joint() { // No other step makes a majority that misses the old ones.
		f.lease.Recount(next)
	}
}

func (p *progress) reset() { *p = progress{peer: p.peer} }

// keepsOffLive reports whether this is a shard that has left home, sending to a witness. When a region
// dies, its shards bring the witness a backlog that takes several round trips. The shards that stayed
// need the witness too, and must not wait behind that.
//
// Nor must this shard's bets wait behind the catch-up of a region that returns by way of the witness. Nobody
// knows when that has drained, so the shard then takes Live for the rest of the epoch.
func (f *followers) keepsOffLive(p *progress) bool {
	return p.node.Site() == topology.Witness && f.cfg.Self.Site() == f.cfg.Shard.Home().Other() &&
		f.group.node(p.node).CatchUpRelayedAt <= f.openedAt
}

// sendAppend sends one of Raft's appends, or holds it back if it is for the witness.
// Most have no entries, and only tell of a commit. Those are dropped: the next
// message carries the cursors anyway.
func (f *followers) sendAppend(p *progress, a *message.Append) {
	if len(a.Entries) == 0 && !p.probing {
		return
	}
	if roomOf(f).withholds(p.node) {
		return // To Raft it is lost. probeLagging starts again once the witness may have entries.
	}
	// Catch-up has a connection of its own, and each change of connection may reorder
	// messages. So there is hysteresis: a replica must be closer to leave that connection
	// than it was when it joined it.
	if a.Prev.Index+uint64(len(a.Entries))+f.release.slack() < f.log.last {
		p.bulk = true
	} else if p.match+f.release.slack()/2 >= f.log.last {
		p.bulk = false
	}
	// Send the commit index that Raft chose for these entries. A follower must never hold two
	// changes of members without knowing that the first is committed, or it could campaign among
	// voters that are two changes out of date.
	committed := a.Cursors.Committed
	a.Cursors, a.Bulk = f.cursors(p), p.bulk || f.keepsOffLive(p)
	a.Cursors.Committed = committed
	if p.node.Site() == topology.Witness && len(a.Entries) > 0 {
		p.holdBack.held.Push(heldAppend{a, f.now.Mono})
	} else {
		f.transmit(p, a)
	}
}

func (f *followers) onAck(from topology.NodeID, m *message.Ack) {
	p := f.of(from)
	if !f.group.members.Has(from) {
		return
	}
	if !m.Rejected && (m.Base.Index > f.log.last || f.log.contradicts(m.Base)) {
		return // This witness has skipped to a point of another ledger.
	}
	if m.Rejected && m.Index == f.openedAfter && p.refusalDue {
		p.refusalDue = false
		return // Raft would send again all that has been sent since the vote.
	}
	if m.Rejected && p.throttle.on && p.match < p.sent && m.Index > max(p.sent, f.log.base.Index) {
		return // It refuses an append from before the one in flight, which would be sent twice.
	}
	if !m.Rejected && m.Index > p.match {
		p.match, p.probeAt, p.probes = m.Index, f.now.Mono.Add(probeEvery), 0
	}
	if !m.Rejected {
		f.skipped = max(f.skipped, min(m.Base.Index, m.Index))
		p.noteLog(m.Base.Index > 0, m.Index)
	}
	if m.Rejected {
		if p.throttle.on && m.Index == p.sent && p.match < p.sent && f.raft.committed <= f.openedAfter {
			// The append in flight was lost. Raft has been rewound, so it takes this refusal
			// for an old one. It would send nothing until the next probe, which may be a second away.
			// A new owner cannot spare that: it takes no bets until its grant commits, and may step down.
			f.probeNow(from)
		}
		p.sent = p.match
	} else if p.match >= p.sent {
		p.sent = p.match
		p.throttle.acknowledged(f.group.node(from), f.now.Awake)
	}
	p.probing = m.Rejected
	f.raft.history.readAtLeast(p.throttle.read) // Raft now asks for this follower's next entries.
	f.raft.onAck(from, m)
	f.raft.history.readAtLeast(0)
	f.ship()
	p.probing = false
}

// onVote takes a vote as the voter's first acknowledgement, which saves a round trip: Raft would
// send nothing more until its opening probe was answered. A vote is as good as an acknowledgement.
// It left after a sync, and from a voter that takes no more entries from any earlier epoch.
func (f *followers) onVote(v castVote) {
	p := f.of(v.from)
	switch {
	case p == f.own || v.For != f.cfg.Boot:
	case v.Trust != lease.Vouched: // Its disk may be old, so it acknowledges nothing.
	case v.boot != p.boot: // It has restarted since, perhaps on such a disk.
	case !f.log.holds(v.End): // Its last entries must be replaced. Raft will find out from where.
	default:
		p.refusalDue = v.End.Index < f.openedAfter
		if p.refusalDue && p.match == 0 {
			p.sent = v.End.Index // Or a throttle would wait for that probe, whose refusal onAck ignores.
		}
		f.onAck(v.from, &message.Ack{Index: v.End.Index, Base: v.Base})
	}
}

// probeLagging makes Raft probe the followers that lack entries and have not acknowledged any
// lately, in case a message was lost. Raft's heartbeat would do this, but Raft is never
// ticked.
func (f *followers) probeLagging() {
	for _, p := range f.all() {
		listening := f.group.answering(p.peer) && p.standing.Trust != lease.Suspect
		if p.match == f.log.last || f.now.Mono < p.probeAt || p.holdBack.held.Len() > 0 || !listening {
			continue
		}
		if roomOf(f).withholds(p.node) {
			f.backlogSkip.offer(f, p)
			continue
		}
		// A probe may carry a megabyte, and must not pile up on a link that is only slow.
		p.probeAt, p.probes = f.now.Mono.Add(probeEvery<<min(p.probes, 2)), p.probes+1
		if p.node.Site() == topology.Witness && p.match < f.trimIndex() {
			// holdback.go would drop Raft's append, since the regions have those entries. Send the
			// trim point instead.
			trim := f.trimPoint()
			f.out.send(p.node, &message.Append{Prev: trim.Point, Trim: trim, Cursors: f.cursors(p)})
			continue
		}
		// A slow disk's answer takes many probes. If each repeated the entries, they could overflow a queue, and make a wide path look narrow.
		if (p.throttle.on || syncsSlowly(f.group.node(p.node))) && p.match < p.sent {
			// This goes behind the append that is in flight, and is refused only if that was lost.
			p.probeAt = p.probeAt.Add(f.group.pause(p.node))
			f.transmit(p, &message.Append{Prev: f.log.point(max(p.sent, f.log.base.Index)), Cursors: f.cursors(p), Bulk: p.sentOnBulk})
			continue
		}
		p.probing = true
		f.raft.nudge(p.node)
		f.ship()
		p.probing = false
	}
}

// probeNow is for a replica that has been ignoring entries, and now takes them.
func (f *followers) probeNow(node topology.NodeID) { f.of(node).probeAt = f.now.Mono }

// resume sends old entries, which have just been read, to the followers that wait for
// some. A second nudge has the next ones read meanwhile.
func (f *followers) resume() {
	for range 2 {
		for _, n := range f.raft.starved() {
			f.raft.history.readAtLeast(f.of(n).throttle.read)
			f.raft.nudge(n)
			f.ship()
		}
	}
	f.raft.history.readAtLeast(0)
}

// forget drops what an earlier boot of a replica acknowledged, since the new one may lack it. It
// fails during a swap, when Raft cannot be made to forget.
func (f *followers) forget(node topology.NodeID) (ok bool) {
	p, members := f.of(node), f.group.members
	credited := p.match > 0
	p.reset()
	if !credited || !members.Has(node) {
		return true
	}
	if members.Joint() {
		return false
	}
	f.raft.forgetProgress(node, members.IsVoter(node))
	f.ship()
	return true
}

// releaseSynced releases what enough sites have synced, and decides whether the witness stands in.
func (f *followers) releaseSynced() {
	if !f.release.hasLedger() {
		return // It leads only to pass its log on.
	}
	c := copies{owner: f.own.match}
	var region regionState
	for _, p := range f.all() {
		switch site := p.node.Site(); {
		case !f.group.members.IsVoter(p.node): // A learner never counts as a site.
		case site == topology.Witness:
			c.witness = max(c.witness, p.match)
		case site != f.cfg.Self.Site():
			c.otherRegion = max(c.otherRegion, p.match)
			node := f.group.node(p.node)
			region.heard = region.heard || node.HeardAt != 0 && f.now.Awake.Since(node.HeardAt) < f.cfg.StandInAfter
			region.prompt = region.prompt || node.Prompt()
		}
	}
	lag, other := &f.lag, f.cfg.Self.Site().Other()
	lag.departed(f.log.written, f.now.Awake)
	lag.observe(c.otherRegion, region, f.cfg.StandInAfter, f.now.Awake)
	if began, ended := lag.story.note(lag.standIn, f.now.Awake); began {
		f.out.event(EventStandIn, "for %v", other)
	} else if ended {
		f.out.event(EventStandInOver, "%v is up to date", other)
	}
	f.release.byRule(c, lag.standIn, f.skipped)
}

func (f *followers) cursors(to *progress) message.Cursors {
	c := message.Cursors{Committed: f.raft.committed, Released: f.release.released, InBoth: f.release.inBoth}
	f.nearFor(to, &c)
	return c
}

// expectCalls notes that calls wait at a replica for the entry that is to come next.
func (f *followers) expectCalls(node topology.NodeID) { f.of(node).wants = f.log.last + 1 }

// notify tells the replicas that hold calls as soon as they can answer them.
// The others can wait for the next append or renewal.
func (f *followers) notify() {
	for _, p := range f.all() {
		if p.told >= p.wants {
			continue
		}
		c := f.cursors(p)
		told, pairs := max(c.Released, c.Near), p.toldPaired < min(c.Paired, p.wants)
		if p.told < told || pairs {
			spare := !pairs && told <= p.toldPaired
			p.told, p.toldPaired = max(p.told, told), max(p.toldPaired, c.Paired)
			p.noticed = c.Released
			f.out.send(p.node, &message.Notice{Cursors: c, Spare: spare})
		}
	}
}

// takeoverLag counts the entries that the majority which would take over from this region lacks.
// That majority is the witness's voters that answer, and as many of the other region's as it
// still needs. It commits nothing until the last of them has caught up.
func (f *followers) takeoverLag() uint64 {
	voters := f.group.members.Voters
	needed := len(voters)/2 + 1
	var ends []uint64
	for _, p := range f.all() {
		switch site := p.node.Site(); {
		case !slices.Contains(voters, p.node) || !f.group.answering(p.peer):
		case site == topology.Witness:
			needed--
		case site != f.cfg.Self.Site():
			ends = append(ends, cmp.Or(p.match, p.standing.End.Index)) // It may have acknowledged nothing in this epoch yet.
		}
	}
	has := max(f.lag.synced, f.release.inBoth) // All that is known of a region that is silent.
	if slices.Sort(ends); len(ends) > 0 {
		has = ends[len(ends)-min(max(needed, 1), len(ends))]
	}
	return f.log.last - min(has, f.log.last)
}

// catchUpTime estimates how long it takes to fetch so many entries from the witness.
func (f *followers) catchUpTime(entries uint64) time.Duration {
	const bytesPerSecond = 10 << 20 // As measured on a busy machine. See journal/a-region-that-lags.md.
	bytes := float64(entries) * float64(f.log.meanEntryBytes())
	return time.Duration(bytes / bytesPerSecond * float64(time.Second))
}

// witnessStandsIn is false if the witness may stand in, but is not there to do so.
func (f *followers) witnessStandsIn() bool {
	return f.lag.standIn && slices.ContainsFunc(f.all(), func(p *progress) bool {
		return p.node.Site() == topology.Witness && f.group.answering(p.peer) && p.standing.Trust == lease.Vouched
	})
}
