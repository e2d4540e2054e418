package haproxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestNoCallGoesToAFrozenRegionWhileTheOwnersRefuseBets(t *testing.T) {
	stats := harness.FreeAddress(t)
	p := serve(t, harness.Start(t, rig.Options{Nodes: 3, TLS: true, StandInAfter: "never"}), statsAt(stats)...)
	harness.Must(t, p.Client().CreateMarkets(t.Context(), &client.Market{Id: "south.final", Selections: 2}))
	p.Fault("pause", "north")
	defer p.Fault("resume", "north")
	for _, node := range []string{"south-1", "south-2", "south-3"} {
		harness.Await(t, node+" to say that bets are refused", func() error {
			response, err := p.web.Get(p.URL(node) + "/readyz")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			said, err := io.ReadAll(response.Body)
			return errors.Join(err, harness.Expect(strings.Contains(string(said), "refuses bets"), "it says %s", said))
		})
	}
	markets := homewardv1connect.NewMarketServiceClient(p.web, p.url)
	// The proxy takes a few probes to notice, so the reads go on for longer than those.
	harness.Await(t, "two seconds in which every read is answered", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
		defer cancel()
		for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(20 * time.Millisecond) {
			read := &pb.ReadMarketRequest{Market: "south.final", Consistency: pb.Consistency_CONSISTENCY_LOCAL}
			if _, err := markets.ReadMarket(ctx, connect.NewRequest(read)); err != nil {
				return err
			}
		}
		for _, row := range readBackend(t, stats, "south") {
			if strings.HasPrefix(row["svname"], "south-") && row["status"] != "UP" {
				return fmt.Errorf("%s is %s, so calls go to any node that accepts a connection", row["svname"], row["status"])
			}
		}
		return nil
	})
}
