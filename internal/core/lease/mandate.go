package lease

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// Trust says how far a replica's disk may be believed in its present boot. A
// node cannot tell by itself that its disk is old, so every boot starts Suspect.
type Trust uint8

// The steps from a restart back to full standing.
const (
	// Suspect may have forgotten a vote or an acknowledgement. It gives neither.
	Suspect Trust = iota
	// Admitted knows that the others have moved past anything it forgot. It
	// follows an owner, but its log may still be too short to judge a candidate.
	Admitted
	// Vouched has synced the entry that admitted it.
	Vouched
)

// Voter is what counts about a replica when votes are tallied.
type Voter struct {
	Node  topology.NodeID
	Trust Trust
	// Amnesiac is known to have lost data, and has not been vouched for since.
	Amnesiac bool
}

// Mandate says on what grounds a set of votes elects a candidate.
type Mandate uint8

// The mandates, from none to the ordinary one.
const (
	NoMandate Mandate = iota
	// Recovery is what an operator permits: see Permission.
	Recovery
	// Unanimous needs every voter, and nobody's word for any of them, but none may be
	// known to have lost data. Disks that are old without knowing it lie in one site
	// at most, so every past majority still includes a good one.
	Unanimous
	// Majority needs a majority of voters that are vouched for.
	Majority
)

// Permission is an operator's word that some nodes are lost, and that the others are
// still the cluster's. The zero value permits nothing.
type Permission struct {
	Without []topology.NodeID
	// AcceptLoss allows an election even if a majority of the voters is dead or has lost
	// its data, and so may have held the only copies of acknowledged records.
	AcceptLoss bool
}

// Given reports whether there is a permission at all.
func (p Permission) Given() bool { return len(p.Without) > 0 }

// GivesUp reports whether an election need not wait for a node.
func (p Permission) GivesUp(n topology.NodeID) bool { return slices.Contains(p.Without, n) }

// Electorate is who must vote.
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
	// A replica that has lost data may have been the only one present to know that
	// these voters were replaced long ago. If it counted, former voters on an empty
	// disk, a stale one and an old one could start a second ledger.
	intact := votedAnd(func(v Voter) bool { return !v.Amnesiac })

	switch m := e.Members; {
	case !voted(candidate) || !m.IsVoter(candidate):
		return NoMandate
	case vouched(candidate) && m.Majority(vouched):
		return Majority
	case m.Everyone(intact):
		return Unanimous
	case e.Given() && m.Everyone(func(n topology.NodeID) bool { return voted(n) || e.GivesUp(n) }) &&
		(m.Majority(intact) || e.AcceptLoss && m.Majority(voted)):
		return Recovery
	}
	return NoMandate
}

func (m Mandate) String() string {
	return [...]string{NoMandate: "no mandate", Recovery: "recovery", Unanimous: "unanimous", Majority: "majority"}[m]
}
