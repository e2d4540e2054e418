package shard

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// This file is about what replicas tell each other of themselves, and what they make of it.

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
		Voter: s.voter(), End: lease.LogEnd(s.log.end()), Promise: s.promise, Hears: s.hears(),
		Stalled: s.stalled(), Behind: s.behind(), Resting: s.unwilling() || s.election.setbacks.Resting(s.now.Mono) || s.clockOff(),
	}
	if s.leader != nil {
		st.Promise = lease.Promise{Holder: s.cfg.Self, Until: s.now.Mono.Add(s.cfg.Lease)}
	} else if c := s.election.campaign; c != nil {
		// A candidate reports itself as promised to itself. It may win at any moment, and a rival
		// that stood in the hope of its vote would only depose it.
		st.Promise = lease.Promise{Holder: s.cfg.Self, Until: c.since.Add(c.timeout)}
	}
	if s.seekingOwner() && s.wallClocks(s.cfg.Lease).Outvoted(s.members, s.cfg.Self) {
		st.Resting = true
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
		Stalled: st.Stalled, Behind: st.Behind, Resting: st.Resting, Full: s.self.full, SyncTime: s.saving.syncTime(s.now.Awake),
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
	delay := s.silence
	if s.leader != nil && epoch == s.epoch && m.Accepted.Round > 0 {
		delay = min(s.now.Mono.Since(m.Accepted.SentAt), m.Accepted.Length)
	}
	s.noteReport(p, epoch, m, delay)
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
