package gateway

import (
	"context"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

func (s marketService) AmendMarket(ctx context.Context, req *connect.Request[pb.AmendMarketRequest]) (_ *receipt, err error) {
	defer s.metrics.observeCall(schema.Amend, time.Now(), &err)
	var amendment schema.Request
	if err := convert.DecodeAmendment(&amendment, req.Msg); err != nil {
		return nil, invalid(err)
	}
	amendment.AskedBy = callerOf(ctx)
	a, err := s.ask(ctx, amendment)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(convert.EncodeReceipt(a)), nil
}

func (s marketService) AmendMarkets(ctx context.Context, req *connect.Request[pb.AmendMarketsRequest]) (_ *connect.Response[pb.AmendMarketsResponse], err error) {
	defer s.metrics.observeCall(schema.Amend, time.Now(), &err)
	amendments, err := convert.DecodeChanges("amendments", req.Msg.Amendments, convert.DecodeAmendment)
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
