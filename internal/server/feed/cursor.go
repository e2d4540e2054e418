package feed

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// Cursor is a place in the feed.
type Cursor struct {
	Cluster string
	// Points holds the last entry that was read from each shard, in the order of
	// topology.Shards. The epochs are what tell a log from one that has replaced it.
	Points []shard.Point
	// Fingerprints has one for each point, or none.
	Fingerprints []Fingerprint
	// Fallbacks has one for each point, or none. They count only beside fingerprints.
	Fallbacks []Fallback
}

const (
	plainVersion         = 1
	fingerprintedVersion = 2 // Fingerprints follow the points. It needs protocol.CursorFingerprints.
	fallbackVersion      = 3 // Fallbacks follow those. It needs protocol.CursorFallbacks.
	checksumBytes        = 8
	// maxCursorBytes keeps the text within a request. Fallbacks that would pass it are left out, which takes over a thousand shards.
	maxCursorBytes = 47 << 10
)

var (
	// ErrMalformed means that a text is not a cursor at all.
	ErrMalformed = errors.New("that is not a cursor: pass one exactly as the feed gave it, or none to start at the beginning")
	// ErrRefused is wrapped by the error for a cursor that this cluster can never go on from.
	ErrRefused = errors.New("read the feed again from its beginning, and set aside what was read before")
)

// Resume returns the cursor that a client's text stands for in a cluster. The empty
// text is the beginning.
func Resume(text, cluster string, shardsPerHome int) (Cursor, error) {
	if text == "" {
		return Cursor{Cluster: cluster, Points: make([]shard.Point, 2*shardsPerHome)}, nil
	}
	c, err := ParseCursor(text)
	if err == nil && (c.Cluster != cluster || c.ShardsPerHome() != shardsPerHome) {
		err = fmt.Errorf("it belongs to cluster %q, and this is %q (a restored cluster is a new one): %w", c.Cluster, cluster, ErrRefused)
	}
	return c, err
}

// ShardsPerHome returns the number that the cursor's cluster was made with.
func (c Cursor) ShardsPerHome() int { return len(c.Points) / 2 }

// Fingerprinted reports whether the cursor has a fingerprint, which a release before protocol 10 cannot read.
func (c Cursor) Fingerprinted() bool { return slices.ContainsFunc(c.Fingerprints, Fingerprint.known) }

// FallsBack reports whether the cursor has a fallback, which a release before protocol 11 cannot read.
func (c Cursor) FallsBack() bool { return slices.ContainsFunc(c.Fallbacks, Fallback.known) }

// String ends in a checksum, since one wrong letter could otherwise skip records unseen.
func (c Cursor) String() string {
	b := wire.Uint(wire.Bytes([]byte{plainVersion}, c.Cluster), c.ShardsPerHome())
	for _, p := range c.Points {
		b = appendPoint(b, p)
	}
	if c.Fingerprinted() {
		b[0] = fingerprintedVersion
		for _, s := range c.Fingerprints {
			b = appendFingerprint(b, s)
		}
		b = c.appendFallbacks(b)
	}
	return base64.RawURLEncoding.EncodeToString(wire.Word(b, xxh3.Hash(b)))
}

func (c Cursor) appendFallbacks(without []byte) []byte {
	b := without
	for slot, f := range c.Fallbacks {
		b = appendFallback(b, f, c.place(slot))
	}
	if len(b) > maxCursorBytes || !c.FallsBack() {
		return without
	}
	b[0] = fallbackVersion
	return b
}

// place returns where a cursor with fingerprints is in one shard.
func (c Cursor) place(slot int) Fallback { return Fallback{c.Points[slot], c.Fingerprints[slot]} }

// ParseCursor is the inverse of String.
func ParseCursor(text string) (Cursor, error) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(b) <= checksumBytes {
		return Cursor{}, ErrMalformed
	}
	r := wire.NewReader(b[1:])
	c := Cursor{Cluster: r.String(), Points: make([]shard.Point, 2*r.UintUpTo(topology.MaxNumber+1))}
	for i := range c.Points {
		c.Points[i] = readPoint(&r)
	}
	if (b[0] == fingerprintedVersion || b[0] == fallbackVersion) && protocol.Newest >= protocol.CursorFingerprints {
		for range c.Points {
			c.Fingerprints = append(c.Fingerprints, readFingerprint(&r))
		}
	}
	if b[0] == fallbackVersion {
		for slot := range c.Fingerprints {
			c.Fallbacks = append(c.Fallbacks, readFallback(&r, c.place(slot)))
		}
		if !c.FallsBack() || protocol.Newest < protocol.CursorFallbacks {
			r.Fail()
		}
	}
	if b[0] != plainVersion && !c.Fingerprinted() || r.Word() != xxh3.Hash(b[:len(b)-checksumBytes]) || r.Close() != nil {
		return Cursor{}, ErrMalformed
	}
	return c, nil
}
