package index

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
)

// A run's file is its pages, its summary, its state and its footer:
//
//	page    = 255 items, padded with zeros to 4088 bytes; checksum
//	summary = filter; the first tag of each page; checksum
//	state   = the ledger's bytes; checksum
//	footer  = version shard seed after last fingerprint tier items state-size; checksum
//
// Numbers are little-endian words. But for the footer's, each checksum also
// covers which run the bytes belong to and where, so that a write that landed in
// the wrong place, or never landed, cannot pass for sound.
const (
	formatVersion = 2

	wordSize     = 8
	pageSize     = 4096
	itemsPerPage = (pageSize - wordSize) / itemSize
	footerSize   = 10 * wordSize

	// maxItems and maxStateSize keep the sums below from overflowing.
	maxItems     = 1 << 40
	maxStateSize = 1 << 40
)

var errChecksum = errors.New("wrong checksum")

// footer describes a run.
type footer struct {
	shard topology.ShardID
	seed  uint64
	span
	fingerprint uint64 // Of the log, at the end of the span.
	tier        uint64
	items       uint64
	stateSize   uint64
}

// span is a range of a log: the entries after one, up to and including another.
type span struct{ after, last uint64 }

const runName = "%013d-%013d.run"

func (s span) fileName() string { return fmt.Sprintf(runName, s.after, s.last) }

func parseFileName(name string) (s span, ok bool) {
	_, err := fmt.Sscanf(name, runName, &s.after, &s.last)
	return s, err == nil && s.after < s.last && name == s.fileName()
}

func (f *footer) pages() uint64     { return (f.items + itemsPerPage - 1) / itemsPerPage }
func (f *footer) summaryAt() uint64 { return f.pages() * pageSize }
func (f *footer) stateAt() uint64 {
	return f.summaryAt() + filterSize(f.items) + f.pages()*wordSize + wordSize
}
func (f *footer) footerAt() uint64 { return f.stateAt() + f.stateSize + wordSize }
func (f *footer) size() uint64     { return f.footerAt() + footerSize }

// checksum returns the checksum of the part of the run that starts at offset.
func (f *footer) checksum(part []byte, offset uint64) uint64 {
	return xxh3.Hash(part) ^ f.place(offset)
}

func (f *footer) place(offset uint64) uint64 {
	var place [4 * wordSize]byte
	for i, word := range [...]uint64{f.seed, f.after, f.last, offset} {
		binary.LittleEndian.PutUint64(place[i*wordSize:], word)
	}
	return xxh3.Hash(place[:])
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
	for _, word := range [...]uint64{formatVersion, uint64(f.shard), f.seed, f.after, f.last, f.fingerprint, f.tier, f.items, f.stateSize} {
		b = wire.Word(b, word)
	}
	return wire.Word(b, xxh3.Hash(b))
}

func decodeFooter(b *[footerSize]byte) (footer, error) {
	r := wire.NewReader(b[:])
	version := r.Word()
	f := footer{shard: topology.ShardID(r.Word()), seed: r.Word(), span: span{r.Word(), r.Word()}}
	f.fingerprint, f.tier, f.items, f.stateSize = r.Word(), r.Word(), r.Word(), r.Word()
	switch {
	case r.Word() != xxh3.Hash(b[:footerSize-wordSize]):
		return footer{}, fmt.Errorf("%w in the footer", errChecksum)
	case version != formatVersion:
		return footer{}, fmt.Errorf("it has format %d, and this build reads format %d", version, formatVersion)
	case f.tier > topTier || f.items > maxItems || f.stateSize > maxStateSize:
		return footer{}, errors.New("its footer is out of range")
	}
	return f, nil
}
