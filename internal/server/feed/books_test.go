package feed

import (
	"context"
	"math"
	"slices"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

func TestDebtsComeInPages(t *testing.T) {
	books := &ledger.Books{Debts: map[string]int64{"north.c": 3, "north.a": 1, "north.b": 2}}
	want := WantBooks{MaxDebts: 1}
	for amount := int64(1); amount <= 3; amount++ {
		var m pb.ShardBooks
		err := m.UnmarshalVT(encodeBooks(topology.Shard(topology.North, 0), books, want))
		if err != nil || len(m.Debts) != 1 || m.Debts[0].Amount != amount || m.MoreDebts != (amount < 3) {
			t.Fatalf("after %q came %v and %v", want.DebtsAfter, &m, err)
		}
		want.DebtsAfter = m.Debts[0].Account
	}
}

// fullestBooks is another node, which owns every shard of a cluster in which each has moved money with all.
type fullestBooks struct {
	ledger.Books
	largestFrame int
}

func (f *fullestBooks) Fetch(_ context.Context, wants []Want) (excerpts []Excerpt) {
	for _, w := range wants {
		x := Excerpt{Horizon: shardlog.Point{Index: 1, Epoch: 1}, Place: Place{Index: 1, Epoch: 1}}
		if w.Books != (WantBooks{}) {
			x.Books = encodeBooks(w.Shard, &f.Books, w.Books)
		}
		excerpts = append(excerpts, x)
	}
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
	s, told := &Stream{Source: source, Cursor: Cursor{Places: make([]Place, 2*perHome)}, FromNow: true, Books: BooksFrom("", perHome)}, 0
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

func TestANodeThatAsksForTooManyBooksGetsSome(t *testing.T) {
	excerpts := fitFrame(slices.Repeat([]Excerpt{{Books: make([]byte, 1024*maxFlowsBytes)}}, 512))
	if size := len(appendExcerpts(nil, excerpts)); size >= peer.MaxPayload {
		t.Errorf("the answer takes %d bytes, which would stop the node", size)
	}
	if excerpts[0].Books == nil || excerpts[511].Problem == "" {
		t.Error("the reader would get no further, or not know to ask again")
	}
}
