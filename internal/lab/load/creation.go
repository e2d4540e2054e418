package load

import (
	"context"

	"github.com/kestrel-odds/homeward/client"
)

// creation is the making of a market while the load runs. A history has no entry for it.
type creation struct {
	ended        chan struct{}
	acknowledged bool
}

// create makes a market, in a call of its own. Only a lane that uses the SDK may have such a row.
func (s *sender) create(ctx context.Context, market string) {
	c := &creation{ended: make(chan struct{})}
	s.creations[market] = c
	s.open.Go(func() {
		defer close(c.ended)
		ctx, cancel := context.WithDeadline(ctx, s.deadline)
		defer cancel()
		c.acknowledged = s.sdk.CreateMarkets(ctx, &client.Market{Id: market, Selections: selections}) == nil
	})
}

// wait reports whether the creation was acknowledged.
func (c *creation) wait() bool {
	<-c.ended
	return c.acknowledged
}

// before returns a dispatch that holds a request back until the creation has ended, and
// holds up no other row. A nil creation is of a market that existed at the start.
func (c *creation) before(dispatch func(*request)) func(*request) {
	if c == nil {
		return dispatch
	}
	return func(r *request) {
		go func() {
			c.wait()
			dispatch(r)
		}()
	}
}
