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
	// Recovery is Unanimous but for nodes that an operator has given up on.
	Recovery
	// Unanimous needs every voter, and nobody's word for any of them. Old disks
	// lie in one site at most, so the good ones among them are a majority.
	Unanimous
	// Majority needs a majority of voters that are vouched for.
	Majority
)

// Electorate is who must vote.
type Electorate struct {
	Members quorum.Members
	// Without are the nodes that an operator has given up on. Usually none.
	Without []topology.NodeID
}

// Tally returns the best mandate that votes give to candidate.
func (e Electorate) Tally(candidate topology.NodeID, votes []Voter) Mandate {
	votedAnd := func(ok func(Voter) bool) func(topology.NodeID) bool {
		return func(n topology.NodeID) bool {
			return slices.ContainsFunc(votes, func(v Voter) bool { return v.Node == n && ok(v) })
		}
	}
	orGivenUp := func(ok func(topology.NodeID) bool) func(topology.NodeID) bool {
		return func(n topology.NodeID) bool { return ok(n) || slices.Contains(e.Without, n) }
	}
	voted := votedAnd(func(Voter) bool { return true })
	vouched := votedAnd(func(v Voter) bool { return v.Trust == Vouched })
	// If the replicas known to have lost data are a majority, they may have
	// been the only ones to hold a record. In particular, empty disks never
	// start a new ledger.
	intact := votedAnd(func(v Voter) bool { return !v.Amnesiac })

	switch m := e.Members; {
	case !voted(candidate) || !m.IsVoter(candidate):
		return NoMandate
	case vouched(candidate) && m.Majority(vouched):
		return Majority
	case m.Everyone(voted) && m.Majority(intact):
		return Unanimous
	case m.Everyone(orGivenUp(voted)) && m.Majority(orGivenUp(intact)) && m.Majority(voted):
		return Recovery
	}
	return NoMandate
}

func (m Mandate) String() string {
	return [...]string{NoMandate: "no mandate", Recovery: "recovery", Unanimous: "unanimous", Majority: "majority"}[m]
}
