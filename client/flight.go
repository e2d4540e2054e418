package client

import (
	"container/list"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A failed attempt is repeated after the node's hint plus a random wait,
	// whose range doubles with each failure between these bounds.
	minBackoff = 10 * time.Millisecond
	maxBackoff = 320 * time.Millisecond
	// A node answers every request within a few seconds, so an attempt that is
	// older than attemptTimeout has been lost.
	attemptTimeout = 10 * time.Second
	// Creating thousands of markets is slow even when all is well.
	creationHedgeAfter = 2 * time.Second
)

// flight is a call that has no result yet.
//
// It has one leg for each region, and a leg carries at most one attempt. So a
// shard that holds its requests gets two copies of each, however long it holds
// them. An unfinished flight always has an alarm set, and advance runs when that
// rings.
type flight struct {
	Call
	client   *Client
	deadline instant
	finished atomic.Bool
	hedge    atomic.Uint32 // The number of the latest attempt that was a hedge, if any.

	mu       sync.Mutex
	legs     [2]uint32 // The number of the attempt in each region, or zero.
	next     region    // The leg to try first.
	attempts uint32
	lastSent instant
	setbacks int     // Failed attempts, and tries that found no node or no budget.
	resend   bool    // The next attempt follows an error, and so needs budget.
	cause    error   // The latest setback.
	alarm    instant // An alarm that was set for any other time is void.
	timer    *time.Timer
	listed   *list.Element
}

func takeOff(c *Client, call Call, via region) *flight {
	now := c.timers.now()
	f := &flight{Call: call, client: c, next: via, deadline: now + instant(c.options.Patience)}
	if !call.Deadline.IsZero() {
		f.deadline = c.timers.instantOf(call.Deadline)
	}
	f.step(func() error { return f.advance(now) })
	return f
}

// step makes one change to an unfinished flight, and gives up if that fails.
func (f *flight) step(change func() error) {
	var err error
	f.mu.Lock()
	if !f.finished.Load() {
		err = change()
	}
	f.mu.Unlock()
	if err != nil {
		f.giveUp(err)
	}
}

// advance makes the next attempt, if a leg is free for one, and sets the alarm.
func (f *flight) advance(now instant) error {
	if now >= f.deadline {
		return context.DeadlineExceeded
	}
	if now >= f.lastSent+instant(attemptTimeout) {
		f.legs = [2]uint32{}
	}
	if f.legs[north] != 0 && f.legs[south] != 0 {
		return f.setAlarm(f.lastSent + instant(attemptTimeout))
	}
	hedgeAfter := f.hedgeAfter()
	hedging := !f.resend && f.legs != [2]uint32{}
	if hedging && now < f.lastSent+wastefulHedgeDelay*hedgeAfter && f.hedgeIsFutile() {
		return f.setAlarm(now + hedgeAfter)
	}
	if f.resend && !f.client.budget.spend() {
		return f.setAlarm(now + f.backoff())
	}
	f.resend = false
	if !f.send(f.next) && !f.send(f.next.other()) {
		return f.setAlarm(now + f.backoff())
	}
	if hedging {
		f.hedge.Store(f.attempts)
	}
	f.lastSent = now
	return f.setAlarm(now + hedgeAfter)
}

// hedgeIsFutile reports whether hedges have been losing, or this one would go to a
// saturated node. That node is slow too,
// and the hedge would take a connection, or open one, just when there are none to spare.
func (f *flight) hedgeIsFutile() bool {
	if f.client.waste.excessive() {
		return true
	}
	l := f.client.router.pick(f.next, f.Request.key().Market)
	return l != nil && l.saturated()
}

func (f *flight) hedgeAfter() instant {
	if _, slow := f.Request.(creation); slow {
		return instant(creationHedgeAfter)
	}
	return instant(f.client.options.HedgeAfter)
}

// send starts an attempt in a region, unless one is there or no node can take it.
func (f *flight) send(leg region) bool {
	if f.legs[leg] != 0 {
		return false
	}
	l := f.client.router.pick(leg, f.Request.key().Market)
	if l == nil {
		return false
	}
	// The observer hears first, or the answer could overtake it.
	if f.Observer != nil && f.attempts == 0 {
		f.Observer.Sent()
	}
	f.attempts++
	if !l.session.Load().enqueue(attempt{f, leg, f.attempts}) {
		return false
	}
	f.legs[leg], f.next = f.attempts, leg.other()
	return true
}

func (f *flight) backoff() instant {
	limit := min(minBackoff<<min(f.setbacks, 8), maxBackoff)
	f.setbacks++
	return instant(limit/2 + rand.N(limit/2))
}

func (f *flight) setAlarm(at instant) error {
	f.alarm = min(at, f.deadline)
	return f.client.timers.set(f)
}

// ring is called by the timer, which may have been set again meanwhile.
func (f *flight) ring(now instant) {
	f.step(func() error {
		if now < f.alarm {
			return nil
		}
		return f.advance(now)
	})
}

// deny ends a flight whose token was refused. That speaks for one attempt only:
// another may have got in while the token was good, or at a node that takes it.
func (f *flight) deny(err error) {
	f.mu.Lock()
	if f.attempts > 1 && writes(f.Request) {
		err = &InDoubtError{Key: f.Request.key(), Cause: err}
	}
	// Finishing under the lock leaves no moment for a hedge to slip out.
	first := f.finished.CompareAndSwap(false, true)
	f.mu.Unlock()
	if first {
		f.deliver(Result{Err: err})
	}
}

// giveUp ends a flight that has no final answer.
func (f *flight) giveUp(reason error) {
	f.mu.Lock()
	cause := f.cause
	f.mu.Unlock()
	if cause == nil {
		cause = f.client.router.trouble()
	}
	if cause != nil {
		reason = fmt.Errorf("%w; last error: %w", reason, cause)
	}
	if writes(f.Request) {
		reason = &InDoubtError{Key: f.Request.key(), Cause: reason}
	}
	f.finish(Result{Err: reason})
}

func (f *flight) finish(r Result) {
	if f.finished.CompareAndSwap(false, true) {
		f.deliver(r)
	}
}

func (f *flight) deliver(r Result) {
	f.client.timers.stop(f)
	f.client.inFlight.Add(-1)
	f.Done(r)
}
