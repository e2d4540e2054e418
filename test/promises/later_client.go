package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	rpc "google.golang.org/genproto/googleapis/rpc/code"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
)

const (
	kindBet      = pb.RecordKind_RECORD_KIND_BET
	kindChange   = pb.RecordKind_RECORD_KIND_CHANGE
	kindCancel   = pb.RecordKind_RECORD_KIND_CANCEL
	kindRelease  = pb.RecordKind_RECORD_KIND_RELEASE
	kindPayout   = pb.RecordKind_RECORD_KIND_PAYOUT
	kindReversal = pb.RecordKind_RECORD_KIND_REVERSAL
	kindEntry    = pb.RecordKind_RECORD_KIND_ENTRY
)

// needsAllKinds says whether a reader could take the record for a bet.
func needsAllKinds(r *pb.Record) bool { return r.Kind != kindBet && r.Kind != kindChange }

// Key names a record of any kind.
type Key struct {
	Kind                       pb.RecordKind
	Market, Account, RequestID string
}

func fullKey(r *pb.Record) Key { return Key{r.Kind, r.Market, r.Account, r.RequestId} }

// betKey names the bet of a cancel or a release.
func betKey(r *pb.Record) Key { return Key{kindBet, r.Market, r.Account, r.BetRequestId} }

// Exchange is one attempt at a write of any kind, and what came back.
type Exchange struct {
	Ask       *pb.Record // the request, as the fields that its record must repeat. A release with no amount asks for all
	How       Kind       // place, resolve or lookup
	Node, Via string
	Sent, At  Tick
	Code      string // success, silence or an error's
	Record    *pb.Record
	DurableIn []string
}

// laterClient sends every kind of write on streams, as gRPC calls and as JSON, and keeps each attempt.
type laterClient struct {
	*Case
	*Lives
	cluster     *Cluster
	conns       []*grpc.ClientConn
	bets, funds []*Link[*pb.Item]
	tags        atomic.Uint64
	waiting     sync.Map   // a channel for each tag
	keeping     sync.Mutex // guards Lives
	givingUp    sync.Once
}

func newLaterClient(ctx context.Context, c *Case, cluster *Cluster) *laterClient {
	l := &laterClient{Case: c, cluster: cluster, Lives: &Lives{Created: map[string]*pb.Market{}, Voids: map[string]bool{}}}
	encode := func(items []*pb.Item) any { return &pb.PlaceBetsRequest{Items: items} }
	links := new(sync.WaitGroup)
	for n := range cluster.Nodes {
		l.conns = append(l.conns, cluster.dial(n))
		l.bets = append(l.bets, openLink(ctx, links, cluster, n, "BetService/PlaceBets", encode, l.receive))
		l.funds = append(l.funds, openLink(ctx, links, cluster, n, "MarketService/MoveFunds", encode, l.receive))
	}
	return l
}

func (l *laterClient) now() Tick { return ticks(time.Since(l.began)) }

func (l *laterClient) keep(add func()) {
	l.keeping.Lock()
	defer l.keeping.Unlock()
	add()
}

func (l *laterClient) receive(s grpc.ClientStream) error {
	var in pb.PlaceBetsResponse
	if err := s.RecvMsg(&in); err != nil {
		return err
	}
	for _, a := range in.Answers {
		waiter, asked := l.waiting.LoadAndDelete(a.Tag)
		if l.expect("one-answer-an-item", asked, "{%v}", a) {
			waiter.(chan *pb.Answer) <- a
		}
	}
	return nil
}

// settle sends a request until its answer is final, and returns its record if it has one. One in ten is resolved at the first doubt.
func (l *laterClient) settle(ask *pb.Record, how Kind) *pb.Record {
	for began, wait := time.Now(), 20*time.Millisecond; time.Since(began) < 2*mendLimit; wait = min(2*wait, time.Second) {
		if e := l.attempt(ask, how); !undecided(e.Code) || how == lookup {
			return e.Record
		}
		if time.Sleep(wait); ask.Status == 0 && rand.IntN(10) == 0 {
			how = resolve
		}
	}
	l.givingUp.Do(func() {
		l.expect("every-key-resolves", false, "{%v}", ask)
		l.expectNoExits()
		l.abandon(errors.New("a request is never answered"))
	})
	return nil
}

func (c *Case) expectNoExits() {
	for line := range strings.Lines(c.log("dev.log")) {
		c.expect("no-node-exits", !strings.Contains(line, " stopped by itself "), "%s", line)
	}
}

func (l *laterClient) attempt(ask *pb.Record, how Kind) *Exchange {
	node := l.cluster.anyAnswering(2 + count(rand.IntN(20) == 0))
	e := &Exchange{Ask: ask, How: how, Node: l.cluster.Nodes[node].Name, Sent: l.now()}
	out := new(pb.Receipt) // Every answer to a single call has these fields.
	switch x := rand.IntN(100); {
	case x < 5:
		method, in := callOf(ask, how)
		body, err := protojson.Marshal(in)
		must(err)
		e.Via, e.Code = "JSON", l.call(e.Node, l.admin, method, string(body), out)
	case x < 15 || how == lookup || ask.Kind == kindChange:
		method, in := callOf(ask, how)
		e.Via, e.Code = "gRPC", codeName(status.Code(l.cluster.call(l.conns[node], 3*time.Second, method, in, out)))
	default:
		answer, code := l.onStream(node, itemOf(ask, how))
		e.Via, e.Code, out.Record, out.DurableIn = "a stream", code, answer.GetRecord(), answer.GetDurableIn()
	}
	e.At, e.Record, e.DurableIn = l.now(), out.Record, out.DurableIn
	l.keep(func() { l.Exchanges = append(l.Exchanges, e) })
	return e
}

