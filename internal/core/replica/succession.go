package replica

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// This file is the part of Replica that sees one owner out and the next in. The outlook has the
// facts, and the election makes the decisions. Here they become reports, requests for votes, and votes.

func (r *Replica) onReport(p *peer, epoch topology.Epoch, m *message.Report) {
	if promoted := r.group.noteReport(p, epoch, m); promoted && r.tenure != nil {
		r.tenure.followers.probeNow(p.node)
	}
	if lostOwner := r.following.waive(p, epoch, m); lostOwner && m.Heir == 0 && p.node.Site() == r.cfg.Self.Site() {
		r.election.setbacks.Warn(r.now.Mono) // An owner in this site lost the shard, perhaps to a bad link that we share.
		if r.group.node(r.cfg.Self).Slow == peers.SlowLinks {
			// It does share it, and has the tail that could not cross. If it won, no bet would be answered until all of that had.
			r.election.keepQuiet(r.now.Mono.Add(leaveToOthersFor))
		}
	}
	r.learnMembers(p, epoch, m.Settled)
	for _, committed := range [...]shardlog.Point{m.Settled, m.Floor, m.Committed} {
		r.trust.hearOfCommit(committed)
	}
	if m.BoundFor == 0 && r.group.node(p.node).Prompt() {
		r.election.onFreeVoter(p.node, r.now.Mono, func(n topology.NodeID) bool { return r.group.node(n).Alive })
	}
	if m.Heir != 0 && epoch == r.raft.epoch {
		r.onHeirNamed(m.Heir, m.End)
		if m.Heir != p.node { // An owner names itself for an election by everyone.
			r.offerVote(m.Heir, m.End)
		}
	}
	member := r.group.members.Has(p.node)
	switch {
	case r.tenure == nil:
	case !member:
		r.tenure.tellFormerMember(p)
	case epoch > r.raft.epoch:
		r.adopt(epoch) // p is in a newer epoch and cannot follow us. Step down, and stand again after it.
	default:
		r.tenure.onReport(p.node, epoch, m)
	}
	if m.Asking {
		r.election.onAsked(r.now.Mono)
		if !member || !r.outlook.seekingOwner() { // Otherwise it gets a report every heartbeat anyway.
			r.out.send(p.node, r.outlook.report())
		}
	}
}

// learnMembers commits a change of members that another replica reports as committed, while
// there is no owner to say so. Otherwise the election could deadlock: the replica with the
// longest log believes that it is no voter and never stands, while the others need its vote
// and can never get it.
func (r *Replica) learnMembers(from *peer, epoch topology.Epoch, settled shardlog.Point) {
	if settled.Index > r.raft.committed && r.log.holds(settled) && r.outlook.seekingOwner() && r.election.campaign == nil {
		r.adopt(epoch) // Shuts out an earlier owner, which may not know of the change.
		r.raft.commitTo(from.node, settled.Index)
	}
}

func (r *Replica) tickElection() {
	now := r.now.Mono
	if r.outlook.votesAwaitSlowDisk() {
		r.election.prolong(now)
	}
	r.election.expire(now, r.raft.epoch)
	seeking := r.outlook.seekingOwner()
	if seeking {
		r.trust.saveFloor(r.election.seekingFor(now))
		r.election.noteDistance(r.group.distanceToElect())
	}
	if r.election.seek(now, seeking) {
		r.group.ask(r.outlook.report())
	}
	if seeking {
		r.bidAhead()
	}
	r.considerBid() // A rival that has asked first may have won already, and to stand now would depose it.
	if !seeking || !r.election.free(now, r.following.promise) {
		return
	}
	poll := r.outlook.poll()
	hope := r.outlook.prospect(poll)
	switch {
	case !r.election.mayStand(poll, hope != lease.NoMandate) || r.election.defers(now, r.group.dispensable()):
	case r.saver.exhausted:
		r.stand(hope)
		r.election.noteNoRoom()
	case hope != lease.Majority && slices.ContainsFunc(poll.Standings, func(v lease.Standing) bool { return poll.Strands(poll.Standings[0], v) }):
		r.stand(hope)
		r.election.needEveryone()
	default:
		r.stand(hope)
	}
}

// stand starts a campaign, in an epoch newer than any that this replica has heard of, or has bid for in vain.
func (r *Replica) stand(hope lease.Mandate) { r.standAfter(r.group.newestEpoch(), hope) }

func (r *Replica) standAfter(newest topology.Epoch, hope lease.Mandate) {
	if early := r.election.early; early.standsBy(hope, newest, r.now.Mono) {
		r.adopt(early.epoch - 1)
		r.standInNextEpoch(hope)
		r.election.resume(early)
		return
	}
	r.adopt(max(newest, r.election.bidUpTo))
	r.standInNextEpoch(hope)
}

func (r *Replica) standInNextEpoch(hope lease.Mandate) {
	r.raft.campaign()
	r.leaveEpoch()
	r.canvass(hope)
}

