package haproxy

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/test/harness"
)

// The proxy asks for a page that no node has, so none passes its probe. A paused node still takes connections.
func TestAStreamOfLastResortBreaksIfItsNodeFallsSilent(t *testing.T) {
	p, stats := startWithStats(t, "uri /readyz ver", "uri /nowhere ver")
	harness.Await(t, "every node to fail its probes", func() error {
		for _, row := range readStats(t, stats) {
			if row["status"] != "DOWN" {
				return harness.Expect(false, "%s is %s", row["svname"], row["status"])
			}
		}
		return nil
	})
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	defer stop()
	var s *connect.BidiStreamForClient[pb.PlaceBetsRequest, pb.PlaceBetsResponse]
	harness.Await(t, "a stream through the proxy", func() error {
		s = homewardv1connect.NewBetServiceClient(p.web, p.url, connect.WithGRPC()).PlaceBets(ctx)
		return sendEmptyItem(s)
	})

	p.Fault("pause", "north")
	p.Fault("pause", "south")
	go func() {
		for s.Send(&pb.PlaceBetsRequest{Items: []*pb.Item{{}}}) == nil {
			time.Sleep(100 * time.Millisecond)
		}
		s.CloseRequest()
	}()
	for ctx.Err() == nil {
		if _, err := s.Receive(); err != nil {
			break
		}
	}
	harness.Must(t, harness.Expect(ctx.Err() == nil, "the stream neither broke nor was answered"))
}
