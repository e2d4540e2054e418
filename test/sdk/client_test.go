package sdk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestABetEntersAtItsEntranceAndOnlyThere(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		for i := range 10 {
			wantLatency(t, c, bet(fmt.Sprint("south.m", i)), commit)
		}
		must(t, (<-send(t, c, client.Call{Request: bet("north.m"), Via: "south"})).Err)
		time.Sleep(time.Second)
		wantArrivals(t, f, map[string]int{"north-2": 10, "south-2": 1})
	})
}

// The SDK has its own copy of the hash that gives a market's shard.
func TestTheSDKAndTheClusterAgreeOnEachMarketsShard(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		special := topology.Shard(topology.South, 1)
		f.firstServes.Store(&special)
		c := f.connect(o)
		for i := range 40 {
			market, entrance := fmt.Sprint([]string{"north", "south"}[i%2], ".m", i/2), "north-2"
			if id, _ := topology.ShardOf(market, shards); id == special {
				entrance = "north-1"
			}
			wantLatency(t, c, bet(market), commit)
			wantArrivals(t, f, map[string]int{entrance: 1})
		}
	})
}

func TestOneURLIsEnoughToFindEveryNode(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		f.useTLS()
		f.Nodes, o.Region = []client.Node{{URL: "HTTPS://Witness-1/"}}, ""
		c := f.connect(o)
		wantLatency(t, c, bet("north.m"), commit)
		wantLatency(t, c, bet("south.m"), commit)
		wantArrivals(t, f, map[string]int{"north-2": 1, "south-2": 1})
	})
}

// The first answer that lists the nodes closes the contact point, and so ends the other region's question too.
func TestWarmLearnsBothRegionsRoutesThoughItsContactPointIsClosed(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		var asked atomic.Int64
		var warming atomic.Bool
		f.restate.Store(new(func(status *node.Status) {
			if status.Node.Site() != topology.Witness {
				return
			}
			if warming.Load() {
				time.Sleep(time.Duration(asked.Add(1)) * time.Millisecond)
			} else {
				time.Sleep(100 * time.Millisecond) // So that Warm's own questions overtake those of the background.
			}
		}))
		f.useTLS()
		f.Nodes, o.Region = []client.Node{{URL: "https://witness-1"}}, ""
		c := f.open(o)
		synctest.Wait()
		warming.Store(true)
		must(t, c.Warm(t.Context()))
		wantLatency(t, c, bet("north.m"), commit)
		wantLatency(t, c, bet("south.m"), commit)
		wantArrivals(t, f, map[string]int{"north-2": 1, "south-2": 1})
	})
}

func TestANodeThatJoinsIsUsedAndOneThatWasLeftOutIsNot(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		f.useTLS()
		f.Nodes = slices.DeleteFunc(f.Nodes, func(n client.Node) bool { return strings.HasSuffix(n.Name, "-2") })
		f.absent.Store(f.nodes["north-2"])
		c := f.connect(o)
		wantLatency(t, c, bet("north.m"), commit)
		wantArrivals(t, f, map[string]int{"north-1": 1})

		f.absent.Store(nil)
		time.Sleep(time.Second)
		wantLatency(t, c, bet("north.m"), commit)
		must(t, (<-send(t, c, client.Call{Request: bet("south.m"), Via: "south"})).Err)
		wantArrivals(t, f, map[string]int{"north-2": 1, "south-1": 1})
	})
}

func TestACreationThatGetsNoAnswerIsInDoubt(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		f.meddle("", func(*schema.Request) (*call.Answer, time.Duration) {
			return &call.Answer{Code: call.Unavailable}, commit
		})
		soon, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		err := f.connect(o).CreateMarkets(soon, &client.Market{Id: "north.m", Selections: 2})
		if _, ok := errors.AsType[*client.InDoubtError](err); !ok {
			t.Errorf("got %v", err)
		}
	})
}

