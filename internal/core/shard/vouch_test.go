package shard

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// If it passed for whole, it and a wiped region could elect an owner that lacks
// acknowledged bets.
func TestACutBackReplicaIsAmnesiacUntilVouchedFor(t *testing.T) {
	self := topology.Node(topology.Witness, 1)
	cfg := Config{Self: self, Lease: time.Second, Founders: []topology.NodeID{topology.Node(topology.North, 1), topology.Node(topology.South, 1), self}}
	boot := func(stored Stored) *Shard {
		s, err := New(cfg, stored, nil, nil, Time{}, new(Effects))
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	whole := boot(Stored{})
	if whole.trust.voter().Amnesiac() {
		t.Fatal("a founder is amnesiac")
	}
	for _, state := range [][]byte{nil, new(whole.state()).encode()} {
		cut := boot(Stored{State: state, CutBack: true})
		if !cut.trust.voter().Amnesiac() || !boot(Stored{State: new(cut.state()).encode()}).trust.voter().Amnesiac() {
			t.Errorf("with state %x, it passes for whole, now or after a restart", state)
		}
	}
}
