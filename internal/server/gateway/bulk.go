package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	weighted "golang.org/x/sync/semaphore"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/credit"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// This file slows one token's bulk work to the pace at which the node can do it, or refuse it.

const _ = uint(credit.Places - convert.MaxBatch) // A batch that has its turn finds places.

var tooManyBatches = undecided(connect.CodeResourceExhausted, "this token's earlier batches are still being worked on: send this one again", time.Second)

// line names the batches of one token that take turns with each other.
type line struct {
	op    schema.Op
	stops bool
}

// awaitLine holds a batch until its token has room for it, and returns where to release one unit for each answer.
// A single request does not wait, and gets nil.
//
// If batches that are sent side by side all went in, the node would refuse a part of each. Each would then
// be sent again whole, and few would ever succeed. So a line has one full batch in the node at a time.
func (x *exchange) awaitLine(ctx context.Context, batch []schema.Request) (*weighted.Weighted, error) {
	if len(batch) == 1 {
		return nil, nil
	}
	l := line{batch[0].Op, slices.ContainsFunc(batch, func(r schema.Request) bool { return shard.IsStop(&r) })}
	found, _ := x.account.lines.LoadOrStore(l, weighted.NewWeighted(convert.MaxBatch))
	room, size := found.(*weighted.Weighted), int64(len(batch))
	if room.TryAcquire(size) {
		return room, nil
	}
	// Those that wait must leave the token the memory for the batch whose turn it is.
	cost := size * x.server.limits.recordCost
	if !x.take(cost, ratioFor(l.op)*3/4) {
		return nil, tooManyBatches.err()
	}
	defer x.release(cost)
	if !l.stops { // Any other would be done when its sender is about to give up.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, shard.MaxWait, tooManyBatches.err())
		defer cancel()
	}
	if room.Acquire(ctx, size) != nil {
		return nil, context.Cause(ctx)
	}
	return room, nil
}

// park takes the calls for shards with no owner out of their line, just before a batch is submitted. They
// may wait for seconds, and use none of the places that the next batch needs. See credit.Pool.LendPlace.
func (w *waiter) park(calls []call.Call) {
	s := w.exchange.server
	if w.room == nil || s.statement == nil {
		return
	}
	slots := s.statement(calls[0].Token).Silent
	if len(slots) == 0 {
		return
	}
	shards, silent := topology.Shards(s.config.Shards), map[topology.ShardID]bool{}
	for _, slot := range slots {
		silent[shards[slot]] = true
	}
	w.parked = make([]bool, len(calls))
	for i := range calls {
		if id, _ := topology.ShardOf(calls[i].Request.Book(), s.config.Shards); silent[id] {
			w.parked[i] = true
			w.leaveLine(1)
		}
	}
}

const (
	// refusalTime lets one token's refusals have about a tenth of a core, while the node is short of CPU.
	refusalTime = 40 * time.Microsecond
	// freeRefusals is the time that they may run ahead. It is enough for the largest message.
	freeRefusals = convert.MaxBatch * refusalTime
)

// restAfterRefusals comes between a stream's messages. A refusal costs half as much as a decision, and frees its
// sender to send another. So a stream that heeds no credits would take the cores from the bets that got in, and
// from the renewal of leases. While the node has cores to spare, nothing rests.
func (s *stream[Req, Res]) restAfterRefusals() {
	refused := s.outbox.refused.Swap(0)
	if refused == 0 || s.shortOfCPU == nil || !s.shortOfCPU() {
		return
	}
	rest := s.exchange.account.refusals.add(time.Duration(refused)*refusalTime, time.Now()) - freeRefusals
	if rest > 0 && s.exchange.take(receiveWindowBytes, forBets) {
		defer s.exchange.release(receiveWindowBytes)
		_ = pause.For(s.stopping, rest) // The stream is about to be closed.
	}
}

// debt is time that a token owes. It is paid as the clock runs.
type debt struct {
	mu     sync.Mutex
	paidAt time.Time
}

// add returns all that is owed now, which is never more than a call may wait.
func (d *debt) add(more time.Duration, now time.Time) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	owed := min(max(d.paidAt.Sub(now), 0)+more, shard.MaxWait)
	d.paidAt = now.Add(owed)
	return owed
}
