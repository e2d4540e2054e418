package replica

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// group is the shard's members, and what each of the others has reported of its replica. What concerns
// their whole nodes, it reads from the node's view.
type group struct {
	*env
	trust *trust

	members   quorum.Members
	membersAt uint64            // The entry that set members.
	rank      []topology.NodeID // Where placement wants the shard, best owner first.
	emptied   bool              // An operator wants this replica's region to own nothing.

	homecoming homecoming

	self    *peer
	peers   []*peer // Every other replica that it knows of.
	leaving bool    // Its node is about to stop.

	ownerHeardOf bool // Its node has a route to some owner of the shard.
}

func newGroup(e *env, t *trust, saved shardlog.State) *group {
	g := &group{env: e, trust: t, rank: e.cfg.Founders, homecoming: newHomecoming(e.cfg.Settle)}
	g.self = &peer{node: e.cfg.Self, boot: e.cfg.Boot}
	g.setMembers(saved.Members, saved.MembersAt)
	return g
}

// peer is what a replica knows of another. It is reset when that one restarts.
type peer struct {
	node topology.NodeID
	boot topology.Boot // Zero if it was never heard.

	askedAt lease.Instant // For a report, by Time.Awake.

	// From its last report.
	reported   bool
	reportedAt lease.Instant // By Time.Awake.
	epoch      topology.Epoch
	standing   lease.Standing
	settled    shardlog.Point
	watched    bool
	seeking    bool // It has no owner, or has not heard it lately.
}

// peer returns the record of a node, making one if need be. A replica whose
// members are out of date must still listen to an owner that it does not know.
func (g *group) peer(node topology.NodeID) *peer {
	if node == g.self.node {
		return g.self
	}
	for _, p := range g.peers {
		if p.node == node {
			return p
		}
	}
	p := &peer{node: node}
	g.peers = append(g.peers, p)
	return p
}

// setMembers takes the members as of an entry that is committed.
func (g *group) setMembers(members quorum.Members, at uint64) {
	g.members, g.membersAt = members, at
	for _, node := range members.All() {
		g.peer(node)
	}
}

// steer takes placement's order of preference. A new first choice is an operator's doing, so a move there undoes no failover.
func (g *group) steer(rank []topology.NodeID) {
	if len(rank) > 0 && len(g.rank) > 0 && rank[0] != g.rank[0] {
		g.homecoming.recall(rank[0])
	}
	g.rank = rank
}

func (g *group) setEmptied(emptied bool) { g.emptied = emptied }
func (g *group) hearOfOwner(heard bool)  { g.ownerHeardOf = heard }
func (g *group) leave()                  { g.leaving = true }

// noteGrant takes the newest grant.
func (g *group) noteGrant(grant shardlog.Grant) {
	if grant.Epoch > g.homecoming.returnedIn {
		g.homecoming.observe(grant.Owner, g.rank, g.now.Mono)
	}
	if len(g.rank) > 0 {
		g.homecoming.watchFirstChoice(g.rank[0], g.node(g.rank[0]), g.now.Mono)
	}
}

// noteHandover counts a return from the moment that this replica hands over. One that fails at once leaves no grant to count.
func (g *group) noteHandover(heir topology.NodeID, epoch topology.Epoch) {
	if g.homecoming.displaced(heir) {
		g.homecoming.observe(heir, g.rank, g.now.Mono)
		g.homecoming.returnedIn = epoch
	}
}

// node returns the view's verdict on a replica's node.
func (g *group) node(id topology.NodeID) *peers.Facts { return g.cfg.Peers.Of(id) }

// slow reports whether this replica's own node is stepping aside.
func (g *group) slow() bool { return g.node(g.cfg.Self).Slow != peers.Well }

// faltering reports whether its node may be turning slow. It gives up nothing yet, but must not fight
// for a shard that it has just lost: it would lose that again, after deposing a sound owner.
func (g *group) faltering() bool { return g.node(g.cfg.Self).Faltering }