// The fake's market is at the version that is the number of its records.
func TestAReopenKeepsTheVersionOfItsFirstAttempt(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c, ctx := f.connect(o), t.Context()
		suspend, reopen := client.StatusChange{Market: "north.m", Status: client.Suspended}, client.StatusChange{Market: "north.m", Status: client.Open, MarketVersion: 1}
		_, err := c.SetMarketStatus(ctx, suspend)
		must(t, err)

		attempts := 0
		f.meddle("", func(r *schema.Request) (*call.Answer, time.Duration) {
			if r.Status != schema.Open {
				return nil, commit
			}
			if attempts++; r.MarketVersion != 1 {
				t.Errorf("attempt %d names version %d, want 1", attempts, r.MarketVersion)
			}
			f.records[schema.Key{Market: r.Market, RequestID: fmt.Sprint("suspension-", attempts)}] = schema.Record{}
			return &call.Answer{Code: call.Unavailable}, commit
		})
		soon, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		_, err = c.SetMarketStatus(soon, reopen)
		f.meddle("", nil)
		doubt, ok := errors.AsType[*client.InDoubtError](err)
		if !ok || doubt.MarketVersion != 1 || attempts < 2 {
			t.Fatalf("after %d attempts the error is %#v, want a doubt about version 1", attempts, err)
		}

		reopen.RequestID = doubt.Key.RequestID
		reopen.MarketVersion = 0
		if _, err := c.SetMarketStatus(ctx, reopen); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("a retry without the version got %v, want ErrInvalid", err)
		}
		reopen.MarketVersion = doubt.MarketVersion
		if receipt, err := c.SetMarketStatus(ctx, reopen); err != nil || receipt.MarketVersion != 1 {
			t.Errorf("a retry with the version got %v and error %v", receipt, err)
		}
	})
}

func TestTheLifeOfAKey(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c, ctx, b := f.open(o), t.Context(), bet("north.final")
		b.RequestID = "b7"
		key := client.Key{Market: b.Market, Account: b.Account, RequestID: b.RequestID}
		if _, err := c.GetBet(ctx, key); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("before the bet: %v", err)
		}
		placed, err := c.PlaceBet(ctx, b)
		must(t, err)
		resolved, err := c.ResolveBet(ctx, key)
		must(t, err)
		got, err := c.GetBet(ctx, key)
		must(t, err)
		if placed.Bet.Stake != 100 || len(placed.DurableIn) != 2 || resolved.Position != placed.Position || got.Position != placed.Position {
			t.Errorf("placed %v, resolved %v, got %v", placed, resolved, got)
		}
		b.Stake++
		if _, err := c.PlaceBet(ctx, b); !errors.Is(err, client.ErrConflict) {
			t.Errorf("with other terms: %v", err)
		}
		key.RequestID = "never-sent"
		if r, err := c.ResolveBet(ctx, key); err != nil || r.Outcome != client.Aborted {
			t.Errorf("resolving an unused key: %v, %v", r, err)
		}
	})
}

func TestMarkets(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c, ctx := f.open(o), t.Context()
		var markets []*client.Market
		for i := range 10_001 { // More than one call takes.
			markets = append(markets, &client.Market{Id: fmt.Sprint("north.m", i), Selections: 2})
		}
		must(t, c.CreateMarkets(ctx, markets...))
		changed, err := c.SetMarketStatus(ctx, client.StatusChange{Market: "north.m1", Status: client.Suspended})
		must(t, err)
		reading, err := c.ReadMarket(ctx, client.Read{Market: "north.m1", Local: true})
		must(t, err)
		if changed.Status != client.Suspended || reading.Position != 10_002 || reading.Authoritative || reading.ServedBy != "north-2" {
			t.Errorf("changed %v, read %v", changed, reading)
		}
	})
}

func TestABadBetFailsAlone(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c, cheap := f.connect(o), bet("north.m")
		cheap.Price = 1
		good := send(t, c, client.Call{Request: bet("north.m")})
		for _, b := range []client.Bet{cheap, bet("north.\xff"), bet(strings.Repeat("x", 5<<20))} {
			if _, err := c.PlaceBet(t.Context(), b); !errors.Is(err, client.ErrInvalid) {
				t.Errorf("got %v, want ErrInvalid", err)
			}
		}
		if err := c.Send(client.Call{Request: &cheap, Done: func(client.Result) {}}); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("a pointer to a bet got %v, want ErrInvalid", err)
		}
		must(t, (<-good).Err)
	})
}

func TestAWrongTokenIsFinal(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		f.Token = "wrong"
		c := f.open(o)
		for range 3 {
			if _, err := c.PlaceBet(t.Context(), bet("north.m")); !errors.Is(err, client.ErrDenied) {
				t.Fatalf("got %v, want ErrDenied", err)
			}
		}
	})
}

