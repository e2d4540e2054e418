package gateway

import (
	"context"
	"io"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// idleLogs has one entry in every shard's log, which holds no records.
type idleLogs struct{}

func (idleLogs) Fetch(_ context.Context, wants []feed.Want) []feed.Excerpt {
	only := shard.Point{Index: 1, Epoch: 1}
	excerpts := slices.Repeat([]feed.Excerpt{{Horizon: only}}, len(wants))
	for i, w := range wants {
		if w.After != only {
			excerpts[i].Entries = []shard.Entry{{Point: only}}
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
