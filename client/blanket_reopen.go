package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Suspension is one of a market's suspensions that are in force.
type Suspension = v1.Suspension

// ErrMerged is why a reopen of many markets fails if it has done all that it can, and what it was to end may
// be part of a merged suspension. It is the Cause of an [InDoubtError] if any market was changed.
var ErrMerged = errors.New("a suspension that was meant may have been merged with others")

// ReopenSuspension ends one suspension that [Client.SetStatusByPrefix] made, on the markets whose ids start with prefix.
// id is its Swept.Suspension. However long the call is delayed, it ends no other.
func (c *Client) ReopenSuspension(ctx context.Context, prefix, id string) (Swept, error) {
	if id == "" {
		return Swept{}, fmt.Errorf("%w: the suspension's id is empty", ErrInvalid)
	}
	markets, err := c.listSuspended(ctx, prefix)
	if err != nil {
		return Swept{}, err
	}
	swept, err := c.endSuspensions(ctx, prefix, markets, func(_ *Market, s *Suspension) bool { return s.Blanket && s.RequestId == id })
	if err != nil {
		return swept, err
	}
	ended := map[string]bool{}
	for _, r := range swept.Changed {
		ended[r.Market] = true
	}
	series := id[:strings.LastIndexByte(id, ':')+1] + "*"
	return swept, swept.checkNoneIsLeft(func(m *Market, s *Suspension) bool {
		return !ended[m.Id] && (s.RequestId == series || isMixed(s))
	})
}

// ReopenBlanket ends every blanket suspension that was made before it was called, whatever its prefix or
// its token, and returns how many markets that reopened. It ends no halt.
func (c *Client) ReopenBlanket(ctx context.Context) (reopened int, err error) {
	swept, err := c.reopenEarlier(ctx, "")
	for _, r := range swept.Changed {
		if r.Status == Open {
			reopened++
		}
	}
	return reopened, err
}

// severalSeries is the request id of a merged suspension that stands for those of several prefixes or tokens.
const severalSeries = "*:*"

// isMixed reports whether a suspension stands for several that may be of any prefix.
func isMixed(s *Suspension) bool { return s.RequestId == severalSeries }

// reopenEarlier is a reopen that names no suspension. Its list may be held up for any
// time, and so may show suspensions that its caller cannot have meant. Their times tell those apart.
func (c *Client) reopenEarlier(ctx context.Context, prefix string) (Swept, error) {
	called := time.Now()
	markets, err := c.listSuspended(ctx, prefix)
	if err != nil {
		return Swept{}, err
	}
	if called, err = c.byClustersClock(ctx, called); err != nil {
		return Swept{}, err
	}
	earlier := func(s *Suspension) bool { return s.Blanket && !s.Since.AsTime().After(called) }
	if prefix == "" {
		return c.endEvery(ctx, prefix, markets, earlier)
	}
	own := func(s *Suspension) bool { return earlier(s) && isOfPrefix(s, prefix) }
	switch apart, err := c.keepsStopsApart(ctx, markets); {
	case err != nil:
		return Swept{}, err
	case !apart:
		return c.reopenShared(ctx, prefix, markets, earlier, own)
	}
	if err := checkOneMaker(markets, earlier, own); err != nil {
		return Swept{Left: markets}, err
	}
	return c.endEvery(ctx, prefix, markets, own)
}

// endEvery ends the suspensions of one kind, and fails if a merged one that is left may include another.
func (c *Client) endEvery(ctx context.Context, prefix string, markets []*Market, meant func(*Suspension) bool) (Swept, error) {
	swept, err := c.endSuspensions(ctx, prefix, markets, func(_ *Market, s *Suspension) bool { return meant(s) })
	if err != nil {
		return swept, err
	}
	return swept, swept.checkNoneIsLeft(func(_ *Market, s *Suspension) bool { return isMixed(s) })
}

// stopsProtocol is the first under which a market lists its suspensions.
const stopsProtocol = 13

// keepsStopsApart reports whether stopsProtocol is in force. A market that was suspended before then has no list even so.
func (c *Client) keepsStopsApart(ctx context.Context, markets []*Market) (bool, error) {
	if slices.ContainsFunc(markets, func(m *Market) bool { return len(m.Suspensions) > 0 }) {
		return true, nil
	}
	status, err := c.Status(ctx)
	return status.GetProtocol().GetInForce() >= stopsProtocol, err
}

