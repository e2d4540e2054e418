package sdk

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// backSoon is how soon a node must be used again once it has returned.
const backSoon = 200 * time.Millisecond

func TestASilentRegionCostsOneHedgeAndIsUsedAgainWhenItReturns(t *testing.T) {
	for name, comeBack := range map[string]func(*fakeNode){"resumed": (*fakeNode).resume, "rebooted": (*fakeNode).reboot} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
				c := f.connect(o)
				f.each("north", (*fakeNode).pause)
				wantLatency(t, c, bet("south.m"), hedge+commit)
				for range 30 {
					wantLatency(t, c, bet("south.m"), commit)
				}
				f.each("north", comeBack)
				time.Sleep(backSoon)
				f.arrivals("")
				wantLatency(t, c, bet("south.m"), commit)
				wantArrivals(t, f, map[string]int{"north-2": 1})
			})
		})
	}
}

func TestNoBetWaitsLongerThanAHedgeWhenARegionDies(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		const bets = 400
		latencies := make(chan time.Duration, bets)
		for i := range bets {
			if i == 100 {
				f.each("north", (*fakeNode).pause)
			}
			start := time.Now()
			must(t, c.Send(client.Call{Request: bet("south.m"), Done: func(r client.Result) {
				if r.Err != nil {
					t.Error(r.Err)
				}
				latencies <- time.Since(start)
			}}))
			time.Sleep(time.Millisecond)
		}
		for range bets {
			if took := <-latencies; took > hedge+commit+promptly {
				t.Fatalf("a bet took %v", took)
			}
		}
		if len(f.records) != bets {
			t.Errorf("%d bets left %d records", bets, len(f.records))
		}
	})
}

func TestASilentNodeIsReplacedByItsNeighbour(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		f.nodes["north-2"].pause()
		wantLatency(t, c, bet("north.m"), hedge+commit)
		time.Sleep(time.Second)
		f.arrivals("")
		wantLatency(t, c, bet("north.m"), commit)
		wantArrivals(t, f, map[string]int{"north-1": 1})
	})
}

func TestAResetIsNotWaitedOut(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c, start := f.connect(o), time.Now()
		time.AfterFunc(commit/2, func() { f.each("north", (*fakeNode).crash) }) // After the bet has committed.
		receipt, err := c.PlaceBet(t.Context(), bet("north.m"))
		must(t, err)
		if took := time.Since(start); took >= hedge || receipt.Position != 1 {
			t.Errorf("position %d after %v", receipt.Position, took)
		}
	})
}

func TestASlowShardIsHedgedOnceAndCondemnsNoNode(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		f.meddle("", func(r *schema.Request) (*call.Answer, time.Duration) {
			if r.Market == "north.moving" {
				return &call.Answer{Code: call.Unavailable}, 2 * time.Second
			}
			return nil, commit
		})
		held := send(t, c, client.Call{Request: bet("north.moving")})
		time.Sleep(1900 * time.Millisecond)
		wantArrivals(t, f, map[string]int{"north-2": 1, "south-2": 1})
		wantLatency(t, c, bet("north.still"), commit)
		wantArrivals(t, f, map[string]int{"north-2": 1})
		f.meddle("", nil)
		must(t, (<-held).Err)
	})
}

// A region that has just returned answers late, and loses some bets on their way to the owner. That is no overload.
func TestABetIsHedgedInTimeUnlessBothRegionsAreLate(t *testing.T) {
	const late, lost = 2*hedge/3 + 20*time.Millisecond, 10 * hedge
	const slow = hedge + 10*time.Millisecond
	for name, c := range map[string]struct {
		slowFor time.Duration // South is, until the unlucky bet is sent.
		retries bool          // Half of South's bets are, and so are answered at once.
		want    time.Duration
	}{
		"south is quick":                {0, false, hedge + commit},
		"south has a hiccup":            {hedge, false, hedge + commit},
		"south is late":                 {time.Second, false, 4*hedge + commit},
		"south is late but for retries": {time.Second, true, 4*hedge + commit},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
				sdk := f.connect(o)
				unluckyAt := time.Now().Add(time.Second)
				f.meddle("south", func(r *schema.Request) (*call.Answer, time.Duration) {
					switch left := time.Until(unluckyAt); {
					case r.Account == "retrying":
						return nil, 0
					case 0 < left && left <= c.slowFor:
						return nil, slow
					}
					return nil, commit
				})
				f.meddle("north", func(r *schema.Request) (*call.Answer, time.Duration) {
					if r.Account == "unlucky" {
						return &call.Answer{Code: call.Unavailable}, lost
					}
					return nil, late
				})
				var load sync.WaitGroup
				defer load.Wait()
				load.Go(func() {
					for range 100 {
						send(t, sdk, client.Call{Request: bet("south.m"), Via: "north"})
						send(t, sdk, client.Call{Request: bet("south.m"), Via: "south"})
						if retry := bet("south.m"); c.retries {
							retry.Account = "retrying"
							send(t, sdk, client.Call{Request: retry, Via: "south"})
						}
						time.Sleep(20 * time.Millisecond)
					}
				})
				time.Sleep(time.Until(unluckyAt))
				b := bet("south.m")
				b.Account = "unlucky"
				began := time.Now()
				must(t, (<-send(t, sdk, client.Call{Request: b, Via: "north"})).Err)
				if took := time.Since(began); took < c.want || took > c.want+5*promptly {
					t.Errorf("it was answered after %v, want %v", took, c.want)
				}
			})
		})
	}
}

