package sdk

import (
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// North answers late, which is how an overloaded shard answers too. But its nodes say that the trouble is their own.
// The client knows nothing of South, since all its bets enter in North.
func TestASlowRegionCostsABetOneHedge(t *testing.T) {
	const limit = 250 * time.Millisecond
	for name, lateBy := range map[string]func(slowFor time.Duration) time.Duration{
		"it falls behind slowly":  func(d time.Duration) time.Duration { return commit + d/2 },
		"it falls behind quickly": func(d time.Duration) time.Duration { return commit + 3*d }, // Its window holds bets back.
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
				c := f.connect(o)
				slowAt := time.Now().Add(2 * time.Second)
				f.restate.Store(new(func(status *node.Status) {
					setOwners(status, topology.Node(topology.South, 2))
					status.Ready = status.Node.Site() != topology.North || time.Since(slowAt) < time.Second
				}))
				f.meddle("north", func(*schema.Request) (*call.Answer, time.Duration) {
					if slowFor := time.Since(slowAt); slowFor > 0 {
						return nil, lateBy(slowFor)
					}
					return nil, commit
				})
				waits := betSteadily(t, c, "north", 6*time.Second)
				var longest time.Duration
				for sent, waited := range waits {
					if sent.Sub(slowAt) >= 2*time.Second {
						longest = max(longest, waited)
					}
				}
				if longest >= limit {
					t.Errorf("a bet waited %v", longest)
				}
			})
		})
	}
}

// South answers late for a moment, and refuses one bet. That goes on to North, which is cut off and holds it.
func TestABetThatWasSentOnToARegionThatIsCutOffIsHedgedInTime(t *testing.T) {
	const late = 2*hedge/3 + 20*time.Millisecond
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		f.restate.Store(new(func(status *node.Status) {
			setOwners(status, topology.Node(topology.South, 2))
			status.Ready = status.Node.Site() != topology.North
		}))
		f.meddle("north", func(*schema.Request) (*call.Answer, time.Duration) {
			return &call.Answer{Code: call.Unavailable}, shard.MaxWait
		})
		refused := false
		f.meddle("south", func(r *schema.Request) (*call.Answer, time.Duration) {
			if r.Account == "unlucky" && !refused {
				refused = true
				return &call.Answer{Code: call.Overloaded, RetryAfter: time.Millisecond}, 0
			}
			return nil, late
		})
		var load sync.WaitGroup
		defer load.Wait()
		load.Go(func() { betSteadily(t, c, "south", 2*time.Second) })
		time.Sleep(time.Second)
		b := bet("south.m")
		b.Account = "unlucky"
		began := time.Now()
		must(t, (<-send(t, c, client.Call{Request: b, Via: "south"})).Err)
		if took := time.Since(began); took >= 2*hedge+late {
			t.Errorf("its hedge was put off, and it was answered after %v", took)
		}
	})
}

// betSteadily sends 500 bets a second, and returns how long each waited, by when it was sent.
func betSteadily(t *testing.T, c *client.Client, via string, length time.Duration) map[time.Time]time.Duration {
	type wait struct{ sent, answered time.Time }
	const every = 2 * time.Millisecond
	done := make(chan wait, length/every)
	for range cap(done) {
		sent := time.Now()
		must(t, c.Send(client.Call{Request: bet("south.m"), Via: via, Done: func(r client.Result) {
			if r.Err != nil {
				t.Error(r.Err)
			}
			done <- wait{sent, time.Now()}
		}}))
		time.Sleep(every)
	}
	waits := map[time.Time]time.Duration{}
	for range cap(done) {
		w := <-done
		waits[w.sent] = w.answered.Sub(w.sent)
	}
	return waits
}
