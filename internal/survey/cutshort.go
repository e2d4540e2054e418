package survey

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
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
	if !winner.endsInRecovery() || bestInformed(replicas).era() >= topology.Epoch(winner.LastEpoch).Era() {
		return winner, false
	}
	return winner, slices.ContainsFunc(replicas, winner.gaveUpEntriesOf)
}

// gaveUpEntriesOf reports whether another replica is ahead of the log from which this one's recovery began.
func (r replica) gaveUpEntriesOf(other replica) bool {
	began, latest, theirs := r.settled(), topology.Epoch(r.LastEpoch), other.settled()
	if topology.Epoch(other.LastEpoch).Era() == latest.Era() {
		return false
	}
	if !topology.LossBetween(began.epoch, latest) { // What such a recovery left out, and nobody has committed, was never acknowledged.
		theirs = logEnd{epoch: topology.Epoch(other.GetGrant().GetEpoch()), index: min(other.Committed, theirs.index)}
	}
	return !began.covers(theirs) && !r.beganAgainAfter(theirs)
}

// endsInRecovery reports whether the log ends in a recovery that the replica does not know to have taken effect.
func (r replica) endsInRecovery() bool {
	return len(r.BeforeRecoveries) > 0 || r.BeforeRecoveryEpoch != 0 // An earlier build has no list.
}

