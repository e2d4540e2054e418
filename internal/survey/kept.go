package survey

import (
	"cmp"
	"slices"
)

// Log is a range of the entries that one replica holds.
type Log struct {
	Node        Node
	Shard       string
	First, Last uint64
}

// KeptLogs returns the parts of the stopped shards' logs that a recovery without some nodes is sure to keep, whoever wins it.
func (s *Survey) KeptLogs(without []string) (logs []Log) {
	for _, shard := range s.Waiting() {
		intact, candidates := electable(s.replicas(shard.Name), without)
		if len(candidates) == 0 {
			continue
		}
		for _, r := range intact {
			last := r.Last
			for _, winner := range candidates {
				last = min(last, r.sharedWith(winner))
			}
			if last > r.Base {
				logs = append(logs, Log{*r.node, shard.Name, r.Base + 1, last})
			}
		}
	}
	return logs
}

// electable returns the voters that have their data, and those of them that could win a recovery. The winner needs the votes
// of a majority of such voters, and of each that is not given up. None votes for a log that is behind its own.
func electable(replicas []replica, without []string) (intact, candidates []replica) {
	newest := bestInformed(replicas)
	intact = slices.DeleteFunc(slices.Clone(replicas), func(r replica) bool { return r.LostData || !newest.countsAsVoter(r) })
	for _, c := range intact {
		votes := func(name string) bool {
			return slices.ContainsFunc(intact, func(r replica) bool { return r.node.Name == name && !r.isAheadOf(c) })
		}
		vetoes := func(r replica) bool { return r.isAheadOf(c) && !slices.Contains(without, r.node.Name) }
		if newest.mostVoters(votes) && !slices.ContainsFunc(intact, vetoes) {
			candidates = append(candidates, c)
		}
	}
	return intact, candidates
}

func (r replica) isAheadOf(other replica) bool {
	return cmp.Or(cmp.Compare(r.LastEpoch, other.LastEpoch), cmp.Compare(r.Last, other.Last)) > 0
}

// sharedWith returns how far two logs are known to be the same. If they end in different epochs, what is not committed may be a deposed owner's.
func (r replica) sharedWith(other replica) uint64 {
	if r.LastEpoch != other.LastEpoch {
		return min(r.Committed, other.Last)
	}
	return min(r.Last, other.Last)
}
