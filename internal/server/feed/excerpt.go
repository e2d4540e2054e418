package feed

import (
	"errors"
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Want asks a replica what comes after a place in its shard's log.
type Want struct {
	Generation topology.Generation // Only a node of this one may answer.
	Shard      topology.ShardID
	After      Place
	// Proven says that this generation has been found to hold After. A replica with nothing new then reads nothing.
	Proven bool
	// End asks the owner instead, and only for a horizon that covers every record
	// which was acknowledged before now.
	End bool
	// Placed goes with End, and asks for the horizon's place too, which costs a read.
	Placed bool
	// Books goes with Placed.
	Books WantBooks
}

// Excerpt answers a Want.
type Excerpt struct {
	Entries []shardlog.Entry // They follow on from Want.After.
	Horizon shardlog.Point   // How far the replica could have gone.
	Place   Place            // That of the last records up to the horizon, for a Want that is Placed.
	Books   []byte           // A homeward.v1.ShardBooks as at Place, if it was wanted.
	// Problem says why there is no answer just now. Another replica may have one.
	Problem string
	// Lost means that the shard has released another entry at the index of Want.After.
	Lost bool
	// Redundant goes with an End, and is the owner's shard.Status.Redundant.
	Redundant bool

	archived bool // The Problem is shard.ErrArchived.
}

func unread(err error) Excerpt {
	return Excerpt{Problem: err.Error(), archived: errors.Is(err, shardlog.ErrArchived)}
}

// Read answers a Want from a replica's disk, with about maxBytes of entries at most.
func Read(replica *shard.Status, log shardlog.Log, w Want, maxBytes int) Excerpt {
	horizon, after := replica.Horizon, w.After.Index
	nothingNew := after == horizon.Index
	switch {
	case horizon.Index == 0:
		return Excerpt{Problem: "its replica has just started"}
	case after > horizon.Index:
		return Excerpt{Problem: fmt.Sprintf("its replica is at entry %d, and the cursor at %d", horizon.Index, after)}
	case nothingNew && replica.Role < shard.Following:
		return Excerpt{Problem: "its replica hears no owner, and so may be missing records"}
	case nothingNew && w.Proven:
		return Excerpt{Horizon: horizon}
	}
	if after > 0 {
		at, err := log.Entries(after, after+1, 0)
		if err != nil {
			return unread(err)
		}
		if PlaceOf(at[0]) != w.After {
			return Excerpt{Lost: true}
		}
	}
	if nothingNew {
		return Excerpt{Horizon: horizon}
	}
	entries, err := log.Entries(after+1, horizon.Index+1, maxBytes)
	if err != nil {
		return unread(err)
	}
	return Excerpt{Entries: entries, Horizon: horizon}
}
