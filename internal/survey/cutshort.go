package survey

import (
	"cmp"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// A recovery that was cut short leaves a log with the latest epoch of all. That log wins the next recovery which accepts
// loss, whoever has returned since, and whether or not they are among its voters. So the plan counts on no more than it has.

// cutShortWinner returns the replica with the latest log, if that ends in a
// recovery which is not known to have taken effect, and another has entries that it lacks.
func cutShortWinner(replicas []replica) (replica, bool) {
	if len(replicas) == 0 {
		return replica{}, false
	}
	winner := slices.MaxFunc(replicas, func(a, b replica) int {
		return cmp.Or(cmp.Compare(a.LastEpoch, b.LastEpoch), cmp.Compare(a.Last, b.Last))
	})
	began, latest := winner.settled(), topology.Epoch(winner.LastEpoch)
	if winner.BeforeRecoveryEpoch == 0 || bestInformed(replicas).era() >= latest.Era() {
		return winner, false
	}
	return winner, slices.ContainsFunc(replicas, func(r replica) bool {
		theirs := r.settled()
		if topology.Epoch(r.LastEpoch).Era() == latest.Era() {
			return false
		}
		if !topology.LossBetween(began.epoch, latest) { // What such a recovery left out, and nobody has committed, was never acknowledged.
			theirs = logEnd{epoch: topology.Epoch(r.GetGrant().GetEpoch()), index: min(r.Committed, theirs.index)}
		}
		return !began.covers(theirs)
	})
}

type logEnd struct {
	epoch topology.Epoch
	index uint64
}

// covers is Raft's test of a vote.
func (e logEnd) covers(other logEnd) bool {
	return cmp.Or(cmp.Compare(e.epoch, other.epoch), cmp.Compare(e.index, other.index)) >= 0
}

// settled returns where the replica's log ends, but for a recovery that it does not know to have taken effect.
func (r replica) settled() logEnd {
	if r.BeforeRecoveryEpoch != 0 {
		return logEnd{epoch: topology.Epoch(r.BeforeRecoveryEpoch), index: r.BeforeRecovery}
	}
	return logEnd{epoch: topology.Epoch(cmp.Or(r.LastEpoch, r.GetGrant().GetEpoch())), index: r.Last}
}

// onlyCopyOn names a shard of which a node has entries that no other node could supply, if there is one. To empty a node empties every shard.
func (s *Survey) onlyCopyOn(node string) string {
	for _, shard := range s.Shards {
		replicas := s.replicas(shard.Name)
		i := slices.IndexFunc(replicas, func(r replica) bool { return r.node.Name == node })
		if i < 0 || shard.Waiting == "" && shard.Owner != node {
			continue
		}
		own := replicas[i].settled()
		others := slices.Delete(replicas, i, i+1)
		supplies := func(r replica) bool {
			reachesBase := func(full replica) bool {
				return inRegion(full.node) && (r.Base == 0 || full.era() == r.era() && full.holdsUpTo(r.GetGrant().GetEpoch()) >= r.Base)
			}
			descends := own.epoch.Era().Plain() || own.epoch.Era() == r.settled().epoch.Era() // A higher era may be another ledger's.
			return descends && r.settled().covers(own) && (inRegion(r.node) || slices.ContainsFunc(others, reachesBase))
		}
		if own.index > 0 && !slices.ContainsFunc(others, supplies) {
			return shard.Name
		}
	}
	return ""
}
