package shard

import (
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// Role returns what the replica can do for clients, and in which epoch.
func (s *Shard) Role() (Role, topology.Epoch) {
	switch {
	case s.trust != lease.Vouched:
		return Unvouched, s.epoch
	case s.ledger == nil:
		return Seat, s.epoch
	case s.leader != nil && s.leader.draft != nil:
		return Owning, s.epoch
	case s.behind() || s.stalled():
		return Behind, s.epoch
	case s.following.serving:
		return Following, s.epoch
	}
	return Ownerless, s.epoch
}

// Status describes the replica as of its last call.
func (s *Shard) Status() Status {
	st := Status{
		Shard: s.cfg.Shard, Owner: s.following.owner, Grant: s.grant, Lease: s.promise.Left(s.now.Mono),
		Members: s.members, Base: s.log.base.Index, Last: s.log.last, Committed: s.committed, Released: s.released, Applied: s.applied(),
		Horizon: s.horizon(), Waiting: s.waitingFor(), Amnesiac: s.voter().Amnesiac(), Asked: s.now.Mono < s.askedUntil,
	}
	st.Role, st.Epoch = s.Role()
	if r := s.leader; r != nil {
		st.Owner, st.Lease, st.StandIn = s.cfg.Self, r.lease.Left(s.now.Mono), r.lag.standIn
		st.ClockDisputed = r.draft != nil && !s.wallClocks(s.cfg.Lease).Agreed(s.members, s.cfg.Self)
		st.Redundant = r.draft != nil && !st.StandIn && s.members.Everyone(s.healthy) && s.members.Everyone(s.knowsMembers)
		st.CatchUp = s.catchUpTime()
		st.Takeover = r.lease.Newest().Length + s.cfg.electionTime() + st.CatchUp
		if st.Replaceable = s.replaceable(); s.placed() {
			st.PlacedAs = s.rank
		}
		for _, p := range s.peers {
			if s.members.Has(p.node) {
				st.Followers = append(st.Followers, Follower{Node: p.node, Synced: p.match, Healthy: s.healthy(p.node)})
			}
		}
	}
	return st
}

// catchUpTime estimates how long the other region would need to fetch from the witness what it lacks.
func (s *Shard) catchUpTime() time.Duration {
	const bytesPerSecond = 10 << 20 // As measured on a busy machine. See journal/a-region-that-lags.md.
	lacks := float64(s.log.last-min(s.log.last, max(s.leader.lag.synced, s.inBoth))) * float64(s.log.tailBytes) / float64(max(s.log.tail.Len(), 1))
	return time.Duration(lacks / bytesPerSecond * float64(time.Second))
}

// whyWaiting explains an Unavailable answer.
func (s *Shard) whyWaiting() string {
	why := s.waitingFor()
	if why == "" {
		why = "its owner has not answered in time"
	}
	return fmt.Sprintf("shard %v, as %v sees it: %s", s.cfg.Shard, s.cfg.Self, why)
}

func (s *Shard) waitingFor() string {
	switch r := s.leader; {
	case r != nil && s.cfg.StandInAfter == 0 && !s.anyHealthy(s.cfg.Self.Site().Other()):
		return fmt.Sprintf("waiting for %v, because stand_in_after is never", s.cfg.Self.Site().Other())
	case s.lapsed():
		return "waiting for a majority to renew its lease"
	case r != nil && r.draft == nil:
		return "waiting for its grant to be released"
	case r != nil && s.whyRefusing() != "":
		return "refusing bets, because " + s.whyRefusing()
	case r != nil:
		return ""
	case s.exhausted:
		return fmt.Sprintf("the disk of %v is full", s.cfg.Self)
	case s.following.owner == 0:
		return s.waitingForVotes()
	case s.trust != lease.Vouched:
		return fmt.Sprintf("catching up after a restart, at entry %d of %d", s.log.synced, s.vouchedBy)
	case !s.following.serving:
		return fmt.Sprintf("waiting for %v to take over", s.following.owner)
	}
	return ""
}

func (s *Shard) anyHealthy(site topology.Site) bool {
	return !s.members.Everyone(func(n topology.NodeID) bool { return n.Site() != site || !s.healthy(n) })
}

// waitingForVotes names the voters that stand between the shard and an election.
func (s *Shard) waitingForVotes() string {
	// A follower hears only its owner. The others are not silent until they have been asked.
	asked := s.now.Mono.Since(s.hadOwnerAt) >= s.silence
	var silent, stalled, full, restarted, amnesiac []string
	for _, n := range s.members.All() {
		p, st := s.peer(n), s.standing()
		if p != s.self {
			st = p.standing
		}
		switch {
		case !s.members.IsVoter(n):
		case p != s.self && !s.answering(p):
			if asked {
				silent = append(silent, n.String())
			}
		case st.Stalled && p.full:
			full = append(full, n.String())
		case st.Stalled:
			stalled = append(stalled, n.String())
		case st.Amnesiac():
			amnesiac = append(amnesiac, n.String())
		case st.Trust != lease.Vouched:
			restarted = append(restarted, n.String())
		}
	}
	for _, n := range s.rank {
		if asked && n != s.cfg.Self && !s.members.IsVoter(n) && !s.answering(s.peer(n)) {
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
	switch {
	case s.stranded():
		why += "; no remaining replica has the entries before the witness's, so only recover --accept-loss can go on"
	case asked && len(amnesiac) > 0 && len(silent)+len(stalled) == 0 && !s.members.Majority(s.vouched) && !s.everyoneCouldElect():
		why += "; nobody is left to vouch for those, and the cluster may have moved on to other nodes: start any that are down, or else run homeward recover --without " +
			strings.Join(amnesiac, ",")
	}
	return why
}
