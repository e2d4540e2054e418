package driver

import (
	"errors"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// askForSafeguards keeps the registry told of those in the node's file, and the log told if they are not the ledger's.
func (d *Driver) askForSafeguards(file registry.Safeguards) {
	var warnedOf registry.Safeguards
	for d.Self.Site().IsRegion() && pause.For(d.stopping, upgradeCheckEvery) == nil {
		r, current := d.Registry()
		if !current {
			continue
		}
		change, due := r.SafeguardsDue(d.Self, file)
		if inForce, asked := r.SafeguardsFor(file), r.AskedBy(file); !due && asked != inForce && warnedOf != inForce {
			warnedOf = inForce
			d.Log.Warn("this node goes by the ledger's safeguards, until the file of every node in both regions asks for the same others", "ledger", inForce, "file", asked)
		}
		if !due {
			continue
		}
		if err := d.Amend(d.stopping, change); err != nil && !errors.Is(err, registry.ErrRefused) {
			pause.For(d.stopping, upgradeSettle)
		}
	}
}