// canvass asks for votes in the present epoch, in which this replica has voted for itself.
func (r *Replica) canvass(hope lease.Mandate) {
	r.election.noteDistance(r.group.distanceToElect())
	voters := max(r.group.syncToAwait(hope, r.log.end()), r.group.slowSyncOfMajority())
	c := r.election.begin(r.now.Mono, r.group.members, hope, r.group.node(r.cfg.Self).LastSync+voters)
	c.log = r.log.end()
	r.election.countOffers(r.raft.epoch)
	r.out.event(EventStood, "with its log at %d", r.log.last)

	r.saver.sendWhenSynced(r.cfg.Self, r.outlook.voteFor(r.cfg.Boot))
	request := &message.VoteRequest{End: r.log.end(), Length: c.promise, Unanimous: c.unanimous, Recovery: hope == lease.Recovery}
	for _, p := range r.group.peers {
		if r.group.members.IsVoter(p.node) {
			r.saver.sendWhenSynced(p.node, request)
		}
	}
}

// standAgainToVouch has a leader give up its epoch for an election by everyone, whose grant vouches for
// all that vote. Otherwise a voter that has only restarted must wait until a laggard has caught up, to commit
// the entry that names its boot. It tries once for each such boot. If it fails, an ordinary election follows.
func (r *Replica) standAgainToVouch() {
	if r.tenure == nil {
		return
	}
	p := r.tenure.awaitsLaggard()
	if p == nil || r.election.hasTriedFor(p.peer) {
		return
	}
	couldWin := !r.saver.exhausted && r.group.everyoneCouldElect() && !r.outlook.mayHaveMoved()
	if !couldWin {
		return
	}
	r.election.tryFor(p.peer)
	r.part(&parting{heir: r.cfg.Self}) // The others hold back for it.
	r.stand(lease.Unanimous)
	r.election.needEveryone()
}

// considerBid grants the held request for a vote, as soon as election.choose allows it.
func (r *Replica) considerBid() {
	if r.election.bid == nil {
		return
	}
	b := r.election.choose(r.now.Mono, r.outlook.ballot())
	if b == nil {
		return
	}
	r.adopt(b.epoch)
	r.raft.vote(b.from, b.End)
	r.following.promiseTo(b)
	vote := r.outlook.voteFor(b.boot)
	vote.Offer = b.offer
	r.saver.sendWhenSynced(b.from, vote)
}

func (r *Replica) onVote(p *peer, epoch topology.Epoch, m *message.Vote) {
	vote := castVote{Vote: m, from: p.node, boot: p.boot, at: r.now.Mono}
	vote.noRoom = p.standing.Stalled && r.group.node(p.node).Full
	if early := r.election.early; early != nil && epoch == early.epoch && len(early.votes) < len(r.group.members.Voters) {
		early.votes = append(early.votes, vote)
	}
	if m.Offer != nil && epoch == r.raft.epoch+1 {
		r.election.holdOffer(vote, epoch)
	}
	if epoch != r.raft.epoch {
		return
	}
	if r.tenure != nil {
		r.tenure.followers.onVote(vote)
		return
	}
	switch won, mandate := r.election.count(vote); {
	case won == nil:
	case r.election.mustWinAgain(won, mandate, r.raft.epoch):
		r.standInNextEpoch(mandate)
	default:
		r.tenure = newTenure(&r.parts, won)
		r.listener.OnElected(r.View().Tenure())
		r.tenure.begin(won, mandate)
	}
}

// part gives the epoch up for good, unless p is nil. It tells the voters, which frees them from
// their promises.
func (r *Replica) part(p *parting) {
	if p == nil {
		return
	}
	if p.heir != 0 {
		r.out.event(EventHandedOver, "to %v", p.heir)
		r.group.noteHandover(p.heir, r.raft.epoch)
	} else {
		r.out.event(EventSteppedDown, "%s", p.why)
		if r.group.members.IsVoter(r.cfg.Self) { // To leave in a swap is no setback, and placement may soon want it back.
			r.election.onParting(r.now.Mono, p)
		}
	}
	r.listener.OnStepDown()
	r.tenure = nil
	r.raft.demote()
	report := r.outlook.report()
	report.Heir = p.heir
	r.group.broadcast(report)
	if p.heir != 0 && p.heir != r.cfg.Self {
		r.onHeirNamed(p.heir, r.log.end())
		r.offerVote(p.heir, r.log.end())
	}
}

// onHeirNamed is called when the owner has handed over, with its log ending at end. The heir
// stands, and the other replicas hold back so that they do not split its vote.
func (r *Replica) onHeirNamed(heir topology.NodeID, end shardlog.Point) {
	r.election.onHandover(r.now.Mono)
	distance := r.group.distance()
	if node := r.group.node(heir); node.Chosen { // It may be much further away than a majority is.
		distance = max(distance, node.RoundTrip)
	}
	r.election.keepQuiet(r.now.Mono.Add(r.cfg.electionTime() + distance))
	if heir == r.cfg.Self {
		r.following.inherit(end)
		r.standAsHeir()
	}
}

// standAsHeir starts an heir's campaign once it has the old owner's whole log. With a shorter
// log it would be refused the votes.
func (r *Replica) standAsHeir() {
	if !r.following.inherited() {
		return
	}
	r.election.keepQuiet(0)
	self := r.cfg.Self
	if r.trust.vouched() && r.group.members.IsVoter(self) && !r.following.promise.Binds(r.now.Mono, self) {
		r.standAfter(newestEpochOfRivals(r), lease.Majority)
	}
}
