package index

import (
	"encoding/binary"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// item is a link and the top of its hash, packed into two words:
//
//	hash:48 previous:40 entry:40
//
// With 250 million links in a shard, 48 bits send about one new bet in a million
// to the log in vain. 40 bits count a thousand entries a second for 34 years.
type item struct{ hi, lo uint64 }

const (
	itemSize  = 16
	hashBits  = 48
	entryBits = 40
	maxEntry  = 1<<entryBits - 1
)

// tag is the part of a hash that is kept. Runs are sorted by it.
type tag uint64

func tagOf(hash uint64) tag { return tag(hash >> (64 - hashBits)) }

func newItem(t tag, link ledger.Link) item {
	return item{
		hi: uint64(t)<<(64-hashBits) | link.Previous>>(64-entryBits),
		lo: link.Previous<<entryBits | link.Entry,
	}
}

func (it item) tag() tag { return tagOf(it.hi) }

func (it item) link() ledger.Link {
	return ledger.Link{Entry: it.lo & maxEntry, Previous: (it.hi<<(64-entryBits) | it.lo>>entryBits) & maxEntry}
}

func appendItem(b []byte, it item) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, it.hi), it.lo)
}

func readItem(b []byte) item {
	return item{hi: binary.LittleEndian.Uint64(b), lo: binary.LittleEndian.Uint64(b[8:])}
}
