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
	report, text := nameFrom(t, &onePage{Records: []*pb.Record{bet("kept", false), bet("lost", true)}})
	if !strings.Contains(text, "the bet lost of north.ana on south.final, for 40, was rebuilt") || strings.Contains(text, "kept") || report.Err() != nil {
		t.Errorf("it ends with %v, and says:\n%s", report.Err(), text)
	}
}

// nameFrom returns the report of books that balance, and its text.
func nameFrom(t *testing.T, feed Cluster) (*Report, string) {
	t.Helper()
	shards := map[topology.ShardID]*ledger.Books{}
	for _, id := range topology.Shards(1) {
		shards[id] = &ledger.Books{}
	}
	report := newReport(shards, nil, nil)
	if err := report.NameFromFeed(t.Context(), feed, nil); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	if err := report.Print(&out); err != nil {
		t.Fatal(err)
	}
	return report, out.String()
}

// pagePerPass is a cluster whose feed gains a page each time that it is read.
type pagePerPass []*onePage

func (p *pagePerPass) ReadFeed(ctx context.Context, ask client.Feed) iter.Seq2[*client.FeedPage, error] {
	page := (*p)[0]
	*p = (*p)[1:]
	return page.ReadFeed(ctx, ask)
}

func TestARefundedBetIsNamedIfItsRejectionWasLost(t *testing.T) {
	rejected := func(id string) []*pb.Record {
		return []*pb.Record{{Kind: client.KindBet, Market: "south.final", Account: "north.ana", RequestId: id, Outcome: client.Rejected}}
	}
	refund := func(id string) *pb.Entry {
		return &pb.Entry{Kind: pb.EntryKind_ENTRY_KIND_REFUND, RecordKind: client.KindBet, Market: "south.final", Account: "north.ana", RequestId: id, Outcome: client.Accepted, Amount: 40}
	}
	report, text := nameFrom(t, &pagePerPass{
		{Records: rejected("kept"), Entries: []*pb.Entry{refund("kept"), refund("kept"), refund("lost"), refund("overtaken")}},
		{Records: rejected("overtaken"), Entries: []*pb.Entry{refund("newer")}},
	})
	if len(report.LostRejections) != 1 || !strings.Contains(text, "refused the bet lost of north.ana on south.final, for 40") || report.Err() != nil {
		t.Errorf("it ends with %v, and says:\n%s", report.Err(), text)
	}
}

// statement is that of any account.
type statement []*client.Entry

func (s statement) ReadAccount(context.Context, client.AccountRead) (*client.Account, error) {
	return &client.Account{Position: uint64(len(s))}, nil
}

func (s statement) Statement(_ context.Context, _ string, after uint64) iter.Seq2[*client.Entry, error] {
	return func(yield func(*client.Entry, error) bool) {
		for i := after; i < uint64(len(s)) && yield(s[i], nil); i++ {
		}
	}
}

func TestAReversalThatStandsIsNotNamedAsUndone(t *testing.T) {
	taken := func(position uint64, id string, of pb.RecordKind) *client.Entry {
		return &pb.Entry{
			Position: position, Kind: pb.EntryKind_ENTRY_KIND_REVERSAL, RecordKind: of, Rebuilt: true,
			Market: "south.final", Account: "north.ana", RequestId: id, Amount: 500,
		}
	}
	report := &Report{Undone: []Undone{{Account: "north.ana", Reversed: 500}}}
	err := report.NameUndone(t.Context(), statement{taken(1, "undone", pb.RecordKind_RECORD_KIND_PAYOUT), taken(2, "stands", pb.RecordKind_RECORD_KIND_REVERSAL)})
	if named := report.Undone[0].Requests; err != nil || len(named) != 1 || named[0].RequestID != "undone" {
		t.Errorf("got %v and %v", named, err)
	}
}
