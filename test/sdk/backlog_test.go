package sdk

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// queueAt makes the whole cluster one queue, which spends on each request what cost says at the time.
func (f *fakeCluster) queueAt(cost func(at time.Time) time.Duration) {
	free := time.Now()
	f.meddle("", func(*ledger.Request) (*shard.Answer, time.Duration) {
		free = time.Now().Add(max(time.Until(free), 0))
		free = free.Add(cost(free))
		return nil, commit + time.Until(free)
	})
}

// waits collects how long calls took.
type waits struct {
	pending sync.WaitGroup
	mu      sync.Mutex
	all     []time.Duration
}

func (w *waits) send(t *testing.T, c *client.Client, r client.Request) {
	start := time.Now()
	w.pending.Add(1)
	must(t, c.Send(client.Call{Request: r, Done: func(r client.Result) {
		defer w.pending.Done()
		if r.Err != nil {
			t.Error(r.Err)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		w.all = append(w.all, time.Since(start))
	}}))
}

func (w *waits) longest() time.Duration {
	w.pending.Wait()
	return slices.Max(w.all)
}

// The shard is offered 2,000 bets a second and takes 2,500, but only 500 for one second. That leaves
// 1,500 behind, for three seconds. In their order, none waits for longer than the stumble lasted.
func TestHeldBackBetsGoInTheirOrder(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		start := time.Now()
		f.queueAt(func(at time.Time) time.Duration {
			if at.Sub(start)/time.Second == 2 {
				return time.Second / 500
			}
			return time.Second / 2500
		})
		var w waits
		for range 1800 {
			for range 10 {
				w.send(t, c, bet("north.m"))
			}
			time.Sleep(5 * time.Millisecond)
		}
		if longest := w.longest(); longest > time.Second {
			t.Errorf("a bet waited for %v", longest)
		}
	})
}

// Both markets wait in the shard's own queue, but only the hot one's bets wait for seconds in the SDK.
func TestAMarketsBetsPassTheBacklogOfAnotherOnItsShard(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		f.queueAt(func(time.Time) time.Duration { return time.Millisecond })
		var hot, quiet waits
		for tick := range 600 {
			for range min(1+tick/10, 20) { // Up to twice what the shard takes.
				hot.send(t, c, bet("north.m"))
			}
			quiet.send(t, c, bet(neighbourOf("north.m")))
			time.Sleep(10 * time.Millisecond)
		}
		if hot, quiet := hot.longest(), quiet.longest(); quiet > hot/5 {
			t.Errorf("the hot market waited for up to %v, and the other for %v", hot, quiet)
		}
	})
}

// The line's oldest bets are then always about to be given up, and room that went to them would be wasted.
func TestALastingOverloadStillHasBetsAnsweredInTime(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		o.Patience = time.Second
		c := f.connect(o)
		f.queueAt(func(time.Time) time.Duration { return 2 * time.Millisecond })
		var results []<-chan client.Result
		for tick := range 600 {
			for range min(1+tick/20, 10) { // Up to twice what the shard takes.
				results = append(results, send(t, c, client.Call{Request: bet("north.m")}))
			}
			time.Sleep(10 * time.Millisecond)
		}
		answered := 0
		for _, result := range results[len(results)-2000:] {
			if (<-result).Err == nil {
				answered++
			}
		}
		if answered < 900 {
			t.Errorf("of the last two seconds' bets %d were answered, and the shard can take 1,000", answered)
		}
	})
}

func neighbourOf(market string) string {
	shard, _ := topology.ShardOf(market, shards)
	for i := 0; ; i++ {
		name := fmt.Sprint(market, i)
		if other, _ := topology.ShardOf(name, shards); other == shard {
			return name
		}
	}
}
