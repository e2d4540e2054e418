package gateway

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

var goodBet = &pb.Bet{Selection: 1, Side: pb.Side_SIDE_BACK, Price: 250, Stake: 30}

// items returns n bets, each with its tag in its request id.
func items(first, n int) *pb.PlaceBetsRequest {
	batch := new(pb.PlaceBetsRequest)
	for i := first; i < first+n; i++ {
		batch.Items = append(batch.Items, &pb.Item{Tag: uint64(i), Market: "north.final", Account: "ana", RequestId: fmt.Sprint("b", i), Bet: goodBet})
	}
	return batch
}

func receive(t *testing.T, s *betStream, n int) (answers []*pb.Answer) {
	t.Helper()
	for len(answers) < n {
		batch, err := s.Recv()
		must(t, err)
		answers = append(answers, batch.Answers...)
	}
	return answers
}

// drain returns the rest of a stream's answers, and the code that it ended with.
func drain(s *betStream) (answers []*pb.Answer, end codes.Code) {
	for {
		batch, err := s.Recv()
		if err == io.EOF {
			return answers, codes.OK
		}
		if err != nil {
			return answers, status.Code(err)
		}
		answers = append(answers, batch.Answers...)
	}
}

// wantAnswers compares, in any order, each answer's request id and what became of it.
func wantAnswers(t *testing.T, answers []*pb.Answer, want ...string) {
	t.Helper()
	var got []string
	for _, a := range answers {
		if a.Error != nil {
			got = append(got, fmt.Sprintf("%.8s %v retry=%v", a.Error.RequestId, codes.Code(a.Error.Code), a.Error.RetryAfter != nil))
		} else {
			got = append(got, fmt.Sprint(a.Record.RequestId, " ", a.Record.Outcome, a.DurableIn))
		}
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
}

const accepted = " OUTCOME_ACCEPTED [north south]"

func TestEveryItemIsAnsweredOnce(t *testing.T) {
	const batches, size = 8, 2500
	h := start(t, hold)
	for range 4 {
		go func() {
			for range batches * size / 4 {
				acceptHeld(<-h.held)
			}
		}()
	}
	s := h.openStream(t.Context())
	go func() {
		for i := range batches {
			if err := s.Send(items(i*size, size)); err != nil {
				t.Error(err)
			}
		}
		s.CloseSend()
	}()
	answers, end := drain(s)
	seen := make(map[uint64]bool)
	for _, a := range answers {
		if seen[a.Tag] || a.Record.GetRequestId() != fmt.Sprint("b", a.Tag) {
			t.Fatalf("a repeated or mismatched answer: %v", a)
		}
		seen[a.Tag] = true
	}
	if len(seen) != batches*size || end != codes.OK {
		t.Errorf("got %d answers and then %v", len(seen), end)
	}
	if used := h.server.usage.calls.Load(); used != 0 {
		t.Errorf("%d calls still count against the node", used)
	}
}

func TestABadItemFailsAloneAndNamesItsKey(t *testing.T) {
	h := start(t, func(r *schema.Request) *call.Answer {
		switch r.RequestID {
		case "b3":
			return &call.Answer{Code: call.Conflict}
		case "b4":
			return &call.Answer{Code: call.Unavailable}
		}
		return accept(r)
	})
	batch := items(0, 9)
	for _, item := range batch.Items {
		item.Tag = 0
	}
	batch.Items[1].Bet = nil
	batch.Items[2].Bet, batch.Items[2].Resolve = nil, true
	batch.Items[5].Resolve = true
	batch.Items[6].RequestId = "b6" + strings.Repeat("x", 1<<20)
	// A later copy of a field wins, which gets bytes that are not UTF-8 past the client.
	batch.Items[7].ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 3, protowire.BytesType), "b7\xff"))

	s := h.openStream(t.Context())
	must(t, s.Send(batch))
	wantAnswers(t, receive(t, s, 9),
		"b0"+accepted,
		"b1 InvalidArgument retry=false",
		"b2 OUTCOME_ABORTED [north south]",
		"b3 AlreadyExists retry=false",
		"b4 Unavailable retry=true",
		"b5 InvalidArgument retry=false",
		"b6xxxxxx InvalidArgument retry=false",
		"b7? InvalidArgument retry=false",
		"b8"+accepted)
}

