package shard

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// This file carries out a replica's election: it gathers the facts, and sends the reports,
// bids and votes.

// canvassing starts well before the promise runs out, so that by then the
// replicas know who should stand.
func (s *Shard) canvassing() bool {
	return s.reign == nil && (s.following.owner == 0 || s.now.Mono.Since(s.following.renewedAt) >= s.cfg.silence())
}

// onBeat reports whether a beat has begun since last. Shards that share a clock
// share the beat, so their messages share a frame.
func (s *Shard) onBeat(last lease.Instant) bool {
	return s.now.Mono/lease.Instant(RenewEvery) != last/lease.Instant(RenewEvery)
}

func (s *Shard) tickElection() {
	now := s.now.Mono
	s.election.expire(now, s.epoch)
	if !s.canvassing() {
		s.contentAt = now
		return
	}
	if s.onBeat(s.canvassedAt) {
		s.canvass()
	}
	switch {
	case !s.election.free(now, s.promise):
	case !s.stranded():
		s.considerStanding()
	case s.election.permission.AcceptLoss:
		s.rewind()
	}
}

// canvass trades reports with the other members, and with any node that the shard is moving to.
func (s *Shard) canvass() {
	report := s.report()
	report.Asking, s.canvassedAt = true, s.now.Mono
	s.broadcast(report)
	for _, n := range s.rank {
		if !s.members.Has(n) && n != s.cfg.Self {
			s.send(n, report) // See mayHaveBeenLeft.
		}
	}
}

func (s *Shard) poll() lease.Poll {
	poll := lease.Poll{
		Electorate: lease.Electorate{Members: s.members, Permission: s.election.permission},
		Now:        s.now.Mono, Rank: s.rank, Standings: []lease.Standing{s.standing()},
	}
	for _, p := range s.peers {
		if s.answering(p) {
			poll.Standings = append(poll.Standings, p.standing)
		}
	}
	return poll
}

func (s *Shard) considerStanding() {
	poll := s.poll()
	mandate := poll.Prospect(poll.Standings[0])
	able := mandate != lease.NoMandate && !s.clockOff() && (mandate == lease.Majority || !s.mayHaveBeenLeft())
	if s.election.turnHasCome(poll, able) {
		s.stand(mandate)
	}
}

// mayHaveBeenLeft reports whether the shard may have moved to voters that this replica
// does not know of. Its own voters cannot tell it, if those that saw the move have
// since lost their disks. So before an election that takes nobody's word, it must also
// hear from the nodes that placement wants, and lack no change of members that they have.
func (s *Shard) mayHaveBeenLeft() bool {
	return slices.ContainsFunc(s.rank, func(n topology.NodeID) bool {
		if s.members.IsVoter(n) || s.election.permission.GivesUp(n) {
			return false
		}
		p := s.peer(n)
		return !s.answering(p) || !lease.LogEnd(s.log.end()).Covers(lease.LogEnd(p.settled))
	})
}

// stand bids for an epoch that no replica within earshot has used.
func (s *Shard) stand(hope lease.Mandate) {
	newest := s.epoch
	for _, p := range s.peers {
		newest = max(newest, p.epoch)
	}
	if hope == lease.Recovery {
		newest = afterRecovery(newest, s.now.Wall)
	}
	s.adopt(newest)
	s.enter(newest + 1)
	s.raft.campaign()
	invariant.Check(s.vote == s.cfg.Self, "%v could not stand in epoch %d", s.cfg.Shard, s.epoch)
	c := s.election.begin(s.now.Mono, s.members, hope)
	s.event(EventStood, "with its log at %d", s.log.last)

	s.castVote(s.cfg.Self, s.cfg.Boot)
	request := &VoteRequest{End: s.log.end(), Unanimous: c.unanimous}
	for _, p := range s.peers {
		if s.members.IsVoter(p.node) {
			s.sendWhenSynced(p.node, request)
		}
	}
}

func (s *Shard) onVoteRequest(p *peer, epoch topology.Epoch, m *VoteRequest) {
	s.election.bid = &bid{VoteRequest: m, from: p.node, boot: p.boot, epoch: epoch, at: s.now.Mono}
	s.considerBid()
}

// considerBid votes for the waiting bid as soon as it may.
func (s *Shard) considerBid() {
	if s.election.bid == nil {
		return
	}
	b := s.election.choose(s.now.Mono, ballot{epoch: s.epoch, trust: s.trust, end: s.log.end(), leads: s.reign != nil, promise: s.promise})
	if b == nil {
		return
	}
	s.adopt(b.epoch)
	s.raft.vote(b.from, b.End)
	invariant.Check(s.vote == b.from, "%v: Raft refused %v its vote in epoch %d", s.cfg.Shard, b.from, b.epoch)
	s.promise = lease.Promise{Holder: b.from, Boot: b.boot, Epoch: b.epoch, Until: s.now.Mono.Add(s.cfg.Lease)}
	s.castVote(b.from, b.boot)
}

func (s *Shard) onVoted(candidate topology.NodeID) {
	s.saving.stateChanged = s.saving.stateChanged || candidate != s.vote
	s.vote = candidate
}

func (s *Shard) castVote(candidate topology.NodeID, boot topology.Boot) {
	v := s.voter()
	s.sendWhenSynced(candidate, &Vote{For: boot, Trust: v.Trust, Memory: v.Memory})
}

func (s *Shard) onVote(p *peer, m *Vote) {
	won, mandate := s.election.count(p.node, m)
	if won == nil {
		return
	}
	grant := Grant{Epoch: s.epoch, Owner: s.cfg.Self}
	for _, v := range won.votes {
		grant.Voters = append(grant.Voters, v.Node)
	}
	slices.Sort(grant.Voters)
	s.beginReign(won)
	s.raft.win(grant.Voters)
	s.proposeGrant(grant, mandate)
}
