package lean

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

func FuzzItemsAreWrittenAsTheLibraryReadsThem(f *testing.F) {
	f.Add("ana", uint32(250), int64(1000), int64(1_900_000_000_123_456), uint64(7))
	f.Add(strings.Repeat("x", 300), uint32(0), int64(-1), int64(0), uint64(0))
	f.Fuzz(func(t *testing.T, name string, price uint32, stake, notAfter int64, tag uint64) {
		r := Request{Op: history.Place, Key: history.Key{Market: "north.final", Account: name, RequestID: "r1"}, MarketVersion: tag, NotAfter: notAfter}
		r.Bet = history.Bet{Selection: 3, Side: history.Lay, Price: price, Stake: stake}
		bet := &v1.Item{Market: r.Market, Account: name, RequestId: "r1", MarketVersion: tag, Tag: tag, Bet: &v1.Bet{Selection: 3, Side: client.Lay, Price: price, Stake: stake}}
		if notAfter != 0 {
			bet.NotAfter = timestamppb.New(time.UnixMicro(notAfter))
		}
		b := appendItem(nil, &r, tag)
		r.Op = history.Resolve
		var writes v1.PlaceBetsRequest
		want := &v1.PlaceBetsRequest{WantsCredits: true, Items: []*v1.Item{bet, {Market: r.Market, Account: name, RequestId: "r1", Resolve: true, Tag: tag}}}
		if err := writes.UnmarshalVT(askForCredits(appendItem(b, &r, tag))); err != nil || !proto.Equal(&writes, want) {
			t.Errorf("%v was written as %v: %v", want, &writes, err)
		}

		var reads v1.ReadMarketsRequest
		b = appendRead(nil, &Request{Op: history.ReadOwner, Key: history.Key{Market: name}}, tag)
		b = appendRead(b, &Request{Op: history.ReadLocal, Key: history.Key{Market: name}}, tag)
		wantReads := &v1.ReadMarketsRequest{Items: []*v1.ReadItem{
			{Market: name, Tag: tag, AllKinds: true}, {Market: name, Tag: tag, AllKinds: true, Consistency: v1.Consistency_CONSISTENCY_LOCAL},
		}}
		if err := reads.UnmarshalVT(b); err != nil || !proto.Equal(&reads, wantReads) {
			t.Errorf("%v was written as %v: %v", wantReads, &reads, err)
		}
	})
}

func usualAnswer() *v1.Answer {
	return &v1.Answer{Tag: 9, DurableIn: []string{"north", "witness"}, Record: &v1.Record{
		Market: "north.final", Position: 7, Epoch: 2, Account: "ana", RequestId: "r1", Liability: 500, MarketVersion: 1, Kind: v1.RecordKind_RECORD_KIND_BET,
		Bet: &v1.Bet{Selection: 3, Side: client.Lay, Price: 150, Stake: 1000}, Outcome: client.Rejected, Reason: v1.Reason_REASON_TOO_LATE,
		DecidedAt: &timestamppb.Timestamp{Seconds: 1_900_000_000, Nanos: 5000}, NotAfter: &timestamppb.Timestamp{Seconds: 1_899_999_999},
	}}
}

var asked = history.Key{Market: "north.final", Account: "ana", RequestID: "r1"}

// The audit judges what the short cuts read. So whatever the library can read, they must read alike, above all an answer that is wrong.
func FuzzAnswersAreReadAsTheLibraryReadsThem(f *testing.F) {
	wrongKey, withRef := usualAnswer(), usualAnswer()
	wrongKey.Record.RequestId, withRef.Record.Ref = "r2", "leg-1"
	busy := &v1.ItemError{Code: v1.ErrorCode_ERROR_CODE_RESOURCE_EXHAUSTED, RetryAfter: durationpb.New(time.Second)}
	reading := &v1.ReadMarketResponse{Status: client.Open, Version: 1, Escrow: 2, Epoch: 3, Position: 4, ServedBy: "south-2", Authoritative: true, FundedEscrow: 5, Rules: &v1.Rules{Selections: 8}}
	for _, m := range []proto.Message{usualAnswer(), wrongKey, withRef, &v1.Answer{Tag: 1, Error: busy}, &v1.ReadAnswer{Tag: 2, Reading: reading}, &v1.ReadAnswer{Error: busy}} {
		b, _ := proto.Marshal(m)
		f.Add(b)
		f.Add(append(b, b...))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		got, want := history.Entry{Op: history.Place, Key: asked}, history.Entry{Op: history.Place, Key: asked}
		refusal, ok := readAnswer(b, &got)
		if a := new(v1.Answer); proto.Unmarshal(b, a) == nil && ok {
			if a.Error == nil && a.Record != nil {
				want.Take(client.Result{Receipt: client.Receipt{Record: a.Record, DurableIn: a.DurableIn}})
			}
			if got != want || refusal.GetCode() != a.Error.GetCode() || tagOf(b, false) != a.Tag {
				t.Errorf("%v was read as %+v and %v", a, got, refusal)
			}
		}

		got, want = history.Entry{Op: history.ReadLocal, View: history.View{ServedBy: "north-1"}}, history.Entry{Op: history.ReadLocal}
		refusal, ok = readReading(b, &got)
		if a := new(v1.ReadAnswer); proto.Unmarshal(b, a) == nil && ok {
			if a.Error == nil && a.Reading != nil {
				want.Take(client.Result{Reading: a.Reading})
			}
			if got != want || refusal.GetCode() != a.Error.GetCode() || tagOf(b, true) != a.Tag {
				t.Errorf("%v was read as %+v and %v", a, got, refusal)
			}
		}
	})
}

func TestTheUsualAnswerAllocatesNothing(t *testing.T) {
	b, _ := proto.Marshal(usualAnswer())
	var e history.Entry
	allocations := testing.AllocsPerRun(10, func() {
		e = history.Entry{Op: history.Place, Key: asked}
		readAnswer(b, &e)
	})
	if allocations != 0 || e.Result != history.OK {
		t.Errorf("it made %g allocations, and gave %+v", allocations, e)
	}
}
