package quorum

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

func TestAgreed(t *testing.T) {
	reached := func(n topology.NodeID) int { return 10 * int(n) }
	for _, c := range []struct {
		name    string
		members Members
		want    int
	}{
		{"three of five", Members{Voters: []topology.NodeID{1, 2, 3, 4, 5}}, 30},
		{"three of four", Members{Voters: []topology.NodeID{1, 2, 3, 4}}, 20},
		{"both of two", Members{Voters: []topology.NodeID{1, 2}}, 10},
		{"learners do not count", Members{Voters: []topology.NodeID{1, 2, 3}, Learners: []topology.NodeID{8, 9}}, 20},
		{"a swap needs both sides", Members{Voters: []topology.NodeID{2, 3, 9}, Outgoing: []topology.NodeID{1, 2, 3}}, 20},
	} {
		if got := Agreed(c.members, reached); got != c.want {
			t.Errorf("%s: got %d, want %d", c.name, got, c.want)
		}
	}
}
