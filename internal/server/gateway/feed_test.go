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
