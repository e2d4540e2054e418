package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"
)

// PlaceBet returns the record of the bet's key: accepted, rejected, or aborted if
// a resolve got there first. If ctx ends before that, the error is an
// [*InDoubtError].
func (c *Client) PlaceBet(ctx context.Context, bet Bet) (Receipt, error) {
	r := c.await(ctx, bet)
	return r.Receipt, r.Err
}

// ResolveBet ends the doubt about a key of any kind but [KindEntry]. It returns the key's record, or else
// aborts the key, so that a request still on its way cannot get in.
func (c *Client) ResolveBet(ctx context.Context, key Key) (Receipt, error) {
	if key.Kind == KindEntry {
		return Receipt{}, errEntryKey
	}
	r := c.await(ctx, Resolve(key))
	return r.Receipt, r.Err
}

// GetBet returns the record of a bet, cancel, release, payout or reversal, or [ErrNotFound], which is never final.
func (c *Client) GetBet(ctx context.Context, key Key) (*Record, error) {
	if key.Kind == KindEntry {
		return nil, errEntryKey
	}
	r := c.await(ctx, Lookup(key))
	return r.Receipt.Record, r.Err
}

// GetRemaining is [Client.GetBet] for a bet or a payout. It also returns how much of that has not been
// released or reversed. Only the market's owner can say that, so it takes longer.
func (c *Client) GetRemaining(ctx context.Context, key Key) (_ *Record, remaining int64, _ error) {
	r := c.await(ctx, remainingQuery(key))
	return r.Receipt.Record, r.remaining, r.Err
}

// maxMarketsPerCall is the API's limit.
const maxMarketsPerCall = 10_000

// CreateMarkets creates any number of markets, 10,000 at a time, and is safe to repeat. It creates none if any is malformed, or exists
// with other rules. If it fails after some may have been created, the error is an [*InDoubtError].
func (c *Client) CreateMarkets(ctx context.Context, markets ...*Market) error {
	markets = cloneMarkets(markets) // An attempt may outlive this call, and with it the caller's markets.
	checkOnly := []bool{false}
	if len(markets) > maxMarketsPerCall {
		if err := checkListedOnce(markets); err != nil {
			return err
		}
		checkOnly = []bool{true, false}
	}
	begun := false
	for _, only := range checkOnly {
		for first := 0; first < len(markets); first += maxMarketsPerCall {
			batch := creation{markets[first:min(first+maxMarketsPerCall, len(markets))], only}
			r := c.await(ctx, batch)
			switch {
			case r.Err == nil:
				begun = begun || r.created
			case begun:
				return fmt.Errorf("the first %d markets exist, and of the rest, %w", first, inDoubt(batch.key(), r.Err))
			case first > 0:
				return fmt.Errorf("counting from markets[%d]: %w", first, r.Err)
			default:
				return r.Err
			}
		}
	}
	return nil
}

// checkListedOnce finds what no node can, since each sees only one batch.
func checkListedOnce(markets []*Market) error {
	type terms struct {
		selections                       uint32
		minStake, maxStake, maxLiability int64
		status                           MarketStatus
		fundedOnly                       bool
	}
	seen := map[string]terms{}
	for i, m := range markets {
		now := terms{m.GetSelections(), m.GetMinStake(), m.GetMaxStake(), m.GetMaxLiability(), cmp.Or(m.GetStatus(), Open), m.GetFundedOnly()}
		if before, ok := seen[m.GetId()]; ok && before != now {
			return fmt.Errorf("%w: markets[%d]: %s is listed twice with different rules or statuses: keep one", ErrInvalid, i, m.GetId())
		}
		seen[m.GetId()] = now
	}
	return nil
}

// SetMarketStatus suspends, reopens or closes a market. It opens once each of its suspensions has
// been ended: until then, an accepted reopen has the status Suspended.
//
// A reopen must name the version of the suspension that it ends, or it is [ErrInvalid]. Take that from
// the suspension's receipt, or from the reading on which the decision to reopen was made: a fresh one
// may show a later suspension. To retry after an [*InDoubtError], repeat its request id and its MarketVersion.
func (c *Client) SetMarketStatus(ctx context.Context, change StatusChange) (Receipt, error) {
	r := c.await(ctx, change)
	if doubt, ok := errors.AsType[*InDoubtError](r.Err); ok {
		doubt.MarketVersion = change.MarketVersion
	}
	return r.Receipt, r.Err
}

// ReadMarket returns a market and one page of its records, or [ErrNotFound].
func (c *Client) ReadMarket(ctx context.Context, read Read) (*Reading, error) {
	r := c.await(ctx, read)
	return r.Reading, r.Err
}

// Status returns the view of the cluster from one of the nodes that answer.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	r := c.await(ctx, statusQuery{})
	return r.status, r.Err
}

func cloneMarkets(markets []*Market) []*Market {
	clones := make([]*Market, len(markets))
	for i, m := range markets {
		clones[i] = proto.CloneOf(m)
	}
	return clones
}
