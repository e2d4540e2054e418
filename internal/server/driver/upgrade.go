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

// finishUpgrades records the protocol in the registry, until that is the newest. Any node may: if
// several try at once, the registry takes the first.
func (d *Driver) finishUpgrades() {
	var agreed protocol.Version
	var since time.Time
	for d.host.Registry().Protocol < protocol.Newest && d.stopping.Err() == nil {
		pause.For(d.stopping, upgradeCheckEvery)
		r, current := d.Registry()
		common := spokenByAll(r, d.speaks)
		if common != agreed || !current {
			agreed = common
			since = time.Now()
		}
		due, isNew := versionDue(r, agreed, time.Since(since))
		if !current || !isNew {
			continue
		}
		switch err := d.Amend(d.stopping, registry.Change{Kind: registry.ProtocolRaised, By: d.Self.String(), Protocol: due}); {
		case err == nil:
			d.Log.Info("a newer protocol is now in force", "version", due)
		case !errors.Is(err, registry.ErrRefused) && d.stopping.Err() == nil:
			d.Log.Warn("cannot yet put a newer protocol in force; still trying", "version", due, "error", err)
			pause.For(d.stopping, upgradeSettle)
		}
	}
}

// versionDue returns the version that the registry should record, and whether it has yet to.
//
// After an upgrade with a stop, nodes write this build's oldest version from their first moment. That is recorded
// at once, without waiting for a member that is down, since the record is what tells an older build to leave a disk alone.
func versionDue(r *registry.Registry, agreed protocol.Version, agreedFor time.Duration) (due protocol.Version, isNew bool) {
	due = r.InForce()
	if agreedFor >= upgradeSettle {
		due = max(due, agreed)
	}
	return due, due > r.Protocol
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
