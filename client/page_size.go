package client

import (
	"context"
	"errors"
	"time"
)

const (
	recordsPerPage = 1000 // The API's limit.
	// A node starts each page at a multiple of 16 and reads backwards, so a shorter page costs it no less.
	shortestPage = 16
	// pageTime is how long a node works on a page before it refuses it.
	pageTime = 2 * time.Second

	// A replica reads two pages at once. More only hide the round trip, which matters only when pages are quick.
	fewestPagesAhead = 2
	narrowestWindow  = readWindow(fewestPagesAhead * shortestPage)
	widestWindow     = readWindow(8192)
)

// readWindow is about how many records a reader of a long history asks for at once. It is a power of two.
//
// A record in memory costs a node a microsecond, and one in a store may cost a request of its own. So no fixed
// size of page will do: one that is too long for pageTime fails however often it is sent.
type readWindow uint64

// errPageTooSlow means that the page should be asked for again, from a narrowed window.
var errPageTooSlow = errors.New("the page took too long")

func (w readWindow) pageSize() uint64 { return min(uint64(w)/fewestPagesAhead, recordsPerPage) }
func (w readWindow) pagesAhead() int  { return int(uint64(w) / w.pageSize()) }

// narrowed takes a long step, since each failure has cost pageTime.
func (w readWindow) narrowed() readWindow { return max(w/16, narrowestWindow) }

// after returns the window that a page's time allows. It doubles if twice that time would leave some to spare.
func (w readWindow) after(took time.Duration) readWindow {
	if took < pageTime/3 {
		return min(2*w, widestWindow)
	}
	return w
}

// awaitPage reads a page that was sized by a window. Only a page that can be no shorter gets the usual patience.
func (c *Client) awaitPage(ctx context.Context, window readWindow, read Request) Result {
	if window == narrowestWindow {
		return c.await(ctx, read)
	}
	brief, cancel := context.WithTimeout(ctx, min(pageTime+c.distance().nearest, c.options.Patience))
	defer cancel()
	r := c.await(brief, read)
	if unanswered := errors.Is(r.Err, context.DeadlineExceeded) || errors.Is(r.Err, errRefused); unanswered && ctx.Err() == nil {
		r.Err = errPageTooSlow
	}
	return r
}
