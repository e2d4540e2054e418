package lease

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// The voter that has parted and the empty one may have been the majority of a later recovery.
func TestAnEmptyDiskDoesNotOutvoteALogThatHasParted(t *testing.T) {
	votes := []Voter{{Node: 1}, {Node: 2, Parted: true}, {Node: 3, Memory: Lost}}
	for acceptLoss, want := range map[bool]Mandate{false: NoMandate, true: Recovery} {
		e := Electorate{
			Members:    quorum.Members{Voters: []topology.NodeID{1, 2, 3}},
			Permission: Permission{Without: []topology.NodeID{3}, AcceptLoss: acceptLoss},
		}
		if got := e.Tally(1, votes); got != want {
			t.Errorf("accepting loss %v, the votes give %v", acceptLoss, got)
		}
	}
}
