package volume

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// A file is a sequence of parts, with nothing between them:
//
//	file      = block+ key-page* directory+ footer trailer footer trailer
//	block     = some entries, compressed. See block.go
//	key-page  = sorted numbers, each less the one before it. See keys.go
//	directory = up to 128 refs, first those to blocks, and then in other directories those to key pages
//	footer    = the Summary; the widths of a key's hash and block; the refs to each kind of directory, after their length
//	ref       = last:8 offset:8 size:4 checksum:8
//	trailer   = footer-size:4 version:4 "HOMEWARD" checksum:8
//
// A ref's last is the last index or number in its part. The trailer's checksum covers the footer too. Checksums are
// XXH3. Sizes after a colon are in bytes, little-endian, and other numbers are varints.
//
// Without a footer no part can be found, so it is written twice. The first is the spare.
//
// The directories lie together at the end, so that one who reads over a network can fetch them all with the footer.
const (
	formatVersion = 2
	footerCopies  = 2
	magic         = "HOMEWARD"

	refBytes      = 8 + 8 + 4 + 8
	checksumBytes = 8
	trailerBytes  = 4 + 4 + len(magic) + checksumBytes

	refsPerDirectory = 128
	// maxBlockBytes is far more than any entry. It bounds what a forged file can make a reader allocate.
	maxBlockBytes = 64 << 20
)

// ErrCorrupt is wrapped by the error for bytes that are not what was written.
var ErrCorrupt = errors.New("the volume is corrupt")

// ErrAway is wrapped by the error of stores none of which shows that it lacks a volume: each fails, or lists no volume of the shard.
var ErrAway = errors.New("the stores may be away")

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
}

// Summary describes the entries of a file.
type Summary struct {
	Shard topology.ShardID
	// The file holds the entries after Prev, through End.
	Prev, End shardlog.Place
	// Whole means that it is a volume, and not a piece.
	Whole bool
	Bytes int64 // Of the entries' data.
	// Oldest and Newest are when its first and last batches were decided. They are zero if it has none.
	Oldest, Newest schema.Micros
}

// add takes the next entry, unless that would break the chain.
func (s *Summary) add(e shardlog.Entry) error {
	// An entry from before the chain follows anything, so only this keeps one from replacing a chained entry.
	leavesChain := !e.Chained() && s.End.Hash != shardlog.UnchainedHash(s.End.Point)
	if e.Index != s.End.Index+1 || e.Epoch < s.End.Epoch || leavesChain || !e.Follows(s.End.Hash) {
		return corrupt("the chain of shard %v is broken at or shortly before entry %d", s.Shard, s.End.Index+1)
	}
	s.End, s.Bytes = e.Place(), s.Bytes+int64(len(e.Data))
	if at := ledger.DecidedAt(e.Epoch, e.Batch()); at != 0 {
		if s.Newest = at; s.Oldest == 0 {
			s.Oldest = at
		}
	}
	return nil
}

// footer is all that is needed to find the other parts.
type footer struct {
	Summary
	widths           keyWidths // Zero if the file has no keys.
	blocks, keyPages refs      // To their directories.
}

// encode returns the footer and the trailer.
func (f *footer) encode() []byte {
	b := wire.Uint(wire.Uint(appendSummary(nil, &f.Summary), f.widths.hash), f.widths.block)
	b = wire.Bytes(wire.Bytes(b, f.blocks), f.keyPages)
	b = binary.LittleEndian.AppendUint32(b, uint32(len(b)))
	b = append(binary.LittleEndian.AppendUint32(b, formatVersion), magic...)
	return wire.Word(b, xxh3.Hash(b))
}

// withSpare returns all that follows a file's parts.
func (f *footer) withSpare() []byte { return bytes.Repeat(f.encode(), footerCopies) }

// decodeFooter is the inverse of encode. The result keeps b.
func decodeFooter(b []byte) (*footer, error) {
	covered, trailer := b[:len(b)-checksumBytes], b[len(b)-trailerBytes:]
	if xxh3.Hash(covered) != binary.LittleEndian.Uint64(b[len(covered):]) {
		return nil, corrupt("its footer fails its checksum")
	}
	version := binary.LittleEndian.Uint32(trailer[4:])
	if version != formatVersion {
		return nil, fmt.Errorf("the volume has format %d, and this homeward reads only format %d: run the version that wrote it", version, formatVersion)
	}
	r := wire.NewReader(b[:len(b)-trailerBytes])
	f := &footer{
		Summary: readSummary(&r),
		widths:  keyWidths{hash: int(r.UintUpTo(maxHashBits)), block: int(r.UintUpTo(maxBlockBits))},
		blocks:  r.Bytes(), keyPages: r.Bytes(),
	}
	if r.Close() != nil || f.End.Index <= f.Prev.Index || !f.blocks.endAt(f.End.Index) || len(f.keyPages)%refBytes != 0 {
		return nil, corrupt("its footer is malformed")
	}
	return f, nil
}

func appendSummary(b []byte, s *Summary) []byte {
	b = wire.Bool(appendPlace(appendPlace(wire.Uint(b, s.Shard), s.Prev), s.End), s.Whole)
	return wire.Uint(wire.Uint(wire.Uint(b, s.Bytes), s.Oldest), s.Newest)
}

func readSummary(r *wire.Reader) Summary {
	return Summary{
		Shard: topology.ShardID(r.UintUpTo(1<<16 - 1)), Prev: readPlace(r), End: readPlace(r), Whole: r.Bool(),
		Bytes: int64(r.Uint()), Oldest: schema.Micros(r.Uint()), Newest: schema.Micros(r.Uint()),
	}
}

func appendPoint(b []byte, p shardlog.Point) []byte { return wire.Uint(wire.Uint(b, p.Index), p.Epoch) }

func readPoint(r *wire.Reader) shardlog.Point {
	return shardlog.Point{Index: r.UintUpTo(1 << 62), Epoch: topology.Epoch(r.Uint())}
}

func appendPlace(b []byte, p shardlog.Place) []byte {
	return wire.Bytes(appendPoint(b, p.Point), p.Hash[:])
}

func readPlace(r *wire.Reader) shardlog.Place {
	p := shardlog.Place{Point: readPoint(r)}
	if copy(p.Hash[:], r.Bytes()) != len(p.Hash) {
		r.Fail()
	}
	return p
}

// ref locates a part, and checks it.
type ref struct {
	last         uint64
	offset, size int64
	checksum     uint64
}

func (r ref) end() int64 { return r.offset + r.size }

// refs are encoded, and in increasing order of last.
type refs []byte

func (rs refs) with(r ref) refs {
	b := wire.Word(wire.Word(rs, r.last), uint64(r.offset))
	return wire.Word(binary.LittleEndian.AppendUint32(b, uint32(r.size)), r.checksum)
}

func (rs refs) count() int { return len(rs) / refBytes }

func (rs refs) at(i int) ref {
	b, order := rs[i*refBytes:], binary.LittleEndian
	return ref{order.Uint64(b), int64(order.Uint64(b[8:])), int64(order.Uint32(b[16:])), order.Uint64(b[20:])}
}

// search returns the place of the first ref whose last is at least n.
func (rs refs) search(n uint64) int {
	return sort.Search(rs.count(), func(i int) bool { return rs.at(i).last >= n })
}

func (rs refs) endAt(last uint64) bool {
	return len(rs) > 0 && len(rs)%refBytes == 0 && rs.at(rs.count()-1).last == last
}
