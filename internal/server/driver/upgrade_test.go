package driver

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

func TestEveryMemberHasASayInTheProtocol(t *testing.T) {
	north, south := topology.Node(topology.North, 1), topology.Node(topology.South, 1)
	speaks := map[topology.NodeID]protocol.Version{north: protocol.Newest + 1} // South is silent.
	for state, want := range map[registry.NodeState]protocol.Version{registry.Active: 0, registry.Draining: 0, registry.Removed: protocol.Newest} {
		r := &registry.Registry{Nodes: []registry.Node{{ID: north}, {ID: south, State: state}}}
		if got := spokenByAll(r, func(id topology.NodeID) protocol.Version { return speaks[id] }); got != want {
			t.Errorf("with South %q, got %d, want %d", state, got, want)
		}
	}
}
