package survey

import (
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// This file has what recover, mend and a rolling restart ask about the copies of a shard's history.

// FurthestLog returns the highest index and the highest epoch at which any node's log of a shard ends.
func (s *Survey) FurthestLog(shard string) (index, epoch uint64) {
	for _, r := range s.replicas(shard) {
		index, epoch = max(index, r.Last), max(epoch, r.LastEpoch)
	}
	return index, epoch
}

// MissesVolumes reports whether any node has evicted one that it has not seen in its store. It may yet get that from the other region.
func (s *Survey) MissesVolumes() bool {
	return slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.missesVolumes() })
}

func (n *Node) missesVolumes() bool {
	return slices.ContainsFunc(n.status.GetArchive().GetShards(), func(held *pb.ArchivedShard) bool { return held.FirstLost > 0 })
}

// VolumesAreGone reports whether some are in no store, although the stores answer.
func (s *Survey) VolumesAreGone() bool {
	for _, shard := range s.Shards {
		for _, held := range s.holdings(shard) {
			if held.FirstLost > 0 && (held.ListedAgo == nil || held.ListedAgo.AsDuration() >= listingIsOld) {
				return false
			}
		}
	}
	return s.ShardsWithLostVolumes() > 0
}

// OnlyLacksLostVolumes reports whether some volumes are in no store, and every disk is verified but for those. No wait would then add a copy.
func (s *Survey) OnlyLacksLostVolumes() bool {
	mayImprove := func(n Node) bool {
		return n.Verifying != nil && !(n.status.GetDisk().GetLastingHoles() && n.missesVolumes())
	}
	return s.VolumesAreGone() && !slices.ContainsFunc(s.Nodes, mayImprove)
}

// HasEveryVoter is Shard.Redundant, but for the verifying of disks.
func (s *Survey) HasEveryVoter(shard Shard) bool {
	replicas := s.replicas(shard.Name)
	i := slices.IndexFunc(replicas, func(r replica) bool { return r.node.Name == shard.Owner && r.Role == pb.Role_ROLE_OWNING })
	if i < 0 || shard.Waiting != "" || shard.StandIn || s.mayHaveAnOldDisk(shard.Name) {
		return false
	}
	owner := replicas[i]
	isAway := func(f *pb.Follower) bool {
		return !f.Healthy || !slices.ContainsFunc(replicas, func(r replica) bool { return r.node.Name == f.Node })
	}
	disagrees := func(r replica) bool { return owner.countsAsVoter(r) && (!r.isCurrent() || r.LostData) }
	return !slices.ContainsFunc(owner.Followers, isAway) && !slices.ContainsFunc(replicas, disagrees)
}