func TestARefusedTokenSaysNothingOfAnEarlierAttempt(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		f.Token = "wrong"
		f.each("north", (*fakeNode).pause)
		_, err := f.open(o).PlaceBet(t.Context(), bet("north.m"))
		if doubt := wantInDoubt(t, err); !errors.Is(doubt.Cause, client.ErrDenied) {
			t.Errorf("the cause is %v", doubt.Cause)
		}
	})
}

func TestABetThatOutlastsItsContextIsInDoubtAndCanBeResolved(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(commit/2, cancel)
		_, err := c.PlaceBet(ctx, bet("north.m"))
		receipt, err := c.ResolveBet(t.Context(), wantInDoubt(t, err).Key)
		if err != nil || receipt.Outcome != client.Accepted {
			t.Errorf("resolved to %v, %v", receipt, err)
		}
	})
}

func TestInFlightIsBoundedAndCloseEndsEveryCall(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		o.MaxInFlight = 2
		c := f.connect(o)
		f.each("", (*fakeNode).pause)
		placed, read := send(t, c, client.Call{Request: bet("north.m")}), send(t, c, client.Call{Request: client.Read{Market: "north.m"}})
		if _, err := c.PlaceBet(t.Context(), bet("north.m")); !errors.Is(err, client.ErrBusy) {
			t.Errorf("over the bound: %v", err)
		}
		time.Sleep(3 * time.Second)
		c.Close()
		wantInDoubt(t, (<-placed).Err)
		_, err := c.PlaceBet(t.Context(), bet("north.m"))
		if err := (<-read).Err; !errors.Is(err, client.ErrClosed) {
			t.Errorf("the read ended with %v", err)
		}
		if !errors.Is(err, client.ErrClosed) {
			t.Errorf("after Close: %v", err)
		}
	})
}

func TestARefusalIsRetriedInTheOtherRegionAfterItsHint(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		const hint = 1500 * time.Millisecond
		c, start := f.connect(o), time.Now()
		f.meddle("north", refuse(hint))
		_, err := c.PlaceBet(t.Context(), bet("north.m"))
		must(t, err)
		if waited := f.arrivals("south")[0].Sub(start); waited < hint || waited > hint+20*time.Millisecond {
			t.Errorf("retried after %v, with a hint of %v", waited, hint)
		}
		wantArrivals(t, f, map[string]int{"north-2": 1})
	})
}

func TestNoResendLeavesARefusedBetInDoubt(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		o.NoResend = true
		c := f.connect(o)
		f.meddle("north", refuse(time.Millisecond))
		_, err := c.PlaceBet(t.Context(), bet("north.m"))
		wantInDoubt(t, err)
		time.Sleep(time.Second)
		wantArrivals(t, f, map[string]int{"north-2": 1})
	})
}

func TestNoResendStillTakesTheAnswerOfARegionThatLetTheBetIn(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		o.NoResend = true
		c := f.connect(o)
		f.meddle("north", func(*schema.Request) (*call.Answer, time.Duration) { return nil, time.Second })
		f.meddle("south", refuse(time.Millisecond))
		if _, err := c.PlaceBet(t.Context(), bet("north.m")); err != nil {
			t.Fatal(err)
		}
		wantArrivals(t, f, map[string]int{"north-2": 1, "south-2": 1})
	})
}

func refuse(hint time.Duration) func(*schema.Request) (*call.Answer, time.Duration) {
	return func(*schema.Request) (*call.Answer, time.Duration) {
		return &call.Answer{Code: call.Overloaded, RetryAfter: hint}, 0
	}
}

func wantInDoubt(t *testing.T, err error) *client.InDoubtError {
	t.Helper()
	doubt, ok := errors.AsType[*client.InDoubtError](err)
	if !ok || doubt.Key.RequestID == "" {
		t.Fatalf("got %v, want an error in doubt that carries the key", err)
	}
	for _, harmless := range []error{client.ErrDenied, client.ErrClosed, context.Canceled, context.DeadlineExceeded} {
		if errors.Is(err, harmless) {
			t.Errorf("%v passes for %v", err, harmless)
		}
	}
	return doubt
}
