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
	// A reserve is refilled by refillReserve, up to idleReserve. Answers can raise it to maxReserve.
	refillReserve = 10
	idleReserve   = 100
	maxReserve    = 1000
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

// reserves are small budgets beside the shared one, which the retries of a stopped shard can keep empty.
// Each shard has one for its resolves, and one for its other calls. Only a cluster of very many shards shares them.
type reserves [2][shardSlots]retryBudget

func (c *Client) reserveFor(request Request) *retryBudget {
	budgets := &c.reserves[0]
	if _, isResolve := request.(Resolve); isResolve {
		budgets = &c.reserves[1]
	}
	return &budgets[c.shardSlot(request)]
}

const shardSlots = 256

// shardSlot returns the place of a request's shard in a table of shardSlots.
func (c *Client) shardSlot(request Request) int {
	shard := shardOf(request.key().book(), max(c.router.table.Load().perHome, 1))
	return (shard.number*len(regions) + int(shard.home)) % shardSlots
}

// mayRetry pays for a retry, or reports that it must wait. A stop is free: it may be the
// suspension that ends a flood. So is the reopen that follows it.
func (c *Client) mayRetry(request Request) bool {
	switch request.(type) {
	case StatusChange, statusChanges:
		return true
	}
	return isStop(request) || c.reserveFor(request).withdraw() || c.budget.withdraw()
}

// earnRetries pays for the answer to an attempt. An answer to a retry suggests that an outage has ended, so it
// counts double, and goes to its own reserve first. A shard that has recovered then works off its backlog in
// a few round trips, whatever the others do. A second attempt may be a mere hedge, so the shared budget doubles from the third.
func (c *Client) earnRetries(request Request, attempt uint32) {
	if attempt > 1 {
		if reserve := c.reserveFor(request); reserve.retries.Load() < maxReserve {
			reserve.deposit(2)
			return
		}
	}
	if attempt > 2 {
		c.budget.deposit(2)
	} else {
		c.budget.deposit(1)
	}
}

func (c *Client) refillBudgets(ctx context.Context) {
	for sleep(ctx, refillEvery) == nil {
		c.budget.deposit(refillRetries)
		for kind := range c.reserves {
			for i := range c.reserves[kind] {
				if reserve := &c.reserves[kind][i]; reserve.retries.Load() < idleReserve {
					reserve.deposit(refillReserve)
				}
			}
		}
	}
}

const betsPerHedge, maxHedges = 32, 100

// hedgeBudget keeps the hedges that look futile to one bet in betsPerHedge, however long a bet has waited. Their shard has
// a line, and a second copy of each bet would double it. Those few show whether the other region is quicker after all.
type hedgeBudget struct {
	owed atomic.Int64 // In bets. It is zero in health, so that senders only read it.
}

func (b *hedgeBudget) earn() {
	if b.owed.Load() > 0 {
		b.owed.Add(-1)
	}
}

// spend may overshoot the bound by a little when it races with itself.
func (b *hedgeBudget) spend() bool {
	if b.owed.Load() >= maxHedges*betsPerHedge {
		return false
	}
	b.owed.Add(betsPerHedge)
	return true
}
