package sim

import (
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// This file works out whether a shard could elect an owner by itself, as docs/promises.md
// says it can, so that a shard cannot excuse a stall by asking for an operator. It goes by the
// logs on the disks, the faults that were dealt and the messages that passed. It never asks
// a replica whether it is vouched for, or has lost data.

// membership is one change of members in a log, and leads back to those before it.
type membership struct {
	index  uint64
	voters [][]topology.NodeID // During a swap there are two sets, and each needs a majority.
	before *membership
}

// after returns the membership of a log that goes on with an entry.
func (m *membership) after(e shardlog.Entry) *membership {
	if kindOfEntry(e.Data) != membersEntry {
		return m
	}
	next := &membership{index: e.Index, before: m}
	r := wire.NewReader(e.Data[entryHeader:])
	for range 2 { // The incoming voters, and the outgoing.
		var set []topology.NodeID
		for range r.Uint() {
			set = append(set, topology.NodeID(r.Uint()))
		}
		if set != nil {
			next.voters = append(next.voters, set)
		}
	}
	return next
}

func (m *membership) has(id topology.NodeID) bool {
	return slices.Contains(slices.Concat(m.voters...), id)
}

// dataLoss is the worst that has befallen a replica's data since it was last vouched for.
type dataLoss int

const (
	noLoss      dataLoss = iota
	rolledBack           // It still counts in an election by everyone, in one site.
	lostForGood          // Wiped, damaged, new, or no longer a voter.
)

// replacementSigns counts what makes an old disk look just like a machine that was replaced: its node has since
// started on a disk of another lineage, or has had a boot refused. Such a disk may not count in an election by everyone.
type replacementSigns struct {
	count   int
	wholeAt int                  // The count when the disk that was last put back still lacked nothing.
	disk    topology.Incarnation // At the last start.
	// refusedIn is the last boot to have been refused, until a later one has caught up. The disk bears that sign meanwhile, and so does any copy of it.
	refusedIn topology.Boot
}

// sawRefusal is for a boot that has been told of a later one. It makes no difference how that boot ends.
func (s *replacementSigns) sawRefusal(boot topology.Boot) {
	s.count++
	s.refusedIn = boot
}

func (s *replacementSigns) sawDisk(disk topology.Incarnation) {
	if !disk.SameLineage(s.disk) {
		s.count++
	}
	s.disk = disk
}

func (s *replacementSigns) looksReplaced() bool { return s.wholeAt < s.count }

// commitView is how much a replica has shown, in this boot, that it knows to be committed.
type commitView struct {
	acked   shardlog.Point // Its furthest acknowledgement, and the epoch in which it gave it.
	renewal shardlog.Point // The commit index and the epoch of the last renewal to reach it.
	round   uint64         // That renewal's.

	committed uint64
	counted   uint64 // The round that last showed it.
	// vouched is set one renewal after committed has reached the entry that vouches for it.
	// By then it has had a turn in which to write that down.
	vouched bool
}

// followCommits is shown each message that a replica sends.
func (ref *referee) followCommits(r *replica, m *shard.Message) {
	t := &r.commits
	switch body := m.Body.(type) {
	case *shard.Ack:
		if !body.Rejected && (m.Epoch > t.acked.Epoch || body.Index > t.acked.Index) {
			t.acked = shardlog.Point{Index: body.Index, Epoch: m.Epoch}
		}
	case *shard.Report:
		if body.Accepted.Round == t.round && m.Epoch == t.renewal.Epoch && m.Epoch == t.acked.Epoch {
			ref.noteCommitted(r, min(t.renewal.Index, t.acked.Index), t.round)
		}
	case *shard.Renewal:
		ref.noteCommitted(r, min(body.Cursors.Committed, r.synced.last()), body.Round)
	}
}

func (ref *referee) noteCommitted(r *replica, index, round uint64) {
	t := &r.commits
	if round != t.counted {
		t.vouched = r.knowsItsVouch()
	}
	t.counted = round
	t.committed = max(t.committed, index)
	if signs := &r.signs; signs.refusedIn != 0 && signs.refusedIn != r.boot() && !slices.ContainsFunc(r.machine.replicas, (*replica).awaitsVouch) {
		signs.refusedIn = 0
	}

	if m := ref.membershipAt(r.synced.point(index)); m.index > ref.members.index {
		ref.members = m
		for _, other := range ref.replicas {
			if !m.has(other.id) {
				other.loss, other.floor = lostForGood, shardlog.Point{} // It will retire, unless it runs on.
			}
		}
	}
}

// knowsItsVouch reports whether the replica has synced the entry that vouches for this boot,
// and has learnt that it is committed.
func (r *replica) knowsItsVouch() bool {
	return r.rejoinedBy != 0 && r.commits.committed >= r.rejoinedBy
}

func (r *replica) awaitsVouch() bool { return r.referee.members.has(r.id) && !r.commits.vouched }

// lossOnDisk returns what a boot from the disk as it is now would lack.
func (r *replica) lossOnDisk() dataLoss {
	madeWhole := r.commits.vouched && slices.Equal(r.synced.state, r.written.state)
	// It may have heard of a floor as high before it was vouched for, so the state must also name the disk's incarnation.
	saved := readState(r.synced.state)
	hasFloor := r.floor.Index > 0 && !precedes(saved.floor, r.floor) && saved.incarnation == r.floorOn
	if r.referee.members.has(r.id) && (madeWhole || hasFloor) {
		return noLoss
	}
	return r.loss
}

func (ref *referee) membershipAt(p shardlog.Point) *membership {
	if p.Index == 0 {
		return &membership{voters: [][]topology.NodeID{ref.founders}}
	}
	return ref.entries[p].members
}

// electorates lists the sets of voters in each of which a replica might need votes: those that
// its disk has as committed, and any that come later in its log.
func (r *replica) electorates() (sets [][]topology.NodeID) {
	committed := readState(r.synced.state).committed
	for m := r.referee.membershipAt(r.synced.end()); ; m = m.before {
		sets = append(sets, m.voters...)
		if m.index <= committed {
			return sets
		}
	}
}

// wouldVoteFor reports whether a candidate's log reaches both the end of a running replica's and its floor.
func (r *replica) wouldVoteFor(candidate *replica) bool {
	theirs := candidate.synced.end()
	return r.up() && !precedes(theirs, r.synced.end()) && !precedes(theirs, readState(r.synced.state).floor)
}

// savedState is what the referee reads of a replica's state.
type savedState struct {
	epoch       topology.Epoch
	committed   uint64
	incarnation topology.Incarnation
	floor       shardlog.Point
}

func readState(stored []byte) (st savedState) {
	r := wire.NewReader(stored)
	_, st.epoch, _ = r.Uint(), topology.Epoch(r.Uint()), r.Uint() // Between its format and its vote.
	st.committed = r.Uint()
	_, _, _ = r.Uint(), quorum.Read(&r), r.Uint()      // How far both regions have come, and the members.
	_, _, _ = r.Uint(), r.Uint(), quorum.ReadNodes(&r) // The grant.
	st.incarnation = topology.Incarnation(r.Word())
	st.floor = shardlog.Point{Index: r.Uint(), Epoch: topology.Epoch(r.Uint())}
	return st
}

// couldWinMajority reports whether most voters have run on since they were vouched for, and
// would vote for the candidate.
func (ref *referee) couldWinMajority(candidate *replica) bool {
	for _, voters := range candidate.electorates() {
		votes := 0
		for _, r := range ref.replicas {
			if slices.Contains(voters, r.id) && r.knowsItsVouch() && r.wouldVoteFor(candidate) {
				votes++
			}
		}
		if 2*votes <= len(voters) || !slices.Contains(voters, candidate.id) {
			return false
		}
	}
	return candidate.knowsItsVouch()
}

// couldWinEveryone reports whether every voter has its data, but for old disks in one site,
// and no node has a longer log than the candidate.
func (ref *referee) couldWinEveryone(candidate *replica) bool {
	sets := candidate.electorates()
	var old topology.Sites
	for _, r := range ref.replicas {
		votes := slices.Contains(slices.Concat(sets...), r.id)
		switch {
		case !r.wouldVoteFor(candidate) && (votes || r.up()):
			return false
		case !votes || r.lossOnDisk() == noLoss || r.knowsItsVouch():
		case r.loss == rolledBack && !r.signs.looksReplaced():
			old = old.With(r.id.Site())
		default:
			return false
		}
	}
	return old.Len() <= 1 && !slices.ContainsFunc(sets, func(voters []topology.NodeID) bool { return !slices.Contains(voters, candidate.id) })
}

// wayOn says how the shard could elect an owner without an operator, or is empty if it cannot.
// It assumes that the nodes which run can all talk.
func (ref *referee) wayOn() string {
	for _, r := range ref.replicas {
		switch {
		case !r.up():
		case ref.couldWinMajority(r):
			return fmt.Sprintf("%v has a safe majority", r.id)
		case ref.couldWinEveryone(r):
			return fmt.Sprintf("%v could be elected by everyone", r.id)
		}
	}
	return ""
}

// checkOperatorNeeded is called when an operator is about to recover the shard, for some reason.
func (ref *referee) checkOperatorNeeded(reason string) {
	if way := ref.wayOn(); way != "" {
		ref.fail("an operator is needed only without a safe majority", "%s, and yet %s", way, reason)
	}
}
