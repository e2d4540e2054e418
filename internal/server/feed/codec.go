package feed

import (
	"encoding/binary"
	"math"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// appendWants encodes what one node asks of another.
func appendWants(b []byte, wants []Want) []byte {
	b = wire.Uint(b, len(wants))
	for _, w := range wants {
		b = wire.Uint(wire.Word(b, uint64(w.Generation)), w.Shard)
		b = wire.Bool(wire.Bool(appendPlace(b, w.After), w.Proven), w.End)
	}
	return b
}

// readWants decodes what appendWants wrote.
func readWants(r *wire.Reader) []Want {
	wants := make([]Want, r.Count())
	for i := range wants {
		wants[i] = Want{
			Generation: topology.Generation(r.Word()), Shard: topology.ShardID(r.UintUpTo(math.MaxUint16)),
			After: readPlace(r), Proven: r.Bool(), End: r.Bool(),
		}
	}
	return wants
}

// appendExcerpts encodes the answers.
func appendExcerpts(b []byte, excerpts []Excerpt) []byte {
	b = wire.Uint(b, len(excerpts))
	for _, x := range excerpts {
		b = wire.Bytes(appendPoint(b, x.Horizon), x.Problem)
		b = wire.Uint(wire.Bool(b, x.Lost), len(x.Entries))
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
		x := Excerpt{Horizon: readPoint(r), Problem: r.String(), Lost: r.Bool()}
		x.Entries = make([]shard.Entry, r.Count())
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

// appendPlace writes the hash only of a place that has one. Cursors are kept for ever, so this may not change.
func appendPlace(b []byte, p Place) []byte {
	b = wire.Uint(wire.Uint(b, p.Index), p.Epoch)
	if p.Index == 0 || p.unchained() {
		return b
	}
	return wire.Word(wire.Word(b, binary.LittleEndian.Uint64(p.Hash[:8])), binary.LittleEndian.Uint64(p.Hash[8:]))
}

func readPlace(r *wire.Reader) Place {
	p := readUnchainedPlace(r)
	if p.Index > 0 && !p.unchained() {
		binary.LittleEndian.PutUint64(p.Hash[:8], r.Word())
		binary.LittleEndian.PutUint64(p.Hash[8:], r.Word())
	}
	return p
}

func readUnchainedPlace(r *wire.Reader) Place {
	return Place{Index: r.Uint(), Epoch: topology.Epoch(r.Uint())}
}
