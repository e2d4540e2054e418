package export

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// place is the cursor of one line.
//
// The feed has a cursor only for a whole page, and the same records may come again in other pages, with their shards
// in another order. But each shard's order is fixed. So a page is written shard by shard, and after any line at most
// one shard is part done. A place is a cursor of the feed, which is past the shards that are done, and a count of that one's lines.
type place struct {
	cursor string
	slot   int    // The shard that is part done, as an index of topology.Shards.
	lines  int    // How many of its lines are done, beyond the cursor. If none, the place is just the cursor.
	last   uint64 // The fingerprint of the last of those. A salvage may have given it up, and a count alone would then skip others.
}

const placeFormat = "%d.%d.%016x"

func (p place) isInsidePage() bool { return p.lines > 0 }

func (p place) String() string {
	if !p.isInsidePage() {
		return p.cursor
	}
	return p.cursor + "." + fmt.Sprintf(placeFormat, p.slot, p.lines, p.last)
}

func parsePlace(text string) (p place, _ error) {
	if text == "" {
		return p, nil
	}
	var rest string
	p.cursor, rest, _ = strings.Cut(text, ".")
	c, err := feed.ParseCursor(p.cursor)
	if err != nil {
		return place{}, err
	}
	_, _ = fmt.Sscanf(rest, placeFormat, &p.slot, &p.lines, &p.last) // The round trip below is the check.
	if p.String() != text || p.slot < 0 || p.slot >= len(c.Places) {
		return place{}, feed.ErrMalformed
	}
	return p, nil
}

// CheckCursor returns an error unless a file can begin after this text.
func CheckCursor(text string) error {
	p, err := parsePlace(text)
	if p.isInsidePage() {
		return errors.New("that is the cursor of a line, which only an export to standard output can go on from")
	}
	return err
}

// line is a record or an entry.
type line interface {
	GetMarket() string
	GetAccount() string
	GetRequestId() string
	GetPosition() uint64
	GetEpoch() uint64
	GetDecidedAt() *timestamppb.Timestamp
}

// bookOf returns the market or the account whose positions count the line.
func bookOf(l line) string {
	if _, isRecord := l.(*client.Record); isRecord {
		return l.GetMarket()
	}
	return l.GetAccount()
}

// fingerprint is part of cursors, which are kept for ever, so it may not change.
func fingerprint(l line) uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%s %d %d %s %s %d", bookOf(l), l.GetPosition(), l.GetEpoch(), l.GetAccount(), l.GetRequestId(), l.GetDecidedAt().AsTime().UnixMicro()))
}

func slotOf(l line, shardsPerHome int) int {
	id, _ := topology.ShardOf(bookOf(l), shardsPerHome)
	if id.Home() == topology.South {
		return shardsPerHome + id.Number()
	}
	return id.Number()
}

// span parses the cursors before and after some pages. The first may be empty, for the beginning.
// It gets the generation of the second, in which the feed has found all its places.
func span(after, through string) (from, to feed.Cursor, err error) {
	if to, err = feed.ParseCursor(through); err != nil {
		return from, to, err
	}
	if from.Places = make([]feed.Place, len(to.Places)); after != "" {
		from, err = feed.ParseCursor(after)
	}
	from.Generation, from.Filter = to.Generation, to.Filter
	return from, to, err
}

// placeLines sorts a page's lines by shard, and returns the cursor of each. The page begins at a place, and ends at a cursor.
// If that place is inside a page, this must be what restOfPage gave.
func placeLines[L line](at place, end string, lines []L) (cursors []string, _ error) {
	done, to, err := span(at.cursor, end)
	if err != nil {
		return nil, err
	}
	bySlot := make([][]L, len(to.Places))
	for _, l := range lines {
		slot := slotOf(l, to.ShardsPerHome())
		bySlot[slot] = append(bySlot[slot], l)
	}
	before := done.String()
	for slot, run := range bySlot {
		copy(lines[len(cursors):], run)
		if done.Places[slot] = to.Places[slot]; len(run) == 0 {
			continue
		}
		for i, l := range run[:len(run)-1] {
			cursors = append(cursors, place{before, slot, at.lines + i + 1, fingerprint(l)}.String())
		}
		before = done.String()
		cursors = append(cursors, before)
	}
	return cursors, nil
}

var errNoSuchLine = fmt.Errorf("%w: its line is not in this ledger (a salvage or a restore gave it up, or it was exported with another choice of --entries): %w",
	client.ErrCursorRefused, feed.ErrRefused)

// restOfPage reads the shard that is part done, as far as the first cursor of the feed that is past the place. It returns a page
// of the lines between those two. The page's cursor has moved in no other shard, so their lines are still to come.
func (p place) restOfPage(ctx context.Context, readFeed ReadFeed, wanted client.Feed) (*client.FeedPage, error) {
	wanted.After, wanted.Follow = p.cursor, false
	rest := new(client.FeedPage)
	for page, err := range readFeed(ctx, wanted) {
		if err != nil {
			return nil, err
		}
		from, to, err := span(p.cursor, page.Cursor)
		if err != nil {
			return nil, err
		}
		if wanted.Entries {
			rest.Entries, err = dropDone(&p, page.Entries, to.ShardsPerHome())
		} else {
			rest.Records, err = dropDone(&p, page.Records, to.ShardsPerHome())
		}
		if err != nil || !p.isInsidePage() {
			from.Places[p.slot] = to.Places[p.slot]
			rest.Cursor = from.String()
			return rest, err
		}
	}
	return nil, errNoSuchLine
}

// dropDone returns those of a page's lines which are of the place's shard, and are not done. It counts the others off the place.
func dropDone[L line](p *place, lines []L, shardsPerHome int) ([]L, error) {
	lines = slices.DeleteFunc(lines, func(l L) bool { return slotOf(l, shardsPerHome) != p.slot })
	done := min(p.lines, len(lines))
	if p.lines -= done; p.lines == 0 && fingerprint(lines[done-1]) != p.last {
		return nil, errNoSuchLine
	}
	return lines[done:], nil
}
