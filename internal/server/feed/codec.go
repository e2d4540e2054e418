package feed

import (
	"encoding/binary"
	"math"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// appendWants encodes what one node asks of another.
func appendWants(b []byte, wants []Want) []byte {
	b = wire.Uint(b, len(wants))
	for _, w := range wants {
		b = wire.Uint(wire.Word(b, uint64(w.Generation)), w.Shard)
		b = wire.Bool(wire.Bool(wire.Bool(appendPlace(b, w.After), w.Proven), w.End), w.Placed)
		b = wire.Bytes(wire.Uint(b, w.Books.MaxDebts), w.Books.DebtsAfter)
	}
	return b
}

// readWants decodes what appendWants wrote.
func readWants(r *wire.Reader) []Want {
	wants := make([]Want, r.Count())
	for i := range wants {
		wants[i] = Want{
			Generation: topology.Generation(r.Word()), Shard: readShard(r),
			After: readPlace(r), Proven: r.Bool(), End: r.Bool(), Placed: r.Bool(),
			Books: WantBooks{MaxDebts: int(r.UintUpTo(maxDebts)), DebtsAfter: r.String()},
		}
	}
	return wants
}

// appendExcerpts encodes the answers.
func appendExcerpts(b []byte, excerpts []Excerpt) []byte {
	b = wire.Uint(b, len(excerpts))
	for _, x := range excerpts {
		b = wire.Bytes(appendPlace(appendPoint(b, x.Horizon), x.Place), x.Problem)
		b = appendEntries(wire.Bool(b, x.Lost), x.Entries)
		b = wire.Bool(wire.Bytes(b, x.Books), x.Redundant)
	}
	return b
}

// readExcerpts decodes what appendExcerpts wrote. The result points into r's buffer.
func readExcerpts(r *wire.Reader) []Excerpt {
	excerpts := make([]Excerpt, r.Count())
	for i := range excerpts {
		excerpts[i] = Excerpt{Horizon: readPoint(r), Place: readPlace(r), Problem: r.String(), Lost: r.Bool(), Entries: readEntries(r)}
		if books := r.Bytes(); len(books) > 0 {
			excerpts[i].Books = books
		}
		excerpts[i].Redundant = r.Bool()
	}
	return excerpts
}

// appendShards encodes a watch.
func appendShards(b []byte, shards []topology.ShardID) []byte {
	b = wire.Uint(b, len(shards))
	for _, id := range shards {
		b = wire.Uint(b, id)
	}
	return b
}

func readShards(r *wire.Reader) []topology.ShardID {
	shards := make([]topology.ShardID, r.Count())
	for i := range shards {
		shards[i] = readShard(r)
	}
	return shards
}

func readShard(r *wire.Reader) topology.ShardID { return topology.ShardID(r.UintUpTo(math.MaxUint16)) }

func appendNews(b []byte, all []news) []byte {
	b = wire.Uint(b, len(all))
	for _, n := range all {
		b = appendEntries(appendPoint(wire.Uint(wire.Uint(b, n.shard), n.role), n.horizon), n.entries)
	}
	return b
}

func readNews(r *wire.Reader) []news {
	all := make([]news, r.Count())
	for i := range all {
		all[i] = news{shard: readShard(r), role: shard.Role(r.UintUpTo(uint64(shard.Owning))), horizon: readPoint(r), entries: readEntries(r)}
	}
	return all
}

func appendEntries(b []byte, entries []shardlog.Entry) []byte {
	b = wire.Uint(b, len(entries))
	for _, e := range entries {
		b = wire.Bytes(appendPoint(b, e.Point), e.Data)
	}
	return b
}

func readEntries(r *wire.Reader) []shardlog.Entry {
	entries := make([]shardlog.Entry, r.Count())
	for i := range entries {
		entries[i] = shardlog.Entry{Point: readPoint(r), Data: r.Bytes()}
	}
	return entries
}

func appendPoint(b []byte, p shardlog.Point) []byte { return wire.Uint(wire.Uint(b, p.Index), p.Epoch) }

func readPoint(r *wire.Reader) shardlog.Point {
	return shardlog.Point{Index: r.Uint(), Epoch: topology.Epoch(r.Uint())}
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
