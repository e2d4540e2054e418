package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// VoidMarket closes a market for good, and pays every account back what it still has at stake there:
// its accepted liabilities, less its payouts. Each bet is paid back under the request id void-POSITION,
// so after an error or a crash it is safe to call again. Its tally is as for [Client.DepositAll].
//
// If an account has been paid more than it staked, the others cannot all get their money back. It then
// pays nobody, and returns [ErrEscrowShort]. So stop whatever else pays out on the market first.
//
// It needs the role funds. Closing needs trading, so unless the market is closed already it needs admin.
func (c *Client) VoidMarket(ctx context.Context, market string, report func(Tally)) (Tally, error) {
	t := &transfers{client: c, report: report}
	head, err := c.closedMarket(ctx, market)
	if err != nil {
		return t.Tally, err
	}
	v := newVoid(market)
	if err := t.readRecords(ctx, market, head, v.add); err != nil {
		return t.Tally, err
	}
	payouts, err := v.plan()
	if err != nil {
		return t.Tally, err
	}
	t.Total = len(payouts)
	if err := sendTransfers(ctx, t, payouts); err != nil {
		return t.Tally, err
	}
	if head, err = c.ReadMarket(ctx, Read{Market: market}); err == nil && head.Escrow != 0 {
		err = fmt.Errorf("%w: %d is left in the escrow of %s", ErrVoidIncomplete, head.Escrow, market)
	}
	return t.Tally, err
}

// ErrVoidIncomplete means that somebody else has used or resolved some of a void's keys, or has paid
// out meanwhile. Calling it again cannot help: what is left must be paid under other request ids.
var ErrVoidIncomplete = errors.New("not every bet could be paid back")

// closedMarket closes a market if need be, and reads it. No bet is accepted after that position.
func (c *Client) closedMarket(ctx context.Context, market string) (*Reading, error) {
	head, err := c.createdMarket(ctx, market)
	if err != nil || head.Status == Closed {
		return head, err
	}
	// A trader may close a market, and may not pay out: their void would stop half way, for good.
	if err := c.checkMayPayOut(ctx, market); err != nil {
		return nil, err
	}
	// This close names no version, so it is rejected only if somebody else's came first.
	if _, err := c.SetMarketStatus(ctx, StatusChange{Market: market, Status: Closed}); err != nil {
		return nil, fmt.Errorf("close %s: %w", market, err)
	}
	return c.createdMarket(ctx, market)
}

// checkMayPayOut sends a payout of nothing to nobody, which records nothing.
// A node checks the token first, so it calls that invalid only if the token may pay out.
func (c *Client) checkMayPayOut(ctx context.Context, market string) error {
	_, err := c.PayOut(ctx, Payout{Market: market})
	if errors.Is(err, ErrInvalid) {
		return nil
	}
	if doubt, ok := errors.AsType[*InDoubtError](err); ok {
		err = doubt.Cause // It cannot have committed.
	}
	return fmt.Errorf("%s was not closed, since its bets could not be paid back: %w", market, err)
}

// void works out, from a market's records, which payouts would undo it.
//
// The console does the same in page/payouts.js. Either may finish what the other
// began, so they must agree on every key and amount.
type void struct {
	market string
	bets   []stake          // By position.
	owed   map[string]int64 // To each account: its accepted liabilities, less its accepted payouts.
}

// stake is an accepted bet.
type stake struct {
	position  uint64
	account   string
	liability int64
	keyUsed   bool // Its void's key has a record already.
}

const voidPrefix = "void-"

func voidID(position uint64) string { return voidPrefix + strconv.FormatUint(position, 10) }

func newVoid(market string) *void { return &void{market: market, owed: map[string]int64{}} }

// add takes in the market's next record.
func (v *void) add(r *Record) {
	if r.Payout {
		if bet := v.betPaidBackBy(r); bet != nil {
			bet.keyUsed = true
		}
	}
	switch {
	case r.Outcome != Accepted:
	case r.Payout:
		v.owed[r.Account] -= r.Amount
	case r.Bet != nil:
		v.owed[r.Account] += r.Liability
		v.bets = append(v.bets, stake{position: r.Position, account: r.Account, liability: r.Liability})
	}
}

// betPaidBackBy returns the bet from which a payout's key was derived, if there is one.
func (v *void) betPaidBackBy(payout *Record) *stake {
	position, _ := strconv.ParseUint(strings.TrimPrefix(payout.RequestId, voidPrefix), 10, 64) // No bet is at zero.
	i, found := slices.BinarySearchFunc(v.bets, position, func(s stake, p uint64) int { return cmp.Compare(s.position, p) })
	if !found || v.bets[i].account != payout.Account || voidID(position) != payout.RequestId {
		return nil
	}
	return &v.bets[i]
}

// plan pays back each account's bets, newest first, until it is owed nothing. A payout does not
// name a bet, so earlier ones count against the oldest. Whichever of the plan's payouts have
// landed, a new plan is the rest of this one: a payout that is still on its way from a call
// that crashed meets the same key and amount, and is not made twice.
func (v *void) plan() ([]Payout, error) {
	if err := v.checkNobodyGained(); err != nil {
		return nil, err
	}
	var payouts []Payout
	for _, bet := range slices.Backward(v.bets) {
		amount := min(bet.liability, v.owed[bet.account])
		if bet.keyUsed || amount == 0 {
			continue
		}
		v.owed[bet.account] -= amount
		payouts = append(payouts, Payout{Market: v.market, Account: bet.account, RequestID: voidID(bet.position), Amount: amount})
	}
	return payouts, nil
}

// checkNobodyGained is exact: the escrow is the sum of what is owed, so it covers
// every account that is owed something just if none has had more than it staked.
func (v *void) checkNobodyGained() error {
	var gainers []string
	for account, owed := range v.owed {
		if owed < 0 {
			gainers = append(gainers, account)
		}
	}
	if len(gainers) == 0 {
		return nil
	}
	first := slices.Min(gainers)
	err := fmt.Errorf("%w to pay every bet back: %s has been paid %d more than it staked", ErrEscrowShort, first, -v.owed[first])
	if len(gainers) > 1 {
		err = fmt.Errorf("%w, and is one of %d such accounts", err, len(gainers))
	}
	return err
}