// dispensable reports whether its node is slow or faltering, and the other voters can do without it. It then
// behaves as a dead owner or candidate would.
func (g *group) dispensable() bool {
	return (g.slow() || g.faltering()) && g.cfg.Peers.CouldDoWithout(g.members.Majority)
}

// cutOff reports whether neither this node nor any that it hears can hear a majority. No election
// could then succeed, as far as it can tell.
func (g *group) cutOff() bool {
	hearsMajority := func(id topology.NodeID) bool {
		node := g.node(id)
		return g.members.Majority(func(n topology.NodeID) bool { return n == id || slices.Contains(node.Hears, n) })
	}
	return !hearsMajority(g.cfg.Self) && !slices.ContainsFunc(g.node(g.cfg.Self).Hears, hearsMajority)
}

// heardOf reports whether a node is in touch, or else is heard by one that this node hears.
func (g *group) heardOf(id topology.NodeID) bool {
	hearsIt := func(n topology.NodeID) bool { return slices.Contains(g.node(n).Hears, id) }
	return g.node(id).InTouch || slices.ContainsFunc(g.node(g.cfg.Self).Hears, hearsIt)
}

// deaf reports whether a node hears neither this one nor a majority. Its reports may still arrive, but
// it can neither vote for this replica nor win, so nobody may count on it or wait for it.
func (g *group) deaf(id topology.NodeID) bool {
	node := g.node(id)
	hears := func(n topology.NodeID) bool { return n == id || slices.Contains(node.Hears, n) }
	return node.Alive && !hears(g.cfg.Self) && !g.members.Majority(hears)
}

// mustGo reports whether its node is stopping, or its disk is nearly full.
func (g *group) mustGo() bool { return g.leaving || g.node(g.cfg.Self).Full && !g.cfg.atWitness() }

// unwilling reports whether the replica should avoid owning the shard.
func (g *group) unwilling() bool { return g.mustGo() || g.slow() }

// sender returns who sent a message. If that has restarted, all that was known of its earlier
// boot is forgotten.
func (g *group) sender(m *message.Message) (p *peer, rebooted bool) {
	p = g.peer(m.From)
	if rebooted = p.boot != m.Boot; rebooted {
		*p = peer{node: p.node, boot: m.Boot}
	}
	return p, rebooted
}

func (g *group) broadcast(body message.Body) {
	for _, p := range g.peers {
		if g.members.Has(p.node) {
			g.out.send(p.node, body)
		}
	}
}

// ask sends this replica's report, and asks for one back, from the other members and from any
// node that the shard is moving to.
func (g *group) ask(report *message.Report) {
	report.Asking = true
	for _, p := range g.peers {
		if g.members.Has(p.node) && g.now.Awake.Since(p.askedAt) >= g.pause(p.node) {
			p.askedAt = g.now.Awake
			g.out.send(p.node, report)
		}
	}
	for _, n := range g.rank {
		if !g.members.Has(n) && n != g.cfg.Self {
			g.out.send(n, report) // See mayHaveMoved.
		}
	}
}

// pause returns the least time between the renewals, or the requests for reports, that go to a node.
//
// These cost the same however few bets there are, and those of many shards can fill a thin link by
// themselves. They then queue for longer than any lease, and no election ends. So while every majority
// is late they become rarer as the round trip grows, until the link carries them. Whoever waits for one allows for that.
func (g *group) pause(n topology.NodeID) time.Duration {
	lateBy := min(g.node(n).RoundTrip-usualTrip, lease.Longest)
	if g.node(n).Narrow() { // Its entries queue, and need the room.
		lateBy = max(lateBy, lease.Longest/2)
	}
	pause := lateBy * time.Duration(g.cfg.Shards) / shardsPerTrip
	if pause < RenewEvery || g.members.Majority(g.near) {
		return 0
	}
	return min(pause, maxPause)
}

