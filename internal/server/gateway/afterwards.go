package gateway

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// This file has the methods for what happens after a bet is accepted: cancels, releases, payouts and reversals.

type receipt = connect.Response[pb.Receipt]

func (s betService) CancelBet(ctx context.Context, req *connect.Request[pb.CancelBetRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func (s betService) ResolveCancel(ctx context.Context, req *connect.Request[pb.ResolveRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func (s betService) ReleaseBet(ctx context.Context, req *connect.Request[pb.ReleaseBetRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func (s betService) ResolveRelease(ctx context.Context, req *connect.Request[pb.ResolveRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func (s marketService) PayOut(ctx context.Context, req *connect.Request[pb.PayOutRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func (s marketService) ResolvePayout(ctx context.Context, req *connect.Request[pb.ResolveRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func (s marketService) ReversePayout(ctx context.Context, req *connect.Request[pb.ReversePayoutRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func (s marketService) ResolveReversal(ctx context.Context, req *connect.Request[pb.ResolveRequest]) (*receipt, error) {
	return serveSingle[pb.Receipt](ctx, s.Server, req)
}

func (s marketService) MoveFunds(ctx context.Context, conn *connect.BidiStream[pb.PlaceBetsRequest, pb.PlaceBetsResponse]) error {
	return serveStream(ctx, s.Server, conn, betBatches{mover: exchangeOf(ctx).token})
}

// resolverOf returns the method that resolves the keys of op's requests.
func resolverOf(op schema.Op) *single {
	return singleOf(schema.Resolve, func(r *schema.Request, m *pb.ResolveRequest) error {
		return cmp.Or(convert.DecodeLookup(r, schema.Resolve, op, m), convert.SpareDepositsRota(r))
	}, convert.EncodeReceipt)
}
