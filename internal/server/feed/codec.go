package feed

import (
	"math"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// withFingerprint is a flag beside Want.End and Excerpt.Lost. A node before protocol 10 reads those as booleans, and refuses it.
const withFingerprint = 1 << 1

func appendFlags(b []byte, first, fingerprint bool) []byte {
	b = wire.Bool(b, first)
	if fingerprint {
		b[len(b)-1] |= withFingerprint
	}
	return b
}

func readFlags(r *wire.Reader) (first, fingerprint bool) {
	flags := r.UintUpTo(withFingerprint | 1)
	if flags >= withFingerprint && protocol.Newest < protocol.CursorFingerprints {
		r.Fail()
	}
	return flags&1 != 0, flags&withFingerprint != 0
}

// appendWants encodes what one node asks of another.
func appendWants(b []byte, wants []Want) []byte {
	b = wire.Uint(b, len(wants))
	for _, w := range wants {
		b = appendFlags(appendPoint(wire.Uint(b, w.Shard), w.After), w.End, w.Fingerprint)
	}
	return b
}

// readWants decodes what appendWants wrote.
func readWants(r *wire.Reader) []Want {
	wants := make([]Want, r.Count())
	for i := range wants {
		wants[i] = Want{Shard: topology.ShardID(r.UintUpTo(math.MaxUint16)), After: readPoint(r)}
		wants[i].End, wants[i].Fingerprint = readFlags(r)
	}
	return wants
}

// appendExcerpts encodes the answers.
func appendExcerpts(b []byte, excerpts []Excerpt) []byte {
	b = wire.Uint(b, len(excerpts))
	for _, x := range excerpts {
		b = wire.Bytes(appendPoint(b, x.Horizon), x.Problem)
		b = appendFlags(b, x.Lost, x.Fingerprint.known())
		if x.Fingerprint.known() {
			b = appendFingerprint(b, x.Fingerprint)
		}
		b = wire.Uint(b, len(x.Entries))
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
		x := Excerpt{Horizon: readPoint(r), Problem: r.String()}
		var fingerprinted bool
		if x.Lost, fingerprinted = readFlags(r); fingerprinted {
			x.Fingerprint = readFingerprint(r)
		}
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

func appendFingerprint(b []byte, s Fingerprint) []byte {
	return wire.Word(b, uint64(s.Entry)<<32|uint64(s.Landmark))
}

func readFingerprint(r *wire.Reader) Fingerprint {
	word := r.Word()
	return Fingerprint{Entry: uint32(word >> 32), Landmark: uint32(word)}
}
