package feed

import (
	"math"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// appendWants encodes what one node asks of another.
func appendWants(b []byte, wants []Want) []byte {
	b = wire.Uint(b, len(wants))
	for _, w := range wants {
		b = wire.Bool(appendPoint(wire.Uint(b, w.Shard), w.After), w.End)
	}
	return b
}

// readWants decodes what appendWants wrote.
func readWants(r *wire.Reader) []Want {
	wants := make([]Want, r.Count())
	for i := range wants {
		wants[i] = Want{Shard: topology.ShardID(r.UintUpTo(math.MaxUint16)), After: readPoint(r), End: r.Bool()}
	}
	return wants
}

// appendExcerpts encodes the answers.
func appendExcerpts(b []byte, excerpts []Excerpt) []byte {
	b = wire.Uint(b, len(excerpts))
	for _, x := range excerpts {
		b = wire.Uint(wire.Bool(wire.Bytes(appendPoint(b, x.Horizon), x.Problem), x.Lost), len(x.Entries))
		for _, e := range x.Entries {
			b = wire.Bytes(appendPoint(b, e.Point), e.Data)
		}
	}
	return b
}

// readExcerpts decodes what appendExcerpts wrote. The result points into r's buffer.
func readExcerpts(r *wire.Reader) []Excerpt {
	excerpts := make([]Excerpt, r.Count())
	for i := range excerpts {
		x := Excerpt{Horizon: readPoint(r), Problem: r.String(), Lost: r.Bool(), Entries: make([]shard.Entry, r.Count())}
		for j := range x.Entries {
			x.Entries[j] = shard.Entry{Point: readPoint(r), Data: r.Bytes()}
		}
		excerpts[i] = x
	}
	return excerpts
}

func appendPoint(b []byte, p shard.Point) []byte { return wire.Uint(wire.Uint(b, p.Index), p.Epoch) }

func readPoint(r *wire.Reader) shard.Point {
	return shard.Point{Index: r.Uint(), Epoch: topology.Epoch(r.Uint())}
}
