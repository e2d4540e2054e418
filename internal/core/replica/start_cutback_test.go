package replica

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Only a write of its state clears the disk's mark, which would keep it out of the new generation's first election.
func TestACutBackReplicaSavesItsLossWhenASalvageStopsIt(t *testing.T) {
	self := topology.Node(topology.Witness, 1)
	cfg := Config{Peers: new(peers.View), Self: self, Lease: time.Second, Founders: []topology.NodeID{north, south, self}}
	for _, cutBack := range []bool{false, true} {
		s, err := newJoined(cfg, shardlog.Stored{CutBack: cutBack}, nil, nil, Time{}, new(Effects))
		if err != nil {
			t.Fatal(err)
		}
		if s.Abdicate(Time{}); s.saver.stateChanged != cutBack {
			t.Errorf("cut back: %v, and about to save its state: %v", cutBack, s.saver.stateChanged)
		}
	}
}
