package client

import (
	"context"
	"iter"
	"sync/atomic"
)

// maxBulk bounds the requests of one SendAll that have no result yet. At the 50 ms that a write takes, it
// allows 120,000 a second. More would only wait in the cluster's queues, in front of other people's bets.
const maxBulk = 6000

// Money that moves between an account and a market takes two round trips, so such a request counts for half.
const wholeShare, halfShare = 2, 1

func shareOf(request Request) int {
	switch request.(type) {
	case Bet, Release, Payout, Reversal:
		if Funded(request.key().Account) {
			return halfShare
		}
	}
	return wholeShare
}

// SendAll sends any number of requests, thousands at a time and so in no particular order, and
// gives each one's result to done. Each is retried for Options.Patience, and then for as long as its shard has
// answered another of them within that time. So a slow shard makes the job slow, and only a silent one fails it.
//
// It returns once every request that it took has had its result. It takes no more after ctx ends
// or done returns an error, and then returns that error. Writes that are still open when ctx ends
// are given to done as in doubt. So with request ids of your own, it is safe to run again.
//
// Both requests and done run on the caller's goroutine. done sees the request id that was drawn.
func (c *Client) SendAll(ctx context.Context, requests iter.Seq[Request], done func(Request, Result) error) error {
	b := bulk{client: c, done: done, open: make(map[uint64]*pendingCall), ended: make(chan endedCall, maxBulk*wholeShare/halfShare)}
	if b.stopped(ctx) {
		return b.err
	}
	for request := range requests {
		b.send(ctx, request)
		// Results that are ready go first, so that a slow source still shows its progress.
		for len(b.ended) > 0 || b.full() {
			b.collect(ctx)
		}
		if b.stopped(ctx) { // Before it takes another, which would have no result.
			break
		}
	}
	for len(b.open) > 0 {
		b.collect(ctx)
	}
	return b.err
}

// bulk is the state of one SendAll.
type bulk struct {
	client *Client
	done   func(Request, Result) error
	sent   uint64
	open   map[uint64]*pendingCall // By the order of their sending.
	shares int                     // Of those.
	ended  chan endedCall          // It has room for all that are open, so no callback blocks.
	err    error                   // The first reason to stop.

	progress progress
}

// progress has the instant at which each shard last answered a request of one SendAll.
//
// A shard that must search its stores queues only some of the open requests. It refuses the rest, which come back
// in no order. With a fixed patience, an unlucky one would fail only because the others of its own job went first.
type progress [shardSlots]atomic.Int64

type endedCall struct {
	number uint64
	result Result
}

func (b *bulk) full() bool {
	return b.shares >= maxBulk*wholeShare || len(b.open) >= b.client.options.MaxInFlight
}

func (b *bulk) send(ctx context.Context, request Request) {
	if err := ctx.Err(); err != nil { // It ended while the source was making this one.
		b.stop(err)
		b.stop(b.done(request, Result{Err: err}))
		return
	}
	number := b.sent
	b.sent++
	p, err := b.client.start(Call{Request: request, Done: func(r Result) { b.ended <- endedCall{number, r} }}, &b.progress)
	if err != nil {
		b.stop(b.done(request, Result{Err: err}))
		return
	}
	b.open[number] = p
	b.shares += shareOf(p.Request)
}

// collect waits for one result. If ctx ends first, it gives up every open call and collects them all.
func (b *bulk) collect(ctx context.Context) {
	select {
	case e := <-b.ended:
		b.report(e)
	case <-ctx.Done():
		b.stop(ctx.Err())
		for _, p := range b.open {
			p.giveUp(ctx.Err())
		}
		for len(b.open) > 0 {
			b.report(<-b.ended)
		}
	}
}

func (b *bulk) report(e endedCall) {
	request := b.open[e.number].Request
	delete(b.open, e.number)
	b.shares -= shareOf(request)
	b.stop(b.done(request, e.result))
}

func (b *bulk) stopped(ctx context.Context) bool {
	b.stop(ctx.Err())
	if b.client.ctx.Err() != nil {
		b.stop(ErrClosed)
	}
	return b.err != nil
}

// stop keeps the first error, and ignores nil.
func (b *bulk) stop(err error) {
	if b.err == nil {
		b.err = err
	}
}