func (g *group) near(n topology.NodeID) bool {
	node := g.node(n)
	return node.InTouch && node.RoundTrip <= usualTrip && !node.Narrow()
}

// answering is for a leader, whose every renewal is answered with a report. So the last one is up to
// date for as long as the two nodes stay in touch.
func (g *group) answering(p *peer) bool {
	node := g.node(p.node)
	return p.reported && node.InTouch && p.reportedAt >= node.InTouchSince
}

// polled is for a replica that seeks an owner. It asks for reports only then, so it must not count one
// that is left over from an earlier search.
func (g *group) polled(p *peer) bool {
	return p.reported && g.now.Awake.Since(p.reportedAt) < peers.SilentAfter+2*g.pause(p.node)
}

// promiseOf returns a replica's promise. If another is promised to it in a later epoch than its last report, it has stood
// since, and is promised to itself. A replica that counted on its vote, or no longer gave it a head start, would depose it.
// An owner that wakes from a pause finds such reports waiting, and so does a rival whose way to the candidate is a detour.
func (g *group) promiseOf(p *peer) lease.Promise {
	for _, voter := range g.peers {
		promise := voter.standing.Promise
		if g.polled(voter) && voter.epoch > p.epoch && promise.Holder == p.node && promise.Left(g.now.Mono) > 0 {
			return promise
		}
	}
	return p.standing.Promise
}

// missedReports reports whether a replica has left two requests for a report unanswered, as one does that is starved and has yet to know it.
func (g *group) missedReports(p *peer) bool {
	return g.now.Awake.Since(p.reportedAt) > 5*g.cfg.heartbeat()/2+2*g.pause(p.node)
}

// noteReport remembers a report. It returns whether p is trusted further than it was.
func (g *group) noteReport(p *peer, epoch topology.Epoch, m *message.Report) (promoted bool) {
	now := g.now.Mono
	promoted = m.Trust > p.standing.Trust
	p.reported = true
	p.reportedAt = g.now.Awake
	p.epoch = epoch
	p.settled = m.Settled
	p.watched = m.Watched
	p.seeking = m.Asking
	p.standing = lease.Standing{
		Voter: lease.Voter{Node: p.node, Trust: m.Trust, Memory: m.Memory},
		End:   lease.LogEnd(m.End), Floor: lease.LogEnd(m.Floor), Committed: lease.LogEnd(m.Committed),
		Stalled: m.Stalled, Behind: m.Behind, Resting: m.Resting, Skipped: m.Skipped, Unstored: m.Unstored,
		// Count the promise as ending one heartbeat early: a request for a vote takes time to
		// arrive, and the voter holds it until the promise runs out.
		Promise: lease.Promise{Holder: m.Holder, Until: now.Add(m.BoundFor - RenewEvery)},
	}
	// A follower that does not ask still hears its owner, and is renewed between its reports, however
	// far apart those are. It starts to ask well before its promise runs out.
	if !m.Asking && !m.Claims && m.BoundFor > 0 && m.Accepted.Round == 0 {
		p.standing.Promise.Until = max(p.standing.Promise.Until, now.Add(2*peers.SilentAfter))
	}
	return promoted
}

// syncToAwait returns the longest that a write takes at a replica whose vote a campaign needs. To
// allow for one that it does not need would let one slow disk make a split vote last for seconds.
// A quick one is no use if it would refuse a candidate whose log ends at end.
func (g *group) syncToAwait(hope lease.Mandate, end shardlog.Point) time.Duration {
	slowest := time.Duration(0)
	syncs := map[topology.NodeID]time.Duration{g.cfg.Self: 0}
	for _, p := range g.peers {
		took := g.node(p.node).LastSync
		exhausted := hope != lease.Majority && g.node(p.node).Full && took < g.cfg.longestSync() // It still votes in those.
		if !g.polled(p) || p.standing.Stalled && !exhausted {
			continue
		}
		slowest = max(slowest, took)
		if p.standing.Trust == lease.Vouched && p.standing.Accepts(lease.LogEnd(end)) {
			syncs[p.node] = took
		}
	}
	if hope != lease.Majority {
		return slowest
	}
	// This is how much quicker than the slowest a majority is, since Agreed finds what a majority has at least.
	quicker := quorum.Agreed(g.members, func(n topology.NodeID) time.Duration {
		if took, ok := syncs[n]; ok {
			return slowest - took
		}
		return 0
	})
	return slowest - quicker
}

