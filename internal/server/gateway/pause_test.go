package gateway

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

func TestASuspensionPassesStreamsThatArePausedOnItsConnection(t *testing.T) {
	const streams = 3
	h := start(t, accept, func(l *limits) { l.unread, l.sendTimeout = 1000, time.Hour })
	var sent atomic.Int64
	for range streams {
		s := h.openStream(t.Context())
		go func() {
			for batch := items(0, 500); s.Send(batch) == nil; {
				sent.Add(1)
			}
		}()
	}
	eventually(t, "no stream can send more", func() bool {
		before := sent.Load()
		time.Sleep(300 * time.Millisecond)
		return sent.Load() == before && h.server.usage.memory.inUse() > streams*pausedCost
	})

	ctx, cancel := context.WithTimeout(authorized(t.Context()), time.Minute/2)
	defer cancel()
	suspension := &pb.SetMarketStatusRequest{Market: "north.final", RequestId: "goal", Status: pb.MarketStatus_MARKET_STATUS_SUSPENDED}
	must(t, h.grpc.Invoke(ctx, homewardv1connect.MarketServiceSetMarketStatusProcedure, suspension, new(pb.SetMarketStatusResponse)))
}

// nginx and curl grant a huge window, and hold the node back by leaving their socket unread.
func TestAFeedThatIsHeldBackByTCPIsCutOffOnlyAtItsOwnLimit(t *testing.T) {
	const limit, settingsFrame, windowFrame, endStreamFlag = 2 * time.Second, 4, 8, 1
	h := start(t, accept, func(l *limits) { l.sendTimeout, l.pageTimeout = limit/10, limit })
	h.server.feed = busyLogs{make([]byte, 4<<20)} // One entry for each of four shards: far more than a socket buffers.
	head := headerBlocks()(":method", http.MethodPost, ":scheme", "http", ":path", homewardv1connect.BackupServiceReadLogProcedure,
		"content-type", "application/grpc", "authorization", "Bearer "+token)
	began := time.Now()
	h.dial().send(http2Start + frame(settingsFrame, 0, 0, "\x00\x04\x7f\xff\xff\xff") + frame(windowFrame, 0, 0, "\x7f\x00\x00\x00") +
		frame(headersFrame, endHeadersFlag, 1, head) + frame(0, endStreamFlag, 1, strings.Repeat("\x00", prefixBytes)))
	eventually(t, "the reader is cut off", func() bool { return h.served.Load() == 1 })
	if waited := time.Since(began); waited < limit {
		t.Errorf("the stream ended after %v", waited)
	}
}
