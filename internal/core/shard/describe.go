package shard

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
)

// role returns what the replica can do for clients, and in which epoch.
func (o *outlook) role() (Role, topology.Epoch) {
	switch {
	case !o.trust.vouched():
		return Unvouched, o.raft.epoch
	case o.cfg.atWitness():
		return Seat, o.raft.epoch
	case o.leading() != nil && o.tenure.serving:
		return Owning, o.raft.epoch
	case o.release.behind() || o.stalled():
		return Behind, o.raft.epoch
	case o.following.serving:
		return Following, o.raft.epoch
	}
	return Ownerless, o.raft.epoch
}

func (o *outlook) status() Status {
	st := Status{
		Shard: o.cfg.Shard, Owner: o.following.owner, Grant: o.raft.grant, Lease: o.following.promise.Left(o.now.Mono),
		Members: o.group.members, Base: o.log.base.Index, Last: o.log.last, Committed: o.raft.committed, Released: o.release.released, Applied: o.release.applied(),
		Horizon: o.release.horizon(), Waiting: o.waitingFor(), Amnesiac: o.trust.voter().Amnesiac(), Asked: o.now.Mono < o.election.askedUntil,
		Landmarks: o.log.landmarks.upTo(o.log.last), LastEpoch: o.log.end().Epoch, BeforeRecoveries: o.beforeRecoveries(),
	}
	st.Role, st.Epoch = o.role()
	st.NoRecordSinceRecovery = o.noRecordSinceRecovery()
	st.DiskHung = o.group.hung(o.saver)
	if t := o.leading(); t != nil {
		st.Owner, st.Lease, st.StandIn = o.cfg.Self, t.lease.Left(o.now.Mono), t.followers.witnessStandsIn()
		st.ClockDisputed = t.serving && !o.group.clockAgreedLately()
		upToDate := !st.StandIn || o.lateOnlyByDistance(t.followers)
		st.Redundant = t.serving && upToDate && o.group.members.Everyone(t.followers.healthy) && o.group.members.Everyone(o.group.knowsMembers)
		st.Lag = t.followers.takeoverLag()
		st.CatchUp = t.followers.catchUpTime(st.Lag)
		st.Takeover = t.lease.Newest().Length + o.cfg.electionTime() + st.CatchUp
		st.Replaceable = t.followers.replaceable()
		st.PlacedAs, st.PlacedIn = o.group.rank, t.placedIn()
		for _, p := range t.followers.all() {
			if o.group.members.Has(p.node) {
				st.Followers = append(st.Followers, Follower{Node: p.node, Synced: p.match, Healthy: t.followers.healthy(p.node)})
			}
		}
	}
	return st
}

// lateOnlyByDistance reports whether the other region is no further behind than the length of its path makes it,
// and could be reached without the witness. The witness then stands in for good, and yet no copy is missing.
func (o *outlook) lateOnlyByDistance(f *followers) bool {
	var trip time.Duration
	for _, p := range f.all() {
		if p.node.Site() == o.cfg.Self.Site().Other() && o.group.members.IsVoter(p.node) {
			node := o.group.node(p.node)
			slowDisk := max(node.LastSync, node.SyncTime) > o.cfg.StandInAfter // That would call for the witness at any distance.
			if !node.Far || node.Narrow() || slowDisk {
				return false
			}
			trip = max(trip, node.RoundTrip)
		}
	}
	return f.lag.within(trip+o.cfg.StandInAfter, o.now.Awake)
}

// whyWaiting explains an Unavailable answer.
func (o *outlook) whyWaiting() string {
	why := o.waitingFor()
	if why == "" {
		why = "its owner has not answered in time"
	}
	return fmt.Sprintf("shard %v, as %v sees it: %s", o.cfg.Shard, o.cfg.Self, why)
}