// slowSyncOfMajority returns what a write takes in even the quickest majority that is in touch, if that has a slow disk.
// It needs no reports. An heir has none yet, since it stands the moment that it stops following.
func (g *group) slowSyncOfMajority() time.Duration {
	const never = time.Duration(math.MaxInt64)
	took := never - quorum.Agreed(g.members, func(n topology.NodeID) time.Duration {
		switch node := g.node(n); {
		case !node.InTouch:
			return 0
		case n != g.cfg.Self && syncsSlowly(node):
			return never - max(node.LastSync, node.SyncTime)
		}
		return never
	})
	if took == never {
		return 0
	}
	return took
}

// syncsSlowly reports whether a node's disk is slow. A starved node's writes only look so.
func syncsSlowly(node *peers.Facts) bool {
	return max(node.LastSync, node.SyncTime) > slowSync && node.Slow != peers.Starved && !node.Faltering
}

// distance returns how much longer than usualTrip it takes to hear back from a majority. It is zero if
// no majority is in touch, so a dead node lengthens no wait.
//
// A voter that has restarted is in touch, but gives neither vote nor promise. If it is near, only the far
// ones can vouch for it, and they never would if every wait were too short for them.
func (g *group) distance() time.Duration {
	anyone := func(topology.NodeID) bool { return true }
	return max(g.distanceAmong(anyone), g.distanceAmong(g.vouched))
}

// distanceToElect is distance, unless no majority is vouched for. An election may then need every voter, however far.
func (g *group) distanceToElect() time.Duration {
	d := g.distance()
	if g.members.Majority(g.vouched) {
		return d
	}
	for _, p := range g.peers {
		if node := g.node(p.node); node.InTouch && g.members.IsVoter(p.node) {
			d = max(d, min(node.RoundTrip-usualTrip, lease.Longest))
		}
	}
	return d
}

func (g *group) distanceAmong(counts func(topology.NodeID) bool) time.Duration {
	const never = time.Hour
	trip := -quorum.Agreed(g.members, func(n topology.NodeID) time.Duration {
		if node := g.node(n); node.InTouch && counts(n) {
			return -node.RoundTrip
		}
		return -never
	})
	if trip == never {
		return 0
	}
	return min(max(trip-usualTrip, 0), lease.Longest)
}

// vouched reports whether a replica could vote in an ordinary election. A leader does not step
// down by choice until a majority can, or the shard might be left with no owner until an
// operator steps in.
func (g *group) vouched(node topology.NodeID) bool {
	if p := g.peer(node); p != g.self {
		return g.polled(p) && p.standing.Trust == lease.Vouched
	}
	return g.trust.vouched()
}

// everyoneCouldElect reports whether the replicas that answer would make a unanimous mandate.
// Any voter will do as the candidate. This replica may be none.
func (g *group) everyoneCouldElect() bool {
	voters := []lease.Voter{g.trust.voter()}
	for _, p := range g.peers {
		if g.polled(p) {
			voters = append(voters, p.standing.Voter)
		}
	}
	for i := range voters {
		voters[i].Trust = lease.Suspect // Or a majority that is vouched for would hide it.
	}
	return lease.Electorate{Members: g.members}.Tally(g.members.Voters[0], voters) == lease.Unanimous
}

// newestEpoch returns the newest that any peer has reported.
func (g *group) newestEpoch() (newest topology.Epoch) {
	for _, p := range g.peers {
		newest = max(newest, p.epoch)
	}
	return newest
}

