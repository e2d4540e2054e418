package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Marks put a SuspendAll and a ReopenAll in order, which a list cannot: it does not show how new a suspension is.
// A mark is a rejected change to a market that does not exist. It does nothing but take a position there.
//
//  1. A ReopenAll leaves a mark within markWithin of its start, or fails.
//  2. It acts on what it has listed only if it then finds no mark of a SuspendAll after its own.
//  3. A SuspendAll succeeds only after a sweep that followed its mark, and only if that mark follows
//     every mark that was left in its first markWithin.
//
// So a ReopenAll that began first has the earlier mark, and acts only on what it listed before that sweep.
// The sweep raises every version, so each reopen is either overridden or rejected.
//
// No rule could do without a limit on time. A ReopenAll that stalls before its first call looks just like a later one.
const (
	markWithin = 3 * time.Second
	// marksSettle is markWithin for the command that waits, with room for clocks that run at different rates.
	marksSettle = markWithin + markWithin/6
	// stopWaitsForMarks is how long a SuspendAll holds its first suspensions back for its marks.
	stopWaitsForMarks = time.Second
)

// markedMarkets take the marks. A ReopenAll needs only one of them, so no one shard can keep it from the others.
var markedMarkets = []string{"north.all-markets", "south.all-markets"}

// marks holds the positions of one command's marks, by market.
type marks map[string]uint64

// mark leaves a mark on each market that answers before ctx ends, and says why the others have none.
// Its status says which command it is from. A mark counts only if inTime returns true once it is answered.
func (c *Client) mark(ctx context.Context, status MarketStatus, inTime func() bool) (marks, error) {
	results := make([]Result, len(markedMarkets))
	var calls sync.WaitGroup
	for i, market := range markedMarkets {
		calls.Go(func() {
			// No market reaches this version, so the change is rejected even if somebody has created this one.
			results[i] = c.await(ctx, StatusChange{Market: market, Status: status, MarketVersion: math.MaxInt64})
			if results[i].Err == nil && !inTime() {
				results[i].Err = context.DeadlineExceeded
			}
		})
	}
	calls.Wait()
	left := marks{}
	var failure error
	for i, r := range results {
		if r.Err != nil {
			failure = r.Err
		} else {
			left[markedMarkets[i]] = r.Receipt.Position
		}
	}
	return left, failure
}

func anyTime() bool { return true }

// areLast reports whether every market has one of these marks as its newest record.
func (c *Client) areLast(ctx context.Context, own marks) (bool, error) {
	if len(own) < len(markedMarkets) {
		return false, nil
	}
	for market, position := range own {
		r := c.await(ctx, Read{Market: market})
		if r.Err != nil || r.Reading.Position != position {
			return false, r.Err
		}
	}
	return true, nil
}

// checkNoStopFollows returns nil if no SuspendAll had left marks after these when it was called.
// A SuspendAll marks every market, so the first that answers can tell.
func (c *Client) checkNoStopFollows(ctx context.Context, own marks) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, len(own))
	for market, position := range own {
		go func() { answers <- c.checkNoStopAfter(ctx, market, position) }()
	}
	for range own {
		if err = <-answers; err == nil || errors.Is(err, ErrSuspendedAgain) {
			break
		}
	}
	return err
}

func (c *Client) checkNoStopAfter(ctx context.Context, market string, position uint64) error {
	const perPage = 1000
	for end := uint64(math.MaxUint64); position < end; {
		r := c.await(ctx, Read{Market: market, After: position, Limit: perPage})
		if r.Err != nil {
			return r.Err
		}
		if r.Reading.Position < position {
			return fmt.Errorf("%w, and records that would show it have been given up", ErrSuspendedAgain)
		}
		end = min(end, r.Reading.Position) // Or a flood of bets on this market could keep it reading for ever.
		for _, record := range r.Reading.Records {
			if isStopMark(record) {
				return ErrSuspendedAgain
			}
			position = record.Position
		}
	}
	return nil
}

func isStopMark(r *v1.Record) bool { return r.Account == "" && r.Status == Suspended }
