package ledger

import (
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// stamps holds the newest stamp that has been seen of each shard.
type stamps struct{ byShard[schema.Stamp] }

func (ss *stamps) raise(s schema.Stamp) {
	if ss.of(s.Shard).Before(s) {
		*ss.with(s.Shard) = s
	}
}

func appendStamps(b []byte, ss stamps) []byte {
	b = wire.Uint(b, len(ss.items))
	for _, s := range ss.items {
		b = schema.AppendStamp(b, s)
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
