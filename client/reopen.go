package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// ReopenAll reopens the markets that a restore or [Client.SuspendAll] suspended, except any that
// a trader has suspended since. Each reopen names the version that was first listed, so one that is delayed
// cannot undo a later suspension of its market. It leaves nothing open after a SuspendAll that begins later and
// succeeds, and returns [ErrSuspendedAgain] if it sees one. So that it can tell, it fails unless the
// cluster answers within its first 3 s, and with [ErrNotUpgraded] before protocol 9. In all else it is like SuspendAll.
func (c *Client) ReopenAll(ctx context.Context, report func(Progress)) (Progress, error) {
	return c.ReopenAllSince(ctx, time.Now(), report)
}

// ReopenAllSince is [Client.ReopenAll] for a caller that began earlier, and may have been held up since. The 3 s count from then.
func (c *Client) ReopenAllSince(ctx context.Context, began time.Time, report func(Progress)) (Progress, error) {
	requestID := NewRequestID()
	own, err := c.markBegin(ctx, began, requestID)
	if err != nil {
		c.markEnd(ctx, requestID)
		return Progress{}, err
	}
	listed := map[string]bool{}
	p, err := c.changeAll(ctx, report, Progress{}, plan{
		first: func(m *Market) *v1.SetMarketStatusRequest {
			// While one shard cannot answer, all are listed again and again. A suspension
			// that appears meanwhile is newer than this call, and must stand.
			again := listed[m.Id]
			listed[m.Id] = true
			if again || !m.Blanket {
				return nil
			}
			return &v1.SetMarketStatusRequest{Status: Open, MarketVersion: m.Version}
		},
		next:    func(*Market, *Record) *v1.SetMarketStatusRequest { return nil },
		confirm: func(ctx context.Context) error { return c.checkNoStopFollows(ctx, own, requestID) },
	})
	if err == nil { // After an error, a reopen may still be on its way.
		c.markEnd(ctx, requestID)
	}
	return p, err
}

// ErrSuspendedAgain stops a ReopenAll. To call it again would end the newer suspensions too.
var ErrSuspendedAgain = errors.New("somebody may have begun to suspend every market since this reopen began")

// ErrNotUpgraded refuses a ReopenAll, which could not tell a later SuspendAll from an earlier one.
var ErrNotUpgraded = errors.New("until every node is upgraded, a reopen of everything could undo a later suspension of everything")

// markBegin leaves at least one mark within markWithin of began, or fails.
func (c *Client) markBegin(ctx context.Context, began time.Time, requestID string) (marks, error) {
	ctx, cancel := context.WithDeadline(ctx, began.Add(markWithin))
	defer cancel()
	own, failures := onEach(func(market string) (*Record, error) {
		mark, err := c.leaveMark(ctx, market, beginMark, requestID, 1)
		// Only the wall clock counts the time for which a laptop slept.
		if err == nil && max(time.Since(began), time.Since(began.Round(0))) > markWithin {
			return nil, context.DeadlineExceeded
		}
		return mark, err
	})
	err := errors.Join(failures...)
	switch {
	case len(own) > 0:
		return own, nil
	case keepsNoMarks(err):
		return nil, ErrNotUpgraded
	case errors.Is(err, ErrDenied):
		return nil, failures[0]
	}
	return nil, fmt.Errorf("the cluster did not answer within %v of the start, so a later suspension could not be told from an earlier one: %v", markWithin, failures[0])
}

// markEnd tries to spare the next SuspendAll its second sweep. It can only if no other ReopenAll may be running.
func (c *Client) markEnd(ctx context.Context, requestID string) {
	ctx, cancel := context.WithTimeout(ctx, markWithin)
	defer cancel()
	onEach(func(market string) (*Record, error) {
		begin, err := c.leaveMark(ctx, market, beginMark, requestID, 1) // A retry, which also settles a mark that was late.
		if err != nil {
			return nil, err
		}
		if _, quiet, err := c.markAt(ctx, market, begin.Position-1); err != nil || !quiet {
			return nil, err
		}
		return c.endAfter(ctx, begin)
	})
}
