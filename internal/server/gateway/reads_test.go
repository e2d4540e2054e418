package gateway

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

type readStream = grpc.GenericClientStream[pb.ReadMarketsRequest, pb.ReadMarketsResponse]

func (h *harness) sendReads(items ...*pb.ReadItem) *readStream {
	s, err := h.grpc.NewStream(authorized(h.t.Context()), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, homewardv1connect.MarketServiceReadMarketsProcedure)
	must(h.t, err)
	must(h.t, s.SendMsg(&pb.ReadMarketsRequest{Items: items}))
	return &readStream{ClientStream: s}
}

func receiveReads(t *testing.T, s *readStream, n int) (answers []*pb.ReadAnswer) {
	t.Helper()
	for len(answers) < n {
		batch, err := s.Recv()
		must(t, err)
		answers = append(answers, batch.Answers...)
	}
	return answers
}

// fullPage fills every read of north.final to its limit.
func fullPage(r *schema.Request) *call.Answer {
	if r.Market != "north.final" {
		return &call.Answer{Code: call.NotFound}
	}
	record := accept(&schema.Request{Op: schema.Place, Key: schema.Key{Market: r.Market, Account: "ana", RequestID: "0123456789012345678901"}}).Record
	view := schema.View{Position: r.After, Records: slices.Repeat([]schema.Record{*record.Unpack()}, int(r.Limit))}
	return &call.Answer{Reading: &call.Reading{View: view, ServedBy: north1, Authoritative: !r.Local}}
}

func longReads(n int) []*pb.ReadItem {
	return slices.Repeat([]*pb.ReadItem{{Market: "north.final", Limit: 1000}}, n)
}

func TestEachReadGetsItsOwnAnswer(t *testing.T) {
	s := start(t, fullPage).sendReads(
		&pb.ReadItem{Tag: 0, Market: "north.final", After: 5, Limit: 2},
		&pb.ReadItem{Tag: 1, Market: "north.final", Consistency: pb.Consistency_CONSISTENCY_LOCAL},
		&pb.ReadItem{Tag: 2, Market: "north.none"},
		&pb.ReadItem{Tag: 3, Market: "north.final", Limit: 1 << 31},
	)
	var got [4]*pb.ReadAnswer
	for _, a := range receiveReads(t, s, 4) {
		got[a.Tag] = a
	}
	if owner, local := got[0].Reading, got[1].Reading; owner.Position != 5 || len(owner.Records) != 2 || !owner.Authoritative || local.Authoritative || local.ServedBy != "north-1" ||
		got[2].Error.Code != pb.ErrorCode_ERROR_CODE_NOT_FOUND || got[3].Error.Code != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
		t.Errorf("got %v", got)
	}
}

func TestManyFullPagesFitStockClients(t *testing.T) {
	h := start(t, hold)
	s := h.sendReads(longReads(90)...)
	for _, c := range h.takeHeld(90) {
		c.Caller.Answer(c.Tag, fullPage(&c.Request))
	}
	receiveReads(t, s, 90) // Together they are well over 4 MiB.
}

func TestReadsTakeRoomByTheirLimitAndLeaveSomeForBets(t *testing.T) {
	h := start(t, hold, roomForBets(4100))
	if a := receiveReads(t, h.sendReads(longReads(4)...), 1)[0]; a.Error.GetCode() != pb.ErrorCode_ERROR_CODE_RESOURCE_EXHAUSTED {
		t.Fatalf("the fourth read got %v", a)
	}
	reads := h.takeHeld(3)
	must(t, h.openStream(t.Context()).Send(items(0, 1000)))
	acceptHeld(append(reads, h.takeHeld(1000)...)...)
	if used := h.server.usage.calls.Load(); used != 0 {
		t.Errorf("%d calls still count against the node", used)
	}
}

func TestOneMessageCannotPileUpPagesThatNobodyReads(t *testing.T) {
	var taken atomic.Int64
	h := start(t, func(r *schema.Request) *call.Answer { taken.Add(1); return fullPage(r) }, func(l *limits) { l.sendTimeout = time.Second })
	_, err := h.sendReads(longReads(convert.MaxBatch)...).Header()
	must(t, err)
	eventually(t, "the stream ends", func() bool { return h.server.usage.streams.Load() == 0 })
	// The client's window holds about 15 pages, and the outbox and the sender 10 each.
	if taken.Load() > 50 {
		t.Errorf("the gateway read %d pages for a client that took none", taken.Load())
	}
}

func mostRemoved() (rules schema.Rules) {
	for n := range uint32(schema.MaxRemoved) {
		rules.Removed = schema.SelectionsOf(append(rules.Removed.List(), 300_000_000+n)...)
	}
	return rules
}

func TestReadsOfAMarketWithManyRemovedSelectionsFitStockClients(t *testing.T) {
	rules := mostRemoved()
	for _, r := range []reply{
		{reading: &call.Reading{View: schema.View{Rules: rules}}},
		{reading: &call.Reading{View: schema.View{Records: slices.Repeat([]schema.Record{{Rules: rules}}, 9)}}},
	} {
		const longestVarint = 5
		sets := len(fillMessage(slices.Repeat([]reply{r}, convert.MaxBatch))) * max(1, int(r.records())-1)
		if size := sets * schema.MaxRemoved * longestVarint; size > 2<<20 {
			t.Errorf("one message has %d bytes of selections", size)
		}
	}
}

func TestReadsOfAMarketWithManySuspensionsFitStockClients(t *testing.T) {
	stops := longestStops()
	replies := slices.Repeat([]reply{{reading: &call.Reading{View: schema.View{Stops: stops}}}}, convert.MaxBatch)
	if size := len(fillMessage(replies)) * len(stops); size > 2<<20 {
		t.Errorf("one message has %d bytes of suspensions", size)
	}
}

func TestReadsOfAnAccountWithEveryLimitFitStockClients(t *testing.T) {
	longest := schema.Limit{Kind: schema.DepositLimit, Period: schema.Monthly, Amount: 1e17, Used: 1e16, EndsAt: 1 << 51, RisesTo: 1e17, RisesAt: 1 << 51}
	reading := &call.Reading{View: schema.View{Limits: slices.Repeat([]schema.Limit{longest}, schema.MaxLimits)}}
	one, err := protojson.Marshal(convert.EncodeAccount(reading))
	must(t, err)
	if size := len(fillMessage(slices.Repeat([]reply{{reading: reading}}, convert.MaxBatch))) * len(one); size > 2<<20 {
		t.Errorf("one message has %d bytes of limits", size)
	}
}
