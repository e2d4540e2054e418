package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

const (
	// feedRecordsPerSecond bounds what a node encodes for all of its readers that are catching up.
	// They would otherwise take a core or more from bets.
	feedRecordsPerSecond = 400_000
	// idleSpeedUp multiplies that on a node that has no bets.
	idleSpeedUp = 8
	// tailRecordsPerSecond is the same for those that have caught up, so that they never wait behind the others.
	tailRecordsPerSecond = 800_000
	// plainLinger is for a request with none of the fields that came with pushing. Its reader was promised this long
	// for each message, and nothing tells a node that small messages are piling up in a reader's buffers.
	plainLinger = 250 * time.Millisecond
	// needsTrailer tells an SDK that a failed_precondition says nothing against the cursor.
	needsTrailer = "Homeward-Needs"
	// feedBurst is more records than any page holds.
	feedBurst = 32 << 10
	// turnsPerToken is how many of one token's feeds may fetch at once. With two, one slow fetch does not stop the rest.
	turnsPerToken = 2
)

var (
	tooManyFeeds   = undecided(connect.CodeResourceExhausted, "this node serves too many feeds to this token: use another node", time.Second)
	tooManyBackups = undecided(connect.CodeResourceExhausted, "this node serves too many backups to this token: use another node", time.Second)
	noLedgerYet    = undecided(connect.CodeUnavailable, "this node's disk is empty, and it has yet to hear an owner: use another node", time.Second)

	errFeedDoubted = errors.New("the token was revoked, or this node is out of touch and may have missed that: use another node")
	errUnaskedKind = errors.New("go on from the last cursor, with a reader that looks at each record's kind and sets allKinds")
)

// feedService implements homeward.v1.FeedService and homeward.v1.BackupService.
type feedService struct{ *Server }

func (s feedService) ReadFeed(ctx context.Context, req *connect.Request[pb.ReadFeedRequest], out *connect.ServerStream[pb.ReadFeedResponse]) error {
	filter, err := feed.NewFilter(req.Msg.Prefix, req.Msg.Part, req.Msg.Parts, req.Msg.Entries)
	if err != nil {
		return invalid(err)
	}
	linger, err := lingerOf(req.Msg)
	if err != nil {
		return invalid(err)
	}
	books, err := s.booksOf(req.Msg)
	if err != nil {
		return invalid(err)
	}
	reader := exchangeOf(ctx).account
	if !reader.feeds.take(1, forFeeds) {
		return tooManyFeeds.err()
	}
	defer reader.feeds.release(1)
	page := newRecordPage(filter, req.Msg, s.config.Shards)
	stream := &feed.Stream{
		Tail: s.tail, Cursor: feed.Cursor{Filter: filter}, Shows: page.shows,
		Follow: req.Msg.Follow, FromNow: req.Msg.FromNow && req.Msg.After == "", Linger: linger, Books: books,
	}
	return s.run(ctx, reader.feedTurns, s.backend.Status().Plan, req.Msg, stream, func(entries []feed.Entry, cursor, end string) error {
		cost, err := page.fill(entries)
		if err != nil {
			return err
		}
		limiter := s.feedLimiter
		if stream.CaughtUp() {
			limiter = s.tailLimiter
		} else if s.idle != nil && s.idle() {
			cost /= idleSpeedUp
		}
		if err := reader.feedTurns.pay(ctx, limiter, min(cost, feedBurst)); err != nil {
			return err
		}
		message := &pb.ReadFeedResponse{Records: page.records, Shards: page.shards, Halts: page.halts, Entries: page.entries, Cursor: cursor, End: end}
		if message.Books, err = stream.TellBooks(); err != nil {
			return err
		}
		return out.Send(message)
	})
}

func (s feedService) booksOf(req *pb.ReadFeedRequest) (want feed.WantBooks, err error) {
	switch {
	case !req.Books:
		return want, nil
	case !req.FromNow:
		return want, errors.New("books go with fromNow: at the beginning of the feed there is no money")
	case len(req.DebtsAfter) > schema.MaxIDLength:
		return want, errors.New("debtsAfter is longer than any account's name")
	case req.After != "": // The stream carries on for one that has told them.
		return want, nil
	}
	return feed.BooksFrom(req.DebtsAfter), nil
}

func lingerOf(req *pb.ReadFeedRequest) (time.Duration, error) {
	if linger := req.Linger.AsDuration(); linger < 0 || linger > feed.MaxLinger {
		return 0, fmt.Errorf("linger is %v: use 0 to %v", linger, feed.MaxLinger)
	} else if req.Linger != nil {
		return linger, nil
	}
	if knowsOfPushing := req.AllKinds || req.FromNow || req.Prefix != "" || req.Parts != 0; knowsOfPushing {
		return 0, nil
	}
	return plainLinger, nil
}

func (s feedService) ReadLog(ctx context.Context, req *connect.Request[pb.ReadLogRequest], out *connect.ServerStream[pb.ReadLogResponse]) error {
	// Backups are counted apart, so that readers of the feed cannot keep them out.
	reader := exchangeOf(ctx).account
	if !reader.backups.take(1, forFeeds) {
		return tooManyBackups.err()
	}
	defer reader.backups.release(1)
	plan, told := s.backend.Status().Plan, false
	return s.run(ctx, reader.backupTurns, plan, req.Msg, new(feed.Stream), func(entries []feed.Entry, cursor, end string) (err error) {
		page := &pb.ReadLogResponse{Entries: each(entries, encodeLogEntry), Cursor: cursor, End: end}
		if !told {
			page.Cluster, told = s.config.Cluster, true
			if page.Lineage, err = json.Marshal(plan.Lineage()); err != nil {
				return err
			}
		}
		return out.Send(page)
	})
}

