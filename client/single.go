package client

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Each worker holds a connection while it calls. Opening one costs many calls'
// worth of CPU at both ends, so opening one for every call that a short stall holds
// up would make it a long one. Beyond the connections that Warm opened, workers
// start at one for each growthGap, after a burst of growthBurst.
const (
	growthBurst = 128
	growthGap   = time.Millisecond
)

// runSingles hands each attempt that is not batched to a worker, which makes a
// call of it. Workers stay, because a new goroutine has to grow its stack.
func (s *session) runSingles() {
	work, workers, borrowed := make(chan parcel), 0, int64(0)
	defer func() {
		close(work)
		s.client.lent.Add(-borrowed)
	}()
	var paidUntil time.Time // When the workers that were started will have had their gaps.
	batch := make([]parcel, 0, 64)
	for await(s.ctx, s.single.wake) {
		for _, p := range s.single.take(batch) {
			if offer(work, p, paidUntil.Add(-growthBurst*growthGap)) {
				continue
			}
			if workers >= s.client.reservedWorkers() {
				if !s.client.lendWorker() {
					work <- p
					continue
				}
				borrowed++
			}
			workers++
			s.client.background.Go(func() { s.work(work) })
			if workers > int(s.warmed.Load()) {
				paidUntil = time.Now().Add(max(time.Until(paidUntil), 0) + growthGap)
			}
			work <- p
		}
	}
}

// reservedWorkers is a node's even share of half of MaxConnections. No other node
// can take these, so one that is silent holds up no call to the rest.
func (c *Client) reservedWorkers() int {
	nodes := len(c.router.links(north)) + len(c.router.links(south))
	return max(c.options.MaxConnections/2/nodes, 1)
}

// lendWorker hands out the other half to whichever nodes are busiest.
func (c *Client) lendWorker() bool {
	if c.lent.Add(1) > int64(c.options.MaxConnections/2) {
		c.lent.Add(-1)
		return false
	}
	return true
}

// offer reports whether a worker took p at once, or by the deadline.
func offer(work chan<- parcel, p parcel, deadline time.Time) bool {
	select {
	case work <- p:
		return true
	default:
	}
	select {
	case work <- p:
		return true
	case <-time.After(time.Until(deadline)):
		return false
	}
}

func (s *session) work(parcels <-chan parcel) {
	for p := range parcels {
		r := s.call(p.flight.Request)
		s.single.settle(p.tag)
		p.end(r)
	}
}

func (s *session) call(request Request) Result {
	r, err := s.invoke(s.ctx, request)
	if err == nil || connect.IsWireError(err) {
		s.heard.Store(true)
	}
	if err != nil {
		return Result{Err: classify(err)}
	}
	return r
}

func (s *session) invoke(ctx context.Context, request Request) (Result, error) {
	switch r := request.(type) {
	case Bet:
		m, err := s.plain.place(ctx, &v1.PlaceBetRequest{
			Market: r.Market, Account: r.Account, RequestId: r.RequestID,
			Bet: r.terms(new(v1.Bet)), MarketVersion: r.MarketVersion, NotAfter: r.notAfter(),
		})
		return recordResult(m.GetRecord(), m.GetDurableIn()), err
	case Resolve:
		m, err := unary(ctx, s.bets.ResolveBet, &v1.ResolveBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID})
		return recordResult(m.GetRecord(), m.GetDurableIn()), err
	case Lookup:
		m, err := unary(ctx, s.bets.GetBet, &v1.GetBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID})
		return recordResult(m.GetRecord(), nil), err
	case StatusChange:
		m, err := unary(ctx, s.markets.SetMarketStatus, &v1.SetMarketStatusRequest{Market: r.Market, RequestId: r.RequestID, Status: r.Status})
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
