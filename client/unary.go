package client

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

// maxUnaryCalls bounds the calls that one caller has open. More wait in its outbox.
const maxUnaryCalls = 1024

// caller makes unary calls to one node, on one connection.
type caller struct {
	*session
	transport *http2Client
	outbox    outbox

	bets     homewardv1connect.BetServiceClient
	markets  homewardv1connect.MarketServiceClient
	accounts homewardv1connect.AccountServiceClient
	cluster  homewardv1connect.ClusterServiceClient
}

func newCaller(s *session, options connect.ClientOption) *caller {
	t := newHTTP2Client(s.ctx, s.client)
	return &caller{
		session: s, transport: t,
		bets:     homewardv1connect.NewBetServiceClient(t, s.url, options),
		markets:  homewardv1connect.NewMarketServiceClient(t, s.url, options),
		accounts: homewardv1connect.NewAccountServiceClient(t, s.url, options),
		cluster:  homewardv1connect.NewClusterServiceClient(t, s.url, options),
	}
}

// run makes one call for each attempt in the outbox, until the session ends.
func (s *caller) run() {
	slots := make(chan struct{}, maxUnaryCalls)
	for batch := make([]taggedAttempt, 0, 64); await(s.ctx, s.outbox.wake); {
		for _, a := range s.outbox.take(batch) {
			slots <- struct{}{}
			s.client.background.Go(func() {
				defer func() { <-slots }()
				s.call(a)
			})
		}
	}
}

// call makes one attempt, and ends it. Only an error that came from the node can be final.
func (s *caller) call(a taggedAttempt) {
	ctx, cancel := context.WithTimeout(s.ctx, attemptTimeout)
	defer cancel()
	r := s.invoke(ctx, a.call.Request)
	if r.Err == nil || connect.IsWireError(r.Err) {
		s.heard.Store(true)
	}
	if r.Err != nil {
		r = Result{Err: classify(r.Err)}
	} else if r.Receipt.Record == nil && r.Entry.Entry == nil && !isAdministrative(a.call.Request) {
		r = Result{Err: errEmptyAnswer}
	}
	s.outbox.remove(a.tag)
	a.end(r)
}

func (s *caller) invoke(ctx context.Context, request Request) Result {
	switch r := request.(type) {
	case AccountChange:
		m, err := unary(ctx, s.accounts.SetAccountStatus, &v1.SetAccountStatusRequest{
			Account: r.Account, RequestId: r.RequestID, Status: r.Status, AccountVersion: r.AccountVersion, Until: timestampIfAny(r.Until),
		})
		return Result{Entry: EntryReceipt{m.GetEntry(), m.GetDurableIn()}, Err: err}
	case Lookup:
		if r.Kind == KindEntry {
			m, err := unary(ctx, s.accounts.GetEntry, &v1.GetEntryRequest{Account: r.Account, RequestId: r.RequestID})
			return Result{Entry: EntryReceipt{Entry: m.GetEntry()}, Err: err}
		}
		m, err := unary(ctx, s.bets.GetBet, &v1.GetBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID, Kind: r.Kind})
		return Result{Receipt: Receipt{Record: m.GetRecord()}, Err: err}
	case remainingQuery:
		m, err := unary(ctx, s.bets.GetBet, &v1.GetBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID, Kind: r.Kind, WithRemaining: true})
		return Result{Receipt: Receipt{Record: m.GetRecord()}, remaining: m.GetRemaining(), Err: err}
	case StatusChange:
		m, err := unary(ctx, s.markets.SetMarketStatus, &v1.SetMarketStatusRequest{
			Market: r.Market, RequestId: r.RequestID, Status: r.Status, MarketVersion: r.MarketVersion, Blanket: r.Blanket,
		})
		return Result{Receipt: Receipt{m.GetRecord(), m.GetDurableIn()}, Err: err}
	case amendment:
		m, err := unary(ctx, s.markets.AmendMarket, r.message)
		return Result{Receipt: Receipt{m.GetRecord(), m.GetDurableIn()}, Err: err}
	case Resolve: // Of a change. The others go on streams.
		m, err := unary(ctx, s.markets.ResolveAmendment, &v1.ResolveRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID})
		return Result{Receipt: Receipt{m.GetRecord(), m.GetDurableIn()}, Err: err}
	case creation:
		if r.checkOnly {
			_, err := unary(ctx, s.markets.CheckMarkets, &v1.CheckMarketsRequest{Markets: r.markets})
			return Result{Err: err}
		}
		m, err := unary(ctx, s.markets.CreateMarkets, &v1.CreateMarketsRequest{Markets: r.markets})
		return Result{created: len(m.GetMarkets()) > 0, Err: err}
	case statusChanges:
		m, err := unary(ctx, s.markets.SetMarketStatuses, &v1.SetMarketStatusesRequest{Changes: r})
		if err == nil && len(m.Answers) != len(r) {
			err = errEmptyAnswer
		}
		return Result{changed: m, Err: err}
	case listQuery:
		m, err := unary(ctx, s.markets.ListMarkets, &v1.ListMarketsRequest{Prefix: r.prefix, After: r.after, Limit: maxMarketsPerCall, AllowPartial: r.partial, Skip: r.skip})
		return Result{listed: m, Err: err}
	case haltRequest:
		if r.resume {
			m, err := unary(ctx, s.markets.Resume, &v1.ResumeRequest{Halt: r.id, AllowPartial: true})
			return Result{undecided: m.GetUndecided(), resumed: len(m.GetResumed()) > 0, Err: err}
		}
		m, err := unary(ctx, s.markets.Halt, &v1.HaltRequest{Halt: r.id, AllowPartial: true})
		return Result{undecided: m.GetUndecided(), full: m.GetFull(), Err: err}
	case Resent:
		return s.resend(ctx, r)
	case resumeFunds:
		_, err := unary(ctx, s.accounts.ResumeFunds, &v1.ResumeFundsRequest{Loss: r.loss})
		return Result{Err: err}
	case haltQuery:
		m, err := unary(ctx, s.markets.ListHalts, &v1.ListHaltsRequest{})
		return Result{halts: m, Err: err}
	case statusQuery:
		m, err := unary(ctx, s.cluster.GetStatus, &v1.GetStatusRequest{})
		return Result{status: m, Err: err}
	}
	panic(fmt.Sprintf("%T belongs on a stream", request))
}

func consistency(local bool) v1.Consistency {
	if local {
		return v1.Consistency_CONSISTENCY_LOCAL
	}
	return v1.Consistency_CONSISTENCY_OWNER
}

func (s *session) routes(ctx context.Context) (*Status, error) {
	began := time.Now()
	status, err := unary(ctx, s.forStops.cluster.GetStatus, &v1.GetStatusRequest{RoutesOnly: true})
	if err == nil {
		s.roundTrip.note(began)
	}
	return status, err
}

func unary[Req, Res any](
	ctx context.Context, method func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error), request *Req,
) (*Res, error) {
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}
