package survey

import (
	"fmt"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// RequireRoom is for a command that has every node which answers write. One that takes no entries would stop in the midst of that.
func (s *Survey) RequireRoom() error {
	full := s.where(func(n *Node) bool { return slices.ContainsFunc(n.status.GetReplicas(), (*pb.Replica).GetExhausted) })
	if len(full) > 0 {
		return fmt.Errorf("there is no room on the disk of %v: make some, and run this again", full)
	}
	return nil
}

// exhaustedVoters returns those of a shard's voters that take no entries. Such a voter still votes, but only in an election
// by everyone or a recovery, and it stands only in the former, to pass its log on.
func (s *Survey) exhaustedVoters(shard string) nodes {
	replicas := s.replicas(shard)
	newest := bestInformed(replicas)
	return s.where(func(n *Node) bool {
		return slices.ContainsFunc(replicas, func(r replica) bool { return r.node == n && r.Exhausted && newest.countsAsVoter(r) })
	})
}

// mayElectUnaided reports whether a shard has a safe majority that takes entries.
func (s *Survey) mayElectUnaided(shard Shard) bool {
	e := s.electorate(shard.Name)
	exhausted := s.exhaustedVoters(shard.Name)
	e.able = e.able.where(func(n *Node) bool { return !slices.Contains(exhausted, n) })
	e.rejoining = e.running.where(func(n *Node) bool {
		return slices.Contains(slices.Concat(e.voters...), n.Name) && !n.Foreign && !slices.Contains(exhausted, n)
	})
	return e.canElect(nobody)
}

// inWantOfRoom names the exhausted voters that stand between some shards and an owner.
func (s *Survey) inWantOfRoom(waiting []Shard) (names []string) {
	for _, shard := range waiting {
		if s.mayElectUnaided(shard) {
			continue
		}
		exhausted := s.exhaustedVoters(shard.Name)
		roomWouldDo := s.electorate(shard.Name).canElect(nobody)
		// Until such a voter has room, the nodes speak only of its disk, and ask for no recovery.
		hidesALoss := slices.ContainsFunc(exhausted, hasLostData)
		if roomWouldDo || hidesALoss || s.needsRoom(shard) {
			names = append(names, exhausted.names()...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// needsRoom reports whether an exhausted voter would keep even a recovery from electing an owner. Either the
// voters that take entries are no majority, or it has entries that they all lack, and so votes for none of them.
func (s *Survey) needsRoom(shard Shard) bool {
	replicas := s.replicas(shard.Name)
	newest := bestInformed(replicas)
	exhausted := s.exhaustedVoters(shard.Name)
	if len(exhausted) == 0 || s.mayElectUnaided(shard) || !newest.mostVoters(s.answers) {
		return false
	}
	// A recovery does not wait for the vote of one that has lost its data, which then takes entries only after a commit.
	takesEntries := func(name string) bool {
		return s.answers(name) && !s.Node(name).LostData && !slices.Contains(exhausted, s.Node(name))
	}
	couldWin := func(candidate replica) bool {
		refuses := func(r replica) bool { return newest.countsAsVoter(r) && !candidate.covers(r) }
		return newest.countsAsVoter(candidate) && !candidate.Exhausted && !slices.ContainsFunc(replicas, refuses)
	}
	return !newest.mostVoters(takesEntries) || !slices.ContainsFunc(replicas, couldWin)
}

// covers is Raft's test of a vote.
func (r replica) covers(other replica) bool {
	return r.LastEpoch > other.LastEpoch || r.LastEpoch == other.LastEpoch && r.Last >= other.Last
}
