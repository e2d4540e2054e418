package stock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/client"
)

const (
	// attemptTimeout is longer than a node holds a request while a shard has no owner.
	attemptTimeout = 3 * time.Second
	// A call that has failed, or has nowhere to go, waits for a random time whose range doubles between these bounds.
	minBackoff = 20 * time.Millisecond
	maxBackoff = 640 * time.Millisecond
)

// call is a request that has no result yet. It has at most one attempt in each region.
// Until it has finished, either both regions have one or an alarm is set to run advance.
type call struct {
	client.Call
	client *Client

	mu       sync.Mutex
	due      tick     // Of its newest alarm.
	next     region   // The region to try next.
	trying   [2]*node // Where its attempts are, by region.
	attempts int
	backoff  time.Duration
	cause    error
	finished bool
}

// advance starts an attempt if a region is free for one, or gives up.
func (c *call) advance(at tick) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.finished, at != c.due:
		return
	case c.client.ctx.Err() != nil || time.Now().After(c.Deadline):
		c.giveUp()
		return
	}
	c.due = 0
	r, n := c.choose()
	if n == nil {
		c.backOff(0)
		return
	}
	first := c.trying[r.other()]
	if first != nil && first.silentFor() < silence && !c.client.mayHedge() {
		c.backOff(0)
		return
	}
	if c.attempts == 0 {
		c.Observer.Sent()
	}
	c.attempts++
	c.trying[r] = n
	c.next = r.other()
	c.attempt(r, n)
	if first == nil {
		c.advanceAfter(silence)
	}
}

// choose prefers a ready node in either region to one that merely answers. It returns nil if there is neither.
func (c *call) choose() (region, *node) {
	for _, least := range [...]health{ready, notReady} {
		for _, r := range [...]region{c.next, c.next.other()} {
			if n := c.client.pick(r, least); n != nil && c.trying[r] == nil {
				return r, n
			}
		}
	}
	return 0, nil
}

// backOff waits at least as long as a node has asked.
func (c *call) backOff(asked time.Duration) {
	c.backoff = min(max(2*c.backoff, minBackoff), maxBackoff)
	c.advanceAfter(max(asked, c.backoff/2+rand.N(c.backoff/2)))
}

// PushbackHeader says, in every protocol, after how many milliseconds a refused call should be sent again.
const PushbackHeader = "grpc-retry-pushback-ms"

// Pushback adds the value of an answer's PushbackHeader, if it has one, to the answer's error.
func Pushback(err error, header string) error {
	if err == nil {
		return nil
	}
	ms, _ := strconv.Atoi(header) // Anything but a number asks for no wait.
	return pushedBack{err, time.Duration(ms) * time.Millisecond}
}

type pushedBack struct {
	error
	wait time.Duration
}

func (p pushedBack) Unwrap() error { return p.error }

func (c *call) advanceAfter(wait time.Duration) { c.due = c.client.wheel.set(c, wait) }

// attempt goes on after the other region has answered, so that the audit hears both.
func (c *call) attempt(r region, n *node) {
	x := exchangeOf(c.Request)
	if starter, ok := n.Stub.(Starter); ok {
		c.client.running.Add(1)
		starter.Start(x.procedure, x.request, x.response, attemptTimeout, func(err error) {
			c.end(r, n, x.result(err))
			c.client.running.Done()
		})
		return
	}
	c.client.running.Go(func() {
		ctx, cancel := context.WithTimeout(c.client.parents[rand.N(len(c.client.parents))], attemptTimeout)
		defer cancel()
		c.end(r, n, x.result(n.Invoke(ctx, x.procedure, x.request, x.response)))
	})
}

// end takes the result of an attempt.
func (c *call) end(r region, n *node, result client.Result) {
	result.Region = regionNames[r]
	refusal, refused := errors.AsType[*connect.Error](result.Err)
	if result.Err == nil || refused {
		n.heard()
	}
	var final error
	if refused {
		final = finalErrors[refusal.Code()]
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.trying[r] = nil
	switch {
	case result.Err != nil && final == nil:
		c.fail(result.Err)
		return
	case final == client.ErrDenied && c.attempts > 1: // Another attempt may have been accepted.
		c.cause = result.Err
		c.giveUp()
		return
	case final != nil:
		result.Err = fmt.Errorf("%w: %s", final, refusal.Message())
	}
	c.Observer.Answered(result)
	c.finish(result)
}

// finalErrors holds the codes that record nothing. Any other leaves a request undecided.
var finalErrors = map[connect.Code]error{
	connect.CodeAlreadyExists:    client.ErrConflict,
	connect.CodeInvalidArgument:  client.ErrInvalid,
	connect.CodeUnauthenticated:  client.ErrDenied,
	connect.CodePermissionDenied: client.ErrDenied,
	connect.CodeNotFound:         client.ErrNotFound,
}

// fail, giveUp and finish need the lock.
func (c *call) fail(err error) {
	c.cause = err
	switch {
	case c.finished:
	case !c.client.noResend:
		asked, _ := errors.AsType[pushedBack](err)
		c.backOff(asked.wait)
	case c.trying == [2]*node{}:
		c.giveUp()
	}
}

func (c *call) giveUp() {
	c.finish(client.Result{Err: &client.InDoubtError{Cause: cmp.Or(c.cause, error(context.DeadlineExceeded))}})
}

func (c *call) finish(result client.Result) {
	if c.finished {
		return
	}
	c.finished = true
	c.Done(result)
	c.client.open.Add(-1)
	c.client.running.Done()
}
