package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/api/codec"
	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

const (
	// feedSilence is how long a node may send nothing, although it sends twice a second.
	feedSilence = 3 * time.Second
	// feedPause comes between one node's failure and the next node's turn.
	feedPause = 100 * time.Millisecond
	// maxFeedRequest is just under what a node accepts. A cursor and an end pass it only with over a thousand shards.
	maxFeedRequest = 63 << 10
)

// Feed says which part of the feed to read.
type Feed struct {
	// After is the cursor of the last page that was dealt with, or empty for the beginning.
	After string
	// Follow goes on for ever, through any outage. Otherwise the pages end once they
	// have held every record that was acknowledged before the call, and the client
	// gives up if it gets no further for Options.Patience.
	Follow bool
	// Interrupted, if set, is told each time that the feed must move to another node.
	Interrupted func(error)
}

type (
	// FeedPage is some records, perhaps none, and the cursor that follows them.
	FeedPage = v1.ReadFeedResponse
	// LogPage is some entries for a backup, and the cursor that follows them.
	LogPage = v1.ReadLogResponse
)

// ReadFeed yields every released record once, and each market's in order of position.
// When a node or a region fails, it carries on at another with no gap or repeat. An
// error is the last thing that it yields.
//
// For exactly once across a crash of your own, save each page's cursor in the same
// transaction as whatever its records cause.
func (c *Client) ReadFeed(ctx context.Context, feed Feed) iter.Seq2[*FeedPage, error] {
	return readPages(ctx, c, feed, func(ctx context.Context, t *http2Client, url, after, end string) (*connect.ServerStreamForClient[FeedPage], error) {
		service := homewardv1connect.NewFeedServiceClient(t, url, feedOptions())
		return service.ReadFeed(ctx, connect.NewRequest(&v1.ReadFeedRequest{After: after, End: end, Follow: feed.Follow}))
	})
}

// ReadLog is ReadFeed for backups: the logs come as they are stored, and it never follows.
// If interrupted is not nil, it serves as Feed.Interrupted.
func (c *Client) ReadLog(ctx context.Context, after string, interrupted func(error)) iter.Seq2[*LogPage, error] {
	return readPages(ctx, c, Feed{After: after, Interrupted: interrupted}, func(ctx context.Context, t *http2Client, url, after, end string) (*connect.ServerStreamForClient[LogPage], error) {
		service := homewardv1connect.NewBackupServiceClient(t, url, feedOptions())
		return service.ReadLog(ctx, connect.NewRequest(&v1.ReadLogRequest{After: after, End: end}))
	})
}

func feedOptions() connect.ClientOption {
	return connect.WithClientOptions(
		connect.WithGRPC(), connect.WithCodec(codec.Binary{}),
		connect.WithReadMaxBytes(maxResponseBytes), connect.WithAcceptCompression("gzip", nil, nil),
	)
}

// page is a pointer to a message that carries a cursor.
type page[M any] interface {
	*M
	GetCursor() string
	GetEnd() string
}

type openPages[M any] func(ctx context.Context, t *http2Client, url, after, end string) (*connect.ServerStreamForClient[M], error)

// readPages goes from node to node, each time after the last cursor that it yielded, and towards the end that it was first given.
func readPages[M any, P page[M]](ctx context.Context, c *Client, feed Feed, open openPages[M]) iter.Seq2[*M, error] {
	return func(yield func(*M, error) bool) {
		after, movedAt := feed.After, time.Now()
		var end string
		var why error // What a node last said is wrong, or else the last failure.
		take := func(m *M) bool {
			cursor := P(m).GetCursor()
			end = cmp.Or(P(m).GetEnd(), end)
			more := yield(m, nil)
			if cursor != after {
				after, movedAt, why = cursor, time.Now(), nil
			}
			return more
		}
		for turn := 0; ; turn++ {
			url := c.feedNode(turn)
			if len(after)+len(end) > maxFeedRequest {
				end = ""
			}
			err := readPagesAt(ctx, c, url, after, end, open, take)
			if err == nil {
				return
			}
			if final := c.endOfFeed(ctx, err); final != nil {
				yield(nil, final)
				return
			}
			if err = fmt.Errorf("%s: %w", url, err); connect.IsWireError(err) || !connect.IsWireError(why) {
				why = err
			}
			if !feed.Follow && time.Since(movedAt) > c.options.Patience {
				yield(nil, fmt.Errorf("no node has got any further for %v: %w", c.options.Patience, why))
				return
			}
			if feed.Interrupted != nil {
				feed.Interrupted(err)
			}
			sleep(ctx, feedPause)
		}
	}
}

var errFeedSilent = fmt.Errorf("it has been silent for %v", feedSilence)

// readPagesAt reads from one node, on a connection of its own, so that bets never
// queue behind a page. It returns nil at the end, or once take wants no more.
func readPagesAt[M any](ctx context.Context, c *Client, url, after, end string, open openPages[M], take func(*M) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })()
	silence := time.AfterFunc(feedSilence, func() { cancel(errFeedSilent) })
	defer silence.Stop()

	stream, err := open(ctx, newHTTP2Client(ctx, c), url, after, end)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	for ; stream.Receive(); silence.Reset(feedSilence) {
		if silence.Stop(); !take(stream.Msg()) {
			return nil
		}
	}
	if stream.Err() == nil {
		return nil
	}
	return cmp.Or(context.Cause(ctx), stream.Err())
}

// feedNode returns the node for each try. It starts in the client's own region and then
// alternates, so that a dead region costs one time-out. After both it tries a witness,
// which stores no feed but can reach every owner while the regions are cut apart.
func (c *Client) feedNode(turn int) string {
	sites := len(regions) + min(len(c.witnesses), 1)
	round, site := turn/sites, turn%sites
	region, _ := parseRegion(cmp.Or(c.options.Region, north.String()))
	if site == len(regions) {
		return c.witnesses[round%len(c.witnesses)]
	} else if site == 1 {
		region = region.other()
	}
	endpoints := c.router.endpoints(region)
	if len(endpoints) == 0 {
		endpoints = c.router.endpoints(region.other())
	}
	return endpoints[round%len(endpoints)].url
}

func witnessURLs(nodes []Node) (urls []string) {
	for _, n := range nodes {
		if n.Site == "witness" {
			urls = append(urls, n.URL)
		}
	}
	return urls
}

// endOfFeed returns nil if err is worth a try at another node.
func (c *Client) endOfFeed(ctx context.Context, err error) error {
	failure, answered := errors.AsType[*connect.Error](err)
	switch {
	case c.ctx.Err() != nil:
		return ErrClosed
	case ctx.Err() != nil:
		return ctx.Err()
	case !answered || !connect.IsWireError(failure):
		return nil
	case failure.Code() == connect.CodeFailedPrecondition:
		return fmt.Errorf("%w: %s", ErrCursorRefused, failure.Message())
	case finalError(failure.Code()) != nil:
		return classify(err)
	}
	return nil
}
