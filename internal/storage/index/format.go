package index

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// A run's file is its tree of links, its tree of rows, the ledger's state and a footer:
//
//	tree   = page*, each after its children, so that the root is the last
//	page   = level:1 size:2 item* zeros checksum:8
//	item   = key:8 size:1 value
//	       | size<<4|n  key minus the one before:n  value       in a dense leaf
//	state  = the ledger's bytes; checksum:8
//	footer = nonce-and-version anchor-and-shard salt after last fingerprint epoch-and-tier page-size link-pages row-pages state-size; checksum
//
// Leaves have level 0, or denseLeaf if they are of links. Items are sorted by key, and several may have the same:
//
//	           key                   value
//	a link     its tag               entry, entry minus previous
//	a row      its hash              its id after its length, the ledger's value
//	a child    its first key         page:4; and for a leaf of rows, a Bloom filter of its keys
//
// A row may be longer than an item, or a page. It is cut into consecutive items of pieceSize bytes, and a last one that is shorter.
//
// Sizes after a colon are in bytes, little-endian. The footer's numbers take 8 each, and the
// rest are varints. Except for the footer's, each checksum also covers which run the bytes
// belong to and where. So a write that landed in the wrong place, or not at all, is noticed.
//
// Two runs of one span and salt differ in their bytes, which depend on what the ledger had in memory. So each
// file that is written gets a nonce of its own, and every checksum covers that. No part of one passes for a part of another.
const (
	// Format 4 moved the ledger's holdings from its state into rows. A run of format 3 is
	// good if its state has none.
	oldestFormatVersion = 3
	formatWithoutEpoch  = 4
	// Format 5 keeps the epoch of the last entry in the same word as the tier, above its tierBits.
	tierBits = 4
	// It keeps an anchor above the shardBits of the shard's word. Protocol 11 kept a number there that now matches nothing.
	shardBits = 16
	// Format 6 has dense leaves. A run that was merged from those of format 4 still has no epoch.
	// Its build let the size of a long row overflow, and could copy half each of two runs. Once such a run has been
	// merged, only the log shows what it lacks. So the log is replayed in its place: see untrusted.go.
	untrustedFormat = 6
	// Format 7 cuts long rows into pieces, and keeps a nonce above the versionBits of the version's word.
	formatVersion = 7
	versionBits   = 8

	pieceSize = 200 // An item of this size fits in the smallest page.

	wordSize       = 8
	pageHeaderSize = 3
	itemHeaderSize = wordSize + 1
	childSize      = 4
	footerSize     = 12 * wordSize

	minPageBytes, maxPageBytes = 256, 32 << 10

	// topTier's runs, of up to 270 million links, are never merged.
	topTier = 6
	// thinTier has the runs that are thin, whatever their size: see thin.go.
	thinTier = topTier + 1

	maxPages     = 1 << 31 // In each tree, so that a page's number fits in childSize.
	maxStateSize = 1 << 40
)

var errChecksum = errors.New("wrong checksum")

// items is what is left to read of a page.
type items []byte

// parsePage splits a page that has been verified, and is not a dense leaf.
func parsePage(page []byte) (level byte, _ items) {
	return page[0], page[pageHeaderSize:][:binary.LittleEndian.Uint16(page[1:])]
}

func (it items) key() uint64   { return binary.LittleEndian.Uint64(it) }
func (it items) value() []byte { return it[itemHeaderSize:][:it[wordSize]] }
func (it items) next() items   { return it[itemHeaderSize+int(it[wordSize]):] }

func appendLink(b []byte, link ledger.Link) []byte {
	return wire.Uint(wire.Uint(b, link.Entry), link.Entry-link.Previous)
}

func readLink(value []byte) ledger.Link {
	r := wire.NewReader(value)
	entry := r.Uint()
	return ledger.Link{Entry: entry, Previous: entry - r.Uint()}
}

func appendRow(b []byte, id string, value []byte) []byte { return append(wire.Bytes(b, id), value...) }

// readRow returns two parts of row.
func readRow(row []byte) (id string, value []byte) {
	r := wire.NewReader(row)
	id = r.String()
	return id, row[len(row)-r.Len():]
}

// continues reports whether an item's value goes on in the next item.
func (f *footer) continues(value []byte) bool {
	return len(value) == pieceSize && f.version > untrustedFormat
}

// footer describes a run.
type footer struct {
	version uint64
	nonce   uint64 // It is zero before format 7.
	shard   topology.ShardID
	salt    uint64
	span
	fingerprint uint64         // Of the log, at the end of the span.
	epoch       topology.Epoch // Of the entry there. It is zero before format 5.
	anchor      uint64         // See source.anchor.
	tier        uint64
	pageSize    uint64
	linkPages   uint64
	rowPages    uint64
	stateSize   uint64
}

