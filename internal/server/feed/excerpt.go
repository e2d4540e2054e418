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
}

// Excerpt answers a Want.
type Excerpt struct {
	Entries []shard.Entry // They follow on from Want.After.
	Horizon shard.Point   // How far the replica could have gone.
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
		return Excerpt{Horizon: horizon}
	case mayReach(horizon, after):
		return Excerpt{Problem: fmt.Sprintf("its replica is at entry %d, and the cursor at %d", horizon.Index, after.Index)}
	case after.Index >= horizon.Index:
		return Excerpt{Lost: true}
	}
	entries, held, err := readAfter(log, after, horizon.Index, maxBytes)
	if err != nil {
		return Excerpt{Problem: err.Error()}
	}
	return Excerpt{Entries: entries, Horizon: horizon, Lost: !held}
}

// mayReach reports whether a replica is merely behind a point, or is itself on a
// history that was given up. Either way it cannot judge. Epochs never fall along a
// log, so one that is already in a later epoch will never reach the point.
func mayReach(horizon, p shard.Point) bool {
	return horizon.Epoch < p.Epoch || horizon.Epoch == p.Epoch && horizon.Index < p.Index
}

// readAfter returns entries only if the log holds the point that they are to follow.
func readAfter(log shard.Log, after shard.Point, last uint64, maxBytes int) (entries []shard.Entry, held bool, err error) {
	if after.Index > 0 {
		if at, err := log.Entries(after.Index, after.Index+1, 0); err != nil || at[0].Point != after {
			return nil, false, err
		}
	}
	entries, err = log.Entries(after.Index+1, last+1, maxBytes)
	return entries, true, err
}
