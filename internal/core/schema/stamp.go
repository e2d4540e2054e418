package schema

import (
	"math"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
)

// Stamp is a place in a shard's log, by which records in other shards refer to it. It counts money records, so
// each has its own. It has the epoch too, because a salvage or a restore may give up the end of a log, and the
// same counts are then used again. So a later stamp does not prove that the record at an earlier one survived.
type Stamp struct {
	Shard  topology.ShardID
	Epoch  topology.Epoch
	Serial uint64 // How many money records the log has up to here.
}

// Before reports whether s is earlier than a stamp of the same shard.
func (s Stamp) Before(other Stamp) bool {
	return s.Epoch < other.Epoch || s.Epoch == other.Epoch && s.Serial < other.Serial
}

// AppendStamp appends s.
func AppendStamp(b []byte, s Stamp) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, s.Shard), s.Epoch), s.Serial)
}

// ReadStamp reads what AppendStamp wrote.
func ReadStamp(r *wire.Reader) Stamp {
	return Stamp{Shard: ReadShard(r), Epoch: topology.Epoch(r.Uint()), Serial: r.Uint()}
}

func ReadShard(r *wire.Reader) topology.ShardID { return topology.ShardID(r.UintUpTo(math.MaxUint16)) }
