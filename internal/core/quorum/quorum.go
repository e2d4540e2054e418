// Package quorum counts a shard's voters.
//
// No site holds a majority of them, so every majority spans two sites, and any
// two majorities share a voter. Everything that Homeward promises rests on
// those two facts.
package quorum

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
)

// Members are the nodes that keep a shard. The slices are never changed in place.
type Members struct {
	Voters []topology.NodeID
	// Outgoing are the voters from before a swap that is under way (Raft's joint consensus).
	// Until it ends, a majority means a majority of these and also a majority of Voters.
	Outgoing []topology.NodeID
	// Learners get the log, but do not vote or count towards a majority.
	Learners []topology.NodeID
}

// Joint reports whether a swap is under way.
func (m Members) Joint() bool { return len(m.Outgoing) > 0 }

// IsVoter reports whether n votes, on either side of a swap.
func (m Members) IsVoter(n topology.NodeID) bool {
	return slices.Contains(m.Voters, n) || slices.Contains(m.Outgoing, n)
}

// Has reports whether n is a voter or a learner.
func (m Members) Has(n topology.NodeID) bool { return m.IsVoter(n) || slices.Contains(m.Learners, n) }

// All lists every member once, in order.
func (m Members) All() []topology.NodeID {
	all := slices.Concat(m.Voters, m.Outgoing, m.Learners)
	slices.Sort(all)
	return slices.Compact(all)
}

// Majority reports whether the voters that say yes are a majority.
func (m Members) Majority(yes func(topology.NodeID) bool) bool {
	return Agreed(m, func(n topology.NodeID) int {
		if yes(n) {
			return 1
		}
		return 0
	}) == 1
}

// Everyone reports whether every voter says yes.
func (m Members) Everyone(yes func(topology.NodeID) bool) bool {
	no := func(n topology.NodeID) bool { return !yes(n) }
	return !slices.ContainsFunc(m.Voters, no) && !slices.ContainsFunc(m.Outgoing, no)
}

// Agreed returns the highest value that a majority has reached. If five voters have synced up
// to 9, 9, 7, 4 and 2, that is 7.
func Agreed[T cmp.Ordered](m Members, reached func(topology.NodeID) T) T {
	agreed := agreedBy(m.Voters, reached)
	if m.Joint() {
		agreed = min(agreed, agreedBy(m.Outgoing, reached))
	}
	return agreed
}

func agreedBy[T cmp.Ordered](voters []topology.NodeID, reached func(topology.NodeID) T) T {
	values := make([]T, 0, 8) // Stays on the stack for any real shard.
	for _, n := range voters {
		values = append(values, reached(n))
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// Append encodes m.
func (m Members) Append(b []byte) []byte {
	return AppendNodes(AppendNodes(AppendNodes(b, m.Voters), m.Outgoing), m.Learners)
}

// Read decodes what Members.Append wrote.
func Read(r *wire.Reader) Members {
	return Members{Voters: ReadNodes(r), Outgoing: ReadNodes(r), Learners: ReadNodes(r)}
}

// AppendNodes encodes a list of nodes.
func AppendNodes(b []byte, nodes []topology.NodeID) []byte {
	b = wire.Uint(b, len(nodes))
	for _, n := range nodes {
		b = wire.Uint(b, n)
	}
	return b
}

// ReadNodes decodes what AppendNodes wrote.
func ReadNodes(r *wire.Reader) []topology.NodeID {
	var nodes []topology.NodeID
	for range r.Count() {
		nodes = append(nodes, ReadNode(r))
	}
	return nodes
}

// ReadNode decodes one node's id.
func ReadNode(r *wire.Reader) topology.NodeID { return topology.NodeID(r.UintUpTo(math.MaxUint16)) }
