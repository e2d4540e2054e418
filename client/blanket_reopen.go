package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Suspension is one of a market's suspensions that are in force.
type Suspension = v1.Suspension

// ErrMerged is why a reopen of many markets fails if it has done all that it can, and what it was to end may
// be part of a merged suspension. It is the Cause of an [InDoubtError] if any market was changed.
var ErrMerged = errors.New("a suspension that was meant may have been merged with others")

// ReopenSuspension ends one suspension that [Client.SetStatusByPrefix] made, on the markets whose ids start with prefix.
// id is its Swept.Suspension. However long the call is delayed, and however often it is repeated, it ends no other.
func (c *Client) ReopenSuspension(ctx context.Context, prefix, id string) (Swept, error) {
	switch {
	case id == "":
		return Swept{}, fmt.Errorf("%w: the suspension's id is empty", ErrInvalid)
	case isMerged(id): // Later suspensions may be merged under the same one.
		return Swept{}, fmt.Errorf("%w: %s stands for several suspensions: end it on each market by its version", ErrInvalid, id)
	}
	var swept Swept
	for {
		ended, listAgain, err := c.endSuspension(ctx, prefix, id)
		swept.Changed, swept.Left = append(swept.Changed, ended.Changed...), ended.Left
		if err == nil && listAgain {
			continue
		}
		if err == nil {
			err = swept.checkNotMerged(id)
		}
		if err != nil && len(swept.Changed) > 0 {
			err = inDoubt(Key{}, err)
		}
		return swept, err
	}
}

// HasID reports whether [Client.ReopenSuspension] can end a suspension. Any other is ended on its own market, by its version.
func HasID(s *Suspension) bool { return s.Blanket && s.RequestId != "" && !isMerged(s.RequestId) }

// isMerged goes by the star that the ledger gives a merged suspension, and that no request id has.
func isMerged(id string) bool { return strings.HasSuffix(id, "*") }

// severalSeries is the request id of a merged suspension that stands for those of several prefixes or tokens.
const severalSeries = "*:*"

// endSuspension lists the suspended markets once, and sends a reopen to those that have the suspension. If one of
// them stays suspended it must be listed again: a halt may have changed the version to name.
func (c *Client) endSuspension(ctx context.Context, prefix, id string) (swept Swept, listAgain bool, _ error) {
	markets, err := c.listSuspended(ctx, prefix)
	if err != nil {
		return swept, false, err
	}
	var reopens statusChanges
	for _, m := range markets {
		i := slices.IndexFunc(m.Suspensions, func(s *Suspension) bool { return s.Blanket && s.RequestId == id })
		if i < 0 {
			swept.Left = append(swept.Left, m)
			continue
		}
		reopens = append(reopens, &v1.SetMarketStatusRequest{Market: m.Id, RequestId: NewRequestID(), Status: Open, MarketVersion: m.Suspensions[i].Version})
	}
	err = c.changeAll(ctx, reopens, func(r *Record) {
		if r.Outcome == Accepted {
			swept.Changed = append(swept.Changed, r)
		}
		listAgain = listAgain || r.Outcome != Accepted || r.Status != Open
	})
	return swept, listAgain, err
}

// listSuspended returns the markets that have a suspension. A halt is none.
func (c *Client) listSuspended(ctx context.Context, prefix string) (markets []*Market, _ error) {
	for m, err := range c.ListMarkets(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		if m.Status == Suspended && !m.Halted {
			markets = append(markets, m)
		}
	}
	return markets, nil
}

// checkNotMerged fails if a market on which a suspension was not found has a merged one that may stand for it.
func (swept Swept) checkNotMerged(id string) error {
	ended := map[string]bool{}
	for _, r := range swept.Changed {
		ended[r.Market] = true
	}
	series := id[:strings.LastIndexByte(id, ':')+1] + "*"
	mayInclude := func(s *Suspension) bool { return s.RequestId == series || s.RequestId == severalSeries }
	for _, m := range swept.Left {
		if !ended[m.Id] && slices.ContainsFunc(m.Suspensions, mayInclude) {
			return fmt.Errorf("%s: %w: end the merged one by its version, once that market's others have ended", m.Id, ErrMerged)
		}
	}
	return nil
}
