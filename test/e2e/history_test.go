package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

const (
	// clientsPerMarket is small, because the check is exponential in it.
	clientsPerMarket = 3
	// repliesPerPhase is how far each market must get under one fault before the next.
	repliesPerPhase = 30
)

func TestHistoryUnderFaultsIsLinearizable(t *testing.T) {
	slow(t)
	c := start(t, rig.Options{})
	h := &recorder{cluster: c, began: time.Now(), replies: make(map[string]int), versions: make(map[string]uint64)}
	running, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	defer cancel()
	for i := range clientsPerMarket * len(markets) {
		clients.Go(func() { h.runClient(running, markets[i%len(markets)], rand.New(rand.NewPCG(uint64(i), 0))) })
	}
	for _, f := range []struct{ do, undo, target string }{
		{"pause", "resume", "north"},
		{"kill", "start", "south"},
		{"cut", "heal", "north"},
		{"cut", "heal", "north:south"},
		{"wipe", "start", "south-1"},
		{"cut", "heal", "south>north"},
	} {
		c.fault(f.do, f.target)
		h.awaitProgress()
		c.fault(f.undo, f.target)
		c.awaitReady("north", "south", "witness")
		h.awaitProgress()
	}
	cancel()
	clients.Wait()

	if result := porcupine.CheckOperationsTimeout(marketModel, h.operations, patience); result != porcupine.Ok {
		t.Fatalf("a history of %d operations is %s", len(h.operations), result)
	}
	c.audit("north", "south")
	h.mustBeEventful()
	if result := porcupine.CheckOperationsTimeout(marketModel, withAStaleRead(h.operations), patience); result != porcupine.Illegal {
		t.Fatalf("with a stale owner read planted, the history is %s", result)
	}
}

// recorder makes requests, and keeps the history of their replies.
type recorder struct {
	*cluster
	began time.Time

	historyMu  sync.Mutex
	operations []porcupine.Operation
	replies    map[string]int    // By market.
	versions   map[string]uint64 // By market: the newest in any reply.
}

// runClient draws keys from a window that it shares with the market's other
// clients, so that bets, retries and resolves meet on the same key.
func (h *recorder) runClient(running context.Context, market string, random *rand.Rand) {
	verbs := []verb{verbPlace, verbPlace, verbPlace, verbPlace, verbResolve, verbSuspend, verbReopen, verbRead, verbRead, verbRead}
	for ; running.Err() == nil; time.Sleep(pollEvery) {
		n := h.repliesFor(market)/2 + random.IntN(3)
		r := request{market: market, verb: verbs[random.IntN(len(verbs))], key: fmt.Sprint("bet-", n), stake: int64(n + 1)}
		if r.verb == verbReopen {
			r.version = h.versionOf(market)
		}
		if r.verb == verbSuspend || r.verb == verbReopen {
			r.key = fmt.Sprint("change-", r.verb, "-", n, "-", r.version)
		}
		h.perform(r, random)
	}
}

// perform tries nodes at random until one answers. A write is one operation from
// its first attempt, since any attempt may take effect. A read starts afresh.
func (h *recorder) perform(r request, random *rand.Rand) {
	for called := h.now(); h.t.Context().Err() == nil; time.Sleep(pollEvery) {
		if r.verb == verbRead {
			called = h.now()
		}
		ctx, cancel := context.WithTimeout(h.t.Context(), time.Duration(1+random.IntN(8))*100*time.Millisecond)
		got, err := h.send(ctx, founders[random.IntN(len(founders))], r)
		cancel()
		if undecided(err) {
			continue
		}
		if err != nil {
			h.t.Errorf("%+v: %v", r, err)
			return
		}
		h.historyMu.Lock()
		h.operations = append(h.operations, porcupine.Operation{Input: r, Output: got, Call: called, Return: h.now()})
		h.replies[r.market]++
		h.versions[r.market] = max(h.versions[r.market], got.version)
		h.historyMu.Unlock()
		if got.othersLeft { // Otherwise suspensions would pile up, and few bets would be accepted.
			h.perform(request{market: r.market, verb: verbReopen, key: fmt.Sprint("after-", got.version), version: got.version}, random)
		}
		return
	}
}