func TestAnswersOutliveTheEndOfRequests(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(*harness, *betStream)
		want codes.Code
	}{
		"half close":       {func(_ *harness, s *betStream) { s.CloseSend() }, codes.OK},
		"a long batch":     {func(_ *harness, s *betStream) { s.Send(items(2, convert.MaxBatch+1)) }, codes.InvalidArgument},
		"the node's close": {func(h *harness, _ *betStream) { go h.server.Shutdown(context.Background()) }, codes.Unavailable},
		"a huge message": {func(_ *harness, s *betStream) {
			s.Send(&pb.PlaceBetsRequest{Items: []*pb.Item{{Account: strings.Repeat("a", maxBatchBytes)}}})
		}, codes.InvalidArgument},
	} {
		t.Run(name, func(t *testing.T) {
			h := start(t, hold)
			s := h.openStream(t.Context())
			must(t, s.Send(items(0, 2)))
			held := h.takeHeld(2)
			c.end(h, s)
			o := held[0].Caller.(*submission).outbox
			eventually(t, "the stream takes no more", func() bool { return !o.awaitRoom() })
			acceptHeld(held...)

			answers, end := drain(s)
			wantAnswers(t, answers, "b0"+accepted, "b1"+accepted)
			if end != c.want {
				t.Errorf("the stream ended with %v, want %v", end, c.want)
			}
		})
	}
}

func TestExcessItemsAreRefusedAtOnce(t *testing.T) {
	h := start(t, hold, roomForBets(4))
	s := h.openStream(t.Context())
	batch := items(0, 7)
	for _, item := range batch.Items[5:] {
		item.Bet, item.Resolve = nil, true
	}
	must(t, s.Send(batch))
	wantAnswers(t, receive(t, s, 2), "b4 ResourceExhausted retry=true", "b6 ResourceExhausted retry=true")

	acceptHeld(h.takeHeld(5)...)
	receive(t, s, 5)
	eventually(t, "the answers are released", func() bool { return h.server.usage.memory.inUse() < h.server.limits.recordCost })
	must(t, s.Send(items(4, 1)))
	acceptHeld(<-h.held)
	wantAnswers(t, receive(t, s, 1), "b4"+accepted)
}

func TestExcessStreamsAreRefused(t *testing.T) {
	const oneStream = requestCost + handlerCost + streamCost
	h := start(t, accept, func(l *limits) { l.memory = 2 * (oneStream + streamCost) })
	_, err := h.openStream(t.Context()).Header()
	must(t, err)
	if _, end := drain(h.openStream(t.Context())); end != codes.ResourceExhausted {
		t.Errorf("the second stream ended with %v", end)
	}
}

func TestAVanishedClientLeavesNothingBehind(t *testing.T) {
	h := start(t, hold)
	ctx, vanish := context.WithCancel(t.Context())
	must(t, h.openStream(ctx).Send(items(0, 100)))
	held := h.takeHeld(100)
	vanish()
	eventually(t, "the stream ends", func() bool { return h.server.usage.streams.Load() == 0 })

	acceptHeld(held...)
	if used, kept := h.server.usage.calls.Load(), len(held[0].Caller.(*submission).outbox.replies); used != 0 || kept != 0 {
		t.Errorf("%d calls still count against the node, and %d answers are kept", used, kept)
	}
}

func TestAClientThatNeverReadsIsHeldBackAndCutOff(t *testing.T) {
	var taken atomic.Int64
	h := start(t, func(r *schema.Request) *call.Answer { taken.Add(1); return accept(r) },
		func(l *limits) { l.unread, l.sendTimeout = 1000, time.Second })
	s := h.openStream(t.Context())

	// The client's window holds about 15,000 answers, and the outbox 2,000 more.
	const bound = 30_000
	for batch := items(0, 500); s.Send(batch) == nil; {
		if taken.Load() > bound {
			t.Fatalf("the gateway took over %d items from a client that read no answer", bound)
		}
	}
	eventually(t, "the stream ends", func() bool { return h.server.usage.streams.Load() == 0 })
}

func TestAMessageOfTheLongestErrorsFitsStockClients(t *testing.T) {
	long := strings.Repeat("x", 1000)
	worst := refusal(&call.Call{Request: schema.Request{Key: schema.Key{Market: long, Account: long, RequestID: long}}}, undecided(14, long, time.Hour))
	worst.tag = 1 << 63
	encode := func(r *reply) convert.Generated { return betBatches{}.encode(new(answerRoom), r) }
	message, err := convert.BinaryCodec{}.Marshal(&convert.Answers{Len: recordsPerMessage, At: func(int) convert.Generated { return encode(&worst) }})
	if err != nil || len(message) > 4<<20 {
		t.Errorf("the message has %d bytes, and the error %v", len(message), err)
	}
}
