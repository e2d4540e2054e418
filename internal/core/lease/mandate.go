package lease

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// Trust says how far a replica's disk may be believed in its present boot. A
// node cannot tell by itself that its disk is old, so every boot starts Suspect.
type Trust uint8

// The steps from a restart to voting again.
const (
	// Suspect may have forgotten a vote or an acknowledgement. It gives neither.
	Suspect Trust = iota
	// Rejoining has been told of an entry that vouches for its boot, so nothing that it forgot
	// can matter. It follows an owner, but does not vote: its log may still be so short that it
	// would accept a candidate that lacks committed entries.
	Rejoining
	// Vouched has synced the entry that vouches for its boot, and votes.
	Vouched
)

// Voter is what counts about a replica when votes are tallied.
type Voter struct {
	Node   topology.NodeID
	Trust  Trust
	Memory Memory
}

// Memory says whether a replica is known to have lost data since it was last vouched for, or given a floor.
type Memory uint8

// The kinds of memory, best first.
const (
	Intact Memory = iota // As far as it can tell.
	// Old has been told by a peer that its disk was rolled back, in this boot or an earlier one.
	// It may still vote in a unanimous election, as it would have if nobody had noticed.
	Old
	// Lost was found empty or damaged, or has retired.
	Lost
)

// Amnesiac reports whether the replica is known to lack data that it once had.
func (v Voter) Amnesiac() bool { return v.Memory != Intact }

// Mandate says on what grounds a set of votes elects a candidate.
type Mandate uint8

// The mandates, from none to the ordinary one.
const (
	NoMandate Mandate = iota
	// Recovery is what an operator permits: see Permission.
	Recovery
	// Unanimous needs every voter's vote. None has to be vouched for, so it works after all have
	// restarted, but none may have lost its data. Rolled-back disks are assumed to lie in one
	// site at most, so every past majority still includes a good disk.
	Unanimous
	// Majority needs a majority of voters that are vouched for.
	Majority
)

// Permission is an operator's statement, by homeward recover, that some nodes are lost for
// good, and that the others are still the cluster's members. The zero value permits nothing.
type Permission struct {
	Without []topology.NodeID
}

// Given reports whether there is a permission at all.
func (p Permission) Given() bool { return len(p.Without) > 0 }

// GivesUp reports whether an election need not wait for a node.
func (p Permission) GivesUp(n topology.NodeID) bool { return slices.Contains(p.Without, n) }

// Electorate is a shard's voters, and any permission to do without some of them.
type Electorate struct {
	Members quorum.Members
	Permission
}

// Tally returns the best mandate that votes give to candidate.
func (e Electorate) Tally(candidate topology.NodeID, votes []Voter) Mandate {
	votedAnd := func(ok func(Voter) bool) func(topology.NodeID) bool {
		return func(n topology.NodeID) bool {
			return slices.ContainsFunc(votes, func(v Voter) bool { return v.Node == n && ok(v) })
		}
	}
	voted := votedAnd(func(Voter) bool { return true })
	vouched := votedAnd(func(v Voter) bool { return v.Trust == Vouched })
	intact := votedAnd(func(v Voter) bool { return !v.Amnesiac() })
	// A replica that has lost its data cannot be part of a unanimous election. It may have been
	// the only one of these voters to know that all were replaced long ago. If it counted, three
	// former voters (one wiped, one that missed the change, and one rolled back) could elect an
	// owner beside the real one, and start a second ledger.
	notLost := votedAnd(func(v Voter) bool { return v.Memory != Lost })
	var old topology.Sites
	for _, v := range votes {
		if v.Memory == Old && e.Members.IsVoter(v.Node) {
			old = old.With(v.Node.Site())
		}
	}

	accountedFor := func(n topology.NodeID) bool { return voted(n) || e.GivesUp(n) }

	switch m := e.Members; {
	case !voted(candidate) || !m.IsVoter(candidate):
		return NoMandate
	case vouched(candidate) && m.Majority(vouched):
		return Majority
	case m.Everyone(notLost) && old.Len() <= 1:
		return Unanimous
	case e.Given() && m.Everyone(accountedFor) && intact(candidate) && m.Majority(intact):
		return Recovery
	}
	return NoMandate
}

func (m Mandate) String() string {
	return [...]string{NoMandate: "no mandate", Recovery: "recovery", Unanimous: "unanimous", Majority: "majority"}[m]
}