// codeName gives a code as JSON spells it.
func codeName(code codes.Code) string {
	if code == codes.DeadlineExceeded || code == codes.Canceled {
		return silence
	}
	return strings.ToLower(rpc.Code(code).String())
}

func (l *laterClient) onStream(node int, it *pb.Item) (*pb.Answer, string) {
	link, answer := l.bets[node], make(chan *pb.Answer, 1)
	if it.Kind != kindBet && it.Kind != kindCancel {
		link = l.funds[node]
	}
	it.Tag = l.tags.Add(1)
	l.waiting.Store(it.Tag, answer)
	link.push(it)
	link.flush()
	select {
	case a := <-answer:
		return a, codeName(codes.Code(a.Error.GetCode()))
	case <-time.After(anyOf([]time.Duration{120 * time.Millisecond, time.Second, 3 * time.Second})): // It stays on its way, beside the next attempt.
		return nil, silence
	}
}

func itemOf(ask *pb.Record, how Kind) *pb.Item {
	it := &pb.Item{Kind: ask.Kind, Market: ask.Market, Account: ask.Account, RequestId: ask.RequestId, Resolve: how == resolve}
	if it.Resolve {
		return it
	}
	it.Bet, it.Ref, it.MarketVersion, it.NotAfter = ask.Bet, ask.Ref, ask.MarketVersion, ask.NotAfter
	it.BetRequestId, it.Cause, it.WholeMarket = ask.BetRequestId, ask.Cause, ask.WholeMarket
	it.PayoutRequestId = ask.PayoutRequestId
	if ask.Amount != 0 {
		it.Amount = &ask.Amount
	}
	if ask.NotAfter != nil && rand.IntN(4) > 0 { // A sentAt from a wrong clock must change no decision.
		it.SentAt = timestamppb.New(time.Now().Add(anyOf([]time.Duration{0, 0, 0, -time.Hour, time.Hour})))
	}
	return it
}

// callOf gives the single call for a request.
func callOf(ask *pb.Record, how Kind) (method string, in proto.Message) {
	it := itemOf(ask, how)
	market, account, id := ask.Market, ask.Account, ask.RequestId
	switch a := ask.Amendment; {
	case how == lookup:
		return "BetService/GetBet", &pb.GetBetRequest{Market: market, Account: account, RequestId: id, Kind: ask.Kind}
	case how == resolve:
		return resolvers[ask.Kind], &pb.ResolveRequest{Market: market, Account: account, RequestId: id}
	case ask.Kind == kindBet:
		return "BetService/PlaceBet", &pb.PlaceBetRequest{Market: market, Account: account, RequestId: id,
			Bet: it.Bet, Ref: it.Ref, MarketVersion: it.MarketVersion, NotAfter: it.NotAfter, SentAt: it.SentAt}
	case ask.Kind == kindCancel:
		return "BetService/CancelBet", &pb.CancelBetRequest{Market: market, Account: account, RequestId: id, BetRequestId: it.BetRequestId}
	case ask.Kind == kindRelease:
		return "BetService/ReleaseBet", &pb.ReleaseBetRequest{Market: market, Account: account, RequestId: id,
			BetRequestId: it.BetRequestId, Cause: it.Cause, Amount: it.Amount, WholeMarket: it.WholeMarket}
	case ask.Kind == kindPayout:
		return "MarketService/PayOut", &pb.PayOutRequest{Market: market, Account: account, RequestId: id, Amount: ask.Amount}
	case ask.Kind == kindReversal:
		return "MarketService/ReversePayout", &pb.ReversePayoutRequest{Market: market, Account: account, RequestId: id, PayoutRequestId: it.PayoutRequestId}
	case a != nil:
		return "MarketService/AmendMarket", &pb.AmendMarketRequest{Market: market, RequestId: id, MarketVersion: ask.MarketVersion,
			Selections: a.Selections, RemovedSelections: a.RemovedSelections, MinStake: a.MinStake, MaxStake: a.MaxStake, MaxLiability: a.MaxLiability}
	}
	return "MarketService/SetMarketStatus", &pb.SetMarketStatusRequest{Market: market, RequestId: id, Status: ask.Status, MarketVersion: ask.MarketVersion}
}

var resolvers = map[pb.RecordKind]string{
	kindBet: "BetService/ResolveBet", kindCancel: "BetService/ResolveCancel", kindRelease: "BetService/ResolveRelease",
	kindPayout: "MarketService/ResolvePayout", kindReversal: "MarketService/ResolveReversal", kindChange: "MarketService/ResolveAmendment",
}
