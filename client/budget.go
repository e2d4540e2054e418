package client

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// maxRetryBudget covers what a busy client has in flight when a region fails.
	maxRetryBudget = 100_000
	// The budget grows by refillRetries every refillEvery whatever happens, so
	// that a client finds out when an outage is over.
	refillRetries = 100
	refillEvery   = 100 * time.Millisecond
)

// retryBudget keeps retries from overloading a cluster that is refusing work. Each
// answer deposits one retry, and each retry withdraws one. So retries slow down while
// nothing succeeds. A call that finds the budget empty waits: it does not fail.
type retryBudget struct {
	retries atomic.Int64
}

// deposit may overshoot the bound by a little when it races with itself.
func (b *retryBudget) deposit(n int64) {
	if b.retries.Load() < maxRetryBudget {
		b.retries.Add(n)
	}
}

func (b *retryBudget) withdraw() bool {
	if b.retries.Add(-1) < 0 {
		b.retries.Add(1)
		return false
	}
	return true
}

func (b *retryBudget) refill(ctx context.Context) {
	for sleep(ctx, refillEvery) == nil {
		b.deposit(refillRetries)
	}
}
