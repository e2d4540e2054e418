package client

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// call sends by itself any request but a bet.
func (s *session) call(request Request) Result {
	r, err := s.invoke(s.ctx, request)
	if err := s.judge(err); err != nil {
		return Result{Err: err}
	}
	return r
}

// judge notes whether the node was heard from, and classifies a call's error, if it has one.
func (s *session) judge(err error) error {
	if err == nil || connect.IsWireError(err) {
		s.heard.Store(true)
	}
	if err != nil {
		return classify(err)
	}
	return nil
}

func (s *session) invoke(ctx context.Context, request Request) (Result, error) {
	switch r := request.(type) {
	case Resolve:
		m, err := unary(ctx, s.bets.ResolveBet, &v1.ResolveBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID})
		return recordResult(m.GetRecord(), m.GetDurableIn()), err
	case Lookup:
		m, err := unary(ctx, s.bets.GetBet, &v1.GetBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID})
		return recordResult(m.GetRecord(), nil), err
	case StatusChange:
		m, err := unary(ctx, s.markets.SetMarketStatus, &v1.SetMarketStatusRequest{
			Market: r.Market, RequestId: r.RequestID, Status: r.Status, MarketVersion: r.MarketVersion,
		})
		return recordResult(m.GetRecord(), m.GetDurableIn()), err
	case Read:
		m, err := unary(ctx, s.markets.ReadMarket, &v1.ReadMarketRequest{Market: r.Market, After: r.After, Limit: r.Limit, Consistency: r.consistency()})
		return Result{Reading: m}, err
	case creation:
		_, err := unary(ctx, s.markets.CreateMarkets, &v1.CreateMarketsRequest{Markets: r})
		return Result{}, err
	case statusQuery:
		m, err := unary(ctx, s.cluster.GetStatus, &v1.GetStatusRequest{})
		return Result{status: m}, err
	}
	return Result{Err: fmt.Errorf("%w: pass %T by value", ErrInvalid, request)}, nil
}

func (r Read) consistency() v1.Consistency {
	if r.Local {
		return v1.Consistency_CONSISTENCY_LOCAL
	}
	return v1.Consistency_CONSISTENCY_OWNER
}

func (s *session) routes(ctx context.Context) (*Status, error) {
	return unary(ctx, s.cluster.GetStatus, &v1.GetStatusRequest{RoutesOnly: true})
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