func (o *outlook) waitingFor() string {
	switch t := o.leading(); {
	case t != nil && o.cfg.StandInAfter == 0 && !t.followers.anyHealthy(o.cfg.Self.Site().Other()):
		return fmt.Sprintf("waiting for %v, because stand_in_after is never", o.cfg.Self.Site().Other())
	case t != nil && t.lapsed():
		return "waiting for a majority to renew its lease"
	case t != nil && o.release.stuck():
		return fmt.Sprintf("the ledger of %v is stuck at entry %d, waiting for its disk", o.cfg.Self, o.release.applied())
	case t != nil && !t.serving:
		return "waiting for its grant to be released"
	case t != nil && !o.trust.vouched():
		return fmt.Sprintf("its owner is catching up after a restart, at entry %d of %d", o.log.synced, o.trust.vouchedBy)
	case t != nil && t.whyRefusing() != "":
		return "refusing bets, because " + t.whyRefusing()
	case t != nil:
		return ""
	case o.saver.exhausted:
		return fmt.Sprintf("the disk of %v is full", o.cfg.Self)
	case o.following.owner == 0:
		return o.waitingForVotes()
	case !o.trust.vouched():
		return fmt.Sprintf("catching up after a restart, at entry %d of %d", o.log.synced, o.trust.vouchedBy)
	case !o.following.serving:
		return fmt.Sprintf("waiting for %v to take over", o.following.owner)
	}
	return ""
}

// waitingForVotes names the voters that stand between the shard and an election.
func (o *outlook) waitingForVotes() string {
	// A follower hears only its owner. The others are not silent until they have been asked.
	asked := o.now.Mono.Since(o.election.hadOwnerAt) >= peers.SilentAfter
	var silent, stalled, full, restarted, amnesiac []string
	for _, n := range o.group.members.All() {
		p, st := o.group.peer(n), o.standing()
		if p != o.group.self {
			st = p.standing
		}
		switch {
		case !o.group.members.IsVoter(n):
		case p != o.group.self && !o.group.polled(p):
			if asked {
				silent = append(silent, n.String())
			}
		case st.Stalled && o.group.node(n).Full:
			full = append(full, n.String())
		case st.Stalled:
			stalled = append(stalled, n.String())
		case st.Amnesiac():
			amnesiac = append(amnesiac, n.String())
		case st.Trust != lease.Vouched:
			restarted = append(restarted, n.String())
		}
	}
	for _, n := range o.group.rank {
		if asked && n != o.cfg.Self && !o.group.members.IsVoter(n) && !o.group.polled(o.group.peer(n)) {
			silent = append(silent, n.String())
		}
	}
	why := "waiting for an owner"
	note := func(what string, nodes []string) {
		if len(nodes) > 0 {
			why += "; " + what + ": " + strings.Join(nodes, ", ")
		}
	}
	note("silent", silent)
	note("disk stalled", stalled)
	note("disk full", full)
	note("restarted and not yet vouched for", restarted)
	note("lost their data", amnesiac)
	parted, outlasting := o.partedInTheWay()
	note("have been through a recovery that "+o.cfg.Self.String()+" does not know of", parted)
	note("have entries that "+o.cfg.Self.String()+" gave up in a recovery that was cut short", outlasting)
	note("hold another ledger than "+o.cfg.Self.String()+", so one side must be emptied", o.rivalLedgers())
	switch informed := o.knowsOfLaterVoters(); {
	case o.group.ownerHeardOf || o.peerFollowsAStranger(): // No operator is needed. An empty disk, for one, takes the founders for the voters until that owner reaches it.
	case o.allEmpty(): // Founders that wait to be added again look like this too.
		why += "; none of them has anything to recover: start any nodes that are down or finish adding these, or else restore a backup"
	case o.stranded() && (o.election.stuck(o.now.Awake) || o.election.permission.Given()):
		why += "; no remaining replica has the entries before the witness's, so only recover --accept-loss can go on"
	case o.outvotedByRecovery():
		why += fmt.Sprintf("; most voters have been through a recovery without %v: stop it, and run homeward recover --without %[1]v", o.cfg.Self)
	case informed != 0:
		why += fmt.Sprintf("; those may no longer be the voters, and %v knows better", informed)
	case asked && len(amnesiac) > 0 && len(silent)+len(stalled) == 0 && !o.group.members.Majority(o.group.vouched) && !o.group.everyoneCouldElect():
		why += "; nobody is left to vouch for those, and the cluster may have moved on to other nodes: start any that are down, or else run homeward recover --without " +
			strings.Join(amnesiac, ",")
	case len(parted)+len(outlasting) > 0 && len(silent)+len(stalled) == 0 && !o.group.members.Majority(o.group.vouched):
		why += "; every voter answers and none can win, so only homeward recover --accept-loss can go on"
	}
	return why
}