// One in fifty of South's bets is slow, so there is never a moment without one. That is no overload either.
func TestAFewSlowBetsInTheOtherRegionPutOffNoHedge(t *testing.T) {
	const late, lost = 2*hedge/3 + 20*time.Millisecond, 10 * hedge
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		sdk := f.connect(o)
		f.meddle("south", func(r *schema.Request) (*call.Answer, time.Duration) {
			if r.Account == "straggler" {
				return nil, hedge + 10*time.Millisecond
			}
			return nil, commit
		})
		f.meddle("north", func(r *schema.Request) (*call.Answer, time.Duration) {
			if r.Account == "unlucky" {
				return &call.Answer{Code: call.Unavailable}, lost
			}
			return nil, late
		})
		betOf := func(account, via string) <-chan client.Result {
			b := bet("south.m")
			b.Account = account
			return send(t, sdk, client.Call{Request: b, Via: via})
		}
		var load sync.WaitGroup
		defer load.Wait()
		load.Go(func() {
			for i := range 1000 {
				if i%50 == 0 {
					betOf("straggler", "south")
				}
				if i%10 == 0 {
					betOf("bettor", "north")
				}
				betOf("bettor", "south")
				time.Sleep(2 * time.Millisecond)
			}
		})
		time.Sleep(time.Second)
		began := time.Now()
		must(t, (<-betOf("unlucky", "north")).Err)
		if took := time.Since(began); took > hedge+commit+5*promptly {
			t.Errorf("its hedge was put off, and it was answered after %v", took)
		}
	})
}

func TestTheObserverSeesWhatAPausedNodeSaysLate(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c, w := f.connect(o), new(watcher)
		f.each("north", (*fakeNode).pause)
		must(t, (<-send(t, c, client.Call{Request: bet("north.m"), Observer: w})).Err)
		time.Sleep(3 * time.Second)
		w.want(t, 1, "south")
		f.each("north", (*fakeNode).resume)
		time.Sleep(time.Second)
		w.want(t, 1, "south north")
	})
}

func TestBetsWaitOutATotalOutage(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c, w := f.connect(o), new(watcher)
		f.each("", (*fakeNode).crash)
		patient := send(t, c, client.Call{Request: bet("north.m")})
		time.Sleep(time.Second)
		hasty := <-send(t, c, client.Call{Request: bet("north.m"), Deadline: time.Now().Add(time.Second), Observer: w})
		if !strings.Contains(wantInDoubt(t, hasty.Err).Error(), "connection refused") {
			t.Errorf("the error does not name the problem: %v", hasty.Err)
		}
		w.want(t, 0, "")
		f.each("south", (*fakeNode).reboot)
		must(t, (<-patient).Err)
	})
}

func TestAnAttemptThatIsNeverAnsweredIsRepeated(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		f.meddle("", func(*schema.Request) (*call.Answer, time.Duration) { return nil, 50 * time.Second })
		time.AfterFunc(time.Second, func() { f.meddle("", nil) })
		_, err := c.PlaceBet(t.Context(), bet("north.m"))
		must(t, err)
	})
}

func TestASilentNodeCannotTakeEveryConnection(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		const maxConnections = 16
		o.HedgeAfter = time.Second
		c := f.connect(o)
		f.nodes["north-2"].pause()
		for range 100 {
			send(t, c, client.Call{Request: client.Read{Market: "north.m"}})
		}
		time.Sleep(commit)
		start := time.Now()
		must(t, (<-send(t, c, client.Call{Request: client.Read{Market: "south.m"}, Via: "south"})).Err)
		if took, open := time.Since(start), f.nodes["north-2"].connections(); took > commit+promptly || open > maxConnections {
			t.Errorf("a read elsewhere took %v, and the silent node has %d connections", took, open)
		}
	})
}
