package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
)

// Until protocol 13 is in force a market has one status, which all its suspensions share, and any reopen ends them all.
// Only its records say whose they are.

const (
	firstPage     = 16 // Few bets are sent to most suspended markets.
	pagesReadBack = 100
	marketsAtOnce = 64
)

// reopenShared is reopenEarlier for such markets. It refuses if any of them also has another prefix's suspension.
// One that comes after the list raises the market's version, so the reopen of that market is rejected.
func (c *Client) reopenShared(ctx context.Context, prefix string, markets []*Market, earlier, own func(*Suspension) bool) (Swept, error) {
	recorded, err := c.withRecordedSuspensions(ctx, markets)
	if err == nil {
		err = checkOneMaker(recorded, earlier, own)
	}
	if err != nil {
		return Swept{Left: markets}, err
	}
	allOwn := map[string]bool{}
	for _, m := range recorded {
		if slices.ContainsFunc(m.Suspensions, func(s *Suspension) bool { return !isOfPrefix(s, prefix) }) && slices.ContainsFunc(m.Suspensions, own) {
			return Swept{Left: markets}, fmt.Errorf("%w: %s is also suspended by another prefix, and until protocol %d is in force only both can be ended, by its version",
				ErrConflict, m.Id, stopsProtocol)
		}
		allOwn[m.Id] = len(m.Suspensions) > 0 && !slices.ContainsFunc(m.Suspensions, func(s *Suspension) bool { return !own(s) })
	}
	return c.endSuspensions(ctx, prefix, markets, func(m *Market, s *Suspension) bool { return allOwn[m.Id] && s.Blanket && s.RequestId == "" })
}

// withRecordedSuspensions returns the markets that are marked Blanket, each with only its id and the suspensions that its records show.
func (c *Client) withRecordedSuspensions(ctx context.Context, markets []*Market) (recorded []*Market, _ error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var reads sync.WaitGroup
	turns := make(chan struct{}, min(marketsAtOnce, c.options.MaxInFlight))
	for _, listed := range markets {
		if !listed.Blanket || ctx.Err() != nil {
			continue
		}
		m := &Market{Id: listed.Id}
		recorded = append(recorded, m)
		turns <- struct{}{}
		reads.Go(func() {
			var err error
			if m.Suspensions, err = c.recordedSuspensions(ctx, m.Id); err != nil {
				fail(err)
			}
			<-turns
		})
	}
	reads.Wait()
	return recorded, context.Cause(ctx)
}

// recordedSuspensions reads back to where a market was last open, and returns its blanket suspensions since.
// It leaves out one whose own reopen was rejected only because a later suspension had raised the version.
func (c *Client) recordedSuspensions(ctx context.Context, market string) (found []*Suspension, _ error) {
	head, err := c.ReadMarket(ctx, Read{Market: market})
	if err != nil {
		return nil, err
	}
	ended := map[uint64]bool{}
	end, size := head.Position, uint64(firstPage)
	for range pagesReadBack {
		size = min(size, end)
		page, err := c.readAll(ctx, market, end-size, end)
		if err != nil {
			return nil, err
		}
		for _, r := range slices.Backward(page) {
			switch accepted := r.Outcome == Accepted; {
			case r.Status == Open && accepted:
				return found, nil
			case r.Status == Open:
				ended[r.MarketVersion] = true
			case r.Blanket && accepted && (len(found) == 0 || !ended[r.Version]):
				found = append(found, &Suspension{Version: r.Version, Blanket: true, RequestId: r.RequestId, AskedBy: r.AskedBy, Since: r.DecidedAt})
			}
		}
		if end, size = end-size, recordsPerPage; end == 0 {
			return found, nil
		}
	}
	return nil, fmt.Errorf("%w: %s has had too many records since it was open to tell which prefixes have suspended it", ErrConflict, market)
}

// readAll returns a market's records after one position and through another. A node may cut a page short.
func (c *Client) readAll(ctx context.Context, market string, after, through uint64) (records []*Record, _ error) {
	for after < through {
		page, err := c.ReadMarket(ctx, Read{Market: market, After: after, Limit: uint32(through - after), AllKinds: true})
		if err != nil {
			return nil, err
		} else if len(page.Records) == 0 {
			return nil, fmt.Errorf("%w: the records of %s after position %d cannot be read", ErrConflict, market, after)
		}
		records = append(records, page.Records...)
		after = records[len(records)-1].Position
	}
	return records, nil
}
