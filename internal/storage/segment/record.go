package segment

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// record is one part of a write. It is stored as its shard in two bytes; a
// varint of its data's size and its kind; its point and its checksum, if its
// kind has them; and its data.
type record struct {
	shard    topology.ShardID
	kind     kind
	point    shardlog.Point
	checksum uint32
	data     []byte
}

type kind uint8

const (
	// nextEntry follows the shard's last entry, in the same epoch. Nearly every record is
	// of this kind, which omits the index and the epoch.
	nextEntry kind = iota
	placedEntry
	newState
	newBase
	resetBase
	packedThrough
	grafted

	kindBits = 3
)

func (k kind) isEntry() bool  { return k == nextEntry || k == placedEntry }
func (k kind) hasPoint() bool { return k != nextEntry && k != newState }

func appendRecord(b []byte, r *record) []byte {
	b = binary.LittleEndian.AppendUint16(b, uint16(r.shard))
	b = wire.Uint(b, len(r.data)<<kindBits|int(r.kind))
	if r.kind.hasPoint() {
		b = appendPoint(b, r.point)
	}
	if r.kind.isEntry() {
		b = binary.LittleEndian.AppendUint32(b, r.checksum)
	}
	return append(b, r.data...)
}

// parseRecord decodes the record at the start of b, and returns its size, or
// zero if it is malformed. If b ends within the data, the data is left nil, and
// the size tells how much to read.
func parseRecord(b []byte) (r record, size int) {
	if len(b) < 2 {
		return r, 0
	}
	r.shard = topology.ShardID(binary.LittleEndian.Uint16(b))
	in := wire.NewReader(b[2:])
	tag := in.UintUpTo(maxSegmentBytes << kindBits)
	r.kind = kind(tag & (1<<kindBits - 1))
	if r.kind.hasPoint() {
		r.point = readPoint(&in)
	}
	if in.Err() != nil || r.kind > grafted || r.kind.isEntry() && in.Len() < 4 {
		return r, 0
	}
	start := len(b) - in.Len()
	if r.kind.isEntry() {
		r.checksum = binary.LittleEndian.Uint32(b[start:])
		start += 4
	}
	if size = start + int(tag>>kindBits); size <= len(b) {
		r.data = b[start:size:size]
	}
	return r, size
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// entryChecksum also covers the entry's shard, index and epoch, so that reading an
// intact entry in place of another fails too. The factors are arbitrary odd numbers.
func entryChecksum(id topology.ShardID, p shardlog.Point, data []byte) uint32 {
	place := p.Index*0x9e3779b97f4a7c15 + uint64(p.Epoch)*0xc2b2ae3d27d4eb4f + uint64(id)*0x165667b19e3779f9
	return crc32.Update(uint32(place>>32), castagnoli, data)
}
