package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// warmTimeout keeps a silent node from holding Warm up for long.
const warmTimeout = 2 * time.Second

// Warm learns the routes and connects to the nodes, so that the first requests need not.
// It fails if no node answers, or the token is refused.
func (c *Client) Warm(ctx context.Context) error {
	if _, err := c.Status(ctx); err != nil && !(errors.Is(err, ErrDenied) && c.someNodeTakesToken(ctx)) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, warmTimeout)
	defer cancel()
	c.router.learnRoutes(ctx)
	var wg sync.WaitGroup
	for _, region := range regions {
		for _, e := range c.router.endpoints(region) {
			s := e.session.Load()
			for _, connection := range []*http2Client{s.forWrites, s.forCalls.transport, s.forStops.transport} {
				wg.Go(func() { _ = s.probe(ctx, connection) }) // The endpoint's health check deals with a failed node.
			}
		}
	}
	wg.Wait()
	return nil
}

// someNodeTakesToken asks them all. One that is cut off refuses its status to a token that it has yet to hear of.
func (c *Client) someNodeTakesToken(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, warmTimeout)
	defer cancel()
	var taken atomic.Bool
	var wg sync.WaitGroup
	for _, region := range regions {
		for _, e := range c.router.endpoints(region) {
			wg.Go(func() {
				if _, err := e.session.Load().routes(ctx); err == nil {
					taken.Store(true)
					cancel()
				}
			})
		}
	}
	wg.Wait()
	return taken.Load()
}
