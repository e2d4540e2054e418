package shard

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// After disks have gone bad in two sites, the best log that is left may be one that its own voters
// cannot recover. It is on a node that has just left the shard or has yet to join it, or it is so old that most
// of its voters have been removed. With an operator's permission to accept loss, its replica then reseats the shard:
//
//  1. It asks every node of the cluster for its vote. Those that do not vote must be too few to be a
//     majority of any set of voters. See lease.Electorate.SpeakForCluster.
//  2. Whoever votes counts as having lost its data. So no set of voters, old or new, can elect an owner or
//     commit an entry again without an operator, even if the candidate dies now. The permission that has been
//     given now serves only a log that names the new voters, or another reseating. See election.superseded.
//  3. The winner appends an entry that names new voters, and takes its whole log as committed.
//  4. It stands among those voters in the next epoch, which is an ordinary recovery.
//
// model/reseat.pml checks this.

// mayReseat reports whether to look beyond the shard's voters.
func (o *outlook) mayReseat() bool {
	return !o.election.leavesToVoters(o.now.Mono) && o.clusterAnswers()
}

// awaitsReseating reports whether a stranded witness should keep its log for now, since new voters could take its entries.
func (o *outlook) awaitsReseating() bool {
	return o.election.leavesToVoters(o.now.Mono) && !o.strandedAmong(o.newSeats())
}

// clusterAnswers reports whether enough nodes are there to vote for a reseating.
func (o *outlook) clusterAnswers() bool { return o.speakForCluster(o.couldVote) }

func (o *outlook) speakForCluster(present func(*peer) bool) bool {
	cluster := lease.Electorate{Members: o.group.members, Permission: o.election.permission}
	return cluster.SpeakForCluster(func(n topology.NodeID) bool { return n == o.cfg.Self || present(o.group.peer(n)) })
}

func (o *outlook) couldVote(p *peer) bool {
	return o.group.polled(p) && !p.standing.Stalled && !o.group.deaf(p.node)
}

// outdone reports whether a node that could reseat the shard has a later log than this replica's, or has yet to say. Its vote
// may not be needed, since it is no voter or has been given up. But to win without it would lose entries that are still there.
func (o *outlook) outdone() bool {
	unheard := func(n topology.NodeID) bool {
		return n != o.cfg.Self && o.group.node(n).InTouch && !o.group.polled(o.group.peer(n))
	}
	if o.election.leavesToVoters(o.now.Mono) && slices.ContainsFunc(o.election.permission.Cluster, unheard) {
		return true
	}
	if slices.ContainsFunc(o.election.permission.Cluster, o.lostSinceSurvey) {
		return true
	}
	end := lease.LogEnd(o.log.end())
	mayVote := func(p *peer) bool { return o.couldVote(p) || o.countedOn(p.node) }
	return o.speakForCluster(mayVote) && slices.ContainsFunc(o.group.peers, func(p *peer) bool {
		return p.node.Site().IsRegion() && mayVote(p) && !end.Covers(p.standing.End)
	})
}

// countedOn reports whether the command has just seen a node, and has told the operator that its log would be kept. That goes for one
// that it names too, if that runs. One that has long been silent, and yet was not named, is one that the command's list of members lacks.
func (o *outlook) countedOn(n topology.NodeID) bool {
	permission := o.election.permission
	heardAt := max(o.group.node(n).HeardAt, o.group.node(n).RelayedAt)
	if n == o.cfg.Self || !slices.Contains(permission.Cluster, n) {
		return false
	}
	lately := heardAt != 0 && o.now.Awake.Since(heardAt) < 2*recoveryTime
	return lately && !permission.GivesUp(n) || slices.Contains(o.election.running, n)
}

func (o *outlook) lostSinceSurvey(n topology.NodeID) bool {
	return o.countedOn(n) && (!o.group.polled(o.group.peer(n)) || o.group.deaf(n))
}

// giveUpSeat is step 2, for a vote in the present epoch.
func (s *Shard) giveUpSeat() {
	s.trust.startOver()
	s.election.noteReseating(s.now.Mono, s.raft.epoch)
}

// newSeats chooses as many voters in each site as the shard has always had: this replica, and then those with the latest
// logs, which have the least to fetch. Placement breaks ties, and later moves the shard on by ordinary swaps.
func (o *outlook) newSeats() quorum.Members {
	candidates := slices.Concat(o.group.rank, o.election.permission.Cluster)
	better := func(a, b topology.NodeID) bool {
		p, q := o.group.peer(a), o.group.peer(b)
		if o.couldVote(p) != o.couldVote(q) {
			return o.couldVote(p)
		}
		return o.couldVote(p) && !q.standing.End.Covers(p.standing.End)
	}
	var voters []topology.NodeID
	for _, seat := range o.group.rank {
		var best topology.NodeID
		for _, n := range slices.Concat([]topology.NodeID{o.cfg.Self}, candidates) {
			free := n.Site() == seat.Site() && !slices.Contains(voters, n)
			if free && (best == 0 || best != o.cfg.Self && better(n, best)) {
				best = n
			}
		}
		voters = append(voters, best)
	}
	return quorum.Members{Voters: voters}
}

// standToReseat starts the campaign of step 1. The Raft library would not let a replica stand that is no
// voter, so to it this is only a vote.
func (s *Shard) standToReseat(seats quorum.Members) {
	s.adopt(s.outlook.standAfter(max(s.raft.epoch, s.group.newestEpoch()), lease.Reseating) + 1)
	s.raft.vote(s.cfg.Self, s.log.end())
	s.giveUpSeat()
	s.canvass(lease.Reseating, seats)
}

// reseat is steps 3 and 4.
func (s *Shard) reseat(seats quorum.Members) {
	s.raft.decree(seats.Append([]byte{entryMembers}))
	s.standInNextEpoch(lease.Recovery)
}
