package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"
)

// Marks tell a SuspendAll and a ReopenAll of each other, which a list cannot: it does not show how new a suspension is.
// A mark is a change to a market that nobody can create, and that no feed shows. It does nothing but take a position there.
//
//  1. A ReopenAll leaves a begin mark within markWithin of its start, or fails.
//  2. It acts on what it has listed only if it then finds no stop mark after its own.
//  3. An end mark says that no ReopenAll which began before it can open another market. It names the position that it
//     must get and the mark that it must follow, so it is void after any other. A market is quiet if its newest mark is a valid end, or if it has none.
//  4. A SuspendAll suspends everything, waits until markWithin has passed, and looks at the marks. If they are quiet, it has only
//     to suspend whatever is open. If not, it sees that a stop mark is the newest, and then raises every market's version again.
//
// So each ReopenAll that began first has either ended, or acts only on what it listed before that second sweep.
//
// A recovery that accepts loss may give up marks of either kind. So a ReopenAll stops if there has been one since its
// mark, and after one a market is not quiet until a SuspendAll has marked its end there.
//
// No rule could do without a limit on time. A ReopenAll that stalls before its first call looks just like a later one.
const (
	beginMark = Open
	stopMark  = Suspended
	endMark   = Closed

	markWithin = 3 * time.Second
	// marksSettle is markWithin for the command that waits, with room for clocks that run at different rates.
	marksSettle = markWithin + markWithin/6
)

// markedMarkets take the marks. A ReopenAll needs only one of them, so no one shard can keep it from the others.
var markedMarkets = []string{"north.$marks", "south.$marks"}

// marks holds one command's marks, by market.
type marks map[string]*Record

// onEach calls find for every marked market at once. It returns the marks other than nil, and the errors.
func onEach(find func(market string) (*Record, error)) (found marks, failures []error) {
	found = marks{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, market := range markedMarkets {
		calls.Go(func() {
			mark, err := find(market)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, err)
			} else if mark != nil {
				found[market] = mark
			}
		})
	}
	calls.Wait()
	return found, failures
}

// keepsNoMarks reports whether an error is that of a cluster which has yet to be upgraded.
func keepsNoMarks(err error) bool { return errors.Is(err, ErrInvalid) }

// leaveMark returns the mark's record. The version matters only to an end mark.
func (c *Client) leaveMark(ctx context.Context, market string, kind MarketStatus, requestID string, version uint64) (*Record, error) {
	r := c.await(ctx, StatusChange{Market: market, RequestID: requestID, Status: kind, MarketVersion: version})
	if doubt, ok := errors.AsType[*InDoubtError](r.Err); ok {
		return nil, doubt.Cause // The caller has no need to resolve it.
	} else if r.Err != nil {
		return nil, r.Err
	}
	return r.Receipt.Record, nil
}

// endAfter leaves an end mark straight after another. If it fails, that only costs the next SuspendAll a second sweep.
func (c *Client) endAfter(ctx context.Context, mark *Record) (*Record, error) {
	return c.leaveMark(ctx, mark.Market, endMark, endID(mark), mark.Position+1)
}

// endID is the request id of the end that follows a mark. A position would not do alone: after a recovery, another mark may have it.
func endID(mark *Record) string {
	return fmt.Sprintf("end-%.60s", mark.RequestId)
}

// markAt returns the mark at a position, or nil for zero, and whether the market is quiet if that is its newest.
func (c *Client) markAt(ctx context.Context, market string, position uint64) (mark *Record, quiet bool, err error) {
	count := min(position, 2) // An end vouches for the time since the mark before it.
	r := c.await(ctx, Read{Market: market, After: position - count, Limit: uint32(count)})
	switch {
	case position == 0 && errors.Is(r.Err, ErrNotFound):
		return nil, true, nil // The shard has just gone to an owner of an earlier release.
	case r.Err != nil:
		return nil, false, r.Err
	case position == 0:
		return nil, !lossBetween(0, r.Reading.Epoch), nil
	case uint64(len(r.Reading.Records)) < count:
		return nil, false, errors.New("a mark has been given up in a recovery")
	}
	before, mark := r.Reading.Records[0], r.Reading.Records[count-1]
	validEnd := mark.Status == endMark && mark.MarketVersion == mark.Position && mark.RequestId == endID(before)
	return mark, validEnd && !lossBetween(before.Epoch, r.Reading.Epoch), nil
}

