package client

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Amendment asks to change the rules of a market that is open or suspended. It leaves alone those that it does not give.
type Amendment struct {
	Market string
	// RequestID is drawn by NewRequestID if it is empty. A retry repeats it, with all the other fields.
	RequestID string
	// MarketVersion is required. The amendment is rejected unless the market is at this version.
	MarketVersion uint64

	Selections        uint32   // How many there are from now on. The number can only rise.
	RemovedSelections []uint32 // These take no more bets, besides those removed before.

	MinStake, MaxStake *int64 // A zero lifts the limit.
	MaxLiability       *int64 // Only for a market that was created with one.
}

// amendment is an Amendment that shares no memory with the caller, whom an attempt may outlive.
type amendment struct{ message *v1.AmendMarketRequest }

func (a amendment) key() Key {
	return Key{Market: a.message.Market, RequestID: a.message.RequestId, Kind: KindChange}
}

// AmendMarket changes a market's rules, and raises its version. Bets that were accepted stand.
func (c *Client) AmendMarket(ctx context.Context, a Amendment) (Receipt, error) {
	if a.RequestID == "" {
		a.RequestID = NewRequestID()
	}
	r := c.await(ctx, amendment{proto.CloneOf(&v1.AmendMarketRequest{
		Market: a.Market, RequestId: a.RequestID, MarketVersion: a.MarketVersion,
		Selections: a.Selections, RemovedSelections: a.RemovedSelections,
		MinStake: a.MinStake, MaxStake: a.MaxStake, MaxLiability: a.MaxLiability,
	})})
	if doubt, ok := errors.AsType[*InDoubtError](r.Err); ok {
		doubt.MarketVersion = a.MarketVersion
	}
	return r.Receipt, r.Err
}
