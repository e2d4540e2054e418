package driver

import (
	"testing"
	"time"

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

func TestTheProtocolInUseIsRecordedAtOnceAndANewerOneOnceItHasSettled(t *testing.T) {
	const old, next = protocol.Oldest - 1, protocol.Oldest + 1
	for name, c := range map[string]struct {
		recorded, agreed protocol.Version
		agreedFor        time.Duration
		want             protocol.Version // Zero if there is nothing to record.
	}{
		"after a stop, with a member down": {old, 0, 0, protocol.Oldest},
		"after a stop, not yet settled":    {old, next, 0, protocol.Oldest},
		"after a stop, settled":            {old, next, upgradeSettle, next},
		"a member is down":                 {protocol.Oldest, 0, upgradeSettle, 0},
		"not yet settled":                  {protocol.Oldest, next, 0, 0},
		"settled":                          {protocol.Oldest, next, upgradeSettle, next},
	} {
		r := &registry.Registry{Protocol: c.recorded}
		due, isNew := versionDue(r, c.agreed, c.agreedFor)
		if isNew != (c.want != 0) || isNew && due != c.want {
			t.Errorf("%s: got %d and %v, want %d", name, due, isNew, c.want)
		}
	}
}
