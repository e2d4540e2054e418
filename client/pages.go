package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

const (
	// feedBeat is how often a sound node sends to a following reader, and feedSilence how long any may send nothing.
	feedBeat, feedSilence = 50 * time.Millisecond, 3 * time.Second
	// That silence is counted in so many ticks. A reader that is paused misses them, and so does not blame the node.
	silentTicks = 6
	// feedPause comes between one node's failure and the next node's turn.
	feedPause = 100 * time.Millisecond
	// hedgeLasts is how long a second node may be silent, before a third is tried in its place.
	hedgeLasts = time.Second
	// A following reader goes back to its own region after this long. An error is likelier than a silence to come again.
	awayAfterSilence, awayAfterError = 5 * time.Second, time.Minute
	// maxFeedRequest is just under what a node accepts. A cursor and an end pass it only with over a thousand shards.
	maxFeedRequest = 63 << 10
)

// page is a pointer to a message that carries a cursor.
type page[M any] interface {
	*M
	GetCursor() string
	GetEnd() string
}

// pageKind is all that differs between the feed and a backup.
type pageKind[M any] struct {
	open func(ctx context.Context, t *http2Client, url, after, end string) (*connect.ServerStreamForClient[M], error)
	// These are set only for a reader that follows.
	join  func(first, next *M) (joined bool)
	empty func(*M) bool
}

// readPages goes from node to node, each time after the last cursor that it got, and towards the end that it was first given.
func readPages[M any, P page[M]](ctx context.Context, c *Client, feed Feed, kind pageKind[M]) iter.Seq2[*M, error] {
	return func(yield func(*M, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.ctx, cancel)()
		t := tour[M]{ctx: ctx, client: c, feed: feed, kind: kind, after: feed.After, movedAt: time.Now()}
		if feed.FromNow && feed.After == "" {
			t.slack = hedgeLasts // The first page waits for a word from every owner.
		}
		if d := c.detour.Load(); d != nil && !feed.Follow && time.Now().Before(d.until) {
			t.turns = d.turns
		}
		t.current = t.visit(t.nextNode())
		for yieldedAt := (time.Time{}); ; {
			m, err := t.next()
			if err != nil {
				if err != io.EOF {
					yield(nil, err)
				}
				return
			}
			if heartbeat := kind.empty != nil && kind.empty(m); heartbeat && time.Since(yieldedAt) < emptyPageEvery {
				continue
			}
			cursor := P(m).GetCursor()
			t.end, yieldedAt = cmp.Or(P(m).GetEnd(), t.end), time.Now()
			if !yield(m, nil) {
				return
			}
			if cursor != t.after {
				t.after, t.movedAt, t.why = cursor, time.Now(), nil
			}
		}
	}
}

// tour is one reader's way from node to node.
type tour[M any] struct {
	ctx        context.Context
	client     *Client
	feed       Feed
	kind       pageKind[M]
	after, end string
	movedAt    time.Time // When after last changed.
	why        error     // What a node has since said is wrong, or else the last failure.

	current       *visit[M]
	turns, hedges int
	slack         time.Duration // Twice the longest recent wait for a page. On a thin link, to hedge sooner would only thin it more.
	returnAt      time.Time     // Zero unless the reader may be away from its region.
}

// detour is where a client's reads begin for a while after a node has failed one. A program that
// makes many short reads would otherwise wait for the same dead node in each.
type detour struct {
	turns int
	until time.Time
}

// next returns the page that follows t.after, or io.EOF, or a final error.
func (t *tour[M]) next() (*M, error) {
	for t.goHomeIfDue(); ; t.current = t.visit(t.nextNode()) {
		m, err := t.await()
		if err == nil || err == io.EOF {
			return m, err
		}
		t.current.leave()
		if final := t.client.endOfFeed(t.ctx, err); final != nil {
			return nil, final
		}
		if err = fmt.Errorf("%s: %w", t.current.url, err); connect.IsWireError(err) || !connect.IsWireError(t.why) {
			t.why = err
		}
		if patience := t.client.options.Patience; !t.feed.Follow && time.Since(t.movedAt) > patience {
			return nil, fmt.Errorf("no node has got any further for %v: %w", patience, t.why)
		}
		t.interrupt(err, awayAfterError)
		t.client.detour.Store(&detour{t.turns, time.Now().Add(awayAfterError)})
		sleep(t.ctx, feedPause)
	}
}

