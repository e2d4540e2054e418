package ledger

import (
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// flows holds a shard's Flows with each shard that it has had a transfer with.
//
//	flows = count (shard flow flow flow flow)*
//	flow  = count sum hash
type flows = byShard[schema.Flows]

func appendFlows(b []byte, fs flows) []byte {
	b = wire.Uint(b, len(fs.shards))
	for i, shard := range fs.shards {
		b = fs.items[i].Append(wire.Uint(b, shard))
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
