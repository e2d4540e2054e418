package shard

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// turnTime is the head start that a candidate gives each one ahead of it.
const turnTime = 3 * RenewEvery

// election is a replica's part in finding the next owner.
type election struct {
	contentAt   lease.Instant // When it last had no need to canvass.
	canvassedAt lease.Instant
	able        bool // It could win,
	ableSince   lease.Instant
	quietUntil  lease.Instant // It leaves the field to others until then.
	campaign    *campaign     // Its own bid.
	bid         *bid          // Another's, waiting for a promise to run out.

	permission     lease.Permission // From an operator,
	permittedUntil lease.Instant
}

type campaign struct {
	since      lease.Instant
	electorate lease.Electorate
	unanimous  bool // It asks for the votes of replicas that are not vouched for.
	votes      []lease.Voter
}

type bid struct {
	*VoteRequest
	from  topology.NodeID
	boot  topology.Boot
	epoch topology.Epoch
	at    lease.Instant
}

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
	e, now := &s.election, s.now.Mono
	if e.campaign != nil && now.Since(e.campaign.since) > s.cfg.electionTime() {
		// Rivals that each think themselves first must not keep in step.
		jitter := (uint64(s.cfg.Boot) ^ uint64(s.epoch)*0x9e3779b97f4a7c15) % uint64(turnTime)
		e.campaign, e.quietUntil = nil, now.Add(time.Duration(jitter))
		s.setbacks.Add(now)
	}
	if now >= e.permittedUntil {
		e.permission = lease.Permission{}
	}
	if !s.canvassing() {
		e.contentAt = now
		return
	}
	if s.onBeat(e.canvassedAt) {
		report := s.report()
		report.Asking, e.canvassedAt = true, now
		s.broadcast(report)
		for _, n := range s.rank {
			if !s.members.Has(n) && n != s.cfg.Self {
				s.send(n, report) // See mayHaveBeenLeft.
			}
		}
	}
	switch {
	case e.campaign != nil || now < e.quietUntil || s.promise.Binds(now, s.cfg.Self):
		e.able = false
	case !s.stranded():
		s.considerStanding()
	case e.permission.AcceptLoss:
		s.rewind()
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
	e, poll := &s.election, s.poll()
	self := poll.Standings[0]
	mandate := poll.Prospect(self)
	if !e.able {
		e.ableSince = s.now.Mono
	}
	e.able = mandate != lease.NoMandate && !s.clockOff() && (mandate == lease.Majority || !s.mayHaveBeenLeft())
	if !e.able {
		return
	}
	turns := poll.Ahead(self)
	if self.Resting {
		if turns > 0 {
			return
		}
		turns = 1 // If it has just been cut off, it has yet to hear from some of its rivals.
	}
	if s.now.Mono.Since(e.ableSince) >= time.Duration(turns)*turnTime {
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
	c := &campaign{since: s.now.Mono, electorate: lease.Electorate{Members: s.members}, unanimous: hope != lease.Majority}
	newest := s.epoch
	for _, p := range s.peers {
		newest = max(newest, p.epoch)
	}
	if hope == lease.Recovery {
		c.electorate.Permission = s.election.permission
		newest = afterRecovery(newest, s.now.Wall)
	}
	s.adopt(newest)
	s.enter(newest + 1)
	invariant.Must(s.raft.Campaign())
	s.drain()
	invariant.Check(s.vote == s.cfg.Self, "%v could not stand in epoch %d", s.cfg.Shard, s.epoch)
	s.election.campaign, s.election.able = c, false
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

// considerBid votes for the waiting bid as soon as it may. A bid that is refused
// changes nothing, not even the epoch, so it cannot unseat a healthy owner.
func (s *Shard) considerBid() {
	b := s.election.bid
	if b == nil {
		return
	}
	switch {
	case b.epoch <= s.epoch: // Not even twice for the same node: its disk may have forgotten winning.
	case s.now.Mono.Since(b.at) > s.cfg.electionTime():
	case s.trust != lease.Vouched && !b.Unanimous:
	case !lease.LogEnd(b.End).Covers(lease.LogEnd(s.log.end())):
	case s.reign != nil || s.promise.BindsBoot(s.now.Mono, b.from, b.boot):
		return
	default:
		s.adopt(b.epoch)
		s.step(s.fromPeer(pb.MsgVote, b.from, b.End))
		invariant.Check(s.vote == b.from, "%v: Raft refused %v its vote in epoch %d", s.cfg.Shard, b.from, b.epoch)
		s.promise = lease.Promise{Holder: b.from, Boot: b.boot, Epoch: b.epoch, Until: s.now.Mono.Add(s.cfg.Lease)}
		s.castVote(b.from, b.boot)
	}
	s.election.bid = nil
}

func (s *Shard) castVote(candidate topology.NodeID, boot topology.Boot) {
	v := s.voter()
	s.sendWhenSynced(candidate, &Vote{For: boot, Trust: v.Trust, Amnesiac: v.Amnesiac})
}

// onVote counts a vote. Raft would settle for any majority, so it sees no votes
// until they make a mandate.
func (s *Shard) onVote(p *peer, m *Vote) {
	c := s.election.campaign
	if c == nil || m.For != s.cfg.Boot || slices.ContainsFunc(c.votes, func(v lease.Voter) bool { return v.Node == p.node }) {
		return
	}
	c.votes = append(c.votes, lease.Voter{Node: p.node, Trust: m.Trust, Amnesiac: m.Amnesiac})
	mandate := c.electorate.Tally(s.cfg.Self, c.votes)
	if mandate == lease.NoMandate {
		return
	}
	s.election = election{permission: s.election.permission, permittedUntil: s.election.permittedUntil}
	s.beginReign(c)
	for _, v := range c.votes {
		s.step(s.fromPeer(pb.MsgVoteResp, v.Node, Point{}))
	}
	invariant.Check(s.raft.BasicStatus().RaftState == raft.StateLeader, "%v: Raft does not accept %v as a majority", s.cfg.Shard, c.votes)
	s.proposeGrant(c, mandate)
}
