package client

import (
	"context"
	"fmt"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Cancel is a customer's wish to withdraw a bet. It moves no money: it takes its place in the
// market's order, and the matcher then releases whatever was unmatched at that place.
type Cancel struct {
	Market  string
	Account string
	// RequestID is the cancel's own. It is drawn by NewRequestID if it is empty. A retry repeats it.
	RequestID    string
	BetRequestID string
}

// Release asks to give back some or all of a bet's liability.
type Release struct {
	Market  string
	Account string
	// RequestID is the release's own, and is required: a program that repeats its work after a
	// crash must repeat the id too. Derive it from the cause, such as the request id of the cancel.
	RequestID    string
	BetRequestID string
	Cause        ReleaseCause

	// Give either a positive Amount, in minor units, or All for all that is left.
	Amount int64
	All    bool

	// WholeMarket marks one of the releases that void a market. See [Client.VoidMarket].
	WholeMarket bool
}

// Payout asks to pay winnings or commission from a market's escrow.
type Payout struct {
	Market  string
	Account string
	// RequestID is required, for the same reason as a [Release]'s.
	RequestID string
	Amount    int64 // In minor units.
}

// Key returns the key of the cancel's record, to resolve it or look it up.
func (c Cancel) Key() Key { return Key{c.Market, c.Account, c.RequestID, KindCancel} }

// Key returns the key of the release's record, to resolve it or look it up.
func (r Release) Key() Key { return Key{r.Market, r.Account, r.RequestID, KindRelease} }

// Key returns the key of the payout's record, to resolve it or look it up.
func (p Payout) Key() Key { return Key{p.Market, p.Account, p.RequestID, KindPayout} }

func (c Cancel) key() Key  { return c.Key() }
func (r Release) key() Key { return r.Key() }
func (p Payout) key() Key  { return p.Key() }

type (
	// Kind says what a record is.
	Kind = v1.RecordKind
	// ReleaseCause is Cancelled, Lapsed or Void.
	ReleaseCause = v1.ReleaseCause
)

// The kinds of record, and the causes of a release.
const (
	KindBet      = v1.RecordKind_RECORD_KIND_BET
	KindChange   = v1.RecordKind_RECORD_KIND_CHANGE
	KindCancel   = v1.RecordKind_RECORD_KIND_CANCEL
	KindRelease  = v1.RecordKind_RECORD_KIND_RELEASE
	KindPayout   = v1.RecordKind_RECORD_KIND_PAYOUT
	KindReversal = v1.RecordKind_RECORD_KIND_REVERSAL

	Cancelled = v1.ReleaseCause_RELEASE_CAUSE_CANCELLED
	Lapsed    = v1.ReleaseCause_RELEASE_CAUSE_LAPSED
	Void      = v1.ReleaseCause_RELEASE_CAUSE_VOID
)

// CancelBet records a cancel, as [Client.PlaceBet] records a bet. If the bet's key has no record
// yet, that key is aborted and the cancel is rejected, so the bet cannot land afterwards.
func (c *Client) CancelBet(ctx context.Context, cancel Cancel) (Receipt, error) {
	r := c.await(ctx, cancel)
	return r.Receipt, r.Err
}

// ReleaseBet records a release, as [Client.PlaceBet] records a bet. If it was accepted, its record's
// Amount went back to the account. It needs the role settling, and waits while a halt is in force.
func (c *Client) ReleaseBet(ctx context.Context, release Release) (Receipt, error) {
	r := c.await(ctx, release)
	return r.Receipt, r.Err
}

// PayOut records a payout, as [Client.PlaceBet] records a bet. It needs the role settling, and waits while a halt is in force.
func (c *Client) PayOut(ctx context.Context, payout Payout) (Receipt, error) {
	r := c.await(ctx, payout)
	return r.Receipt, r.Err
}

// checkTerms refuses what the cluster could not: text that would break a whole stream
// message, and a release that has no form in the API. The cluster checks everything else.
func checkTerms(request Request) error {
	var text string
	switch r := request.(type) {
	case Bet:
		text = r.Ref
	case Cancel:
		text = r.BetRequestID
	case Reversal:
		text = r.PayoutRequestID
	case Release:
		if text = r.BetRequestID; r.All == (r.Amount != 0) {
			return fmt.Errorf("%w: a release needs either a positive Amount or All", ErrInvalid)
		}
	}
	if k := request.key(); !fitsInBatch(k.Market, k.Account, k.RequestID, text) {
		return fmt.Errorf("%w: a market, account, request id or ref is at most 64 ASCII characters", ErrInvalid)
	}
	return nil
}