// knowsMembers reports whether a replica knows that the last change of members committed.
// Until it does, it would still need the former voters' votes if the owner lost its disk.
func (g *group) knowsMembers(node topology.NodeID) bool {
	return node == g.cfg.Self || g.peer(node).settled.Index >= g.membersAt
}

// wallClocks returns this replica's wall clock, and those of the peers that were
// read within maxAge. That goes by Time.Mono: if both of this node's clocks jump together,
// every earlier reading seems to jump with them.
func (g *group) wallClocks(maxAge time.Duration) lease.WallClocks {
	return g.appendWallClocks(make(lease.WallClocks, 0, 8), maxAge) // Stays on the caller's stack for any real shard.
}

func (g *group) appendWallClocks(clocks lease.WallClocks, maxAge time.Duration) lease.WallClocks {
	clocks = append(clocks, lease.ReadWallClock(g.self.node, g.now.Wall.SinceUnixEpoch(), g.now.Mono, 0))
	for _, p := range g.peers {
		if node := g.node(p.node); node.ClockAt != 0 && g.now.Mono.Since(node.ClockAt) < maxAge {
			clocks = append(clocks, node.Clock)
		}
	}
	return clocks
}

// decisionTime returns the time to put on records, and whether it may be used to judge
// notAfter. If no majority agrees with this node's clock, it returns a time that most
// voters' clocks have reached, so that no minority can stamp records with one from the future.
func (g *group) decisionTime() (now schema.Micros, agreed bool) {
	if g.wallClocks(g.cfg.Lease).Agreed(g.members, g.self.node) {
		return g.now.Wall, true
	}
	clocks := g.wallClocks(time.Hour)
	if !clocks.Cover(g.members) { // An owner hears a majority, so its monotonic clock has jumped, and the readings only look old.
		clocks = g.wallClocks(math.MaxInt64)
	}
	for i, c := range clocks {
		if c.Node != g.self.node { // A reading is carried forward for a lease at most, since the monotonic clock may have jumped too.
			clocks[i].Offset -= max(0, g.now.Mono.Since(g.node(c.Node).ClockAt)-g.cfg.Lease)
		}
	}
	return schema.Micros(clocks.Reached(g.members, g.now.Mono).Microseconds()), false
}

// clockCheckedAfter returns the latest moment, by Time.Awake, such that readings taken after it
// make a majority that agrees with this node's wall clock. Those in seenBy need none.
func (g *group) clockCheckedAfter(seenBy [2]topology.NodeID) lease.Instant {
	clocks := g.wallClocks(g.cfg.Lease)
	return quorum.Agreed(g.members, func(n topology.NodeID) lease.Instant {
		switch {
		case n == g.cfg.Self, n == seenBy[0], n == seenBy[1]:
			return g.now.Awake
		case clocks.Agree(g.cfg.Self, n):
			return g.node(n).ClockAfter
		}
		return 0
	})
}

// clockAgrees reports whether a reading that has just come from a peer agrees with this node's wall clock. Nobody knows
// how long it took to come, so it is allowed the delay of the peer's last reading, and one that took longer disagrees.
func (g *group) clockAgrees(peer topology.NodeID, wall schema.Micros) bool {
	own := lease.ReadWallClock(g.self.node, g.now.Wall.SinceUnixEpoch(), g.now.Mono, 0)
	return own.Agrees(lease.ReadWallClock(peer, wall.SinceUnixEpoch(), g.now.Mono, g.node(peer).Clock.Delay))
}

// clockAgreedLately reports whether a bet should wait for new readings. It allows for older ones than a decision does,
// since those of a voter that keeps stalling are too old for a part of every round.
func (g *group) clockAgreedLately() bool {
	return g.wallClocks(g.cfg.Lease).Agreed(g.members, g.cfg.Self) || g.wallClocks(MaxWait).Agreed(g.members, g.cfg.Self)
}
