package gateway

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// idleLogs has one entry in every shard's log, which holds no records.
type idleLogs struct{}

func (idleLogs) Fetch(_ context.Context, wants []feed.Want) []feed.Excerpt {
	only := shardlog.Point{Index: 1, Epoch: 1}
	excerpts := slices.Repeat([]feed.Excerpt{{Horizon: only}}, len(wants))
	for i, w := range wants {
		if w.After.Index == 0 {
			excerpts[i].Entries = []shardlog.Entry{{Point: only}}
		}
	}
	return excerpts
}

func TestReadersOfTheFeedCannotKeepABackupOut(t *testing.T) {
	h := start(t, accept)
	open := func(path string, request any) grpc.ClientStream {
		s, err := h.grpc.NewStream(authorized(t.Context()), &grpc.StreamDesc{ServerStreams: true}, path)
		must(t, err)
		must(t, s.SendMsg(request))
		must(t, s.CloseSend())
		return s
	}
	follow := func() error {
		return open(homewardv1connect.FeedServiceReadFeedProcedure, &pb.ReadFeedRequest{Follow: true}).RecvMsg(new(pb.ReadFeedResponse))
	}
	for range defaultLimits.feeds / 2 {
		must(t, follow())
	}
	if err := follow(); status.Code(err) != codes.ResourceExhausted {
		t.Fatalf("one reader too many got %v", err)
	}
	backup := open(homewardv1connect.BackupServiceReadLogProcedure, new(pb.ReadLogRequest))
	var err error
	for err == nil {
		err = backup.RecvMsg(new(pb.ReadLogResponse))
	}
	if err != io.EOF {
		t.Errorf("the backup ended with %v", err)
	}
}

// busyLogs has one more batch in every shard's log at each fetch.
type busyLogs struct{ batch []byte }

func (l busyLogs) Fetch(_ context.Context, wants []feed.Want) (excerpts []feed.Excerpt) {
	for _, w := range wants {
		next := shardlog.Unchained(shardlog.Point{Index: w.After.Index + 1, Epoch: 1}, l.batch)
		excerpts = append(excerpts, feed.Excerpt{Horizon: next.Point, Entries: []shardlog.Entry{next}})
	}
	return excerpts
}

func TestNoFeedOrBackupIsServedByANodeThatMayHaveMissedARevocation(t *testing.T) {
	h := start(t, accept)
	l, err := ledger.Load(ledgertest.NewMemIndex(), nil)
	must(t, err)
	draft := l.BeginDraft(2)
	draft.Decide(&schema.Request{Op: schema.Resolve, Key: schema.Key{Market: "north.a", Account: "ana", RequestID: "r"}}, 1)
	h.server.feed = busyLogs{draft.Seal(nil)}
	endOf := func(s grpc.ClientStream, page any) (err error) {
		for pages := 0; err == nil && pages < 100; pages++ { // Some may be empty, or on their way.
			err = s.RecvMsg(page)
		}
		return err
	}
	open := func(path string, request any) grpc.ClientStream {
		s, err := h.grpc.NewStream(authorized(t.Context()), &grpc.StreamDesc{ServerStreams: true}, path)
		must(t, err)
		must(t, s.SendMsg(request))
		must(t, s.CloseSend())
		return s
	}
	for name, fault := range map[string]*atomic.Bool{"out of touch": &h.OutOfTouch, "frozen": &h.Frozen} {
		fault.Store(true)
		if err := endOf(open(homewardv1connect.FeedServiceReadFeedProcedure, new(pb.ReadFeedRequest)), new(pb.ReadFeedResponse)); status.Code(err) != codes.Unavailable {
			t.Errorf("%s, a feed got %v", name, err)
		}
		if err := endOf(open(homewardv1connect.BackupServiceReadLogProcedure, new(pb.ReadLogRequest)), new(pb.ReadLogResponse)); status.Code(err) != codes.Unavailable {
			t.Errorf("%s, a backup got %v", name, err)
		}
		fault.Store(false)
	}

	following := open(homewardv1connect.FeedServiceReadFeedProcedure, &pb.ReadFeedRequest{Follow: true})
	must(t, following.RecvMsg(new(pb.ReadFeedResponse)))
	h.OutOfTouch.Store(true)
	if err := endOf(following, new(pb.ReadFeedResponse)); status.Code(err) != codes.Unavailable {
		t.Errorf("a feed that was open as the lease ran out got %v", err)
	}
}

// withBusyLogs returns a function that opens a following feed, and waits for its first records.
func withBusyLogs(t *testing.T, h *harness) (firstRecords func() error) {
	l, err := ledger.Load(ledgertest.NewMemIndex(), nil)
	must(t, err)
	draft := l.BeginDraft(2)
	draft.Decide(&schema.Request{Op: schema.Resolve, Key: schema.Key{Market: "north.a", Account: "ana", RequestID: "r"}}, 1)
	h.server.feed = busyLogs{draft.Seal(nil)}
	return func() error {
		ctx, cancel := context.WithTimeout(authorized(t.Context()), time.Minute)
		defer cancel()
		s, err := h.grpc.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, homewardv1connect.FeedServiceReadFeedProcedure)
		if err == nil {
			err = s.SendMsg(&pb.ReadFeedRequest{Follow: true})
		}
		if err == nil {
			err = s.CloseSend()
		}
		for page := new(pb.ReadFeedResponse); err == nil && len(page.Records) == 0; {
			err = s.RecvMsg(page)
		}
		return err
	}
}

