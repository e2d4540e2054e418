package shard

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// This file acts on the decisions of election.go: it gathers the facts for them, and sends the
// reports, requests for votes, and votes.

// seekingOwner reports whether the replica has no owner, or one that has gone silent. That
// starts well before the promise runs out, so that by then the replicas have exchanged reports
// and know who should stand.
func (s *Shard) seekingOwner() bool {
	return s.leader == nil && (s.following.owner == 0 || s.now.Awake.Since(s.following.renewedAt) >= s.silence)
}

// heartbeatDue reports whether a new period of RenewEvery has begun since last. The periods
// are aligned to the node's clock, so the heartbeats of all its shards share a frame.
func (s *Shard) heartbeatDue(last lease.Instant) bool {
	return s.now.Mono/lease.Instant(RenewEvery) != last/lease.Instant(RenewEvery)
}

func (s *Shard) tickElection() {
	now := s.now.Mono
	s.election.expire(now, s.epoch)
	if !s.seekingOwner() {
		s.hadOwnerAt = now
		return
	}
	if s.heartbeatDue(s.soughtAt) {
		s.requestReports()
	}
	switch {
	case !s.election.free(now, s.promise):
	case !s.stranded():
		s.considerStanding()
	case s.election.permission.AcceptLoss:
		s.rewind()
	}
}

// requestReports sends this replica's report, and asks for one back, from the other members
// and from any node that the shard is moving to.
func (s *Shard) requestReports() {
	report := s.report()
	report.Asking, s.soughtAt = true, s.now.Mono
	s.broadcast(report)
	for _, n := range s.rank {
		if !s.members.Has(n) && n != s.cfg.Self {
			s.send(n, report) // See mayHaveMoved.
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
	able := mandate != lease.NoMandate && !s.clockOff() && (mandate == lease.Majority || !s.mayHaveMoved()) &&
		!(mandate == lease.Recovery && s.justBooted())
	if s.election.mayStand(poll, able) {
		s.stand(mandate)
	}
}

func (s *Shard) justBooted() bool { return s.now.Mono.Since(s.bootedAt) < lease.Longest }

// mayHaveMoved reports whether the shard may have moved to voters that this replica does not
// know of. The voters that it knows cannot tell it, if those that saw the move have since lost
// their disks, and electing an owner among them would start a second ledger. So before a
// unanimous election or a recovery, it must hear from every node that placement wants, and its
// log must include every change of members that they have committed.
func (s *Shard) mayHaveMoved() bool {
	return slices.ContainsFunc(s.rank, func(n topology.NodeID) bool {
		if s.members.IsVoter(n) || s.election.permission.GivesUp(n) {
			return false
		}
		p := s.peer(n)
		return !s.answering(p) || !lease.LogEnd(s.log.end()).Covers(lease.LogEnd(p.settled))
	})
}

// stand starts a campaign, in an epoch newer than any that this replica has heard of.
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
	c := s.election.begin(s.now.Mono, s.members, hope, s.saving.syncTime(s.now.Awake)+s.slowestSync())
	s.event(EventStood, "with its log at %d", s.log.last)

	s.castVote(s.cfg.Self, s.cfg.Boot)
	request := &VoteRequest{End: s.log.end(), Length: c.promise, Unanimous: c.unanimous, Recovery: hope == lease.Recovery}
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

// considerBid grants the held request for a vote, as soon as election.choose allows it.
func (s *Shard) considerBid() {
	if s.election.bid == nil {
		return
	}
	b := s.election.choose(s.now.Mono, ballot{epoch: s.epoch, trust: s.trust, end: s.log.end(), leads: s.leader != nil, promise: s.promise, justBooted: s.justBooted()})
	if b == nil {
		return
	}
	s.adopt(b.epoch)
	s.raft.vote(b.from, b.End)
	invariant.Check(s.vote == b.from, "%v: Raft refused %v its vote in epoch %d", s.cfg.Shard, b.from, b.epoch)
	s.promise = lease.Promise{Holder: b.from, Boot: b.boot, Epoch: b.epoch, Until: s.now.Mono.Add(b.Length)}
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
	s.becomeLeader(won)
	s.raft.win(grant.Voters)
	s.proposeGrant(grant, mandate)
}
