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
// cluster answers within its first 3 s. In all else it is like SuspendAll.
func (c *Client) ReopenAll(ctx context.Context, report func(Progress)) (Progress, error) {
	own, err := c.markReopen(ctx)
	if err != nil {
		return Progress{}, err
	}
	listed := map[string]bool{}
	return c.changeAll(ctx, report, Progress{}, plan{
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
		confirm: func(ctx context.Context) error { return c.checkNoStopFollows(ctx, own) },
	})
}

// ErrSuspendedAgain stops a ReopenAll. To call it again would end the newer suspensions too.
var ErrSuspendedAgain = errors.New("somebody may have begun to suspend every market since this reopen began")

// markReopen leaves at least one mark within markWithin, or fails.
func (c *Client) markReopen(ctx context.Context) (marks, error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, markWithin)
	defer cancel()
	own, err := c.mark(ctx, Open, func() bool {
		// Only the wall clock counts the time for which a laptop slept.
		return max(time.Since(began), time.Since(began.Round(0))) <= markWithin
	})
	switch {
	case len(own) > 0:
		return own, nil
	case errors.Is(err, ErrDenied):
		return nil, err
	}
	return nil, fmt.Errorf("the cluster did not answer within %v, so a later suspension could not be told from an earlier one: %v", markWithin, err)
}
