package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/metadata"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

const someTraceparent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"

type logLines struct {
	sync.Mutex
	text strings.Builder
}

func (l *logLines) Write(b []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.text.Write(b)
}

func (l *logLines) take() string {
	l.Lock()
	defer l.Unlock()
	defer l.text.Reset()
	return l.text.String()
}

func startTracing(t *testing.T, decide func(*schema.Request) *call.Answer, slowBet time.Duration) (*harness, *logLines) {
	h, log := start(t, decide, func(l *limits) { l.slowBet = slowBet }), new(logLines)
	h.server.log = slog.New(slog.NewTextHandler(log, nil))
	return h, log
}

func (h *harness) placeWithin(traceparent string) {
	h.do(http.DefaultClient, "POST", "/homeward.v1.BetService/PlaceBet", placeJSON, "Authorization", "Bearer "+token, "Traceparent", traceparent)
}

func wantWords(t *testing.T, text string, words ...string) {
	t.Helper()
	for _, word := range words {
		if !strings.Contains(text, word) {
			t.Errorf("%q is not in %q", word, text)
		}
	}
}

func TestASlowBetLeavesATrace(t *testing.T) {
	h, log := startTracing(t, accept, -time.Second)
	h.placeWithin(someTraceparent)
	wantWords(t, log.take(), "slow bet", "market=north.final account=ana request_id=", someTraceparent, "deciding_ms=", "epoch=3")

	s := h.openStream(metadata.AppendToOutgoingContext(t.Context(), "traceparent", someTraceparent))
	must(t, s.Send(items(0, 1)))
	receive(t, s, 1)
	wantWords(t, log.take(), "request_id=b0", someTraceparent)

	h.placeWithin("a password, sent by mistake")
	if line := log.take(); line == "" || strings.Contains(line, "password") {
		t.Errorf("got %q", line)
	}
}

func TestASlowRefusalSaysWhatItWaitedFor(t *testing.T) {
	h, log := startTracing(t, func(*schema.Request) *call.Answer {
		return &call.Answer{Code: call.Unavailable, Detail: "an election"}
	}, -time.Second)
	h.placeWithin("")
	wantWords(t, log.take(), "account=ana", "an election", "replicating_ms=0")
}

func TestASlowBetNamesTheShardThatItWaitedFor(t *testing.T) {
	for debiting, home := range map[time.Duration]string{0: "north/", time.Hour: "south/"} {
		for _, code := range []call.Code{call.OK, call.Unavailable} {
			h, log := startTracing(t, func(req *schema.Request) *call.Answer {
				a := accept(req)
				a.Code, a.Debiting = code, debiting
				return a
			}, -time.Second)
			batch := items(0, 1)
			batch.Items[0].Account = "south.ana"
			s := h.openStream(t.Context())
			must(t, s.Send(batch))
			receive(t, s, 1)
			wantWords(t, log.take(), " shard=north/", "waited_for="+home)
		}
	}
}

func TestAFastBetLeavesNoTrace(t *testing.T) {
	h, log := startTracing(t, accept, time.Hour)
	h.placeWithin(someTraceparent)
	s := h.openStream(t.Context())
	must(t, s.Send(items(0, 1)))
	receive(t, s, 1)
	if line := log.take(); line != "" {
		t.Errorf("got %q", line)
	}
}

func TestTracesAreFewAndCountTheRest(t *testing.T) {
	h, log := startTracing(t, accept, -time.Second)
	h.server.tracer.limiter.SetLimit(0)
	for range traceBurst + 5 {
		h.placeWithin("")
	}
	if lines := strings.Count(log.take(), "\n"); lines != traceBurst {
		t.Errorf("got %d lines", lines)
	}
	h.server.tracer.limiter.SetLimit(rate.Inf)
	h.placeWithin("")
	wantWords(t, log.take(), "others_since_the_last=5")
}

func TestATraceDividesTheWaitAtTheDecision(t *testing.T) {
	at := func(ms int64) time.Time { return time.UnixMilli(1_800_000_000_000 + ms) }
	for decided, want := range map[int64]string{
		300:   "total_ms=400 receiving_ms=10 debiting_ms=0 deciding_ms=290 replicating_ms=80 sending_ms=20",
		-5000: "deciding_ms=0 replicating_ms=370", // It was a retry, or the owner's clock is behind.
		5000:  "deciding_ms=370 replicating_ms=0",
	} {
		record := schema.Record{DecidedAt: schema.Micros(at(decided).UnixMicro())}
		slow := trace{record: &record, arrived: at(0), submitted: at(10), answered: at(380), ended: at(400)}
		var log logLines
		slog.New(slog.NewTextHandler(&log, nil)).Info("", slow.stages()...)
		wantWords(t, log.take(), want)
	}
}

func TestACallThatEndsFirstReadsNothingOfAnAnswerThatIsBeingWritten(t *testing.T) {
	h, log := startTracing(t, accept, -time.Second)
	began := time.Now().Add(-time.Second)
	d := &directCall{offer: &offer{method: &single{op: schema.Place}}, submitted: began}
	d.exchange = exchange{server: h.server, token: new(registry.Token), arrived: began}
	d.request.Op, d.request.Market, d.request.Account = schema.Place, "north.final", "south.ana"
	d.uncounted.Store(true)
	d.waiter.left.Store(1)
	d.answer[0].Debiting = time.Hour

	d.count(context.Canceled)
	wantWords(t, log.take(), "debiting_ms=0 ", "waited_for=north/")
}
