package shard

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// judgeFitness notes which peers are fit to take the shard over, and since when.
func (s *Shard) judgeFitness() {
	clocks := s.wallClocks(s.cfg.Lease)
	if !clocks.Outvoted(s.members, s.cfg.Self) {
		s.leader.clockAgreedAt = s.now.Mono
	}
	for _, p := range s.peers {
		fit := s.healthy(p.node) && p.standing.CanServe() && !p.standing.Resting && slices.Contains(s.members.Voters, p.node) &&
			!p.pace.Off() && !clocks.Outvoted(s.members, p.node)
		if fit && !p.fit {
			p.fitSince = s.now.Mono
		}
		p.fit = fit
	}
}

// Leave says that the replica is about to be stopped. From then on it prefers any
// other owner to itself, and stands only if nobody else can win.
func (s *Shard) Leave() { s.leaving = true }

// replaceable reports whether the shard could go on without its owner.
func (s *Shard) replaceable() bool {
	return s.best(s.rank, func(p *peer) bool { return p.fit }) != nil &&
		s.members.Majority(func(n topology.NodeID) bool { return n != s.cfg.Self && s.healthy(n) })
}

// Heir returns the replica to which this owner would like to hand the shard, or zero. The node
// chooses when to call HandOver, so that few shards move at once.
func (s *Shard) Heir() topology.NodeID {
	if !s.deciding() {
		return 0
	}
	p := s.best(s.rank, func(p *peer) bool { return p.fit })
	self := lease.Standing{Voter: s.voter(), Resting: s.unwilling() || s.now.Mono.Since(s.leader.clockAgreedAt) > s.cfg.Lease}
	if p == nil || !(lease.Poll{Rank: s.rank}).Prefers(p.standing, self) ||
		s.now.Mono.Since(p.fitSince) < s.cfg.Settle || !s.couldElect() {
		return 0
	}
	return p.node
}

// couldElect reports whether an heir can be expected to gather a majority. The owner
// cannot see the links between the others, so it goes by its own.
func (s *Shard) couldElect() bool {
	return s.members.Majority(func(n topology.NodeID) bool { return s.healthy(n) && s.vouched(n) })
}

// HandOver starts to hand the shard to its Heir. The owner stops deciding, and
// calls wait until the heir has taken over.
func (s *Shard) HandOver(now Time) {
	s.observe(now)
	if heir := s.Heir(); heir != 0 {
		s.seal()
		s.leader.heir, s.leader.heirSince = heir, now.Mono
	}
}

// tryHandOver finishes a handover, or calls it off.
func (s *Shard) tryHandOver() {
	r := s.leader
	switch {
	case s.ledger == nil || r.draft == nil && s.behind():
		s.handOverLog()
	case r.heir == 0:
	case s.match(r.heir) == s.log.last || s.logOnItsWay(s.peer(r.heir)):
		s.handTo(r.heir)
	case s.now.Mono.Since(r.heirSince) > s.cfg.electionTime():
		s.peer(r.heir).fit = false
		r.heir = 0
	}
}

// logOnItsWay reports whether a replica that is keeping up has been sent the whole
// log. To wait for its acknowledgement would add a round trip to every bet's wait.
func (s *Shard) logOnItsWay(p *peer) bool {
	hearsUs := p.standing.Promise.Holder == s.cfg.Self && p.standing.Promise.Left(s.now.Mono) > s.cfg.Lease/2
	return p.sent == s.log.last && hearsUs && !p.bulk && p.match >= max(s.leader.grantAt, s.leader.lag.overdue)
}

// handOverLog is for a leader that cannot take bets: the witness, or a replica whose ledger is
// far behind. It was elected only because it had the longest log, and hands over as soon as
// another replica has that log. At first it waits for an heir in a region whose voters are all
// healthy, since that heir keeps a majority even if the link between the regions is cut.
func (s *Shard) handOverLog() {
	patient := s.now.Mono.Since(s.leader.since) < s.cfg.electionTime()
	hasLog := func(p *peer) bool {
		return p.match == s.log.last && s.answering(p) && !p.standing.Stalled && p.node.Site().IsRegion()
	}
	heir := s.best(s.rank, func(p *peer) bool { return p.fit && s.siteHealthy(p.node.Site()) })
	if heir != nil && !hasLog(heir) {
		heir = nil // Another may have the log a moment sooner, but would only hand over again.
	}
	if heir == nil && !patient {
		heir = s.best(s.rank, func(p *peer) bool { return hasLog(p) && p.fit })
	}
	switch {
	case heir != nil && s.couldElect():
		s.handTo(heir.node)
	case !patient && s.ledger == nil && s.best(s.rank, hasLog) != nil && (s.members.Majority(s.vouched) || s.betterElectAgain()):
		s.stepDown("a full replica now has its log")
		s.election.quietUntil = s.now.Mono.Add(s.cfg.Lease)
	}
}

// betterElectAgain reports whether a witness that leads should give up waiting for a majority
// to be vouched for. They may need old entries that it has trimmed, and then they never will
// be. A unanimous election works without those entries.
func (s *Shard) betterElectAgain() bool {
	return s.now.Mono.Since(s.leader.since) >= s.cfg.stallTimeout() && s.everyoneCouldElect()
}

// everyoneCouldElect reports whether the replicas that answer would make a unanimous mandate.
func (s *Shard) everyoneCouldElect() bool {
	var voters []lease.Voter
	for _, st := range s.poll().Standings {
		voters = append(voters, st.Voter)
	}
	return lease.Electorate{Members: s.members}.Tally(s.cfg.Self, voters) == lease.Unanimous
}

// vouched reports whether a replica could vote in an ordinary election. A leader does not step
// down by choice until a majority can, or the shard might be left with no owner until an
// operator steps in.
func (s *Shard) vouched(node topology.NodeID) bool {
	if p := s.peer(node); p != s.self {
		return s.answering(p) && p.standing.Trust == lease.Vouched
	}
	return s.trust == lease.Vouched
}

func (s *Shard) siteHealthy(site topology.Site) bool {
	return s.members.Everyone(func(n topology.NodeID) bool { return n.Site() != site || s.healthy(n) })
}

func (s *Shard) handTo(heir topology.NodeID) {
	s.event(EventHandedOver, "to %v", heir)
	s.abdicate(heir)
	s.onHeirNamed(heir, s.log.end())
}

// onHeirNamed is called when the owner has handed over, with its log ending at end. The heir
// stands, and the other replicas hold back so that they do not split its vote.
func (s *Shard) onHeirNamed(heir topology.NodeID, end Point) {
	if s.election.quietUntil = s.now.Mono.Add(s.cfg.electionTime()); heir == s.cfg.Self {
		s.following.handoverEnd = end
		s.standAsHeir()
	}
}

// standAsHeir starts an heir's campaign once it has the old owner's whole log. With a shorter
// log it would be refused the votes.
func (s *Shard) standAsHeir() {
	self, f := s.cfg.Self, &s.following
	if f.handoverEnd.Index == 0 || !s.log.holds(f.handoverEnd) {
		return
	}
	f.handoverEnd, s.election.quietUntil = Point{}, 0
	if s.trust == lease.Vouched && s.members.IsVoter(self) && !s.promise.Binds(s.now.Mono, self) {
		s.stand(lease.Majority)
	}
}