// beganAgainAfter reports whether one of those recoveries went on from all of another log. That may have committed an earlier one of them.
func (r replica) beganAgainAfter(other logEnd) bool {
	return slices.ContainsFunc(r.BeforeRecoveries, func(before *pb.LogEnd) bool {
		end := logEnd{epoch: topology.Epoch(before.Epoch), index: before.Last}
		return end.epoch.Era() == other.epoch.Era() && end.covers(other) // A lower era may be another ledger's.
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
	if r.endsInRecovery() {
		return logEnd{epoch: topology.Epoch(r.BeforeRecoveryEpoch), index: r.BeforeRecovery}
	}
	return logEnd{epoch: topology.Epoch(cmp.Or(r.LastEpoch, r.GetGrant().GetEpoch())), index: r.Last}
}

// onlyCopyOn names a shard of which a node has entries that no other node could supply, if there is one. To empty a node empties every shard.
// A node with damaged entries is not counted on, and nor is one that another shard may have emptied for the same reason.
func (s *Survey) onlyCopyOn(node, forSakeOf string) string {
	winners := map[string]bool{}
	for _, shard := range s.Waiting() {
		if winner, ok := cutShortWinner(s.replicas(shard.Name)); ok {
			winners[winner.node.Name] = true
		}
	}
	unreliable := func(r replica) bool {
		return r.node.Name == node || winners[r.node.Name] || r.node.status.GetDisk().GetDamagedEntries() > 0
	}
	for _, shard := range s.Shards {
		replicas := s.replicas(shard.Name)
		i := slices.IndexFunc(replicas, func(r replica) bool { return r.node.Name == node })
		if i < 0 || shard.Waiting == "" && shard.Owner != node {
			continue
		}
		own := replicas[i]
		// The advice warns only of the bets that a recovery took in the shard for whose sake it is given.
		mayHaveTakenBets := shard.Name != forSakeOf && len(own.BeforeRecoveries) > 0 && !own.NoRecordSinceRecovery
		if mayHaveTakenBets || !own.suppliedBy(slices.DeleteFunc(replicas, unreliable)) {
			return shard.Name
		}
	}
	return ""
}

// givesWay returns the end of a node's log of a shard, if to set that aside would lose no record, and let a longer log win. The others
// must have all that it had before its recovery, on sound disks and in the same era. One that may have to give way too is not counted on.
func (s *Survey) givesWay(node, shard string) *pb.LogEnd {
	replicas := s.replicas(shard)
	i := slices.IndexFunc(replicas, func(r replica) bool { return r.node.Name == node })
	if i < 0 || s.Protocol < uint32(protocol.LoneLogs) || !replicas[i].NoRecordSinceRecovery {
		return nil
	}
	own, began := replicas[i], replicas[i].settled()
	others := slices.DeleteFunc(replicas, func(r replica) bool {
		anotherLedger := began.index > 0 && r.settled().epoch.Era() != began.epoch.Era()
		return r.endsInRecovery() || anotherLedger || r.node.status.GetDisk().GetDamagedEntries() > 0
	})
	if !own.suppliedBy(others) || !slices.ContainsFunc(others, own.gaveUpEntriesOf) {
		return nil
	}
	return &pb.LogEnd{Last: own.Last, Epoch: own.LastEpoch}
}

// checkSuppliersAreVerified refuses to have a log that was cut short give way, or its node emptied, while another disk in a region
// may yet be found to have rotted. That log may have the last sound copy of an entry.
func (s *Survey) checkSuppliersAreVerified(plan Recovery) error {
	for _, risk := range plan.Risks {
		if risk.givesWay == nil && !(risk.cutShort && risk.onlyCopy == "") {
			continue
		}
		for _, r := range s.replicas(risk.Shard) {
			if disk := r.node.status.GetDisk(); r.node.Name != risk.Winner && inRegion(r.node) && disk != nil && !disk.Verified && disk.DamagedEntries == 0 {
				return fmt.Errorf("%s is still checking its disk, and %s may have the last sound copy of an entry of %s: empty no node, and look again once that is done", r.node.Name, risk.Winner, risk.Shard)
			}
		}
	}
	return nil
}

// suppliedBy reports whether some other replicas could bring a voter in a region as far as this one.
func (r replica) suppliedBy(others []replica) bool {
	own := r.settled()
	return own.index == 0 || slices.ContainsFunc(others, func(other replica) bool {
		reachesBase := func(full replica) bool {
			return inRegion(full.node) && (other.Base == 0 || full.era() == other.era() && full.holdsUpTo(other.GetGrant().GetEpoch()) >= other.Base)
		}
		descends := own.epoch.Era().Plain() || own.epoch.Era() == other.settled().epoch.Era() // A higher era may be another ledger's.
		return descends && other.settled().covers(own) && (inRegion(other.node) || slices.ContainsFunc(others, reachesBase))
	})
}

// overruled names the nodes that have entries which a risk's Winner lacks. If it wins, each may set its whole disk aside.
func (s *Survey) overruled(risk Risk) (names []string) {
	replicas := s.replicas(risk.Shard)
	i := slices.IndexFunc(replicas, func(r replica) bool { return r.node.Name == risk.Winner })
	if i < 0 {
		return nil
	}
	_, note, _ := strings.Cut(replicas[i].Waiting, "does not know of: ")
	parted, _, _ := strings.Cut(note, ";")
	for _, r := range replicas {
		if slices.Contains(strings.Split(parted, ", "), r.node.Name) || risk.cutShort && replicas[i].gaveUpEntriesOf(r) {
			names = append(names, r.node.Name)
		}
	}
	return names
}

// withDisksSetAside adds to some risks what they put at risk in turn: the other shards of the nodes that they overrule.
// Those may be gone before another node has copied them, if it is of a release before protocol.LoneLogs.
func (s *Survey) withDisksSetAside(risks []Risk) []Risk {
	listed := len(risks)
	overruled := map[string][]string{} // The shards in which each node is.
	for _, risk := range risks {
		for _, name := range s.overruled(risk) {
			overruled[name] = append(overruled[name], risk.Shard)
		}
	}
	goes := func(r replica) bool { return overruled[r.node.Name] != nil }
	for _, shard := range s.Shards {
		replicas := s.replicas(shard.Name)
		rest := slices.DeleteFunc(slices.Clone(replicas), goes)
		if shard.Waiting == "" && slices.ContainsFunc(rest, func(r replica) bool { return inRegion(r.node) && !r.LostData }) {
			continue
		}
		var holders []string
		for _, r := range replicas {
			if goes(r) && !slices.Contains(overruled[r.node.Name], shard.Name) && !r.suppliedBy(rest) {
				holders = append(holders, r.node.Name)
			}
		}
		if len(holders) == 0 {
			continue
		}
		i := slices.IndexFunc(risks, func(r Risk) bool { return r.Shard == shard.Name })
		if i < 0 {
			risk, _ := s.risk(shard.Name)
			i, risks = len(risks), append(risks, risk)
		}
		newest := bestInformed(replicas)
		kept := keptByWitness(rest, newest)
		for _, r := range rest {
			if inRegion(r.node) && newest.countsAsVoter(r) && r.era() == newest.era() {
				kept = max(kept, min(r.settled().index, r.holdsUpTo(newest.GetGrant().GetEpoch())))
			}
		}
		risks[i].SetAside, risks[i].Kept = holders, min(risks[i].Kept, kept)
	}
	if len(risks) > listed { // Those may have winners of their own.
		return s.withDisksSetAside(risks)
	}
	return risks
}
