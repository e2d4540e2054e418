package client

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"
)

// A link counts silence in beats of its own ticker, not by the clock. A ticker
// drops the beats that a stalled process misses, so a client that was itself
// paused does not wake up to condemn every node.
const (
	beat = 10 * time.Millisecond
	// probeAfter is how many quiet beats pass before the node is probed.
	probeAfter = 2
	// A failed node is knocked at every knockEvery beats, and a knock waits for
	// knockTimeout. So at most ten are open at once.
	knockEvery   = 10
	knockTimeout = time.Second
	// A node that was only stalled answers its old session within lastChance of
	// a knock. That session is then kept, along with the answers it still owes.
	lastChance = 50 * time.Millisecond
)

// link is the client's standing with one node.
//
// A slow shard and a dead node look alike to one request. The link tells them
// apart: a node is failed only if it has sent no answer at all, and has let a
// probe wait for HedgeAfter.
type link struct {
	client  *Client
	url     string
	session atomic.Pointer[session]
	trouble atomic.Pointer[error] // Nil while the node answers.
}

func openLink(c *Client, url string) *link {
	l := &link{client: c, url: strings.TrimSuffix(url, "/")}
	l.session.Store(openSession(c, l.url))
	c.background.Go(func() {
		for c.ctx.Err() == nil {
			l.fail(l.awaitFailure(c.ctx))
			l.awaitReturn(c.ctx)
			l.trouble.Store(nil)
		}
	})
	return l
}

func (l *link) answers() bool { return l.trouble.Load() == nil }

// backlog counts the attempts that Options.Transport is sending to the node, or has yet to take.
func (l *link) backlog() int64 { return l.session.Load().custom.held.Load() }

// saturated reports whether a further attempt might have to wait for Options.Transport.
func (l *link) saturated() bool {
	t := l.session.Load().transport
	return t != nil && l.backlog() > int64(t.Capacity())
}

// awaitFailure watches a node that answers, and returns why it no longer does.
// It probes only while the client has requests in flight.
func (l *link) awaitFailure(ctx context.Context) error {
	s, patience := l.session.Load(), l.client.options.HedgeAfter
	ticker := time.NewTicker(beat)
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
		} else if s.probing.Load() || l.client.inFlight.Load() > 0 {
			quiet++
		}
		if quiet >= probeAfter+int(patience/beat) {
			return fmt.Errorf("%s has been silent for %v", l.url, patience)
		}
		if quiet >= probeAfter {
			s.startProbe()
		}
	}
}

// fail sends the node's attempts elsewhere, and no new ones to it.
func (l *link) fail(err error) {
	l.trouble.Store(&err)
	if l.client.ctx.Err() == nil {
		l.session.Load().strandAll(err)
	}
}

// awaitReturn returns when the node answers again. It knocks on new connections,
// because a machine that lost power may never answer or reset the old ones.
func (l *link) awaitReturn(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	old, opened := l.session.Load(), make(chan *session)
	old.heard.Store(false)
	ticker := time.NewTicker(beat)
	defer ticker.Stop()
	for beats := 0; !old.heard.Load(); beats++ {
		if beats%knockEvery == 0 {
			l.client.background.Go(func() { l.knock(ctx, opened) })
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case fresh := <-opened:
			l.session.Store(fresh)
			l.trouble.Store(nil)
			old.close()
			return
		}
	}
}

// knock offers a new session, if the node answers on it.
func (l *link) knock(ctx context.Context, opened chan<- *session) {
	s := openSession(l.client, l.url)
	probeCtx, cancel := context.WithTimeout(ctx, knockTimeout)
	defer cancel()
	if s.probe(probeCtx) == nil && sleep(ctx, lastChance) == nil {
		select {
		case opened <- s:
			return
		case <-ctx.Done():
		}
	}
	s.close()
}
