package sdks

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/test/harness"
)

// The books come in many messages at once. A following reader must neither take one for a heartbeat, nor lose one by joining it to another.
func splitBooks(t *testing.T, s sdk) {
	const path, shards = homewardv1connect.FeedServiceReadFeedProcedure, 2000
	p, mux := &puppet{name: "north-1"}, http.NewServeMux()
	mux.Handle("/", p.handler())
	mux.Handle(path, connect.NewServerStreamHandler(path, func(ctx context.Context, _ *connect.Request[v1.ReadFeedRequest], out *connect.ServerStream[v1.ReadFeedResponse]) error {
		for n := range shards {
			page := &v1.ReadFeedResponse{Books: []*v1.ShardBooks{{Shard: fmt.Sprint("north/", n)}}}
			if n == shards-1 {
				page.Cursor = "whole"
			}
			if err := out.Send(page); err != nil {
				return err
			}
		}
		<-ctx.Done()
		return ctx.Err()
	}))
	p.nodes = []*v1.Node{{Name: p.name, Site: "north", Url: serve(t, mux)}}
	f, got := startBeside(t, s, []*puppet{p}).openFeed("follow", ""), map[string]bool{}
	harness.Await(t, "the cursor after the books", func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, line := range f.records {
			got[line] = true
		}
		return harness.Expect(f.cursor != "", "it has %d shards' books", len(got))
	})
	if len(got) != shards {
		t.Errorf("got the books of %d shards, want %d", len(got), shards)
	}
}
