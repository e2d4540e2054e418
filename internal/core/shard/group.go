package shard

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// group is the shard's members, and what this replica has heard from each of the others.
type group struct {
	*env
	trust *trust

	members   quorum.Members
	membersAt uint64            // The entry that set members.
	rank      []topology.NodeID // Where placement wants the shard, best owner first.

	self    *peer
	peers   []*peer       // Every other replica that it knows of.
	silence time.Duration // See Config.silence.

	detoured []topology.NodeID // See SetDetoured.
	leaving  bool              // Its node is about to stop.
	slow     bool              // See SetSlow.
}

func newGroup(e *env, t *trust, saved state) *group {
	g := &group{env: e, trust: t, rank: e.cfg.Founders, silence: e.cfg.silence()}
	g.self = &peer{node: e.cfg.Self, boot: e.cfg.Boot}
	g.setMembers(saved.members, saved.membersAt)
	return g
}

// peer is what a replica knows of another. It is reset when that one restarts.
type peer struct {
	node topology.NodeID
	boot topology.Boot // Zero if it was never heard.
	// heardAt is when a message last came directly, and detouredUntil is a little after one last
	// came by way of a witness. heardAt and reportedAt are by Time.Awake.
	heardAt, detouredUntil lease.Instant
	pace                   lease.Pace

	// From its last report.
	reported   bool
	reportedAt lease.Instant
	clockAt    lease.Instant // The same by Time.Mono, against which clock is measured.
	epoch      topology.Epoch
	standing   lease.Standing
	full       bool
	syncTime   time.Duration
	settled    Point
	committed  *TrimPoint
	clock      lease.WallClock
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

func (g *group) steer(rank []topology.NodeID)        { g.rank = rank }
func (g *group) setDetoured(nodes []topology.NodeID) { g.detoured = nodes }
func (g *group) setFull(full bool)                   { g.self.full = full }
func (g *group) setSlow(slow bool)                   { g.slow = slow }
func (g *group) leave()                              { g.leaving = true }

// unwilling reports whether the replica should avoid owning the shard: its node is stopping,
// or its disk is slow or nearly full.
func (g *group) unwilling() bool { return g.leaving || g.slow || g.self.full && !g.cfg.atWitness() }

// sender returns who sent a message. If that has restarted, all that was known of its earlier
// boot is forgotten.
func (g *group) sender(m *Message) (p *peer, rebooted bool) {
	p = g.peer(m.From)
	if rebooted = p.boot != m.Boot; rebooted {
		*p = peer{node: p.node, boot: m.Boot}
	}
	return p, rebooted
}

func (g *group) heard(p *peer, m *Message) {
	if m.Detoured {
		p.detouredUntil = g.now.Mono.Add(g.cfg.StandInAfter)
	} else {
		p.heardAt = g.now.Awake
	}
}

// comparePace takes the time, by p's own clock, at which it sent a message that has just arrived.
func (g *group) comparePace(p *peer, sentAt lease.Instant) {
	p.pace.Compare(sentAt, g.now.Mono, g.silence)
}

func (g *group) broadcast(body Body) {
	for _, p := range g.peers {
		if g.members.Has(p.node) {
			g.out.send(p.node, body)
		}
	}
}

// ask sends this replica's report, and asks for one back, from the other members and from any
// node that the shard is moving to.
func (g *group) ask(report *Report) {
	report.Asking = true
	g.broadcast(report)
	for _, n := range g.rank {
		if !g.members.Has(n) && n != g.cfg.Self {
			g.out.send(n, report) // See mayHaveMoved.
		}
	}
}

func (g *group) heardWithin(p *peer, d time.Duration) bool {
	return p.boot != 0 && g.now.Awake.Since(p.heardAt) < d
}

// answering reports whether p's last report is recent enough to act on.
func (g *group) answering(p *peer) bool {
	return p.reported && g.now.Awake.Since(p.reportedAt) < g.silence
}

// hears lists the replicas from which any message has come lately.
func (g *group) hears() (nodes []topology.NodeID) {
	for _, p := range g.peers {
		if g.heardWithin(p, g.silence) {
			nodes = append(nodes, p.node)
		}
	}
	return nodes
}

// noteReport remembers a report, which took at most delay to arrive. It returns whether
// p is trusted further than it was.
func (g *group) noteReport(p *peer, epoch topology.Epoch, m *Report, delay time.Duration) (promoted bool) {
	now := g.now.Mono
	promoted = m.Trust > p.standing.Trust
	g.comparePace(p, m.SentAt)
	p.reported, p.reportedAt, p.epoch, p.full, p.syncTime = true, g.now.Awake, epoch, m.Full, m.SyncTime
	p.clockAt = now
	p.settled, p.committed, p.clock = m.Settled, m.Committed, lease.ReadWallClock(p.node, sinceUnixEpoch(m.Wall), now, delay)
	p.standing = lease.Standing{
		Voter: lease.Voter{Node: p.node, Trust: m.Trust, Memory: m.Memory},
		End:   lease.LogEnd(m.End), Hears: m.Hears, Stalled: m.Stalled, Behind: m.Behind, Resting: m.Resting,
		// Count the promise as ending one heartbeat early: a request for a vote takes time to
		// arrive, and the voter holds it until the promise runs out.
		Promise: lease.Promise{Holder: m.Holder, Until: now.Add(m.BoundFor - RenewEvery)},
	}
	return promoted
}

// slowestSync returns the longest that a write takes at a replica that could vote.
func (g *group) slowestSync() (slowest time.Duration) {
	for _, p := range g.peers {
		if g.answering(p) && !p.standing.Stalled {
			slowest = max(slowest, p.syncTime)
		}
	}
	return slowest
}

// vouched reports whether a replica could vote in an ordinary election. A leader does not step
// down by choice until a majority can, or the shard might be left with no owner until an
// operator steps in.
func (g *group) vouched(node topology.NodeID) bool {
	if p := g.peer(node); p != g.self {
		return g.answering(p) && p.standing.Trust == lease.Vouched
	}
	return g.trust.vouched()
}

// everyoneCouldElect reports whether the replicas that answer would make a unanimous mandate.
// Any voter will do as the candidate. This replica may be none.
func (g *group) everyoneCouldElect() bool {
	voters := []lease.Voter{g.trust.voter()}
	for _, p := range g.peers {
		if g.answering(p) {
			voters = append(voters, p.standing.Voter)
		}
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

// wallClocks returns this replica's wall clock, and those of the peers that have
// reported within maxAge. That goes by Time.Mono: if both of this node's clocks jump together,
// every earlier reading seems to jump with them.
func (g *group) wallClocks(maxAge time.Duration) lease.WallClocks {
	clocks := make(lease.WallClocks, 1, 1+len(g.peers))
	clocks[0] = lease.ReadWallClock(g.self.node, sinceUnixEpoch(g.now.Wall), g.now.Mono, 0)
	for _, p := range g.peers {
		if p.reported && g.now.Mono.Since(p.clockAt) < maxAge {
			clocks = append(clocks, p.clock)
		}
	}
	return clocks
}

func sinceUnixEpoch(t ledger.Micros) time.Duration { return time.Duration(t) * time.Microsecond }

// decisionTime returns the time to put on records, and whether it may be used to judge
// notAfter. If no majority agrees with this node's clock, it returns the median of the
// replicas' clocks, so that one wrong clock cannot stamp records with a wild time.
func (g *group) decisionTime() (now ledger.Micros, agreed bool) {
	if g.wallClocks(g.cfg.Lease).Agreed(g.members, g.self.node) {
		return g.now.Wall, true
	}
	return ledger.Micros(g.wallClocks(time.Hour).Median(g.now.Mono).Microseconds()), false
}
