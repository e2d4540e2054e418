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

// ErrPaidOut means that a market cannot be voided, because it has a payout that has not been reversed. See [Client.ReversePayouts].
var ErrPaidOut = errors.New("the market has been paid out")

// Voided counts what one call of [Client.VoidMarket] has given back. Calls that run at the same time may count the same bets.
type Voided struct {
	Bets   int
	Amount int64
	Escrow int64 // What there was to give back, once the market was closed.
}

// VoidMarket closes a market, and releases all that is left of every bet. If it returns nil, the
// escrow is zero, and every funded account has its money.
// An error after it has begun is an [*InDoubtError]. After that or a crash it is safe to call again, and even at the same time:
// the ledger gives no bet back more than its liability. Each release's request id follows from its bet's,
// so a void that is made again after a salvage or a restore repeats the keys that a wallet has already credited.
//
// A market is either voided or paid out. If a payout was accepted first, the error is [ErrPaidOut],
// and no bet has been released. If that payout raced this call, which may so have closed the market,
// ErrPaidOut is the cause of an InDoubtError. Once a bet has been released, payouts are rejected.
//
// It needs the role settling. Closing needs trading, so unless the market is closed already it needs admin.
// progress, if it is not nil, is called after each release, on the caller's goroutine.
func (c *Client) VoidMarket(ctx context.Context, market string, progress func(Voided)) (Voided, error) {
	var voided Voided
	begun, err := c.voidMarket(ctx, market, &voided, progress)
	if err != nil && begun {
		err = inDoubt(Key{}, err)
	}
	return voided, err
}

// voidMarket also reports whether it has closed the market, or sent any release.
func (c *Client) voidMarket(ctx context.Context, market string, voided *Voided, progress func(Voided)) (begun bool, err error) {
	for ids := (voidIDs{}); ; {
		head, closed, err := c.closeUnlessPaidOut(ctx, market)
		if begun = begun || closed; err != nil {
			return begun, err
		}
		voided.Escrow, begun = max(voided.Escrow, head.Escrow), true
		if again, err := c.releaseAll(ctx, market, head.Position, ids, voided, progress); err != nil || !again {
			return begun, err
		}
	}
}

// betKey names a bet or a payout within its market.
type betKey struct{ account, requestID string }

// voidIDs makes the request ids of a void's releases. It counts, for each bet, those that something else has
// used up. Otherwise anybody who had resolved one would have blocked the void for ever.
type voidIDs map[betKey]int

// of uses a hash, since the bet's own request id may be as long as any can be. It must never change.
func (usedUp voidIDs) of(bet betKey) string {
	hash := sha256.Sum256([]byte(bet.requestID))
	return fmt.Sprintf("void:%x:%d", hash[:12], usedUp[bet])
}

// releaseAll makes one pass over a market that was closed by a position. It takes another if a request id was used up, or
// if somebody else released a funded bet meanwhile. That money may still be on its way, and the next pass waits for it.
func (c *Client) releaseAll(ctx context.Context, market string, position uint64, ids voidIDs, voided *Voided, progress func(Voided)) (again bool, err error) {
	var readErr error
	err = c.SendAll(ctx, c.releasesToVoid(ctx, market, position, maps.Clone(ids), &readErr), func(request Request, r Result) error {
		release, isNew := request.(Release)
		refusedEarlier := r.Err == nil && r.Receipt.Outcome != Accepted && (r.Receipt.Outcome == Aborted || r.Receipt.Position <= position)
		switch {
		case isNew && (refusedEarlier || errors.Is(r.Err, ErrConflict)):
			ids[betKey{release.Account, release.BetRequestID}]++
			again = true
			return nil
		case r.Err != nil || !isNew:
			return r.Err
		case r.Receipt.Reason == v1.Reason_REASON_MARKET_PAID_OUT:
			return ErrPaidOut
		case r.Receipt.Reason == v1.Reason_REASON_OVER_RELEASE:
			again = again || Funded(request.key().Account)
			return nil
		case r.Receipt.Outcome != Accepted:
			return fmt.Errorf("the release at position %d was not accepted: %v", r.Receipt.Position, r.Receipt.Reason)
		}
		voided.Bets++
		voided.Amount += r.Receipt.Amount
		if progress != nil {
			progress(*voided)
		}
		return nil
	})
	return again, cmp.Or(err, readErr)
}

// releasesToVoid yields a release for each bet that has any liability left. Meanwhile it holds
// the key of each bet that has none, from the release that says so until it reaches the bet.
//
// It also yields a resolve of each earlier release to a funded account. The record shows only that the money
// has left the market, and the resolve is answered once the account has it.
func (c *Client) releasesToVoid(ctx context.Context, market string, position uint64, ids voidIDs, readErr *error) iter.Seq[Request] {
	return func(yield func(Request) bool) {
		spent := map[betKey]bool{}
		for r, err := range c.RecordsBackward(ctx, market, position) {
			switch {
			case err != nil:
				*readErr = err
			case r.Outcome != Accepted:
			case r.Kind == KindRelease:
				if r.Remaining == 0 {
					spent[betKey{r.Account, r.BetRequestId}] = true
				}
				if Funded(r.Account) && !yield(Resolve{Market: market, Account: r.Account, RequestID: r.RequestId, Kind: KindRelease}) {
					return
				}
			case r.Kind != KindBet:
			case spent[betKey{r.Account, r.RequestId}]:
				delete(spent, betKey{r.Account, r.RequestId})
			default:
				id := ids.of(betKey{r.Account, r.RequestId})
				if !yield(Release{Market: market, Account: r.Account, RequestID: id, BetRequestID: r.RequestId, Cause: Void, All: true, WholeMarket: true}) {
					return
				}
			}
		}
	}
}

// closeUnlessPaidOut returns a reading of the closed market. No bet is accepted after its position.
func (c *Client) closeUnlessPaidOut(ctx context.Context, market string) (_ *Reading, closedNow bool, _ error) {
	for {
		head, err := c.ReadMarket(ctx, Read{Market: market})
		switch {
		case err != nil:
			return nil, closedNow, err
		case head.Rules == nil:
			return nil, closedNow, fmt.Errorf("%w: %s was never created", ErrNotFound, market)
		case head.PaidOut > 0:
			return nil, closedNow, ErrPaidOut
		case head.Status == Closed && closedNow:
			return head, true, nil
		}
		// A trader may close a market, and may not release: their void would stop half way.
		if err := c.checkMayMoveFunds(ctx, market); err != nil {
			return nil, closedNow, fmt.Errorf("%s was not closed or voided, since its bets could not be released: %w", market, err)
		} else if head.Status == Closed {
			return head, false, nil
		}
		// This close names no version, so it is rejected only if somebody else's came first.
		if _, err := c.SetMarketStatus(ctx, StatusChange{Market: market, Status: Closed}); err != nil {
			return nil, closedNow, fmt.Errorf("close %s: %w", market, err)
		}
		closedNow = true
	}
}

// checkMayMoveFunds sends a payout of nothing to nobody, which records nothing.
// A node checks the token first, so it calls that invalid only if the token has the role.
func (c *Client) checkMayMoveFunds(ctx context.Context, market string) error {
	_, err := c.PayOut(ctx, Payout{Market: market})
	if errors.Is(err, ErrInvalid) {
		return nil
	}
	if doubt, ok := errors.AsType[*InDoubtError](err); ok {
		return doubt.Cause // It cannot have committed.
	}
	return err
}
