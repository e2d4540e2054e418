package client

import (
	"context"
	"sync"
	"time"
)

// warmTimeout keeps a silent node from holding Warm up for long.
const warmTimeout = 2 * time.Second

// Warm spares the first requests the cost of learning routes and connecting. It
// also opens about the given number of connections to each node for calls that
// travel alone, as all do under JSON. It fails if no node answers, or the token is refused.
func (c *Client) Warm(ctx context.Context, connections int) error {
	if _, err := c.Status(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, warmTimeout)
	defer cancel()
	var wg sync.WaitGroup
	for _, region := range regions {
		wg.Go(func() { c.router.refresh(ctx, region, 0) })
	}
	wg.Wait()
	for _, region := range regions {
		for _, l := range c.router.links(region) {
			wg.Go(func() { l.session.Load().warm(ctx, min(connections, c.reservedWorkers())) })
		}
	}
	wg.Wait()
	return nil
}

// warm ignores errors, because the link's own watch deals with a failed node.
func (s *session) warm(ctx context.Context, connections int) {
	_ = s.probe(ctx)
	for range connections {
		// A connection stays taken until its response is closed, so that each
		// of these requests has to open another.
		response, err := s.getHealth(ctx, s.pooled)
		if err != nil {
			return
		}
		defer discard(response)
		s.warmed.Add(1)
	}
}