func (c *Client) newestMark(ctx context.Context, market string) (mark *Record, quiet bool, err error) {
	r := c.await(ctx, Read{Market: market})
	if errors.Is(r.Err, ErrNotFound) {
		return nil, true, nil // That is how an earlier release says that there is none.
	} else if r.Err != nil {
		return nil, false, r.Err
	}
	return c.markAt(ctx, market, r.Reading.Position)
}

// lossBetween reports whether a restore, or a recovery that accepts loss, may lie between an epoch of a shard and a later one.
// The figures are those of the server's topology.LossBetween.
func lossBetween(earlier, later uint64) bool {
	const epochsPerEra = 1_000_000
	const firstLossyEra = 1 << 59 / epochsPerEra / 512
	return earlier/epochsPerEra != later/epochsPerEra && later/epochsPerEra >= firstLossyEra
}

// stopReopens sees that the newest mark is a stop on each market that is not quiet, and returns those.
// It writes none after another stop, since an owner whose disks are full may refuse that.
func (c *Client) stopReopens(ctx context.Context) (marks, []error) {
	return onEach(func(market string) (*Record, error) {
		for requestID := NewRequestID(); ; {
			newest, quiet, err := c.newestMark(ctx, market)
			if err != nil || quiet {
				return nil, err
			}
			if newest.GetStatus() == stopMark {
				return newest, nil
			}
			brief, cancel := context.WithTimeout(ctx, markWithin)
			stop, err := c.leaveMark(brief, market, stopMark, requestID, 0)
			cancel()
			if !errors.Is(err, context.DeadlineExceeded) { // Otherwise somebody else's may have got there first.
				return stop, err
			}
		}
	})
}

// checkNoStopFollows returns nil if no stop mark followed these when it was called.
// A SuspendAll that has to stop this caller does so on every market, so the first that answers can tell.
func (c *Client) checkNoStopFollows(ctx context.Context, own marks, requestID string) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, len(own))
	for market, mark := range own {
		go func() { answers <- c.checkNoStopAfter(ctx, market, mark.Position, requestID) }()
	}
	for range own {
		if err = <-answers; err == nil || errors.Is(err, ErrSuspendedAgain) {
			break
		}
	}
	return err
}

// checkNoStopAfter reads the caller's own mark too. If a recovery has given that up, a SuspendAll may have found the market quiet.
// If a recovery has kept it, that may still have given up a stop mark after it.
func (c *Client) checkNoStopAfter(ctx context.Context, market string, own uint64, requestID string) error {
	const perPage = 1000
	givenUp := fmt.Errorf("%w, and records that would show it have been given up", ErrSuspendedAgain)
	var ownEpoch uint64
	for position, end := own-1, uint64(math.MaxUint64); position < end; {
		r := c.await(ctx, Read{Market: market, After: position, Limit: perPage})
		if r.Err != nil {
			return r.Err
		}
		if r.Reading.Position < max(own, position) {
			return givenUp
		}
		end = min(end, r.Reading.Position) // Or a flood of marks could keep it reading for ever.
		for _, record := range r.Reading.Records {
			if record.Position == own {
				if record.RequestId != requestID {
					return givenUp
				}
				ownEpoch = record.Epoch
			}
			if record.Status == stopMark {
				return ErrSuspendedAgain
			}
			position = record.Position
		}
		if lossBetween(ownEpoch, r.Reading.Epoch) {
			return givenUp
		}
	}
	return nil
}
