package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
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
	var refused, served atomic.Int64
	ended := floodPages(ctx, c.node(owner).URL, secret, market, &refused, &served)
	defer ended()
	defer stop()
	await(t, "the shard's pages to be overloaded", func() error {
		return expect(refused.Load() >= overloadedAfter, "%d have been refused", refused.Load())
	})
	access := homewardv1connect.NewAccessServiceClient(c.rig.Cluster().HTTPClient(), c.node(owner).URL)
	// A revocation that keeps asking may find a place in the queue by luck, so its success alone shows little.
	overtook := 0
	await(t, "reads of the registry to overtake the flood", func() error {
		servedBefore, refusedBefore := served.Load(), refused.Load()
		if _, err := access.ListActions(ctx, connect.NewRequest(new(pb.ListActionsRequest))); err != nil {
			return err
		}
		waitedFor := served.Load() - servedBefore
		if waitedFor < fewPages && refused.Load() > refusedBefore {
			overtook++
		}
		return expect(overtook >= 5, "%d have, and the last waited for %d pages", overtook, waitedFor)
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

// overloadedAfter is how many pages must be refused before the flood counts as one.
const overloadedAfter = 20_000

// fewPages is an eighth of the queue of pages, which the flood keeps full.
const fewPages = 128

// floodPages sends local reads, of 200 records each, until ctx or the stream ends. It begins with ten every
// millisecond. A fast machine may keep up with that, so it sends more and more until the shard is overloaded.
func floodPages(ctx context.Context, url, secret, market string, refused, served *atomic.Int64) (wait func()) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	stream := homewardv1connect.NewMarketServiceClient(&http.Client{Transport: transport}, url, connect.WithGRPC()).ReadMarkets(ctx)
	stream.RequestHeader().Set("Authorization", "Bearer "+secret)
	batch := &pb.ReadMarketsRequest{Items: slices.Repeat([]*pb.ReadItem{{Market: market, Limit: 200, Consistency: pb.Consistency_CONSISTENCY_LOCAL}}, 10)}
	var wg sync.WaitGroup
	wg.Go(func() {
		sent := 0
		for ticks := time.Tick(time.Millisecond); ctx.Err() == nil && stream.Send(batch) == nil; <-ticks {
			if sent++; sent%100 == 0 && refused.Load() < overloadedAfter && len(batch.Items) < 200 {
				batch.Items = append(batch.Items, batch.Items[:5]...)
			}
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
				if strings.Contains(a.Error.GetMessage(), "waiting for the disk") { // The queue that the registry's pages once shared.
					refused.Add(1)
				} else if a.Error == nil {
					served.Add(1)
				}
			}
		}
	})
	return wg.Wait
}
