package client

import (
	"context"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Resent is a request that was accepted before a salvage or a restore, for [Client.SendAll]. It needs the role admin.
//
// While funds are on hold for that loss, it passes the rules that the loss may have turned against it, such as a later limit or freeze.
// If it cannot be accepted even so, the error is [ErrInvalid], and its key stays free. Only the release of a lost bet is rejected.
type Resent struct {
	// Request is a [Deposit], [Withdrawal], [Release], [Payout] or [Reversal].
	Request Request
	// Loss is as for [Client.ResumeFunds].
	Loss string
	// ToBeReversed says that a payout's reversal will be sent next. It may then overdraw any escrow, and passes a void.
	ToBeReversed bool
}

func (r Resent) key() Key { return r.Request.key() }

func (r Resent) isOfMoney() bool {
	switch r.Request.(type) {
	case Deposit, Withdrawal, Release, Payout, Reversal:
		return true
	}
	return false
}

func (s *caller) resend(ctx context.Context, resent Resent) Result {
	k, draw := resent.key(), &v1.ResendDrawRequest{Loss: resent.Loss, ToBeReversed: resent.ToBeReversed}
	switch r := resent.Request.(type) {
	case Deposit:
		m, err := unary(ctx, s.accounts.ResendDeposit, &v1.ResendEntryRequest{Account: k.Account, RequestId: k.RequestID, Amount: r.Amount, Loss: resent.Loss})
		return Result{Entry: EntryReceipt{m.GetEntry(), m.GetDurableIn()}, Err: err}
	case Withdrawal:
		m, err := unary(ctx, s.accounts.ResendWithdrawal, &v1.ResendEntryRequest{Account: k.Account, RequestId: k.RequestID, Amount: r.Amount, Loss: resent.Loss})
		return Result{Entry: EntryReceipt{m.GetEntry(), m.GetDurableIn()}, Err: err}
	case Release:
		draw.Release = &v1.ReleaseBetRequest{Market: k.Market, Account: k.Account, RequestId: k.RequestID, BetRequestId: r.BetRequestID, Cause: r.Cause, WholeMarket: r.WholeMarket}
		if !r.All {
			draw.Release.Amount = &r.Amount
		}
	case Payout:
		draw.Payout = &v1.PayOutRequest{Market: k.Market, Account: k.Account, RequestId: k.RequestID, Amount: r.Amount}
	case Reversal:
		draw.Reversal = &v1.ReversePayoutRequest{Market: k.Market, Account: k.Account, RequestId: k.RequestID, PayoutRequestId: r.PayoutRequestID}
	}
	m, err := unary(ctx, s.accounts.ResendDraw, draw)
	return Result{Receipt: Receipt{m.GetRecord(), m.GetDurableIn()}, Err: err}
}

type resumeFunds struct{ loss string }

func (resumeFunds) key() Key { return Key{} }

// ResumeFunds ends the hold that follows a salvage or a restore, so that money can be staked and withdrawn again. Call it
// only once all that was lost has been sent again, and the accounts which that stopped have nothing held: homeward books resend
// does all of this. It is safe to repeat, and needs the role admin.
//
// loss is the id of the generation that the salvage or the restore began. The error is [ErrInvalid] if there
// has been another since. It may be empty only if the cluster has had no restore, and at most one salvage.
func (c *Client) ResumeFunds(ctx context.Context, loss string) error {
	return c.await(ctx, resumeFunds{loss}).Err
}
