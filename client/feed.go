package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/kestrel-odds/homeward/api/codec"
	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

const (
	// maxJoinedRecords bounds what is received ahead of a following reader.
	maxJoinedRecords = 32 << 10
	// emptyPageEvery is how often a following reader is given a page that has only a cursor.
	emptyPageEvery = 400 * time.Millisecond
)

// Feed says which part of the feed to read.
type Feed struct {
	// After is the cursor of the last page that was dealt with, or empty for the beginning.
	After string
	// FromNow makes an empty After mean the present. Whatever is requested after the first page has come is in the feed.
	FromNow bool
	// Follow goes on for ever, through any outage. Otherwise the pages end once they
	// have held every record that was acknowledged before the call, and the client
	// gives up if it gets no further for Options.Patience.
	Follow bool
	// AllKinds says that the reader looks at each record's Kind. Without it, the pages end with
	// ErrInvalid short of the first cancel, release or payout, so that none is taken for a bet.
	AllKinds bool
	// Entries asks for the entries of funded accounts' statements too. They come in each page's Entries.
	Entries bool
	// Books goes with FromNow. The first page then sums up each shard's funded money until then, and lists
	// some of the debts of the accounts whose names follow DebtsAfter. With many shards that takes several pages, of
	// which only the last has a cursor. If a shard's books come twice, the later ones count.
	Books      bool
	DebtsAfter string

	// Prefix keeps to the markets whose ids begin with it, and Part to one of Parts, counting
	// from 0. A market is always in the same part. A cursor is refused under any other filter.
	Prefix      string
	Part, Parts uint32

	// Linger, up to half a second, has the node gather records for that long. It suits a reader
	// in no hurry, which then also takes longer to leave a dead node.
	Linger time.Duration
	// MaxJoined is how many records a page may hold before no more messages are joined to it. One message
	// may have a few thousand. Default 32,768.
	MaxJoined int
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
// A following reader gets each record as it is released. A page holds all that came while the last
// was being dealt with, so a slow reader gets fewer and larger ones.
//
// For exactly once across a crash of your own, save each page's cursor in the same
// transaction as whatever its records cause.
func (c *Client) ReadFeed(ctx context.Context, feed Feed) iter.Seq2[*FeedPage, error] {
	return readPages(ctx, c, feed, feedPages(feed))
}

func feedPages(feed Feed) pageKind[FeedPage] {
	kind := pageKind[FeedPage]{open: func(ctx context.Context, t *http2Client, url, after, end string) (*connect.ServerStreamForClient[FeedPage], error) {
		service := homewardv1connect.NewFeedServiceClient(t, url, feedOptions())
		return service.ReadFeed(ctx, connect.NewRequest(&v1.ReadFeedRequest{
			After: after, End: end, Follow: feed.Follow, FromNow: feed.FromNow, AllKinds: feed.AllKinds, Entries: feed.Entries,
			Prefix: feed.Prefix, Part: feed.Part, Parts: feed.Parts, Linger: durationpb.New(feed.Linger),
			Books: feed.Books, DebtsAfter: feed.DebtsAfter,
		}))
	}}
	if feed.Follow {
		kind.join = func(first, next *FeedPage) bool {
			return joinPages(first, next, cmp.Or(feed.MaxJoined, maxJoinedRecords))
		}
		kind.empty = func(p *FeedPage) bool { return sizeOf(p) == 0 }
	}
	return kind
}

func sizeOf(p *FeedPage) int { return len(p.Records) + len(p.Halts) + len(p.Entries) + len(p.Books) }

func joinPages(first, next *FeedPage, limit int) (joined bool) {
	if sizeOf(first) >= limit {
		return false
	}
	for _, h := range next.Halts {
		h.AfterRecords += uint32(len(first.Records))
	}
	first.Records, first.Shards = append(first.Records, next.Records...), append(first.Shards, next.Shards...)
	first.Entries, first.Books = append(first.Entries, next.Entries...), append(first.Books, next.Books...)
	first.Halts, first.Cursor = append(first.Halts, next.Halts...), next.Cursor
	return true
}

// ReadLog is ReadFeed for backups: the logs come as they are stored, and it never follows.
// If interrupted is not nil, it serves as Feed.Interrupted.
func (c *Client) ReadLog(ctx context.Context, after string, interrupted func(error)) iter.Seq2[*LogPage, error] {
	return readPages(ctx, c, Feed{After: after, Interrupted: interrupted}, pageKind[LogPage]{open: func(ctx context.Context, t *http2Client, url, after, end string) (*connect.ServerStreamForClient[LogPage], error) {
		service := homewardv1connect.NewBackupServiceClient(t, url, feedOptions())
		return service.ReadLog(ctx, connect.NewRequest(&v1.ReadLogRequest{After: after, End: end}))
	}})
}

func feedOptions() connect.ClientOption {
	return connect.WithClientOptions(
		connect.WithGRPC(), connect.WithCodec(codec.Binary{}),
		connect.WithReadMaxBytes(maxResponseBytes), connect.WithAcceptCompression("gzip", nil, nil),
	)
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
	case failure.Meta().Get("Homeward-Needs") != "":
		return fmt.Errorf("%w: %s", ErrInvalid, failure.Message())
	case failure.Code() == connect.CodeFailedPrecondition:
		return fmt.Errorf("%w: %s", ErrCursorRefused, failure.Message())
	case finalError(failure.Code()) != nil:
		return classify(err)
	}
	return nil
}
