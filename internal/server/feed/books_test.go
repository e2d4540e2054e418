package feed

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

func TestDebtsComeInFullPagesWithAllElseThatALossHasLeft(t *testing.T) {
	books, want := new(ledger.Books), []string{}
	for i := range 100_000 {
		name := fmt.Sprintf("north.%06d", i)
		if want = append(want, name); i%1000 > 1 {
			books.Debts.Set(ledger.Debt{Account: name, Amount: 1})
		}
		switch i % 1000 {
		case 0, 2:
			books.Undone.Set(name, ledger.Undone{Refunded: 1})
		case 1:
			books.SetOverdrawn(name, 1)
		}
	}
	books.SetOverdrawn("north.last", 1)
	var got []string
	pages, overdrafts := 0, 0
	for after, more := "", true; more; pages++ {
		var m pb.ShardBooks
		encoded := encodeBooks(topology.Shard(topology.North, 0), books, BooksFrom(after))
		if err := m.UnmarshalVT(encoded); err != nil || len(encoded) > 2*maxDebts*debtBytes {
			t.Fatalf("after %q came %d bytes and %v", after, len(encoded), err)
		}
		for _, d := range m.Debts {
			got = append(got, d.Account)
		}
		after, more, overdrafts = got[len(got)-1], m.MoreDebts, overdrafts+len(m.Overdrafts)
	}
	if !slices.Equal(got, append(want, "north.last")) || overdrafts != 101 || pages != 3 {
		t.Errorf("%d pages have %d names and %d overdrafts", pages, len(got), overdrafts)
	}
}

// fullestBooks is another node, which owns every shard of a cluster in which each has moved money with all.
type fullestBooks struct {
	ledger.Books
	largestFrame, fetches int
	takes                 time.Duration
}

func (f *fullestBooks) Fetch(_ context.Context, wants []Want) (excerpts []Excerpt) {
	for _, w := range wants {
		x := Excerpt{Horizon: shardlog.Point{Index: 1, Epoch: 1}, Place: Place{Index: 1, Epoch: 1}}
		if w.Books != (WantBooks{}) {
			x.Books = encodeBooks(w.Shard, &f.Books, w.Books)
		}
		excerpts = append(excerpts, x)
	}
	f.fetches++
	time.Sleep(f.takes)
	excerpts = fitFrame(excerpts)
	f.largestFrame = max(f.largestFrame, len(appendExcerpts(nil, excerpts)))
	return excerpts
}

func TestTheBooksOfManyShardsFitTheirFramesAndMessages(t *testing.T) {
	const perHome = 150
	source := &fullestBooks{Books: ledger.Books{Flows: map[topology.ShardID]schema.Flows{}}}
	most := schema.Flow{Count: math.MaxUint64, Sum: math.MaxUint64, Hash: math.MaxUint64}
	for _, id := range topology.Shards(perHome) {
		source.Flows[id] = schema.Flows{Stakes: most, Debits: most, Draws: most, Credits: most}
	}
	s, told := &Stream{Source: source, Cursor: Cursor{Places: make([]Place, 2*perHome)}, FromNow: true, Books: BooksFrom("")}, 0
	s.Send = func(_ []Entry, cursor string) error {
		books, err := s.TellBooks()
		if size := (&pb.ReadFeedResponse{Books: books}).SizeVT(); size > 4<<20 {
			t.Errorf("a message takes %d bytes", size)
		}
		if told += len(books); cursor != "" && told != 2*perHome {
			t.Errorf("a cursor came after the books of %d shards", told)
		}
		return err
	}
	if err := s.Run(t.Context()); err != nil || told != 2*perHome || source.largestFrame >= peer.MaxPayload {
		t.Errorf("got %v, the books of %d shards, and a frame of %d bytes", err, told, source.largestFrame)
	}
}

func TestTheBooksOfTheMostShardsTakeFewFetchesAndNoLongSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards = 2048
		source, told, heardAt := &fullestBooks{takes: 900 * time.Millisecond}, 0, time.Now()
		s := &Stream{Source: source, Cursor: Cursor{Places: make([]Place, shards)}, FromNow: true, Books: BooksFrom("")}
		s.Send = func([]Entry, string) error {
			if silence := time.Since(heardAt); silence > 2*time.Second {
				t.Errorf("the reader heard nothing for %v", silence)
			}
			books, err := s.TellBooks()
			told, heardAt = told+len(books), time.Now()
			return err
		}
		if err := s.Run(t.Context()); err != nil || told != shards || source.fetches > 10 {
			t.Errorf("got %v, and the books of %d shards in %d fetches", err, told, source.fetches)
		}
	})
}

func TestNoFetchHasMoreDebtsThanAThinLinkCarriesInTime(t *testing.T) {
	for _, shards := range []int{2, 24, 400} {
		for after, least := range map[string]int{"": 400 << 10, "north.": min(shards, fetchesPerPage) * 400 << 10} {
			source, told := new(fullestBooks), 0
			for i := range 20_000 {
				source.Debts.Set(ledger.Debt{Account: fmt.Sprintf("north.%036d", i), Amount: 1})
			}
			s := &Stream{Source: source, Cursor: Cursor{Places: make([]Place, shards)}, FromNow: true, Books: BooksFrom(after)}
			s.Send = func([]Entry, string) error {
				books, err := s.TellBooks()
				told += (&pb.ReadFeedResponse{Books: books}).SizeVT()
				return err
			}
			if err := s.Run(t.Context()); err != nil || source.largestFrame > 850<<10 || told < least {
				t.Errorf("%d shards after %q: %v, with %d bytes in all and a fetch of %d", shards, after, err, told, source.largestFrame)
			}
		}
	}
}

// thinLink answers no fetch that it cannot carry at 3 Mbit/s before the time-out.
type thinLink struct{ fullestBooks }

func (l *thinLink) Fetch(ctx context.Context, wants []Want) []Excerpt {
	excerpts := l.fullestBooks.Fetch(ctx, wants)
	if takes := time.Duration(len(appendExcerpts(nil, excerpts))) * 8 * time.Second / 3_000_000; takes > fetchTimeout {
		time.Sleep(fetchTimeout)
		return unanswered(len(wants), "it did not answer")
	}
	return excerpts
}

func TestAPageOfDebtsCrossesAVeryThinLink(t *testing.T) {
	known := knownissue.Open(t, "a-page-of-debts-never-shrinks")
	source := new(thinLink)
	for i := range 100_000 {
		source.Debts.Set(ledger.Debt{Account: fmt.Sprintf("north.%06d", i), Amount: 1})
	}
	var err error
	synctest.Test(t, func(t *testing.T) {
		s := &Stream{Source: source, Cursor: Cursor{Places: make([]Place, 24)}, FromNow: true, Books: BooksFrom("")}
		s.Send = func([]Entry, string) error { return nil }
		err = s.Run(t.Context())
	})
	if err != nil {
		known.Miss(strings.Contains(err.Error(), "it did not answer"), "%v", err)
	}
}

func TestANodeThatAsksForTooManyBooksGetsSome(t *testing.T) {
	excerpts := fitFrame(slices.Repeat([]Excerpt{{Books: make([]byte, 160<<10)}}, 512))
	if size := len(appendExcerpts(nil, excerpts)); size >= peer.MaxPayload {
		t.Errorf("the answer takes %d bytes, which would stop the node", size)
	}
	if excerpts[0].Books == nil || excerpts[511].Problem == "" {
		t.Error("the reader would get no further, or not know to ask again")
	}
}
