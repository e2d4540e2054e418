package feed

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// Want asks a replica what comes after a point in its shard's log.
type Want struct {
	Shard topology.ShardID
	After shard.Point
	// End asks the owner instead, and only for a horizon that covers every record
	// which was acknowledged before now.
	End bool
	// Fingerprint asks for Excerpt.Fingerprint too.
	Fingerprint bool
}

// Excerpt answers a Want.
type Excerpt struct {
	Entries     []shard.Entry // They follow on from Want.After.
	Horizon     shard.Point   // How far the replica could have gone.
	Fingerprint Fingerprint   // Of Want.After, in the replica's log.
	// Problem says why there is no answer just now. Another replica may have one.
	Problem string
	// Lost means that the shard has gone on without the entry at Want.After.
	Lost bool
}

// Read answers a Want from a replica's disk, with about maxBytes of entries at most.
func Read(replica *shard.Status, log shard.Log, after shard.Point, maxBytes int) Excerpt {
	horizon := replica.Horizon
	switch {
	case horizon.Index == 0:
		return Excerpt{Problem: "its replica has just started"}
	case after == horizon && replica.Role < shard.Following:
		return Excerpt{Problem: "its replica hears no owner, and so may be missing records"}
	case after == horizon:
		return Excerpt{Horizon: horizon, Fingerprint: fingerprintAt(replica, after)}
	case mayReach(horizon, after):
		return Excerpt{Problem: fmt.Sprintf("its replica is at entry %d, and the cursor at %d", horizon.Index, after.Index)}
	case after.Index >= horizon.Index:
		return Excerpt{Lost: true}
	}
	x, err := readAfter(replica, log, after, maxBytes)
	if err != nil {
		return Excerpt{Problem: err.Error()}
	}
	return x
}

// mayReach reports whether a replica is merely behind a point, or is itself on a
// history that was given up. Either way it cannot judge. Epochs never fall along a
// log, so one that is already in a later epoch will never reach the point.
func mayReach(horizon, p shard.Point) bool {
	return horizon.Epoch < p.Epoch || horizon.Epoch == p.Epoch && horizon.Index < p.Index
}

// readAfter returns entries only if the log holds the point that they are to follow.
func readAfter(replica *shard.Status, log shard.Log, after shard.Point, maxBytes int) (x Excerpt, err error) {
	x = Excerpt{Horizon: replica.Horizon, Fingerprint: fingerprintAt(replica, after)}
	var last shard.Entry
	if after.Index > 0 {
		at, err := log.Entries(after.Index, after.Index+1, 0)
		if err != nil || at[0].Point != after {
			return Excerpt{Lost: true}, err
		}
		last = at[0]
	}
	x.Fingerprint.Entry = hashLastRecords(log, last)
	x.Entries, err = log.Entries(after.Index+1, x.Horizon.Index+1, maxBytes)
	return x, err
}
