package sdk

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestAChangeByPrefixGivesUpOnAShardThatStopsAfterItsListAndNamesIt(t *testing.T) {
	const patience = 4 * time.Second
	stopped := topology.Shard(topology.North, 1)
	for _, status := range []client.MarketStatus{client.Suspended, client.Closed, client.Open} {
		withMarkets(t, 20, func(t *testing.T, x *exchange, c *client.Client) {
			made := sweep(t, c, "north.", client.Suspended)
			x.refuse(func(id topology.ShardID, r *schema.Request) bool { return id == stopped && r.Op == schema.SetStatus })
			defer time.AfterFunc(2*patience, func() { x.refuse(nil) }).Stop()
			var err error
			if c = x.connect(client.Options{Patience: patience}); status == client.Open {
				_, err = c.ReopenSuspension(t.Context(), "north.", made.Suspension)
			} else {
				_, err = c.SetStatusByPrefix(t.Context(), "north.", status)
			}
			if err == nil {
				t.Fatalf("%v: it waited for twice its patience", status)
			}
			if wantDoubt(t, err, context.DeadlineExceeded); !strings.Contains(err.Error(), "["+stopped.String()+"]") {
				t.Errorf("%v: %v does not name just that shard", status, err)
			}
		})
	}
}

func TestAShardThatStopsAfterItsListHoldsUpNoneThatHasComeBack(t *testing.T) {
	early, late := topology.Shard(topology.North, 0), topology.Shard(topology.North, 1)
	for _, status := range []client.MarketStatus{client.Suspended, client.Closed} {
		withMarkets(t, 20, func(t *testing.T, x *exchange, c *client.Client) {
			stopped := early
			x.refuse(func(id topology.ShardID, r *schema.Request) bool {
				if r.Op == schema.SetStatus {
					stopped = late
				}
				return id == stopped
			})
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err := c.SetStatusByPrefix(ctx, "north.", status)
			wantDoubt(t, err, context.DeadlineExceeded)
			x.refuse(nil)
			for _, market := range listed(t, c, "north.", client.Open) {
				if id, _ := topology.ShardOf(market, shards); id != late {
					t.Errorf("%v: %s, in %v, is still open", status, market, id)
				}
			}
		})
	}
}