func TestANodeThatIsCutOffGoesOnWithItsFeed(t *testing.T) {
	h := start(t, accept)
	firstRecords := withBusyLogs(t, h)
	h.OutOfTouch.Store(true)
	h.Isolated.Store(true)
	must(t, firstRecords())
	h.Isolated.Store(false)
	if err := firstRecords(); status.Code(err) != codes.Unavailable {
		t.Errorf("back in touch, with no lease yet, it got %v", err)
	}
}

// countedLogs says when it is asked.
type countedLogs struct {
	feed.Source
	fetches chan struct{}
}

func (l countedLogs) Fetch(ctx context.Context, wants []feed.Want) []feed.Excerpt {
	select {
	case l.fetches <- struct{}{}:
	default:
	}
	return l.Source.Fetch(ctx, wants)
}

func TestReadersThatAwaitARenewalHoldUpNoOthers(t *testing.T) {
	const readers = 4 * turnsPerToken
	h := start(t, accept)
	firstRecords := withBusyLogs(t, h)
	fetches, ended := make(chan struct{}, readers), make(chan error, readers)
	h.server.feed = countedLogs{h.server.feed, fetches}
	slow, finish := context.WithCancel(t.Context())
	defer finish()
	h.Renew.Store(new(func() { <-slow.Done() }))
	for i := range readers {
		go func() { ended <- firstRecords() }()
		select {
		case <-fetches:
		case <-time.After(20 * time.Second):
			t.Fatalf("reader %d got no turn", i+1)
		}
	}
	finish()
	for range readers {
		must(t, <-ended)
	}
}

func TestReadersShareARenewalButNoneThatBeganBeforeTheyAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rs renewals
		var begun, served atomic.Int32
		finish := make(chan error)
		ask := func() {
			_ = rs.join(func() error {
				begun.Add(1)
				return <-finish
			}).wait(t.Context())
			served.Add(1)
		}
		go ask()
		synctest.Wait()
		for range 31 {
			go ask()
		}
		for _, want := range []int32{1, 32} {
			synctest.Wait()
			finish <- nil
			if synctest.Wait(); served.Load() != want || begun.Load() != 2 {
				t.Errorf("%d renewals have begun, and %d readers are served, not %d", begun.Load(), served.Load(), want)
			}
		}
	})
}

func TestTheLargestCursorFitsInARequest(t *testing.T) {
	const shards = 2 * 1024
	cursor := feed.Cursor{Places: slices.Repeat([]feed.Place{{Index: 1 << 40}}, shards)}
	if size := len(cursor.String()); size > maxSingleBytes-1<<10 {
		t.Errorf("it has %d bytes", size)
	}
}

// slowLogs holds each fetch until the test lets it go.
type slowLogs struct {
	idleLogs
	fetches chan context.Context
	finish  chan struct{}
}

func (l slowLogs) Fetch(ctx context.Context, wants []feed.Want) []feed.Excerpt {
	l.fetches <- ctx
	<-l.finish
	return l.idleLogs.Fetch(ctx, wants)
}

func TestHangingUpGetsATokenNoMoreFetches(t *testing.T) {
	h := start(t, accept)
	logs := slowLogs{fetches: make(chan context.Context, 100), finish: make(chan struct{})}
	defer close(logs.finish)
	h.server.feed = logs
	open := func(ctx context.Context, path string) {
		s, err := h.grpc.NewStream(authorized(ctx), &grpc.StreamDesc{ServerStreams: true}, path)
		must(t, err)
		must(t, s.SendMsg(new(pb.ReadFeedRequest)))
	}
	const feeds = 10
	ctx, hangUp := context.WithCancel(t.Context())
	for range feeds {
		open(ctx, homewardv1connect.FeedServiceReadFeedProcedure)
	}
	first := <-logs.fetches
	eventually(t, "every feed is open", func() bool { return h.server.usage.feeds.inUse() == feeds && len(logs.fetches) > 0 })
	hangUp()
	eventually(t, "those that waited have ended", func() bool { return h.server.usage.feeds.inUse() == turnsPerToken })
	if begun := 1 + len(logs.fetches); begun != turnsPerToken || first.Err() != nil {
		t.Errorf("%d fetches began, and the first has ended with %v", begun, first.Err())
	}

	open(t.Context(), homewardv1connect.BackupServiceReadLogProcedure)
	eventually(t, "a backup fetches meanwhile", func() bool { return len(logs.fetches) == turnsPerToken })
}

func TestAFeedThatWaitsForItsReaderIsCutOffOnlyAtItsOwnLimit(t *testing.T) {
	const limit = time.Second
	h := start(t, accept, func(l *limits) { l.sendTimeout, l.pageTimeout = limit/5, limit })
	h.server.feed = busyLogs{make([]byte, 1<<20)}
	s, err := h.grpc.NewStream(authorized(t.Context()), &grpc.StreamDesc{ServerStreams: true}, homewardv1connect.BackupServiceReadLogProcedure)
	must(t, err)
	began := time.Now()
	must(t, errors.Join(s.SendMsg(new(pb.ReadLogRequest)), s.CloseSend()))
	eventually(t, "the reader is cut off", func() bool { return h.served.Load() == 1 })
	if waited := time.Since(began); waited < limit {
		t.Errorf("the stream ended after %v", waited)
	}
}
