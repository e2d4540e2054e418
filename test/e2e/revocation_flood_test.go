package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// A token of any role reads one market of the registry's shard, on one stream, faster than the
// pages are served. It reads every answer, and stays inside its share of the node's memory.
// An operator must still be able to revoke it.
func TestATokenThatFloodsPagesCanBeRevoked(t *testing.T) {
	if testing.Short() {
		t.Skip("it floods a shard")
	}
	c := start(t, rig.Options{})
	number := shardOf(registry.Market).Number()
	market, owner := markets[number], founders[number]
	// Its records lie among those of a busy market, as on a match day, so a page takes some milliseconds.
	sdk := connectAs(t, c.rig.Cluster(), c.rig.Cluster().Token)
	for range 200 {
		var wg sync.WaitGroup
		for i := range 200 {
			bet := client.Bet{Market: busyMarketOn(number), Account: "bo", Selection: 1, Side: client.Back, Price: 200, Stake: 1}
			if i == 199 {
				bet.Market = market
			}
			wg.Go(func() { sdk.PlaceBet(t.Context(), bet) })
		}
		wg.Wait()
	}
	secret := c.newToken("hog", "read")

	ctx, stop := context.WithCancel(t.Context())
	var sent, refused atomic.Int64
	ended := floodPages(ctx, c.node(owner).URL, secret, market, &sent, &refused)
	defer ended()
	defer stop()
	await(t, "the flood to be under way", func() error { // A fast machine may keep up with it.
		return expect(refused.Load() > 1000 || sent.Load() > 30_000, "it has sent %d", sent.Load())
	})
	c.operate("token revoke hog --timeout 5s", "Revoked hog")
}

func busyMarketOn(shard int) string {
	for i := 0; ; i++ {
		if market := fmt.Sprint("north.busy-", i); shardOf(market).Number() == shard {
			return market
		}
	}
}

// floodPages sends ten local reads, of 200 records each, every millisecond, until ctx or the stream ends.
func floodPages(ctx context.Context, url, secret, market string, sent, refused *atomic.Int64) (wait func()) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	stream := homewardv1connect.NewMarketServiceClient(&http.Client{Transport: transport}, url, connect.WithGRPC()).ReadMarkets(ctx)
	stream.RequestHeader().Set("Authorization", "Bearer "+secret)
	batch := &pb.ReadMarketsRequest{Items: slices.Repeat([]*pb.ReadItem{{Market: market, Limit: 200, Consistency: pb.Consistency_CONSISTENCY_LOCAL}}, 10)}
	var wg sync.WaitGroup
	wg.Go(func() {
		for ticks := time.Tick(time.Millisecond); ctx.Err() == nil && stream.Send(batch) == nil; <-ticks {
			sent.Add(int64(len(batch.Items)))
		}
		_ = errors.Join(stream.CloseRequest(), stream.CloseResponse())
	})
	wg.Go(func() {
		for {
			answers, err := stream.Receive()
			if err != nil {
				return
			}
			for _, a := range answers.Answers {
				if a.Error != nil {
					refused.Add(1)
				}
			}
		}
	})
	return wg.Wait
}
