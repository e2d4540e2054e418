package export

import (
	"context"
	"errors"
	"iter"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// oneMarket is a ledger that fails its first reads.
type oneMarket struct {
	records []*client.Record
	outage  int
}

func (m *oneMarket) ReadMarket(_ context.Context, r client.Read) (*client.Reading, error) {
	if m.outage--; m.outage >= 0 {
		return nil, errors.New("it has no owner")
	}
	if len(m.records) == 0 {
		return nil, client.ErrNotFound
	}
	page := m.records[min(int(r.After), len(m.records)):]
	return &client.Reading{Records: page[:min(int(r.Limit), len(page))]}, nil
}

func TestAnExportWithAnOldCursorGoesOnOnlyInTheLedgerThatItHolds(t *testing.T) {
	other := proto.CloneOf(records[3])
	other.DecidedAt = timestamppb.New(noon.AsTime().Add(time.Microsecond))
	cursor := feed.Cursor{Cluster: "c1", Points: []shard.Point{{Index: 4, Epoch: 1}, {}}}
	old := cursor.String()
	cursor.Fingerprints = []feed.Fingerprint{{Entry: 1}, {}}
	pages := func(context.Context) iter.Seq2[*client.FeedPage, error] {
		return func(yield func(*client.FeedPage, error) bool) {
			yield(&client.FeedPage{Records: records[4:], Cursor: cursor.String()}, nil)
		}
	}
	for _, format := range []Format{JSON, CSV} {
		for name, c := range map[string]struct {
			ledger  oneMarket
			refused bool
		}{
			"the same":               {oneMarket{records, 0}, false},
			"the same, after a wait": {oneMarket{records, 3}, false},
			"another record":         {oneMarket{append(records[:3:3], other, records[4]), 0}, true},
			"fewer records":          {oneMarket{records[:3], 0}, true},
			"no such market":         {oneMarket{}, true},
		} {
			synctest.Test(t, func(t *testing.T) {
				sink, err := ToFile(filepath.Join(t.TempDir(), "records"), format)
				must(t, err)
				defer sink.Close()
				must(t, sink.Write(t.Context(), records[:4], old))
				_, err = Run(t.Context(), pages, Checked(sink, &c.ledger, true))
				if errors.Is(err, client.ErrCursorRefused) != c.refused || (sink.Cursor() == old) != c.refused {
					t.Errorf("%s, as %s: it ended with %v", name, format, err)
				}
			})
		}
	}
}

// ledgerFunc answers each read.
type ledgerFunc func(client.Read) (*client.Reading, error)

func (f ledgerFunc) ReadMarket(_ context.Context, r client.Read) (*client.Reading, error) {
	return f(r)
}

func TestAShardWithNoOwnerHoldsUpNoOtherInAnExportWithAnOldCursor(t *testing.T) {
	record := func(market string, position uint64) *client.Record {
		r := proto.CloneOf(records[3])
		r.Market, r.Position = market, position
		return r
	}
	cursorAt := func(index uint64) feed.Cursor {
		return feed.Cursor{Cluster: "c1", Points: []shard.Point{{Index: index, Epoch: 1}, {Index: 1, Epoch: 1}}}
	}
	for name, c := range map[string]struct {
		replicaAnswers bool
		next           string
		written        int64
		fingerprinted  bool
	}{
		"another shard has a record":      {false, "north.a", 1, false},
		"and a replica answers":           {true, "north.a", 1, true},
		"it has one, and a replica shows": {true, "south.a", 1, true},
		"it has one, and none shows":      {false, "south.a", 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ledger := ledgerFunc(func(r client.Read) (*client.Reading, error) {
				if r.Market == "south.a" && !(r.Local && c.replicaAnswers) {
					return nil, errors.New("it has no owner")
				}
				return &client.Reading{Records: []*client.Record{record(r.Market, r.After+1)}}, nil
			})
			next := cursorAt(2)
			next.Fingerprints = []feed.Fingerprint{{Entry: 1}, {}}
			pages := func(context.Context) iter.Seq2[*client.FeedPage, error] {
				return func(yield func(*client.FeedPage, error) bool) {
					yield(&client.FeedPage{Records: []*client.Record{record(c.next, 2)}, Cursor: next.String()}, nil)
				}
			}
			sink, err := ToFile(filepath.Join(t.TempDir(), "records"), JSON)
			must(t, err)
			defer sink.Close()
			must(t, sink.Write(t.Context(), []*client.Record{record("north.a", 1), record("south.a", 1)}, cursorAt(1).String()))
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			written, err := Run(ctx, pages, Checked(sink, ledger, true))
			want := cursorAt(1 + uint64(c.written))
			if c.fingerprinted {
				want = next
			}
			if written != c.written || sink.Cursor() != want.String() {
				t.Errorf("%s: it wrote %d, saved %s, and ended with %v", name, written, sink.Cursor(), err)
			}
		})
	}
}
