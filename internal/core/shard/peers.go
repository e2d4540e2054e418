package shard

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// peerSet is what a replica knows of the others, and of itself as one of them.
type peerSet struct {
	self  *peer
	peers []*peer // Every other replica that it knows of.

	now     Time
	silence time.Duration // See Config.silence.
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

	progress
}

// progress is what an owner knows of a replica. It starts afresh with each
// epoch, and with each boot of that replica.
type progress struct {
	match     uint64 // It has synced the owner's log up to here.
	sent      uint64 // The last entry of the latest Append to it.
	vouchAt   uint64 // The entry that vouches for its boot.
	mayRejoin bool   // It may be told of that entry. See allowRejoins.

	padding int // How many entries padLogFor last added for it.

	probeAt  lease.Instant // When to probe it, if it still lacks entries.
	probes   int           // Those sent since it last acknowledged anything new.
	probing  bool          // Send Raft's next Append to it, even if that is empty.
	bulk     bool          // It is catching up.
	holdBack holdBack      // For the witness.

	wants      uint64 // It holds calls whose records lie at or before this entry.
	told       uint64 // It has been told that it can release up to here by itself.
	toldPaired uint64 // It has been told that it can release up to here with its partner.

	fit      bool // It has been fit to take the shard over since fitSince.
	fitSince lease.Instant
}

// peer returns the record of a node, making one if need be. A replica whose
// members are out of date must still listen to an owner that it does not know.
func (ps *peerSet) peer(node topology.NodeID) *peer {
	if node == ps.self.node {
		return ps.self
	}
	for _, p := range ps.peers {
		if p.node == node {
			return p
		}
	}
	p := &peer{node: node}
	ps.peers = append(ps.peers, p)
	return p
}

func (ps *peerSet) meet(members quorum.Members) {
	for _, node := range members.All() {
		ps.peer(node)
	}
}

func (ps *peerSet) match(node topology.NodeID) uint64 { return ps.peer(node).match }

func (ps *peerSet) heardWithin(p *peer, d time.Duration) bool {
	return p.boot != 0 && ps.now.Awake.Since(p.heardAt) < d
}

// answering reports whether p's last report is recent enough to act on.
func (ps *peerSet) answering(p *peer) bool {
	return p.reported && ps.now.Awake.Since(p.reportedAt) < ps.silence
}

// hears lists the replicas from which any message has come lately.
func (ps *peerSet) hears() (nodes []topology.NodeID) {
	for _, p := range ps.peers {
		if ps.heardWithin(p, ps.silence) {
			nodes = append(nodes, p.node)
		}
	}
	return nodes
}

// noteReport remembers a report, which took at most delay to arrive.
func (ps *peerSet) noteReport(p *peer, epoch topology.Epoch, m *Report, delay time.Duration) {
	now := ps.now.Mono
	if m.Trust > p.standing.Trust {
		p.probeAt = now // It was ignoring entries until now.
	}
	p.pace.Compare(m.SentAt, now, ps.silence)
	p.reported, p.reportedAt, p.epoch, p.full, p.syncTime = true, ps.now.Awake, epoch, m.Full, m.SyncTime
	p.clockAt = now
	p.settled, p.committed, p.clock = m.Settled, m.Committed, lease.ReadWallClock(p.node, sinceUnixEpoch(m.Wall), now, delay)
	p.standing = lease.Standing{
		Voter: lease.Voter{Node: p.node, Trust: m.Trust, Memory: m.Memory},
		End:   lease.LogEnd(m.End), Hears: m.Hears, Stalled: m.Stalled, Behind: m.Behind, Resting: m.Resting,
		// Count the promise as ending one heartbeat early: a request for a vote takes time to
		// arrive, and the voter holds it until the promise runs out.
		Promise: lease.Promise{Holder: m.Holder, Until: now.Add(m.BoundFor - RenewEvery)},
	}
}

// slowestSync returns the longest that a write takes at a replica that could vote.
func (ps *peerSet) slowestSync() (slowest time.Duration) {
	for _, p := range ps.peers {
		if ps.answering(p) && !p.standing.Stalled {
			slowest = max(slowest, p.syncTime)
		}
	}
	return slowest
}

// best returns the preferred owner among the peers that pass, or nil.
func (ps *peerSet) best(rank []topology.NodeID, pass func(*peer) bool) *peer {
	var best *peer
	for _, p := range ps.peers {
		if pass(p) && (best == nil || (lease.Poll{Rank: rank}).Prefers(p.standing, best.standing)) {
			best = p
		}
	}
	return best
}

// wallClocks returns this replica's wall clock, and those of the peers that have
// reported within maxAge. That goes by Time.Mono: if both of this node's clocks jump together,
// every earlier reading seems to jump with them.
func (ps *peerSet) wallClocks(maxAge time.Duration) lease.WallClocks {
	clocks := make(lease.WallClocks, 1, 1+len(ps.peers))
	clocks[0] = lease.ReadWallClock(ps.self.node, sinceUnixEpoch(ps.now.Wall), ps.now.Mono, 0)
	for _, p := range ps.peers {
		if p.reported && ps.now.Mono.Since(p.clockAt) < maxAge {
			clocks = append(clocks, p.clock)
		}
	}
	return clocks
}

func sinceUnixEpoch(t ledger.Micros) time.Duration { return time.Duration(t) * time.Microsecond }

// decisionTime returns the time to put on records, and whether it may be used to judge
// notAfter. If no majority agrees with this node's clock, it returns the median of the
// replicas' clocks, so that one wrong clock cannot stamp records with a wild time.
func (ps *peerSet) decisionTime(members quorum.Members, maxAge time.Duration) (now ledger.Micros, agreed bool) {
	if ps.wallClocks(maxAge).Agreed(members, ps.self.node) {
		return ps.now.Wall, true
	}
	return ledger.Micros(ps.wallClocks(time.Hour).Median(ps.now.Mono).Microseconds()), false
}
