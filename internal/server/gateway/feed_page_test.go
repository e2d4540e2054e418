package gateway

import (
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

func TestEntriesGoOnlyToAReaderThatAsksAndAreFilteredByAccount(t *testing.T) {
	s := ledgertest.NewShards(t, 1)
	s.Create("north.final")
	s.Cash(schema.Deposit, "north.ana", "d", 100)
	for _, account := range []string{"north.ana", "north.nobody"} {
		s.Bet(schema.Key{Market: "north.final", Account: account, RequestID: "b"}, 1, 10).Take(3)
	}
	log, _ := s.Log(topology.Shard(topology.North, 0))
	for req, want := range map[*pb.ReadFeedRequest][2]int{
		{}:                                     {3, 0},
		{AllKinds: true}:                       {3, 0},
		{Entries: true}:                        {3, 2},
		{Entries: true, Prefix: "north.final"}: {3, 0},
		{Entries: true, Prefix: "north.a"}:     {0, 2},
	} {
		page := newRecordPage(feed.Filter{Prefix: req.Prefix}, req, 1)
		var shown []feed.Entry
		for _, b := range log {
			e := feed.Entry{Entry: shardlog.Link(shardlog.Root, b.Epoch, b.Records)}
			shows, err := page.shows(e)
			if must(t, err); shows {
				shown = append(shown, e)
			}
		}
		_, err := page.fill(shown)
		if got := [2]int{len(page.records), len(page.entries)}; err != nil || got != want {
			t.Errorf("%v got %v records and entries, and %v, want %v", req, got, err, want)
		}
	}
}
