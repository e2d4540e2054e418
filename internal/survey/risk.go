package survey

import (
	"fmt"
	"slices"
	"strings"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Risk is a stopped shard whose newest records may have been held only by lost nodes.
type Risk struct {
	Shard   string
	Lost    []string // The voters that are dead or have lost their data.
	Voters  int
	Kept    uint64 // The longest log that a voter in a region that has its data holds, or can get from the witness.
	Missing uint64 // Entries beyond that which are known to have been committed.
	// Damaged lists the nodes that have damaged entries, if no other that remains can have copies of them.
	Damaged []string
}

func (r Risk) String() string {
	s := fmt.Sprintf("%s: %d of its %d voters are lost (%s), and the remaining log ends at entry %d", r.Shard, len(r.Lost), r.Voters, strings.Join(r.Lost, ", "), r.Kept)
	if len(r.Lost) == 0 {
		s = fmt.Sprintf("%s: the voters' log ends at entry %d", r.Shard, r.Kept)
	}
	if r.Missing > 0 {
		s += fmt.Sprintf("; at least the next %d were committed, and no sound voter has them", r.Missing)
	} else {
		s += "; any that followed may be gone"
	}
	if len(r.Damaged) > 0 {
		s += fmt.Sprintf("; entries are damaged on %s, and their last sound copies may be on the lost nodes", strings.Join(r.Damaged, ", "))
	}
	return s
}

// risk works out whether a shard may lose records. A record is acknowledged only once a majority has it, so
// none is lost if the voters that still have their data are one too. The nodes apply that rule for themselves.
func (s *Survey) risk(shard string) (risk Risk, found bool) {
	replicas := s.replicas(shard)
	newest := bestInformed(replicas)
	intact := func(name string) bool {
		return slices.ContainsFunc(replicas, func(r replica) bool { return r.node.Name == name && !r.LostData })
	}
	risk = Risk{Shard: shard, Damaged: s.unhealable(shard)}
	// No election takes the log of a voter that has lost its data, however much is left of it.
	risk.Kept, risk.Missing = shortfall(replicas, func(r replica) bool { return newest.countsAsVoter(r) && !r.LostData })
	for _, voters := range [][]string{newest.GetVoters(), newest.GetOutgoingVoters()} {
		if lost := slices.DeleteFunc(slices.Clone(voters), intact); len(voters) > 0 && len(lost) >= len(risk.Lost) {
			risk.Lost, risk.Voters = lost, len(voters)
		}
	}
	_, asked := s.asking(shard, pb.Cure_CURE_SALVAGE)
	return risk, !newest.mostVoters(intact) || risk.Missing > 0 || len(risk.Damaged) > 0 || asked
}

// shortfall returns how far a log could reach that some replicas supply, and how many later entries any replica knows
// to be committed. A witness's tail counts only if a region has all that it has trimmed.
func shortfall(replicas []replica, supplies func(replica) bool) (kept, missing uint64) {
	// A log from before a committed grant may be longer than what was committed, but only with a deposed owner's tail.
	var committed, committedEpoch, keptEpoch, inRegions uint64
	for _, r := range replicas {
		committed = max(committed, r.Committed, r.Base, r.Floor.GetLast())
		committedEpoch = max(committedEpoch, r.Grant.GetEpoch(), r.Floor.GetEpoch())
		if supplies(r) && r.hasLedger() {
			inRegions = max(inRegions, r.Last)
		}
	}
	for _, r := range replicas {
		if supplies(r) && r.Base <= inRegions {
			kept, keptEpoch = max(kept, r.Last), max(keptEpoch, r.LastEpoch, r.Grant.GetEpoch())
		}
	}
	if committedEpoch > keptEpoch {
		missing = 1
	}
	return kept, max(missing, committed-min(committed, kept))
}

// asking returns a replica which has found that its shard needs an operator's cure. Only they can tell: a survey cannot see which
// disks are merely old, or that an owner is already vouching for them. One that does not hear all who answer knows too little.
func (s *Survey) asking(shard string, cure pb.Cure) (replica, bool) {
	for _, r := range s.replicas(shard) {
		unheard := s.where(func(n *Node) bool {
			return n.Answered() && n != r.node && r.node.peer(n.Name) != nil && !r.node.hears(n.Name)
		})
		if r.Cure == cure && len(unheard) == 0 {
			return r, true
		}
	}
	return replica{}, false
}

// shortened returns the stopped shards that lack committed entries although every node answers.
func (s *Survey) shortened() []Shard {
	if slices.ContainsFunc(s.Nodes, func(n Node) bool { return !n.Answered() }) {
		return nil
	}
	return slices.DeleteFunc(s.Waiting(), func(shard Shard) bool {
		replicas := s.replicas(shard.Name)
		_, missing := shortfall(replicas, bestInformed(replicas).countsAsVoter)
		// A survey is one glimpse, and the replicas have watched for longer. But they would wait for ever for a voter that has been removed.
		_, asked := s.asking(shard.Name, pb.Cure_CURE_SALVAGE)
		return missing == 0 || !asked && len(s.formerVoters([]Shard{shard})) == 0
	})
}

func (r replica) countsAsVoter(other replica) bool {
	return slices.Contains(r.GetVoters(), other.node.Name) || slices.Contains(r.GetOutgoingVoters(), other.node.Name)
}

// bestInformed returns the replica that knows best who votes, or the zero replica.
func bestInformed(replicas []replica) (best replica) {
	for _, r := range replicas {
		if best.Replica == nil || r.Committed > best.Committed {
			best = r
		}
	}
	return best
}

// unhealable names the nodes that keep some of a shard's log and have damaged entries, unless the others that answer hold
// all that those have committed. A status does not say which entries are damaged, nor of which shard.
func (s *Survey) unhealable(shard string) (damaged []string) {
	var needed, held uint64 // The others need entries from the first, up to needed.
	var seats []replica
	var newestGrant uint64
	for _, r := range s.replicas(shard) {
		newestGrant = max(newestGrant, r.GetGrant().GetEpoch())
	}
	for _, r := range s.replicas(shard) {
		switch rotten := r.node.status.GetDisk().GetDamagedEntries() > 0; {
		case rotten && r.hasLedger():
			damaged = append(damaged, r.node.Name)
			needed = max(needed, r.Committed)
		case rotten && r.Last > r.Base: // A witness that has stood in may not know that its entries are committed.
			damaged = append(damaged, r.node.Name)
			needed = max(needed, r.Last)
		case rotten || r.LostData:
		case r.hasLedger():
			held = max(held, r.holdsUpTo(newestGrant))
		default:
			seats = append(seats, r)
		}
	}
	if held >= needed || slices.ContainsFunc(seats, func(r replica) bool { return r.Base <= held && r.holdsUpTo(newestGrant) >= needed }) {
		return nil
	}
	return damaged
}

// holdsUpTo returns how much of the replica's log is the same as others'. If it lacks the
// newest grant, what it has not committed may be a deposed owner's, at the same indexes.
func (r replica) holdsUpTo(newestGrant uint64) uint64 {
	if r.GetGrant().GetEpoch() < newestGrant {
		return r.Committed
	}
	return r.Last
}
