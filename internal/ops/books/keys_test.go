package books

import (
	"context"
	"iter"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// onePage is a cluster whose whole feed is one page.
type onePage client.FeedPage

func (p *onePage) ReadFeed(context.Context, client.Feed) iter.Seq2[*client.FeedPage, error] {
	return func(yield func(*client.FeedPage, error) bool) { yield((*client.FeedPage)(p), nil) }
}

func TestARebuiltRecordIsNamedAlthoughTheBooksBalance(t *testing.T) {
	bet := func(id string, rebuilt bool) *pb.Record {
		return &pb.Record{Kind: client.KindBet, Market: "south.final", Account: "north.ana", RequestId: id, Outcome: client.Accepted, Liability: 40, Rebuilt: rebuilt}
	}
	shards := map[topology.ShardID]*ledger.Books{}
	for _, id := range topology.Shards(1) {
		shards[id] = &ledger.Books{}
	}
	report := newReport(shards, nil)
	if err := report.NameFromFeed(t.Context(), &onePage{Records: []*pb.Record{bet("kept", false), bet("lost", true)}}, nil); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	if err := report.Print(&out); err != nil {
		t.Fatal(err)
	}
	if text := out.String(); !strings.Contains(text, "the bet lost of north.ana on south.final, for 40, was rebuilt") || strings.Contains(text, "kept") || report.Err() != nil {
		t.Errorf("it ends with %v, and says:\n%s", report.Err(), text)
	}
}
