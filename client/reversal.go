package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"maps"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Reversal asks to return a payout to its market's escrow.
type Reversal struct {
	Market  string
	Account string
	// RequestID is the reversal's own, and is required. It may be the payout's, since each kind has its own keys.
	RequestID       string
	PayoutRequestID string
}

// Key returns the key of the reversal's record, to resolve it or look it up.
func (r Reversal) Key() Key { return Key{r.Market, r.Account, r.RequestID, KindReversal} }

func (r Reversal) key() Key { return r.Key() }

// ReversePayout records a reversal, as [Client.PlaceBet] records a bet. If it was accepted, its record's Amount has left the
// account, even a frozen one. What a funded account had spent is now its debt. It needs the role settling, and waits while a halt is in force.
func (c *Client) ReversePayout(ctx context.Context, reversal Reversal) (Receipt, error) {
	r := c.await(ctx, reversal)
	return r.Receipt, r.Err
}

// Reversed counts what one call of [Client.ReversePayouts] has taken back. Calls that run at the same time may count the same payouts.
type Reversed struct {
	Payouts int
	Amount  int64
}

// ReversePayouts reverses each payout that a market has now, unless keep returns true for it. If it returns nil,
// the escrow has all of those back, and every funded account has been charged.
// After an error or a crash it is safe to call again, and even at the same time: the ledger returns a payout only once.
//
// Both keep and progress may be nil. They run on the caller's goroutine.
func (c *Client) ReversePayouts(ctx context.Context, market string, keep func(payout *Record) bool, progress func(Reversed)) (Reversed, error) {
	job := reversing{client: c, market: market, keep: keep, progress: progress, usedUp: map[betKey]int{}}
	for again := true; again; {
		head, err := c.ReadMarket(ctx, Read{Market: market})
		if err == nil {
			job.upTo = cmp.Or(job.upTo, head.Position)
			again, err = job.pass(ctx, head.Position)
		}
		if err != nil && job.begun {
			return job.Reversed, inDoubt(Key{}, err)
		} else if err != nil {
			return job.Reversed, err
		}
	}
	return job.Reversed, nil
}

// reversing is the state of one ReversePayouts.
type reversing struct {
	Reversed
	client   *Client
	market   string
	keep     func(*Record) bool
	progress func(Reversed)

	upTo   uint64         // Later payouts are left alone: they may be the right ones.
	usedUp map[betKey]int // How many request ids for each payout's reversal something else has taken.
	begun  bool           // A reversal may have been accepted.
}

// pass goes once through the records up to a position. It takes another if a request id was used up,
// or if somebody else reversed a funded payout meanwhile. The next pass waits for that charge.
func (j *reversing) pass(ctx context.Context, position uint64) (again bool, err error) {
	var readErr error
	err = j.client.SendAll(ctx, j.requests(ctx, position, maps.Clone(j.usedUp), &readErr), func(request Request, r Result) error {
		reversal, isNew := request.(Reversal)
		refusedEarlier := r.Err == nil && r.Receipt.Outcome != Accepted && (r.Receipt.Outcome == Aborted || r.Receipt.Position <= position)
		switch {
		case isNew && (refusedEarlier || errors.Is(r.Err, ErrConflict)):
			j.usedUp[betKey{reversal.Account, reversal.PayoutRequestID}]++
			again = true
		case r.Err != nil || !isNew:
			_, unknown := errors.AsType[*InDoubtError](r.Err)
			j.begun = j.begun || unknown
			return r.Err
		case r.Receipt.Reason == v1.Reason_REASON_ALREADY_REVERSED:
			again = again || Funded(reversal.Account)
		case r.Receipt.Outcome != Accepted:
			return fmt.Errorf("the reversal at position %d was not accepted: %v", r.Receipt.Position, r.Receipt.Reason)
		default:
			j.Payouts, j.Amount, j.begun = j.Payouts+1, j.Amount+r.Receipt.Amount, true
			if j.progress != nil {
				j.progress(j.Reversed)
			}
		}
		return nil
	})
	return again, cmp.Or(err, readErr)
}

// requests yields a reversal for each payout that is wanted back. It also yields a resolve of each earlier
// reversal from a funded account, which is answered once that has been charged.
func (j *reversing) requests(ctx context.Context, position uint64, usedUp map[betKey]int, readErr *error) iter.Seq[Request] {
	return func(yield func(Request) bool) {
		reversed := map[betKey]bool{} // From each reversal until its payout is reached.
		for r, err := range j.client.RecordsBackward(ctx, j.market, position) {
			var request Request
			switch payout := (betKey{r.GetAccount(), r.GetRequestId()}); {
			case err != nil:
				*readErr = err
			case r.Outcome != Accepted:
			case r.Kind == KindReversal:
				if reversed[betKey{r.Account, r.PayoutRequestId}] = true; Funded(r.Account) {
					request = Resolve{Market: j.market, Account: r.Account, RequestID: r.RequestId, Kind: KindReversal}
				}
			case r.Kind != KindPayout:
			case reversed[payout]:
				delete(reversed, payout)
			case r.Position <= j.upTo && (j.keep == nil || !j.keep(r)):
				request = Reversal{Market: j.market, Account: r.Account, RequestID: reversalID(r.RequestId, usedUp[payout]), PayoutRequestID: r.RequestId}
			}
			if request != nil && !yield(request) {
				return
			}
		}
	}
}

// reversalID follows from the payout's request id alone, so a job that is made again after a loss repeats its keys. It must never change.
func reversalID(payoutID string, usedUp int) string {
	if usedUp == 0 {
		return payoutID
	}
	hash := sha256.Sum256([]byte(payoutID))
	return fmt.Sprintf("reverse:%x:%d", hash[:12], usedUp)
}
