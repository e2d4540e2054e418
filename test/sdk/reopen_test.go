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
	"github.com/kestrel-odds/homeward/internal/core/shard"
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

// Nothing answers it for a while. Another client gets through first, and suspends everything.
func TestAReopenThatGetsNoAnswerGivesUp(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		back := time.Now().Add(15 * time.Second)
		suspendAll := sync.OnceFunc(func() { x.suspendEach(x.ids) })
		x.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			if time.Now().Before(back) {
				return x.answer(r), time.Hour
			}
			suspendAll()
			return x.answer(r), commit
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		if p, err := c.ReopenAll(ctx, nil); err == nil || p.Changed > 0 {
			t.Errorf("it ended %d later suspensions, and returned the error %v", p.Changed, err)
		}
	})
}

// suspendEach does to open markets what a SuspendAll would.
func (x *exchange) suspendEach(markets []string) {
	for _, market := range markets {
		key := ledger.Key{Market: market, RequestID: client.NewRequestID()}
		x.answer(&ledger.Request{Op: ledger.SetStatus, Key: key, Status: ledger.Suspended, Cause: ledger.Cause{Blanket: true}})
	}
}

// reopenAcross starts a reopen that can list only North's markets, and stalls it while something else is done.
// It returns how many markets it went on to open.
func (x *exchange) reopenAcross(c *client.Client, meanwhile func()) int {
	x.refuse(func(id topology.ShardID, _ *ledger.Request) bool { return id.Home() == topology.South })
	ctx, cancel := context.WithTimeout(x.t.Context(), time.Minute)
	defer cancel()
	once := sync.OnceFunc(func() {
		x.refuse(nil)
		meanwhile()
	})
	p, _ := c.ReopenAll(ctx, func(client.Progress) { once() })
	return p.Changed
}

// No market that it listed earlier shows a new blanket suspension, and that must not pass for a proof that there was none.
func TestAReopenStopsIfNoEarlierMarketCanTellOfASuspendAll(t *testing.T) {
	for name, hide := range map[string]func(*exchange){
		"stopped": func(x *exchange) {
			x.refuses = func(id topology.ShardID, _ *ledger.Request) bool { return id.Home() == topology.North }
		},
		"closed":                func(x *exchange) { x.change(x.ids[0], ledger.Closed, 0) },
		"suspended by a trader": func(x *exchange) { x.change(x.ids[0], ledger.Suspended, 0) },
	} {
		withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
			opened := x.reopenAcross(c, func() {
				_, err := c.SuspendAll(t.Context(), nil)
				must(t, err)
				x.mu.Lock()
				defer x.mu.Unlock()
				hide(x)
			})
			if opened > 0 {
				t.Errorf("with North's market %s, the older reopen ended a later suspension", name)
			}
		})
	}
}

func TestAReopenWaitsForAShardIfNothingIsSuspendedMeanwhile(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		_, err := c.SuspendAll(t.Context(), nil)
		must(t, err)
		if opened := x.reopenAcross(c, func() { time.Sleep(30 * time.Second) }); opened != len(x.ids) {
			t.Errorf("it opened %d markets of %d", opened, len(x.ids))
		}
	})
}

func TestAReopenStopsForASuspendAllThatHasYetToReachWhatItListed(t *testing.T) {
	if knownissue.StillFails(t, "running-reopen-undoes-suspend-all", `ended \d+ later suspensions`) {
		return
	}
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		var suspending sync.WaitGroup
		x.reopenAcross(c, func() {
			x.refuse(func(id topology.ShardID, r *ledger.Request) bool {
				return id.Home() == topology.North && r.Op == ledger.SetStatus
			})
			suspending.Go(func() {
				_, err := c.SuspendAll(t.Context(), nil)
				must(t, err)
			})
			time.Sleep(time.Second)
		})
		x.refuse(nil)
		suspending.Wait()
		if open := listed(t, c, "", client.Open); len(open) > 0 {
			t.Errorf("the older reopen ended %d later suspensions", len(open))
		}
	})
}