func (h *recorder) send(ctx context.Context, node string, r request) (reply, error) {
	replyOf := func(answer interface{ GetRecord() *pb.Record }, err error) (reply, error) {
		record := answer.GetRecord()
		return reply{position: record.GetPosition(), outcome: record.GetOutcome(), version: record.GetVersion(), othersLeft: record.GetEndsStop() != 0}, err
	}
	bet := &pb.PlaceBetRequest{
		Market: r.market, Account: "ana", RequestId: r.key,
		Bet: &pb.Bet{Selection: 1, Side: pb.Side_SIDE_BACK, Price: 250, Stake: r.stake},
	}
	change := &pb.SetMarketStatusRequest{Market: r.market, RequestId: r.key, Status: pb.MarketStatus_MARKET_STATUS_OPEN, MarketVersion: r.version}
	switch r.verb {
	case verbPlace:
		return replyOf(call[pb.PlaceBetResponse](ctx, h.cluster, node, placeBet, bet))
	case verbResolve:
		return replyOf(call[pb.ResolveBetResponse](ctx, h.cluster, node, resolveBet, resolveOf(bet)))
	case verbSuspend:
		change.Status = pb.MarketStatus_MARKET_STATUS_SUSPENDED
		fallthrough
	case verbReopen:
		return replyOf(call[pb.SetMarketStatusResponse](ctx, h.cluster, node, setStatus, change))
	}
	view, err := call[pb.ReadMarketResponse](ctx, h.cluster, node, readMarket, &pb.ReadMarketRequest{Market: r.market})
	suspended := view.GetStatus() == pb.MarketStatus_MARKET_STATUS_SUSPENDED
	return reply{position: view.GetPosition(), escrow: view.GetEscrow(), suspended: suspended, version: view.GetVersion()}, err
}

func (h *recorder) now() int64 { return int64(time.Since(h.began)) }

func (h *recorder) repliesFor(market string) int {
	h.historyMu.Lock()
	defer h.historyMu.Unlock()
	return h.replies[market]
}

func (h *recorder) versionOf(market string) uint64 {
	h.historyMu.Lock()
	defer h.historyMu.Unlock()
	return max(h.versions[market], 1)
}

func (h *recorder) awaitProgress() {
	h.t.Helper()
	var goals []int
	for _, market := range markets {
		goals = append(goals, h.repliesFor(market)+repliesPerPhase)
	}
	for i, market := range markets {
		await(h.t, "replies about "+market, func() error {
			n := h.repliesFor(market)
			return expect(n >= goals[i], "there are %d of %d", n, goals[i])
		})
	}
}

// mustBeEventful fails a history that was too tame to mean much.
func (h *recorder) mustBeEventful() {
	h.t.Helper()
	for _, outcome := range []pb.Outcome{pb.Outcome_OUTCOME_ACCEPTED, pb.Outcome_OUTCOME_REJECTED, pb.Outcome_OUTCOME_ABORTED} {
		if !slices.ContainsFunc(h.operations, func(op porcupine.Operation) bool {
			return op.Input.(request).verb == verbPlace && op.Output.(reply).outcome == outcome
		}) {
			h.t.Errorf("no bet met with %v", outcome)
		}
	}
	for _, market := range markets {
		epochs := make(map[uint64]bool)
		for _, r := range h.shown {
			if r.Market == market {
				epochs[r.Epoch] = true
			}
		}
		must(h.t, expect(len(epochs) > 1, "%s never changed owner", market))
	}
}

// withAStaleRead has the last owner read of a market repeat the first, which was true once.
func withAStaleRead(history []porcupine.Operation) []porcupine.Operation {
	var reads []int
	for i, op := range history {
		if r := op.Input.(request); r.verb == verbRead && r.market == derby {
			reads = append(reads, i)
		}
	}
	planted := slices.Clone(history)
	planted[reads[len(reads)-1]].Output = planted[reads[0]].Output
	return planted
}
