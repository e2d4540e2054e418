package client

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// maxRetries covers what a busy client has in flight when a region fails.
	maxRetries = 100_000
	// maxHedges covers the bets that are due a hedge before that region has been silent for long.
	maxHedges = 2000
	// A budget grows by refillBy every refillEvery whatever happens, so
	// that a client finds out when an outage or an overload is over.
	refillBy    = 100
	refillEvery = 100 * time.Millisecond
)

// budget keeps further attempts from overloading a cluster that is in trouble. Each of them
// withdraws from it, and success deposits. A call that finds it empty waits: it does not fail.
//
// Retries have one, which any answer refills. So they slow down while nothing succeeds.
// The hedges of bets have another, which only a hedge that wins refills. So they go on while one
// region is the trouble, and stop when both are slow, where they would only double the load.
type budget struct {
	left atomic.Int64
	most int64
}

// start fills the budget, and keeps refilling it until the Client is closed.
func (b *budget) start(c *Client, most int64) {
	b.most = most
	b.left.Store(most)
	c.background.Go(func() { b.refill(c.ctx) })
}

// deposit may overshoot the bound by a little when it races with itself.
func (b *budget) deposit(n int64) {
	if b.left.Load() < b.most {
		b.left.Add(n)
	}
}

func (b *budget) withdraw() bool {
	if b.left.Add(-1) < 0 {
		b.left.Add(1)
		return false
	}
	return true
}

func (b *budget) refill(ctx context.Context) {
	for sleep(ctx, refillEvery) == nil {
		b.deposit(refillBy)
	}
}