func encodeLogEntry(e feed.Entry) *pb.LogEntry {
	return &pb.LogEntry{Shard: uint32(e.Slot), Index: e.Index, Epoch: uint64(e.Epoch), Data: e.Data}
}

// feedRequest says where a stream begins and ends.
type feedRequest interface {
	GetAfter() string
	GetEnd() string
}

func (s feedService) run(ctx context.Context, t turns, plan *generation.Plan, req feedRequest, stream *feed.Stream, send func(page []feed.Entry, cursor, end string) error) (err error) {
	if plan == nil {
		return noLedgerYet.err()
	}
	lineage := each(plan.Lineage(), func(s generation.Summary) topology.Generation { return s.Generation })
	if stream.Cursor, err = feed.Resume(req.GetAfter(), stream.Cursor.Filter, lineage, s.config.Shards); err != nil {
		return feedError(err)
	}
	if req.GetEnd() != "" {
		if stream.EarlierEnd, err = feed.ParseCursor(req.GetEnd()); err != nil {
			return feedError(err)
		}
	}
	x := exchangeOf(ctx)
	if !x.take(feedCost, forRequests) {
		return memoryFull.err()
	}
	x.allowPauses(s.limits.pageTimeout)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.stopping, cancel)()
	stream.Source = fairSource{s.feed, t}
	stream.Generation = plan.Generation
	stream.Send = x.whileTokenHolds(ctx, func(page []feed.Entry, cursor string) error { return send(page, cursor, stream.TellEnd()) })
	if err = stream.Run(ctx); err != nil && s.stopping.Err() != nil {
		return shuttingDown.err()
	}
	return feedError(err)
}

// whileTokenHolds sends batches only under the lease on the tokens, since no replica judges the token of a fetch. The node may
// have been frozen with its lease, so the first waits until that is renewed. A node that is cut off can hear
// nothing, and goes on by the tokens that it knows, as it does for local reads.
func (x *exchange) whileTokenHolds(ctx context.Context, send func([]feed.Entry, string) error) func([]feed.Entry, string) error {
	s, renewed := x.server, false
	renew := func() error { return s.backend.RenewTokens(s.stopping) }
	first := s.feedRenewals.join(renew) // It runs beside the first fetch.
	holds := func() bool {
		if renewed && x.holds() {
			return true
		}
		if s.backend.CutOff(ctx) {
			revoked, _ := x.judgeAgain()
			return !revoked
		}
		if !x.holds() {
			return false
		}
		renewed = first.wait(ctx) == nil || s.feedRenewals.join(renew).wait(ctx) == nil
		return renewed && x.holds()
	}
	return func(page []feed.Entry, cursor string) error {
		if len(page) > 0 && !holds() {
			return errFeedDoubted
		}
		return send(page, cursor)
	}
}

// renewals makes one renewal at a time, for all who asked before it began. So no reader waits
// for more than two, and hanging up is no way to ask for more.
type renewals struct {
	mu      sync.Mutex
	next    *renewal // It has not begun.
	running bool
}

type renewal struct {
	done chan struct{}
	err  error
}

func (rs *renewals) join(renew func() error) *renewal {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.next == nil {
		rs.next = &renewal{done: make(chan struct{})}
	}
	if !rs.running {
		rs.running = true
		go rs.run(renew)
	}
	return rs.next
}

func (r *renewal) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (rs *renewals) run(renew func() error) {
	for r := rs.takeNext(); r != nil; r = rs.takeNext() {
		r.err = renew()
		close(r.done)
	}
}

func (rs *renewals) takeNext() *renewal {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r := rs.next
	rs.next, rs.running = nil, r != nil
	return r
}

// turns bounds how much of the work that all readers queue for can be one token's. The
// rest of its feeds wait here, where they delay nobody else.
type turns chan struct{}

func (t turns) do(ctx context.Context, work func() error) error {
	select {
	case t <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-t }()
	return work()
}

// pay takes a turn only if it must wait, so that a reader which has caught up does not queue behind fetches.
func (t turns) pay(ctx context.Context, limiter *rate.Limiter, records int) error {
	if records == 0 || limiter.AllowN(time.Now(), records) {
		return nil
	}
	return t.do(ctx, func() error { return limiter.WaitN(ctx, records) })
}

// fairSource fetches in a token's turn. A fetch keeps its turn until it has ended, even if its reader
// leaves, because other nodes go on with it. Otherwise hanging up would be a way to ask for more.
type fairSource struct {
	feed.Source
	turns turns
}

func (s fairSource) Fetch(ctx context.Context, wants []feed.Want) (excerpts []feed.Excerpt) {
	err := s.turns.do(ctx, func() error {
		excerpts = s.Source.Fetch(context.WithoutCancel(ctx), wants)
		return nil
	})
	if err != nil {
		return slices.Repeat([]feed.Excerpt{{Problem: err.Error()}}, len(wants))
	}
	return excerpts
}

func feedError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, feed.ErrMalformed):
		return invalid(err)
	case errors.Is(err, feed.ErrRefused), errors.Is(err, feed.ErrOtherFilter):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, errUnaskedKind):
		refusal := connect.NewError(connect.CodeFailedPrecondition, err)
		refusal.Meta().Set(needsTrailer, "allKinds")
		return refusal
	}
	return undecided(connect.CodeUnavailable, err.Error(), 0).err()
}
