package client

import (
	"context"
	"sync"
	"time"
)

// warmTimeout keeps a silent node from holding Warm up for long.
const warmTimeout = 2 * time.Second

// Warm learns the routes and connects to the nodes, so that the first requests need not.
// It fails if no node answers, or the token is refused.
func (c *Client) Warm(ctx context.Context) error {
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
		for _, e := range c.router.endpoints(region) {
			wg.Go(func() { _ = e.session.Load().probe(ctx) }) // The endpoint's health check deals with a failed node.
		}
	}
	wg.Wait()
	return nil
}