// peerFollowsAStranger reports whether a peer is promised to an owner that this replica does not count as a member.
func (o *outlook) peerFollowsAStranger() bool {
	return slices.ContainsFunc(o.group.peers, func(p *peer) bool {
		promise := p.standing.Promise
		known := promise.Holder == o.cfg.Self || o.group.members.Has(promise.Holder) // It may be standing to reseat the shard.
		return o.group.polled(p) && promise.Holder != 0 && promise.Left(o.now.Mono) > 0 && !known
	})
}

// allEmpty reports whether every voter has lost its data, and has nothing left of the log. No recovery goes on from that,
// unless this is a former voter that can reseat the shard.
func (o *outlook) allEmpty() bool {
	if o.log.last > 0 && !o.cfg.atWitness() {
		return false
	}
	return o.group.members.Everyone(func(n topology.NodeID) bool {
		p := o.group.peer(n)
		if p == o.group.self {
			return o.trust.voter().Amnesiac() && o.log.last == 0
		}
		return o.group.polled(p) && p.standing.Amnesiac() && p.standing.End.Index == 0
	})
}

// outvotedByRecovery reports whether this replica is in the way of an election by everyone: its epochs are too
// high for it to vote for the others, and their logs have parted from its own, so that it cannot win either.
func (o *outlook) outvotedByRecovery() bool {
	end := lease.LogEnd(o.log.end())
	return !o.group.members.Majority(o.group.vouched) && o.group.members.Majority(func(n topology.NodeID) bool {
		p := o.group.peer(n)
		return o.group.polled(p) && o.parted(p, Point(p.standing.End)) && !p.standing.End.Covers(end)
	})
}

// partedInTheWay names the voters whose logs have parted from this one, if it is the latest and they complete its
// majority. Nobody can then win unless loss is accepted. If they are a majority themselves, see outvotedByRecovery.
// It names apart those that only outlast it.
func (o *outlook) partedInTheWay() (names, outlasting []string) {
	answers := func(n topology.NodeID) bool { return n == o.cfg.Self || o.group.polled(o.group.peer(n)) }
	parted := func(n topology.NodeID) bool {
		p := o.group.peer(n)
		return o.group.polled(p) && o.parted(p, Point(p.standing.End))
	}
	amnesiac := func(n topology.NodeID) bool {
		if n == o.cfg.Self {
			return o.trust.voter().Amnesiac()
		}
		return o.group.peer(n).standing.Amnesiac()
	}
	outlasts := func(n topology.NodeID) bool { return o.group.polled(o.group.peer(n)) && o.outlasts(o.group.peer(n)) }
	counts := func(n topology.NodeID) bool { return answers(n) && !parted(n) && !outlasts(n) && !amnesiac(n) }
	covered := func(n topology.NodeID) bool {
		p := o.group.peer(n)
		return !o.group.polled(p) || lease.LogEnd(o.log.end()).Covers(p.standing.End)
	}
	m := o.group.members
	if !m.IsVoter(o.cfg.Self) || !m.Everyone(covered) || !m.Majority(answers) || m.Majority(counts) || m.Majority(parted) {
		return nil, nil
	}
	for _, n := range m.All() {
		if m.IsVoter(n) && parted(n) {
			names = append(names, n.String())
		} else if m.IsVoter(n) && outlasts(n) {
			outlasting = append(outlasting, n.String())
		}
	}
	return names, outlasting
}

// knowsOfLaterVoters returns a peer that has committed a change of members which this replica
// lacks, or zero. An empty disk, for one, knows only the founders, and must not ask an operator to
// recover without some of those. A witness cannot tell: it reports how far it has trimmed instead.
func (o *outlook) knowsOfLaterVoters() topology.NodeID {
	end := lease.LogEnd(o.log.end())
	for _, p := range o.group.peers {
		if p.node.Site().IsRegion() && (o.group.answering(p) || o.group.polled(p)) && !end.Covers(lease.LogEnd(p.settled)) {
			return p.node
		}
	}
	return 0
}
