package resend

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/kestrel-odds/homeward/client"
)

// eachRead makes each read that some lines need once, and gives judge its result with their keys. It is empty if there is no such book.
func (s *sender) eachRead(ctx context.Context, requests []client.Request, readFor func(client.Key) client.Request, judge func(client.Result, []client.Key) error) error {
	byRead := map[client.Request][]client.Key{}
	for _, request := range requests {
		read := readFor(keyOf(request))
		byRead[read] = append(byRead[read], keyOf(request))
	}
	return s.client.SendAll(ctx, maps.Keys(byRead), func(read client.Request, r client.Result) error {
		if r.Err != nil && !errors.Is(r.Err, client.ErrNotFound) {
			return r.Err
		}
		return judge(r, byRead[read])
	})
}

func ofMarket(key client.Key) client.Request  { return client.Read{Market: key.Market} }
func ofAccount(key client.Key) client.Request { return client.AccountRead{Account: key.Account} }

// checkMarkets is needed because a close or a suspension would be rejected, which is final for its key.
func (s *sender) checkMarkets(ctx context.Context) error {
	return s.eachRead(ctx, s.requests("close", "void", "suspend", "release", "payout", "reversal"), ofMarket, func(r client.Result, keys []client.Key) error {
		if r.Reading.GetRules() == nil {
			s.fault(keys[0], fmt.Errorf("there is no market %s: if its creation was lost too, repeat that with homeward market create", keys[0].Market))
		}
		return nil
	})
}

// checkVoids is needed because a market is either voided, or has a payout that stands.
func (s *sender) checkVoids(context.Context) error {
	for _, payout := range s.requests("payout") {
		if key := keyOf(payout); s.voids[key.Market] != 0 && !s.reversed[key] {
			s.fault(key, fmt.Errorf("line %d voids its market, and only one of them can have been accepted", s.voids[key.Market]))
		}
	}
	return nil
}