// span is a range of a log: the entries after one, up to and including another.
type span struct{ after, last uint64 }

func (s span) overlaps(t ledger.Span) bool {
	return !t.Intersect(ledger.Span{First: s.after + 1, Last: s.last}).Empty()
}

// A thin run has a name of its own, since it may replace a single run of the same span.
const runName, wholeSuffix, thinSuffix = "%013d-%013d.", "run", "thin"

func (s span) fileName() string { return fmt.Sprintf(runName, s.after, s.last) + wholeSuffix }

func (s span) thinName() string { return fmt.Sprintf(runName, s.after, s.last) + thinSuffix }

func (f *footer) isThin() bool { return f.tier == thinTier }

func (f *footer) fileName() string {
	if f.isThin() {
		return f.thinName()
	}
	return f.span.fileName()
}

func parseFileName(name string) (s span, ok bool) {
	_, err := fmt.Sscanf(name, runName, &s.after, &s.last)
	return s, err == nil && s.after < s.last && (name == s.fileName() || name == s.thinName())
}

// tree is a range of a run's pages: from first up to, but not including, end.
type tree struct{ first, end uint64 }

func (f *footer) links() tree      { return tree{0, f.linkPages} }
func (f *footer) rows() tree       { return tree{f.linkPages, f.pages()} }
func (f *footer) pages() uint64    { return f.linkPages + f.rowPages }
func (f *footer) stateAt() uint64  { return f.pages() * f.pageSize }
func (f *footer) footerAt() uint64 { return f.stateAt() + f.stateSize + wordSize }
func (f *footer) size() uint64     { return f.footerAt() + footerSize }

// checksum returns the checksum of the part of the run that starts at offset.
func (f *footer) checksum(part []byte, offset uint64) uint64 {
	return xxh3.Hash(part) ^ f.place(offset)
}

func (f *footer) place(offset uint64) uint64 {
	var place [4 * wordSize]byte
	for i, word := range [...]uint64{f.salt, f.after, f.last, offset} {
		binary.LittleEndian.PutUint64(place[i*wordSize:], word)
	}
	return xxh3.Hash(place[:]) ^ f.nonce
}

// verify checks a part that ends in its checksum, and returns it without.
func (f *footer) verify(part []byte, offset uint64) ([]byte, error) {
	body, sum := part[:len(part)-wordSize], part[len(part)-wordSize:]
	if f.checksum(body, offset) != binary.LittleEndian.Uint64(sum) {
		return nil, fmt.Errorf("%w at byte %d", errChecksum, offset)
	}
	return body, nil
}

func (f *footer) encode() (b []byte) {
	for _, word := range [...]uint64{
		f.nonce<<versionBits | f.version, f.anchor<<shardBits | uint64(f.shard), f.salt, f.after, f.last, f.fingerprint,
		uint64(f.epoch)<<tierBits | f.tier, f.pageSize, f.linkPages, f.rowPages, f.stateSize,
	} {
		b = wire.Word(b, word)
	}
	return wire.Word(b, xxh3.Hash(b))
}

func decodeFooter(b *[footerSize]byte) (footer, error) {
	r := wire.NewReader(b[:])
	version, shard := r.Word(), r.Word()
	f := footer{version: version % (1 << versionBits), nonce: version >> versionBits, shard: topology.ShardID(shard), anchor: shard >> shardBits}
	f.salt, f.span = r.Word(), span{r.Word(), r.Word()}
	f.fingerprint, f.tier, f.pageSize = r.Word(), r.Word(), r.Word()
	f.epoch = topology.Epoch(f.tier >> tierBits)
	f.tier &= 1<<tierBits - 1
	f.linkPages, f.rowPages, f.stateSize = r.Word(), r.Word(), r.Word()
	switch {
	case r.Word() != xxh3.Hash(b[:footerSize-wordSize]):
		return footer{}, fmt.Errorf("%w in the footer, or an older format", errChecksum)
	case f.version < oldestFormatVersion || f.version > formatVersion:
		return footer{}, fmt.Errorf("it has format %d, and this build reads format %d", f.version, formatVersion)
	case f.tier > thinTier || f.pageSize < minPageBytes || f.pageSize > maxPageBytes ||
		f.linkPages > maxPages || f.rowPages > maxPages || f.stateSize > maxStateSize:
		return footer{}, errors.New("its footer is out of range")
	}
	return f, nil
}
