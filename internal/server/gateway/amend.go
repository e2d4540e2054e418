package gateway

import (
	"context"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

func (s marketService) AmendMarket(ctx context.Context, req *connect.Request[pb.AmendMarketRequest]) (_ *receipt, err error) {
	defer s.metrics.observeCall(ledger.Amend, time.Now(), &err)
	var amendment ledger.Request
	if err := decodeAmendment(&amendment, req.Msg); err != nil {
		return nil, invalid(err)
	}
	amendment.AskedBy = callerOf(ctx)
	a, err := s.ask(ctx, amendment)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(encodeReceipt(a)), nil
}

func (s marketService) AmendMarkets(ctx context.Context, req *connect.Request[pb.AmendMarketsRequest]) (_ *connect.Response[pb.AmendMarketsResponse], err error) {
	defer s.metrics.observeCall(ledger.Amend, time.Now(), &err)
	amendments, err := decodeChanges("amendments", req.Msg.Amendments, decodeAmendment)
	if err != nil {
		return nil, invalid(err)
	}
	answers, err := s.answerEach(ctx, amendments)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&pb.AmendMarketsResponse{Answers: answers}), nil
}

func (s marketService) ResolveAmendment(ctx context.Context, req *connect.Request[pb.ResolveRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func decodeAmendment(r *ledger.Request, m *pb.AmendMarketRequest) error {
	if m.MarketVersion > math.MaxInt64 {
		return versionTooHigh(m.MarketVersion)
	}
	if len(m.RemovedSelections) > ledger.MaxRemoved {
		return fmt.Errorf("removedSelections holds %d: a market can lose at most %d", len(m.RemovedSelections), ledger.MaxRemoved)
	}
	*r = ledger.Request{Op: ledger.Amend, Key: ledger.Key{Market: m.Market, RequestID: m.RequestId}, MarketVersion: m.MarketVersion}
	r.Rules = ledger.Rules{
		Selections:   m.Selections,
		Removed:      ledger.SelectionsOf(m.RemovedSelections...),
		MinStake:     m.GetMinStake(),
		MaxStake:     m.GetMaxStake(),
		MaxLiability: m.GetMaxLiability(),
	}
	for rule, given := range map[ledger.RuleSet]bool{
		ledger.RuleSelections:   m.Selections != 0,
		ledger.RuleRemoved:      len(m.RemovedSelections) > 0,
		ledger.RuleMinStake:     m.MinStake != nil,
		ledger.RuleMaxStake:     m.MaxStake != nil,
		ledger.RuleMaxLiability: m.MaxLiability != nil,
	} {
		if given {
			r.Amends |= rule
		}
	}
	return r.Validate()
}

// encodeAmendment returns what an amendment's record says was asked for.
func encodeAmendment(r *ledger.Record) *pb.Amendment {
	limit := func(rule ledger.RuleSet, value int64) *int64 {
		if !r.Amends.Has(rule) {
			return nil
		}
		return &value
	}
	return &pb.Amendment{
		Selections:        r.Rules.Selections,
		RemovedSelections: r.Rules.Removed.List(),
		MinStake:          limit(ledger.RuleMinStake, r.Rules.MinStake),
		MaxStake:          limit(ledger.RuleMaxStake, r.Rules.MaxStake),
		MaxLiability:      limit(ledger.RuleMaxLiability, r.Rules.MaxLiability),
	}
}
