package driver

import (
	"errors"
	"math"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

const (
	upgradeCheckEvery = 250 * time.Millisecond
	// upgradeSettle is how long every member must have spoken a version before it is put in
	// force. A release that falls over at once on the last node can then still be taken back.
	upgradeSettle = 3 * time.Second
)

// finishUpgrades puts a newer protocol in force once every member speaks it. Any node may: if
// several try at once, the registry takes the first.
func (d *Driver) finishUpgrades() {
	var agreed protocol.Version
	var since time.Time
	for d.inForce() < protocol.Newest && d.stopping.Err() == nil {
		pause.For(d.stopping, upgradeCheckEvery)
		r, current := d.Registry()
		common := spokenByAll(r, d.speaks)
		if common != agreed || !current {
			agreed = common
			since = time.Now()
		}
		if agreed <= r.InForce() || time.Since(since) < upgradeSettle {
			continue
		}
		switch err := d.Amend(d.stopping, registry.Change{Kind: registry.ProtocolRaised, By: d.Self.String(), Protocol: agreed}); {
		case err == nil:
			d.Log.Info("every node speaks a newer protocol, so it is now in force", "version", agreed)
		case !errors.Is(err, registry.ErrRefused) && d.stopping.Err() == nil:
			d.Log.Warn("cannot yet put a newer protocol in force; still trying", "version", agreed, "error", err)
		}
		since = time.Now()
	}
}

// spokenByAll returns the newest version that every member speaks. A member that is silent
// speaks none: it may come back with any release.
func spokenByAll(r *registry.Registry, speaks func(topology.NodeID) protocol.Version) protocol.Version {
	common := protocol.Version(math.MaxUint8)
	for _, id := range r.NodesIn(registry.Active, registry.Draining) {
		common = min(common, speaks(id))
	}
	return min(common, protocol.Newest)
}

func (d *Driver) speaks(id topology.NodeID) protocol.Version {
	if id == d.Self {
		return protocol.Newest
	}
	return d.mesh.Speaks(id)
}

func (d *Driver) inForce() protocol.Version { return d.host.Registry().InForce() }
