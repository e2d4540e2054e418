package gateway

import (
	"context"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// This file has the two calls that end the hold on funds after a salvage or a restore. See ledger/hold.go.

func (s accountService) ResendWithdrawal(ctx context.Context, req *connect.Request[pb.WithdrawRequest]) (_ *entryReceipt, err error) {
	defer s.metrics.observeCall(schema.Withdraw, time.Now(), &err)
	var withdrawal schema.Request
	if err := convert.DecodeCash(&withdrawal, schema.Withdraw, req.Msg, req.Msg.Amount); err != nil {
		return nil, invalid(err)
	}
	withdrawal.Resent = true
	answers, err := s.submitDuringHold(ctx, withdrawal)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(convert.EncodeEntryReceipt(&answers[0])), nil
}

func (s accountService) ResumeFunds(ctx context.Context, _ *connect.Request[pb.ResumeFundsRequest]) (_ *connect.Response[pb.ResumeFundsResponse], err error) {
	defer s.metrics.observeCall(schema.ResumeFunds, time.Now(), &err)
	plan := s.backend.Status().Plan
	if plan == nil {
		return nil, noLedgerYet.err()
	}
	resume := func(id topology.ShardID) schema.Request { return schema.ResumeFundsRequest(id, plan.Generation) }
	if _, err := s.submitDuringHold(ctx, each(topology.Shards(s.config.Shards), resume)...); err != nil {
		return nil, err
	}
	return connect.NewResponse(new(pb.ResumeFundsResponse)), nil
}

// submitDuringHold fails unless every request is decided.
func (s accountService) submitDuringHold(ctx context.Context, requests ...schema.Request) ([]call.Answer, error) {
	answers, err := marketService(s).submitChanges(ctx, requests)
	if err != nil {
		return nil, err
	}
	for i := range answers {
		if answers[i].Code != call.OK {
			return nil, failureOf(&answers[i]).err()
		}
	}
	return answers, nil
}
