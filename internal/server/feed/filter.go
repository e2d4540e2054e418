package feed

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Filter says which markets, and which funded accounts, a reader is shown. The zero Filter shows all.
//
// Parts follow shards, so that a reader of one part fetches and decodes little else. Lay a home's shards end to
// end, and cut that line into equal lengths: each is a part. A shard that a cut goes through shares its markets
// out by a second hash. Cursors are kept for ever, so none of this may change.
type Filter struct {
	Prefix      string
	Part, Parts uint32 // Both are zero for the whole.
}

const maxParts = 1024

var marketPrefix = regexp.MustCompile(fmt.Sprintf(`^(north|south)(\.[a-z0-9_.-]{0,%d})?$`, schema.MaxNameLength))

var accountPrefix = regexp.MustCompile(fmt.Sprintf(`^(north|south)\.[A-Za-z0-9_-]{0,%d}$`, schema.MaxNameLength))

// NewFilter refuses one that nothing could pass, whose reader would wait for ever. An account can pass only if entries are read.
func NewFilter(prefix string, part, parts uint32, entries bool) (Filter, error) {
	switch {
	case prefix != "" && !marketPrefix.MatchString(prefix) && (!entries || !accountPrefix.MatchString(prefix)):
		return Filter{}, fmt.Errorf("prefix %.80q is not how a market's id begins: include its home, as in north.final", prefix)
	case parts > maxParts:
		return Filter{}, fmt.Errorf("parts is %d: use at most %d", parts, maxParts)
	case part >= max(parts, 1):
		return Filter{}, fmt.Errorf("there is no part %d of %d parts: they count from 0", part, parts)
	case parts == 1:
		parts = 0
	}
	return Filter{prefix, part, parts}, nil
}

func (f Filter) String() string {
	text := "all markets"
	if f.Prefix != "" {
		text = fmt.Sprintf("the markets with prefix %q", f.Prefix)
	}
	if f.Parts > 0 {
		text = fmt.Sprintf("part %d of %d of %s", f.Part, f.Parts, text)
	}
	return text
}

// Shows reports whether a market or an account passes the filter, given the shard that keeps it.
func (f Filter) Shows(book string, in topology.ShardID, shardsPerHome int) bool {
	if !strings.HasPrefix(book, f.Prefix) {
		return false
	}
	return f.Parts == 0 || f.partOf(in, shardsPerHome, uint32(xxh3.HashString(book))%f.Parts) == f.Part
}

// reads reports whether any market of a shard could pass.
func (f Filter) reads(id topology.ShardID, shardsPerHome int) bool {
	if f.Prefix != "" && !strings.HasPrefix(f.Prefix, id.Home().String()) {
		return false
	}
	if f.Parts == 0 {
		return true
	}
	return f.partOf(id, shardsPerHome, 0) <= f.Part && f.Part <= f.partOf(id, shardsPerHome, f.Parts-1)
}

// partOf returns the part of one of a shard's slices, of which it has as many as there are parts.
func (f Filter) partOf(id topology.ShardID, shardsPerHome int, slice uint32) uint32 {
	return (uint32(id.Number())*f.Parts + slice) / uint32(shardsPerHome)
}
