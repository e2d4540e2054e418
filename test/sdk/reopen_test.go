package sdk

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// Both sweeps wait for one shard. When it is back, the older must not take the newer's suspensions there for those that it was to end.
func TestAReopenThatWaitsForAShardStopsForALaterSuspendAll(t *testing.T) {
	withMarkets(t, 100, func(t *testing.T, x *exchange, c *client.Client) {
		_, err := c.SuspendAll(t.Context(), nil)
		must(t, err)
		stopped := topology.Shard(topology.North, 1)
		x.refuse(func(id topology.ShardID, _ *ledger.Request) bool { return id == stopped })
		stall, wake := context.WithCancel(t.Context())
		var reopening sync.WaitGroup
		reopening.Go(func() {
			_, err = c.ReopenAll(t.Context(), func(p client.Progress) {
				if p.Changed > 0 && p.Changed == p.Found {
					<-stall.Done()
				}
			})
		})
		time.Sleep(3 * time.Second)
		x.refuse(nil)
		_, failure := c.SuspendAll(t.Context(), nil)
		wake()
		reopening.Wait()
		must(t, failure)
		if open := listed(t, c, "", client.Open); len(open) > 0 || !errors.Is(err, client.ErrSuspendedAgain) {
			t.Errorf("the older reopen ended %d later suspensions, and returned the error %v", len(open), err)
		}
	})
}

func TestAReopenThatStallsBetweenPagesStopsForALaterSuspendAll(t *testing.T) {
	withMarkets(t, 1500, func(t *testing.T, x *exchange, c *client.Client) {
		_, err := c.SuspendAll(t.Context(), nil)
		must(t, err)
		suspendAgain := sync.OnceFunc(func() {
			_, err := c.SuspendAll(t.Context(), nil)
			must(t, err)
		})
		_, err = c.ReopenAll(t.Context(), func(client.Progress) { suspendAgain() })
		if open := listed(t, c, "", client.Open); len(open) > 0 || !errors.Is(err, client.ErrSuspendedAgain) {
			t.Errorf("the older reopen ended %d later suspensions, and returned the error %v", len(open), err)
		}
	})
}

func TestAReopenThatHasListedNothingStopsForALaterSuspendAll(t *testing.T) {
	if knownissue.StillFails(t, "running-reopen-undoes-suspend-all", `ended \d+ later suspensions`) {
		return
	}
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		x.refuse(func(topology.ShardID, *ledger.Request) bool { return true })
		stall, wake := context.WithCancel(t.Context())
		var reopening sync.WaitGroup
		reopening.Go(func() { _, _ = c.ReopenAll(t.Context(), func(client.Progress) { <-stall.Done() }) })
		time.Sleep(3 * time.Second)
		x.refuse(nil)
		_, err := c.SuspendAll(t.Context(), nil)
		wake()
		reopening.Wait()
		must(t, err)
		if open := listed(t, c, "", client.Open); len(open) > 0 {
			t.Errorf("the older reopen ended %d later suspensions", len(open))
		}
	})
}
