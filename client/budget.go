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

const (
	// A hedge that loses its race adds hedgeCost to the waste, and one that wins takes as
	// much away. An answer that needed no hedge takes away one.
	hedgeCost = 10
	// maxHedgeWaste allows for the hedges that lose while a region's shards move.
	maxHedgeWaste = 50_000 * hedgeCost
	// While hedges are wasteful, they wait this many times HedgeAfter.
	wastefulHedgeDelay = 8
)

// hedgeWaste notices when hedging does not help. A cluster that is slow because it
// is overloaded is slow in both regions, and hedging every request would double its
// load and keep it so. A region that is cut off makes every request hedge too, but
// those hedges win, and cost nothing here.
type hedgeWaste struct {
	debt atomic.Int64 // Between about zero and twice maxHedgeWaste.
}

func (w *hedgeWaste) excessive() bool { return w.debt.Load() > maxHedgeWaste }

// count notes the first answer to a call.
func (w *hedgeWaste) count(hedged, byHedge bool) {
	change := int64(-1)
	if byHedge {
		change = -hedgeCost
	} else if hedged {
		change = hedgeCost
	}
	if debt := w.debt.Load() + change; debt >= 0 && debt <= 2*maxHedgeWaste {
		w.debt.Add(change)
	}
}
