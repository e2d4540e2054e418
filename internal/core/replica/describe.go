package replica

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// role returns what the replica can do for clients, and in which epoch.
func (o *outlook) role() (Role, topology.Epoch) {
	switch {
	case !o.trust.vouched():
		return Unvouched, o.raft.epoch
	case o.release.rebuilding():
		return Rebuilding, o.raft.epoch
	case !o.release.hasLedger():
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
		Horizon: o.release.horizon(), Amnesiac: o.trust.voter().Amnesiac(), Asked: o.now.Mono < o.election.askedUntil,
		LastEpoch: o.log.end().Epoch, Floor: shardlog.Point(o.standing().Floor),
	}
	st.Role, st.Epoch = o.role()
	st.Wait, st.Waiting = o.waitingFor()
	st.DiskHung = o.group.hung(o.saver)
	if t := o.leading(); t != nil {
		st.Owner, st.Lease, st.StandIn = o.cfg.Self, t.lease.Left(o.now.Mono), t.followers.witnessStandsIn()
		st.ClockDisputed = t.serving && !o.group.clockAgreedLately()
		upToDate := !st.StandIn || o.lateOnlyByDistance(t.followers)
		st.Redundant = t.serving && upToDate && o.group.members.Everyone(t.complete) && o.group.members.Everyone(o.group.knowsMembers)
		st.Lag = t.followers.takeoverLag()
		st.CatchUp = t.followers.catchUpTime(st.Lag)
		st.Takeover = t.lease.Newest().Length + o.cfg.electionTime() + st.CatchUp
		st.Replaceable = t.followers.replaceableBy((*progress).possibleHeir)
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
