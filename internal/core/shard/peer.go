package shard

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// peer is what a replica knows of another. It is reset when that one restarts.
type peer struct {
	node    topology.NodeID
	boot    topology.Boot // Zero if it was never heard.
	heardAt lease.Instant
	pace    lease.Pace

	// From its last report.
	reported   bool
	reportedAt lease.Instant
	epoch      topology.Epoch
	standing   lease.Standing
	full       bool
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
func (s *Shard) peer(node topology.NodeID) *peer {
	if node == s.cfg.Self {
		return s.self
	}
	for _, p := range s.peers {
		if p.node == node {
			return p
		}
	}
	p := &peer{node: node}
	s.peers = append(s.peers, p)
	return p
}

func (s *Shard) meetMembers() {
	for _, node := range s.members.All() {
		s.peer(node)
	}
}

func (s *Shard) heardWithin(p *peer, d time.Duration) bool {
	return p == s.self || p.boot != 0 && s.now.Mono.Since(p.heardAt) < d
}

// answering reports whether p's last report is recent enough to act on.
func (s *Shard) answering(p *peer) bool {
	return p.reported && s.now.Mono.Since(p.reportedAt) < s.cfg.silence()
}

// healthy reports whether an owner can count on a replica.
func (s *Shard) healthy(node topology.NodeID) bool {
	p := s.peer(node)
	return p == s.self || s.answering(p) && p.standing.Trust == lease.Vouched &&
		!p.standing.Stalled && !p.standing.Behind && p.match+behindEntries >= s.log.last
}

// behind reports whether the ledger is too far back to give timely answers.
func (s *Shard) behind() bool { return s.ledger != nil && s.applied()+behindEntries < s.released }

// clockOff reports whether this replica's monotonic clock runs at a rate that a majority
// disagrees with. It can tell only while it seeks an owner, because a follower hears no one
// but the owner.
func (s *Shard) clockOff() bool {
	return s.seekingOwner() && s.members.Majority(func(n topology.NodeID) bool { return s.peer(n).pace.Off() })
}

// standing describes this replica, for its reports and for its own poll.
func (s *Shard) standing() lease.Standing {
	st := lease.Standing{
		Voter: s.voter(), End: lease.LogEnd(s.log.end()), Promise: s.promise,
		Stalled: s.stalled(), Behind: s.behind(), Resting: s.unwilling() || s.election.setbacks.Resting(s.now.Mono) || s.clockOff(),
	}
	if s.leader != nil {
		st.Promise = lease.Promise{Holder: s.cfg.Self, Until: s.now.Mono.Add(s.cfg.Lease)}
	} else if c := s.election.campaign; c != nil {
		// A candidate reports itself as promised to itself. It may win at any moment, and a rival
		// that stood in the hope of its vote would only depose it.
		st.Promise = lease.Promise{Holder: s.cfg.Self, Until: c.since.Add(s.cfg.electionTime())}
	}
	if s.seekingOwner() && s.wallClocks(s.cfg.Lease).Outvoted(s.members, s.cfg.Self) {
		st.Resting = true
	}
	for _, p := range s.peers {
		if s.heardWithin(p, s.cfg.silence()) {
			st.Hears = append(st.Hears, p.node)
		}
	}
	return st
}

func (s *Shard) report() *Report {
	st := s.standing()
	var committed *TrimPoint
	if s.ledger != nil && s.election.permission.AcceptLoss {
		committed = &TrimPoint{Point: s.log.point(s.committed), Members: s.members, Grant: s.grant}
	}
	return &Report{
		Committed: committed,
		SentAt:    s.now.Mono, Wall: s.now.Wall, Trust: st.Trust, Memory: st.Memory, End: Point(st.End), Hears: st.Hears,
		Settled: s.log.point(max(s.membersAt, s.log.base.Index)),
		Stalled: st.Stalled, Behind: st.Behind, Resting: st.Resting, Full: s.self.full,
		Holder: st.Promise.Holder, BoundFor: st.Promise.Left(s.now.Mono),
		Claims: s.leader != nil || s.election.campaign != nil,
	}
}

func (s *Shard) broadcast(body Body) {
	for _, p := range s.peers {
		if s.members.Has(p.node) {
			s.send(p.node, body)
		}
	}
}

func (s *Shard) onReport(p *peer, epoch topology.Epoch, m *Report) {
	if m.Trust > p.standing.Trust {
		p.probeAt = s.now.Mono // It was ignoring entries until now.
	}
	p.pace.Compare(m.SentAt, s.now.Mono, s.cfg.silence())
	p.reported, p.reportedAt, p.epoch, p.full, p.settled = true, s.now.Mono, epoch, m.Full, m.Settled
	delay := s.cfg.silence()
	if s.leader != nil && epoch == s.epoch && m.Accepted.Round > 0 {
		delay = min(s.now.Mono.Since(m.Accepted.SentAt), s.cfg.Lease)
	}
	p.committed, p.clock = m.Committed, lease.ReadWallClock(p.node, sinceUnixEpoch(m.Wall), s.now.Mono, delay)
	p.standing = lease.Standing{
		Voter: lease.Voter{Node: p.node, Trust: m.Trust, Memory: m.Memory},
		End:   lease.LogEnd(m.End), Hears: m.Hears, Stalled: m.Stalled, Behind: m.Behind, Resting: m.Resting,
		// Count the promise as ending one heartbeat early: a request for a vote takes time to
		// arrive, and the voter holds it until the promise runs out.
		Promise: lease.Promise{Holder: m.Holder, Until: s.now.Mono.Add(m.BoundFor - RenewEvery)},
	}
	if s.promise.WaivedBy(p.node, p.boot, epoch, m.Claims) {
		if p.node == s.following.owner && m.Heir == 0 && p.node.Site() == s.cfg.Self.Site() {
			s.election.setbacks.Warn(s.now.Mono) // An owner in this site lost the shard, perhaps to a bad link that we share.
		}
		s.promise = lease.Promise{}
		s.following.lose()
	}
	s.learnMembers(p, epoch, m.Settled)
	if m.Heir != 0 && epoch == s.epoch {
		s.onHeirNamed(m.Heir, m.End)
	}
	if s.leader != nil && s.members.Has(p.node) {
		s.onFollowerReport(p, epoch, m)
	}
	if m.Asking {
		s.askedUntil = s.now.Mono.Add(s.cfg.Lease)
	}
	if m.Asking && !(s.seekingOwner() && s.members.Has(p.node)) { // Otherwise it gets one every heartbeat anyway.
		s.send(p.node, s.report())
	}
}
