package driver

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/peers"
)

func TestTheFeedIsRelayedOnlyOnceTheProtocolAllowsIt(t *testing.T) {
	south, witness := topology.Node(topology.South, 1), topology.Node(topology.Witness, 1)
	status := &node.Status{Peers: []node.Peer{{Node: south, Facts: peers.Facts{Via: witness}}}}
	for inForce, want := range map[protocol.Version]topology.NodeID{protocol.RelayedFeed - 1: 0, protocol.RelayedFeed: witness} {
		if got := feedRelay(status, inForce, south); got != want {
			t.Errorf("in version %d the relay is %v", inForce, got)
		}
	}
}
