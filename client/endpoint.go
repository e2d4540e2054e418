package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Silence is counted in ticks, not read from the clock. A ticker drops the ticks that
// a stalled process misses, so a client that was itself paused does not mark every
// node as failed when it wakes.
const (
	healthTick = 10 * time.Millisecond
	// probeAfter is how many silent ticks pass before the node is probed.
	probeAfter = 2
	// A failed node is dialled every reconnectEvery ticks, and each try lasts up to
	// reconnectTimeout. So at most ten are open at once.
	reconnectEvery   = 10
	reconnectTimeout = time.Second
	// A node that was only stalled answers on its old session within oldSessionGrace of
	// answering on a new one. The old one is then kept, for the answers still due on it.
	oldSessionGrace = 50 * time.Millisecond
	// A node that returns is ready at once, but still has its log to fetch and its peers to dial again. Its shards'
	// owners wait for it meanwhile, so a bet that tried it first would wait for a hedge and then for a stand-in.
	statusesToSettle = 2
)

// endpoint is the client's session with one node, and the health check of that node.
//
// To one request, a slow shard and a dead node look alike. The health check tells them
// apart: a node has failed only if it sends no answer at all, and leaves a probe
// unanswered for HedgeAfter.
type endpoint struct {
	client  *Client
	url     string
	session atomic.Pointer[session]
	failure atomic.Pointer[error] // Nil while the node answers.
	unready atomic.Bool           // Its last status said that it could not get a bet answered.
	doubts  atomic.Int32          // How many good statuses it must yet give to be settled.
	asked   atomic.Bool           // It has given a status.
	toldAt  atomic.Int64          // When it last did, in Unix nanoseconds.
}

func openEndpoint(c *Client, url string) *endpoint {
	e := &endpoint{client: c, url: spell(url)}
	e.session.Store(openSession(c, e.url))
	c.background.Go(func() {
		for c.ctx.Err() == nil {
			e.fail(e.awaitFailure(c.ctx))
			e.awaitRecovery(c.ctx)
			e.failure.Store(nil)
		}
	})
	return e
}

func (e *endpoint) isAt(url string) bool { return e.url == spell(url) }

func (e *endpoint) healthy() bool { return e.failure.Load() == nil }

func (e *endpoint) ready() bool { return e.healthy() && !e.unready.Load() }

// settled reports whether the node is ready and hears an owner, and was so the time before too.
func (e *endpoint) settled() bool { return e.healthy() && e.doubts.Load() == 0 }

// seenSettled is false of a node that has yet to be asked, which may be as badly off as any.
func (e *endpoint) seenSettled() bool { return e.asked.Load() && e.settled() }

// noteStatus does not go by readiness alone, since a node that is cut off stays ready for 2 s more.
func (e *endpoint) noteStatus(status *Status) {
	e.unready.Store(!status.Ready)
	hearsOwner := slices.ContainsFunc(status.Routes, func(route *v1.Route) bool { return route.Owner != "" })
	if status.Ready && hearsOwner {
		e.doubts.Store(max(e.doubts.Load()-1, 0))
	} else {
		e.doubts.Store(statusesToSettle)
	}
	e.asked.Store(true)
	e.toldAt.Store(time.Now().UnixNano())
}

// awaitFailure watches a healthy node, and returns why it has failed.
// It probes only while the client has requests in flight.
func (e *endpoint) awaitFailure(ctx context.Context) error {
	s, patience := e.session.Load(), e.client.options.HedgeAfter
	ticker := time.NewTicker(healthTick)
	defer ticker.Stop()
	quiet := 0
	for {
		select {
		case <-ctx.Done():
			return ErrClosed
		case err := <-s.probeFailed:
			return err
		case <-ticker.C:
		}
		if s.heard.Swap(false) {
			quiet = 0
		} else if s.probing.Load() || e.client.inFlight.Load() > 0 {
			quiet++
		}
		if quiet >= probeAfter+int(patience/healthTick) {
			return fmt.Errorf("%s has been silent for %v", e.url, patience)
		}
		if quiet >= probeAfter {
			s.startProbe()
		}
	}
}

// fail sends the node's attempts elsewhere, and no new ones to it.
func (e *endpoint) fail(err error) {
	e.failure.Store(&err)
	if e.client.ctx.Err() == nil {
		e.session.Load().rerouteAll(err)
	}
}

// awaitRecovery returns when the node answers again. It tries new connections, because
// a machine that lost power may never answer or reset the old ones.
func (e *endpoint) awaitRecovery(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	old, opened := e.session.Load(), make(chan *session)
	old.heard.Store(false)
	ticker := time.NewTicker(healthTick)
	defer ticker.Stop()
	for ticks := 0; !old.heard.Load(); ticks++ {
		if ticks%reconnectEvery == 0 {
			e.client.background.Go(func() { e.reconnect(ctx, opened) })
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case fresh := <-opened:
			e.session.Store(fresh)
			e.failure.Store(nil)
			old.close()
			return
		}
	}
}

// reconnect opens a new session, and sends it to opened if the node answers on it.
func (e *endpoint) reconnect(ctx context.Context, opened chan<- *session) {
	s := openSession(e.client, e.url)
	probeCtx, cancel := context.WithTimeout(ctx, reconnectTimeout)
	defer cancel()
	if s.probe(probeCtx) == nil && sleep(ctx, oldSessionGrace) == nil {
		select {
		case opened <- s:
			return
		case <-ctx.Done():
		}
	}
	s.close()
}
