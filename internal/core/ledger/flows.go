package ledger

import (
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// flows holds a shard's Flows with each shard that it has had a transfer with.
//
//	flows = count (shard flow flow flow flow)*
//	flow  = count sum hash
type flows map[topology.ShardID]*schema.Flows

func (fs flows) with(shard topology.ShardID) *schema.Flows {
	f := fs[shard]
	if f == nil {
		f = new(schema.Flows)
		fs[shard] = f
	}
	return f
}

func appendFlows(b []byte, fs flows) []byte {
	b = wire.Uint(b, len(fs))
	for _, shard := range slices.Sorted(maps.Keys(fs)) {
		b = fs[shard].Append(wire.Uint(b, shard))
	}
	return b
}

func readFlows(r *wire.Reader) flows {
	fs := flows{}
	for range r.Count() {
		fs.with(schema.ReadShard(r)).Read(r)
	}
	return fs
}