// await waits for the current node. If a page is late it asks the other region too, from the same
// cursor, and stays with whichever gives it first. To a following reader, a moment is late.
func (t *tour[M]) await() (*M, error) {
	distance := t.client.distance()
	longest := distance.orFirstPage(feedSilence)
	began, silence, ticks := time.Now(), time.NewTicker(longest/silentTicks), 0
	defer silence.Stop()
	late := 2 * longest
	if t.feed.Follow {
		late = distance.nearest + t.client.options.HedgeAfter + feedBeat + 2*t.feed.Linger
	}
	hedgeDue := time.After(max(late, t.slack))
	t.current.heard.Store(false)
	rival := &visit[M]{leave: func() {}}
	defer func() {
		rival.leave()
		t.slack = max(2*time.Since(began), t.slack*7/8)
	}()
	for {
		select {
		case m, ok := <-t.current.pages:
			if !ok {
				return nil, t.current.err
			}
			return m, nil
		case <-silence.C:
			if t.current.heard.Swap(false) {
				ticks = 0
			} else if ticks++; ticks == silentTicks {
				return nil, silentFor(longest)
			}
		case <-hedgeDue:
			if !rival.heard.Swap(false) {
				rival.leave()
				rival = t.visit(t.hedgeNode())
			}
			hedgeDue = time.After(distance.orFirstPage(hedgeLasts))
		case m, ok := <-rival.pages:
			if !ok {
				rival = &visit[M]{leave: rival.leave}
				continue
			}
			t.interrupt(fmt.Errorf("%s: %w", t.current.url, silentFor(time.Since(began))), awayAfterSilence)
			t.current, rival = rival, t.current
			return m, nil
		}
	}
}

func silentFor(d time.Duration) error {
	return fmt.Errorf("it has been silent for %v", d.Round(time.Millisecond))
}

func (t *tour[M]) interrupt(err error, stayAway time.Duration) {
	if t.feed.Follow && t.client.options.Region != "" {
		t.returnAt = time.Now().Add(stayAway)
	}
	if t.feed.Interrupted != nil {
		t.feed.Interrupted(err)
	}
}

func (t *tour[M]) goHomeIfDue() {
	if t.returnAt.IsZero() || time.Now().Before(t.returnAt) || t.isIn(t.home()) {
		return
	}
	for _, e := range t.client.router.endpoints(t.home()) {
		// A client with no request in flight probes no node, so only a fresh status shows that one is alive.
		if alive := time.Since(time.Unix(0, e.toldAt.Load())) < time.Second; alive && e.settled() {
			t.current.leave()
			t.current, t.returnAt = t.visit(e.url), time.Time{}
			return
		}
	}
}

func (t *tour[M]) home() region {
	home, _ := parseRegion(t.client.options.Region)
	return home
}

func (t *tour[M]) isIn(r region) bool {
	return slices.ContainsFunc(t.client.router.endpoints(r), func(e *endpoint) bool { return e.url == t.current.url })
}

// nextNode starts in the client's own region and then alternates, so that a dead region costs one time-out.
// After both it tries a witness, which stores no feed but can reach every owner while the regions are cut apart.
func (t *tour[M]) nextNode() string {
	witnesses := t.client.witnesses
	sites := len(regions) + min(len(witnesses), 1)
	round, site := t.turns/sites, t.turns%sites
	switch t.turns++; site {
	case 0:
		return t.nodeIn(t.home(), round)
	case 1:
		return t.nodeIn(t.home().other(), round)
	}
	return witnesses[round%len(witnesses)]
}

func (t *tour[M]) hedgeNode() string {
	if t.hedges++; t.isIn(t.home()) {
		return t.nodeIn(t.home().other(), t.hedges-1)
	}
	return t.nodeIn(t.home(), t.hedges-1)
}

func (t *tour[M]) nodeIn(r region, round int) string {
	endpoints := t.client.router.endpoints(r)
	if len(endpoints) == 0 {
		endpoints = t.client.router.endpoints(r.other())
	}
	return endpoints[round%len(endpoints)].url
}

// visit is one stream at one node. It has a connection of its own, so that bets never queue behind a page.
type visit[M any] struct {
	url   string
	leave context.CancelFunc
	heard atomic.Bool // Any byte sets it. On a thin link, a page takes longer than a node may be silent.
	pages chan *M     // It holds one. It is closed when the stream ends,
	err   error       // and this then says why: io.EOF if all is well.
}

func (t *tour[M]) visit(url string) *visit[M] {
	if len(t.after)+len(t.end) > maxFeedRequest {
		t.end = ""
	}
	ctx, leave := context.WithCancel(t.ctx)
	v, after, end := &visit[M]{url: url, leave: leave, pages: make(chan *M, 1)}, t.after, t.end
	go func() {
		defer close(v.pages)
		stream, err := t.kind.open(ctx, newListeningClient(ctx, t.client, &v.heard), url, after, end)
		if err == nil {
			err = v.receive(ctx, stream, t.kind.join)
		}
		v.err = cmp.Or(ctx.Err(), err, io.EOF)
	}()
	return v
}

func (v *visit[M]) receive(ctx context.Context, stream *connect.ServerStreamForClient[M], join func(first, next *M) bool) error {
	for stream.Receive() {
		m := stream.Msg()
		select {
		case waiting := <-v.pages:
			if join != nil && join(waiting, m) {
				m = waiting
			} else {
				v.pages <- waiting // Nothing else sends, so there is room.
			}
		default:
		}
		select {
		case v.pages <- m:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return stream.Err()
}
