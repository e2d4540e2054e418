package sim

import (
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shard"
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
func (m *membership) after(e shard.Entry) *membership {
	if len(e.Data) == 0 || e.Data[0] != membersEntry {
		return m
	}
	next := &membership{index: e.Index, before: m}
	r := wire.NewReader(e.Data[1:])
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

// commitView is how much a replica has shown, in this boot, that it knows to be committed.
type commitView struct {
	acked   shard.Point // Its furthest acknowledgement, and the epoch in which it gave it.
	renewal shard.Point // The commit index and the epoch of the last renewal to reach it.
	round   uint64      // That renewal's.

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
			t.acked = shard.Point{Index: body.Index, Epoch: m.Epoch}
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

	if m := ref.membershipAt(r.synced.point(index)); m.index > ref.members.index {
		ref.members = m
		for _, other := range ref.replicas {
			if !m.has(other.id) {
				other.loss = lostForGood // It will retire, unless it runs on.
			}
		}
	}
}

// knowsItsVouch reports whether the replica has synced the entry that vouches for this boot,
// and has learnt that it is committed.
func (r *replica) knowsItsVouch() bool {
	return r.rejoinedBy != 0 && r.commits.committed >= r.rejoinedBy
}

// lossOnDisk returns what a boot from the disk as it is now would lack.
func (r *replica) lossOnDisk() dataLoss {
	if r.commits.vouched && r.referee.members.has(r.id) && slices.Equal(r.synced.state, r.written.state) {
		return noLoss
	}
	return r.loss
}

func (ref *referee) membershipAt(p shard.Point) *membership {
	if p.Index == 0 {
		return &membership{voters: [][]topology.NodeID{ref.founders}}
	}
	return ref.entries[p].members
}

// electorates lists the sets of voters in each of which a replica might need votes: those that
// its disk has as committed, and any that come later in its log.
func (r *replica) electorates() (sets [][]topology.NodeID) {
	state := wire.NewReader(r.synced.state)
	_, _, _ = state.Uint(), state.Uint(), state.Uint() // Its version, epoch and vote.
	committed := state.Uint()
	for m := r.referee.membershipAt(r.synced.end()); ; m = m.before {
		sets = append(sets, m.voters...)
		if m.index <= committed {
			return sets
		}
	}
}

// wouldVoteFor reports whether a running replica's log is no further on than a candidate's.
func (r *replica) wouldVoteFor(candidate *replica) bool {
	own, theirs := r.synced.end(), candidate.synced.end()
	return r.up() && (own.Epoch < theirs.Epoch || own.Epoch == theirs.Epoch && own.Index <= theirs.Index)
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
		case !votes || r.loss == noLoss || r.knowsItsVouch():
		case r.loss == rolledBack:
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

// checkLossNeeded requires that --accept-loss gives up no entry which a remaining voter could
// have passed on, and none that the command said would remain.
func (ref *referee) checkLossNeeded(heir *replica) {
	if heir.synced.last() < ref.kept {
		ref.fail("recover keeps what it says", "%v recovers with its log at %d, and recover said %d", heir, heir.synced.last(), ref.kept)
	}
	ref.kept = 0
	for _, s := range ref.shown {
		for _, r := range ref.replicas {
			remains := r.up() && !r.givenUp && ref.members.has(r.id) && r.id.Site().IsRegion()
			if remains && r.synced.holds(s.Point) && !heir.synced.holds(s.Point) {
				ref.fail("nothing acknowledged is lost", "%v recovers without entry %v, which %v has", heir, s.Point, r.id)
			}
		}
	}
}
