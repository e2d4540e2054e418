package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// This file has the calls that put a salvage or a restore right. The gateway checks which loss they name, and
// the shards of its generation are the only ones that it can reach. ledger/hold.go has the rest of the rule.

func (s accountService) ResendDeposit(ctx context.Context, req *connect.Request[pb.ResendEntryRequest]) (*entryReceipt, error) {
	return s.resendEntry(ctx, schema.Deposit, req.Msg)
}

func (s accountService) ResendWithdrawal(ctx context.Context, req *connect.Request[pb.ResendEntryRequest]) (*entryReceipt, error) {
	return s.resendEntry(ctx, schema.Withdraw, req.Msg)
}

func (s accountService) resendEntry(ctx context.Context, op schema.Op, m *pb.ResendEntryRequest) (*entryReceipt, error) {
	var r schema.Request
	if err := convert.DecodeCash(&r, op, m, m.Amount); err != nil {
		return nil, invalid(err)
	}
	r.AskedBy = callerOf(ctx)
	return resend(ctx, s, m.Loss, r, convert.EncodeEntryReceipt)
}

func (s accountService) ResendDraw(ctx context.Context, req *connect.Request[pb.ResendDrawRequest]) (*connect.Response[pb.Receipt], error) {
	var r schema.Request
	err := errors.New("give exactly one of release, payout and reversal, and toBeReversed only with a payout")
	switch m := req.Msg; {
	case m.Payout != nil && m.Release == nil && m.Reversal == nil:
		err = convert.DecodePayout(&r, m.Payout)
		r.ToBeReversed = m.ToBeReversed
	case m.Payout != nil, m.ToBeReversed:
	case m.Release != nil && m.Reversal == nil:
		err = convert.DecodeRelease(&r, m.Release, m.Release.Amount)
	case m.Reversal != nil && m.Release == nil:
		err = convert.DecodeReversal(&r, m.Reversal)
	}
	if err != nil {
		return nil, invalid(err)
	}
	return resend(ctx, s, req.Msg.Loss, r, convert.EncodeReceipt)
}

func resend[Res any](ctx context.Context, s accountService, loss string, r schema.Request, encode func(*call.Answer) *Res) (_ *connect.Response[Res], err error) {
	defer s.metrics.observeCall(r.Op, time.Now(), &err)
	if _, err := s.generationOf(loss); err != nil {
		return nil, err
	}
	r.Resent = true
	answers, err := s.submit(ctx, r)
	if err != nil {
		return nil, err
	}
	a := &answers[0]
	if a.Subcode == call.Unacceptable { // To send it again would not help.
		return nil, invalid(errors.New(a.Detail))
	} else if err := failureOf(a).err(); err != nil {
		return nil, err
	}
	return connect.NewResponse(encode(a)), nil
}

func (s accountService) ResumeFunds(ctx context.Context, req *connect.Request[pb.ResumeFundsRequest]) (_ *connect.Response[pb.ResumeFundsResponse], err error) {
	defer s.metrics.observeCall(schema.ResumeFunds, time.Now(), &err)
	generation, err := s.generationOf(req.Msg.Loss)
	if err != nil {
		return nil, err
	}
	// Every shard is asked first, since the money that a market has overpaid is in the accounts of others.
	standings, err := s.askEveryShard(ctx, func(id topology.ShardID) schema.Request { return schema.CompareRequest(id, id) })
	if err != nil {
		return nil, err
	}
	for _, a := range standings {
		if market := a.Reading.Standing.LacksReversal; market != "" {
			return nil, invalid(fmt.Errorf("funds stay on hold, since %s has lost no bet, and has paid out more than was staked: "+
				"list the reversal of each wrong payout, or run homeward market resettle again", market))
		}
	}
	_, err = s.askEveryShard(ctx, func(id topology.ShardID) schema.Request {
		resume := schema.ResumeFundsRequest(id, generation)
		resume.AskedBy = callerOf(ctx)
		return resume
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(new(pb.ResumeFundsResponse)), nil
}

// askEveryShard fails unless each one answers.
func (s accountService) askEveryShard(ctx context.Context, request func(topology.ShardID) schema.Request) ([]call.Answer, error) {
	answers, err := s.submit(ctx, each(topology.Shards(s.config.Shards), request)...)
	for i := 0; i < len(answers) && err == nil; i++ {
		err = failureOf(&answers[i]).err()
	}
	return answers, err
}

// generationOf returns the present generation, unless a call may be meant for another.
func (s accountService) generationOf(loss string) (topology.Generation, error) {
	plan := s.backend.Status().Plan
	if plan == nil {
		return 0, noLedgerYet.err()
	}
	if err := (survey.Generation{Generation: encodeGeneration(plan)}).CheckLoss(loss); err != nil {
		return 0, invalid(err)
	}
	return plan.Generation, nil
}
