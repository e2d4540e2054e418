package feed

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Cursor is a place in the feed.
type Cursor struct {
	// Generation is the last one that was found to hold all of the places.
	Generation topology.Generation
	// Places has one for each shard, in the order of topology.Shards.
	Places []Place
	// Filter is the one that it was read under. Under another, it would stand for records that its reader never got.
	Filter Filter
}

// Place names an entry of a log. The zero Place is the beginning.
type Place struct {
	Index uint64
	// Hash is the first half of the entry's. With whole hashes, the cursor of 2,048 shards would not fit in a request.
	Hash [16]byte
	// Epoch stands in for the hash of an entry from before the chain, and is otherwise zero.
	Epoch topology.Epoch
}

// PlaceOf returns an entry's place.
func PlaceOf(e shardlog.Entry) Place {
	if !e.Chained() {
		return Place{Index: e.Index, Epoch: e.Epoch}
	}
	hash := e.Place().Hash
	return Place{Index: e.Index, Hash: [16]byte(hash[:])}
}

func (p Place) unchained() bool { return p.Epoch != 0 }

const (
	// Versions 1 to 3 are of releases before the chain, and are read for ever.
	cursorVersion = 4
	// filteredVersion is the same, followed by a filter.
	filteredVersion = 5
	checksumBytes   = 8
)

var (
	// ErrMalformed means that a text is not a cursor at all.
	ErrMalformed = errors.New("that is not a cursor: pass one exactly as the feed gave it, or none to start at the beginning")
	// ErrRefused is wrapped by the error for a cursor that this cluster can never go on from.
	ErrRefused = errors.New("read the feed again from its beginning, and set aside what was read before")
	// ErrOtherFilter is wrapped by the error for a cursor that was read under another filter.
	ErrOtherFilter = errors.New("ask for the same prefix, part and parts as before, or begin with no cursor")
)

// Resume returns the cursor that a client's text stands for in a cluster. The empty text is the
// beginning. The lineage is the cluster's generation, after those that it comes down from.
func Resume(text string, filter Filter, lineage []topology.Generation, shardsPerHome int) (Cursor, error) {
	current := lineage[len(lineage)-1]
	if text == "" {
		return Cursor{Generation: current, Places: make([]Place, 2*shardsPerHome), Filter: filter}, nil
	}
	c, err := ParseCursor(text)
	if err != nil {
		return Cursor{}, err
	}
	// Any cluster may have an entry of that index and epoch, so the logs could not refute a stranger's.
	unprovable := slices.ContainsFunc(c.Places, Place.unchained) && !slices.Contains(lineage, c.Generation)
	if unprovable || c.ShardsPerHome() != shardsPerHome {
		return Cursor{}, fmt.Errorf("it belongs to another ledger, of generation %v, and this is %v: %w", c.Generation, current, ErrRefused)
	}
	if c.Filter != filter {
		return Cursor{}, fmt.Errorf("the cursor is for %v, not %v: %w", c.Filter, filter, ErrOtherFilter)
	}
	return c, nil
}

// ShardsPerHome returns the number that the cursor's cluster was made with.
func (c Cursor) ShardsPerHome() int { return len(c.Places) / 2 }

// String ends in a checksum, so that one wrong letter is not taken for another ledger.
func (c Cursor) String() string {
	b := wire.Uint(wire.Word([]byte{cursorVersion}, uint64(c.Generation)), c.ShardsPerHome())
	for _, p := range c.Places {
		b = appendPlace(b, p)
	}
	if f := c.Filter; f != (Filter{}) {
		b[0] = filteredVersion
		b = wire.Uint(wire.Uint(wire.Bytes(b, f.Prefix), f.Part), f.Parts)
	}
	return base64.RawURLEncoding.EncodeToString(wire.Word(b, xxh3.Hash(b)))
}

// ParseCursor is the inverse of String.
func ParseCursor(text string) (c Cursor, err error) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(b) <= checksumBytes {
		return Cursor{}, ErrMalformed
	}
	body, sum := b[:len(b)-checksumBytes], wire.NewReader(b[len(b)-checksumBytes:])
	version, r := body[0], wire.NewReader(body[1:])
	if sum.Word() != xxh3.Hash(body) || version < 1 || version > filteredVersion {
		return Cursor{}, ErrMalformed
	}
	if version >= cursorVersion {
		c = Cursor{Generation: topology.Generation(r.Word()), Places: readPlaces(&r, readPlace)}
		if version == filteredVersion {
			c.Filter = Filter{Prefix: r.String(), Part: uint32(r.UintUpTo(maxParts)), Parts: uint32(r.UintUpTo(maxParts))}
		}
		err = r.Close()
	} else { // Whatever follows the places of versions 2 and 3 is no longer used.
		c = Cursor{Generation: generation.OfUpgraded(r.String()), Places: readPlaces(&r, readUnchainedPlace)}
		err = r.Err()
	}
	if err != nil {
		return Cursor{}, ErrMalformed
	}
	return c, nil
}

func readPlaces(r *wire.Reader, read func(*wire.Reader) Place) []Place {
	places := make([]Place, 2*r.UintUpTo(topology.MaxNumber+1))
	for i := range places {
		places[i] = read(r)
	}
	return places
}
