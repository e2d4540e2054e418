package ledger

import (
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// stamps holds the newest stamp that has been seen of each shard.
type stamps map[topology.ShardID]schema.Stamp

func (ss stamps) raise(s schema.Stamp) {
	if ss[s.Shard].Before(s) {
		ss[s.Shard] = s
	}
}

func appendStamps(b []byte, ss stamps) []byte {
	b = wire.Uint(b, len(ss))
	for _, shard := range slices.Sorted(maps.Keys(ss)) {
		b = schema.AppendStamp(b, ss[shard])
	}
	return b
}

func readStamps(r *wire.Reader) stamps {
	ss := stamps{}
	for range r.Count() {
		ss.raise(schema.ReadStamp(r))
	}
	return ss
}