// suspensionsOf takes a suspended market. If that has no list, its status stands for one suspension.
func suspensionsOf(m *Market) []*Suspension {
	if len(m.Suspensions) == 0 {
		return []*Suspension{{Version: m.Version, Blanket: m.Blanket}}
	}
	return m.Suspensions
}

// byClustersClock returns what a node's clock showed at an earlier moment. It goes by this
// machine's clock, unless one call proves that wrong.
func (c *Client) byClustersClock(ctx context.Context, moment time.Time) (time.Time, error) {
	atLeast := time.Since(moment)
	r := c.await(ctx, listQuery{prefix: "."}) // No market's id starts so, and the node answers without asking a shard.
	atMost := time.Since(moment)
	if r.Err != nil || r.listed.ListedAt == nil { // An earlier release's node gives no time, and nor do its suspensions.
		return moment, r.Err
	}
	if now := r.listed.ListedAt.AsTime(); now.Sub(moment) < atLeast || now.Sub(moment) > atMost {
		return now.Add(-atMost), nil // The earliest that it can have been: to end too little is the safe mistake.
	}
	return moment, nil
}

// checkOneMaker refuses where a reopen cannot tell which suspensions are meant: two tokens made its own, or an earlier one records no prefix.
// To end that one might let bets in under a wider suspension, and to leave it might leave the job undone.
func checkOneMaker(markets []*Market, earlier, own func(*Suspension) bool) error {
	var first *Suspension
	for _, m := range markets {
		for _, s := range suspensionsOf(m) {
			hasPrefix := strings.HasPrefix(s.RequestId, blanketTagStart) || s.RequestId == severalSeries
			if earlier(s) && !hasPrefix {
				return fmt.Errorf("%w: %s has a blanket suspension that records no prefix, and may be of a wider one", ErrConflict, m.Id)
			}
			if !own(s) {
				continue
			}
			if first = cmp.Or(first, s); s.AskedBy != first.AskedBy {
				return fmt.Errorf("%w: both %s and %s have suspended these markets", ErrConflict, first.AskedBy, s.AskedBy)
			}
		}
	}
	return nil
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

// endSuspensions ends those that are meant, starting from a list of the suspended markets. If one of them
// stays suspended, it lists them again: a halt may have changed the version to name.
func (c *Client) endSuspensions(ctx context.Context, prefix string, markets []*Market, meant func(*Market, *Suspension) bool) (swept Swept, err error) {
	for first := true; ; first = false {
		var reopens statusChanges
		swept.Left = nil
		for _, m := range markets {
			suspensions := m.Suspensions
			if first { // One that is in no list has no identity, so later it may be another.
				suspensions = suspensionsOf(m)
			}
			before := len(reopens)
			for _, s := range suspensions {
				if meant(m, s) && s.Version != 0 { // A merged one gets a version once the others have ended.
					reopens = append(reopens, &v1.SetMarketStatusRequest{Market: m.Id, RequestId: NewRequestID(), Status: Open, MarketVersion: s.Version})
				}
			}
			if len(reopens) == before {
				swept.Left = append(swept.Left, m)
			}
		}
		unopened := len(markets) - len(swept.Left)
		err = c.changeAll(ctx, reopens, func(r *Record) *v1.SetMarketStatusRequest {
			if r.Outcome == Accepted {
				swept.Changed = append(swept.Changed, r)
				if r.Status == Open {
					unopened--
				}
			}
			return nil
		})
		if err == nil && unopened > 0 {
			markets, err = c.listSuspended(ctx, prefix)
		} else if err == nil {
			return swept, swept.checkNoneIsLeft(meant)
		}
		if err != nil && len(swept.Changed) > 0 {
			err = inDoubt(Key{}, err)
		}
		if err != nil {
			return swept, err
		}
	}
}

// checkNoneIsLeft fails if a suspension is left that may stand for one that was meant.
func (swept Swept) checkNoneIsLeft(mayBeMeant func(*Market, *Suspension) bool) error {
	for _, m := range swept.Left {
		if !slices.ContainsFunc(m.Suspensions, func(s *Suspension) bool { return mayBeMeant(m, s) }) {
			continue
		}
		err := fmt.Errorf("%s: %w: end the merged one by its version, once that market's others have ended", m.Id, ErrMerged)
		if len(swept.Changed) > 0 {
			return inDoubt(Key{}, err)
		}
		return err
	}
	return nil
}
