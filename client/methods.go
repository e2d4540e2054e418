package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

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

// GetBet returns the record of a bet, cancel, release or payout, or [ErrNotFound], which is never final.
func (c *Client) GetBet(ctx context.Context, key Key) (*Record, error) {
	if key.Kind == KindEntry {
		return nil, errEntryKey
	}
	r := c.await(ctx, Lookup(key))
	return r.Receipt.Record, r.Err
}

// maxMarketsPerCall is the API's limit.
const maxMarketsPerCall = 10_000

// CreateMarkets creates any number of markets, 10,000 at a time, and is safe to repeat. If a batch has
// no final answer, or is refused after an earlier one was created, the error is an [*InDoubtError].
func (c *Client) CreateMarkets(ctx context.Context, markets ...*Market) error {
	created := 0
	for batch := range slices.Chunk(markets, maxMarketsPerCall) {
		request := cloneMarkets(batch) // An attempt may outlive this call, and with it the caller's markets.
		if r := c.await(ctx, request); r.Err != nil && created > 0 {
			return fmt.Errorf("the first %d markets exist, and of the rest, %w", created, inDoubt(request.key(), r.Err))
		} else if r.Err != nil {
			return r.Err
		}
		created += len(batch)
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

func cloneMarkets(markets []*Market) creation {
	clones := make(creation, len(markets))
	for i, m := range markets {
		clones[i] = proto.CloneOf(m)
	}
	return clones
}
