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
	// A failed node is dialled again after an eighth of the time for which it has failed, within these bounds.
	// Each try may last for dialTimeout, since a far node's handshakes take seconds. So at most 25 are open at once.
	minRedial, maxRedial, redialShare = 100 * time.Millisecond, 500 * time.Millisecond, 8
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
// unanswered for HedgeAfter beyond its round trip.
type endpoint struct {
	client  *Client
	url     string
	close   context.CancelFunc
	listed  bool // A status has had its URL. The router's lock guards this.
	session atomic.Pointer[session]
	failure atomic.Pointer[error] // Nil while the node answers.
	mute    atomic.Bool           // It did not give the last status that it was asked for.
	unready atomic.Bool           // Its last status said that it could not get a bet answered.
	doubts  atomic.Int32          // How many good statuses it must yet give to be settled.
	asked   atomic.Bool           // It has given a status.
	toldAt  atomic.Int64          // When it last did, in Unix nanoseconds.
}

func openEndpoint(c *Client, url string) *endpoint {
	ctx, cancel := context.WithCancel(c.ctx)
	e := &endpoint{client: c, url: spell(url), close: cancel}
	e.session.Store(openSession(ctx, c, e.url))
	c.background.Go(func() {
		for ctx.Err() == nil {
			e.fail(e.awaitFailure(ctx))
			e.awaitRecovery(ctx)
		}
		if c.ctx.Err() == nil { // It has been forgotten.
			e.session.Load().close()
		}
	})
	return e
}

func (e *endpoint) isAt(url string) bool { return e.url == spell(url) }

func (e *endpoint) healthy() bool { return e.failure.Load() == nil }

// answers also goes by the last status, since a client with no call in flight probes no node, and takes a dead one for healthy.
func (e *endpoint) answers() bool { return e.healthy() && !e.mute.Load() }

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
// It begins a probe only while the client has requests in flight.
func (e *endpoint) awaitFailure(ctx context.Context) error {
	s := e.session.Load()
	ticker := time.NewTicker(healthTick)
	defer ticker.Stop()
	quiet := 0
	for {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not one of the cluster's nodes", e.url) // Nobody hears of this if the Client was closed.
		case err := <-s.probeFailed:
			return err
		case <-ticker.C:
		}
		if s.heard.Swap(false) {
			quiet = 0
		} else if s.probing.Load() || e.client.inFlight.Load() > 0 {
			quiet++
		}
		if patience := e.client.options.HedgeAfter + s.roundTrip.get(); quiet >= probeAfter+int(patience/healthTick) {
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
	trying, stop := context.WithCancel(ctx)
	defer stop()
	old, opened := e.session.Load(), make(chan *session)
	old.heard.Store(false)
	ticker := time.NewTicker(healthTick)
	defer ticker.Stop()
	for failedFor, dialAt := time.Duration(0), time.Duration(0); !old.heard.Load(); failedFor += healthTick {
		if failedFor >= dialAt && ctx.Err() == nil {
			dialAt = failedFor + min(max(failedFor/redialShare, minRedial), maxRedial)
			e.client.background.Go(func() { reconnect(trying, openSession(ctx, e.client, e.url), opened) })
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
	e.failure.Store(nil)
}

// reconnect sends a new session to opened if the node answers on it, and otherwise closes it.
func reconnect(ctx context.Context, s *session, opened chan<- *session) {
	probeCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if s.probe(probeCtx, s.forWrites) == nil && sleep(ctx, oldSessionGrace) == nil {
		select {
		case opened <- s:
			return
		case <-ctx.Done():
		}
	}
	s.close()
}
