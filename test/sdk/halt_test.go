package sdk

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func suspendAll(t *testing.T, c *client.Client) (halt string) {
	t.Helper()
	p, err := c.SuspendAll(t.Context(), nil)
	must(t, err)
	return p.Halt
}

func reopenAll(t *testing.T, c *client.Client, halt string) {
	t.Helper()
	_, err := c.ReopenAll(t.Context(), halt, nil)
	must(t, err)
}

func wantOpen(t *testing.T, c *client.Client, want ...string) {
	t.Helper()
	if open := listed(t, c, "", client.Open); !slices.Equal(open, want) {
		t.Fatalf("%v are open, want %v", open, want)
	}
}

func TestAHaltRejectsBetsOnOldAndNewMarketsForGood(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		halt := suspendAll(t, c)
		must(t, c.CreateMarkets(t.Context(), &client.Market{Id: "south.new", Selections: 2}))
		markets := append(x.ids, "south.new")
		place := func(id string, want schema.Reason) {
			t.Helper()
			for _, market := range markets {
				r, err := c.PlaceBet(t.Context(), client.Bet{Market: market, Account: "ana", RequestID: id, Selection: 1, Side: client.Back, Price: 200, Stake: 1})
				if must(t, err); schema.Reason(r.Reason) != want {
					t.Errorf("the bet %q got %v", id, r)
				}
			}
		}
		place("during", schema.MarketSuspended)
		reopenAll(t, c, halt)
		place("during", schema.MarketSuspended)
		place("after", 0)
	})
}

func TestAStoppedShardHoldsUpNoOtherShardsHalt(t *testing.T) {
	withMarkets(t, 100, func(t *testing.T, x *exchange, c *client.Client) {
		stopped := topology.Shard(topology.North, 1)
		stop := func() { x.refuse(func(id topology.ShardID, _ *schema.Request) bool { return id == stopped }) }
		stop()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		p, err := c.SuspendAll(ctx, nil)
		doubt, inDoubt := errors.AsType[*client.InDoubtError](err)
		if !inDoubt || !errors.Is(doubt.Cause, context.DeadlineExceeded) || !strings.Contains(err.Error(), "north/1") {
			t.Fatalf("got the error %v, want one that names the shard", err)
		}
		for m, err := range c.ListMarkets(t.Context(), "north") {
			if err == nil {
				t.Fatalf("a list that lacks a shard has %v", m)
			}
		}
		halts, unreachable, err := c.ListHalts(t.Context())
		if must(t, err); len(halts) != 1 || halts[0].Id != p.Halt || len(halts[0].Shards) != 2*shards-1 || !slices.Equal(unreachable, []string{"north/1"}) {
			t.Fatalf("the halts are %v, with %v unreachable", halts, unreachable)
		}
		x.refuse(nil)
		wantOpen(t, c, slices.DeleteFunc(slices.Clone(x.ids), func(market string) bool {
			id, _ := topology.ShardOf(market, shards)
			return id != stopped
		})...)

		// A shard that comes back in time is finished by the same call.
		for _, finish := range []func(context.Context, string, func(client.Progress)) (client.Progress, error){c.Halt, c.ReopenAll} {
			stop()
			time.AfterFunc(3*time.Second, func() { x.refuse(nil) })
			_, err = finish(t.Context(), p.Halt, nil)
			must(t, err)
		}
		wantOpen(t, c, x.ids...)
	})
}

// A region that is cut off from the others still answers, at once, that it reaches no shard.
func TestAHaltAndItsEndGoRoundWhateverARegionCannotReach(t *testing.T) {
	for name, reaches := range map[string]func(region, market string) bool{
		"north is cut off":              func(region, _ string) bool { return region != "north" },
		"south is cut off":              func(region, _ string) bool { return region != "south" },
		"no region reaches every shard": func(region, market string) bool { return strings.HasPrefix(market, region) },
	} {
		t.Run(name, func(t *testing.T) {
			withMarkets(t, 100, func(t *testing.T, x *exchange, c *client.Client) {
				for _, region := range []string{"north", "south"} {
					x.meddle(region, func(r *schema.Request) (*call.Answer, time.Duration) {
						if r.IsOfHalt() && !reaches(region, r.Market) {
							return &call.Answer{Code: call.Unavailable}, 0
						}
						return x.answer(r), commit
					})
				}
				began := time.Now()
				halt := suspendAll(t, c)
				if took := time.Since(began); took > 500*time.Millisecond {
					t.Errorf("it took %v on the test's clock", took)
				}
				wantOpen(t, c)
				reopenAll(t, c, halt)
				wantOpen(t, c, x.ids...)
			})
		})
	}
}

func TestReopenAllEndsOnlyItsOwnHalt(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		first := suspendAll(t, c)
		_, err := c.SetMarketStatus(t.Context(), client.StatusChange{Market: x.ids[0], Status: client.Suspended})
		must(t, err)
		second := suspendAll(t, c)
		reopenAll(t, c, first)
		reopenAll(t, c, first)
		wantOpen(t, c)
		if _, err := c.ReopenAll(t.Context(), "misspelt", nil); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("the end of a halt that nobody made got the error %v", err)
		}
		reopenAll(t, c, second)
		wantOpen(t, c, x.ids[1]) // The trader's suspension stays.
	})
}

func TestAHaltThatArrivesAfterItsOwnEndDoesNothing(t *testing.T) {
	withMarkets(t, 20, func(t *testing.T, x *exchange, c *client.Client) {
		x.refuse(func(id topology.ShardID, _ *schema.Request) bool { return id.Home() == topology.South })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		p, _ := c.SuspendAll(ctx, nil)
		x.refuse(nil)
		reopenAll(t, c, p.Halt)
		if _, err := c.Halt(t.Context(), p.Halt, nil); !errors.Is(err, client.ErrConflict) {
			t.Errorf("it got the error %v", err)
		}
		wantOpen(t, c, x.ids...)
	})
}

func TestNoReopenThatWasOnItsWayUndoesAHalt(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		traders, other := x.ids[0], x.ids[1]
		suspension, err := c.SetMarketStatus(t.Context(), client.StatusChange{Market: traders, Status: client.Suspended})
		must(t, err)
		halt := suspendAll(t, c)
		if got := x.reopenLate(traders, suspension.Version); got.Reason != schema.VersionChanged {
			t.Fatalf("the trader's reopen got %+v", got)
		}
		// One that names the new version is accepted, and the halt still covers its market.
		if got := x.reopenLate(other, 2); got.Outcome != schema.Accepted {
			t.Fatalf("a reopen during the halt got %+v", got)
		}
		wantOpen(t, c)
		reopenAll(t, c, halt)
		wantOpen(t, c, other)
	})
}

// Shards stop, answers come late, and either command may be the slower by any amount.
func TestNoReopenOutlastsALaterSuspendAllHoweverTheyInterleave(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over ten seconds")
	}
	for seed := range uint64(40) {
		withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
			older, luck := suspendAll(t, c), rand.New(rand.NewPCG(seed, 0))
			starts := []time.Duration{time.Duration(luck.Int64N(5e9)), time.Duration(luck.Int64N(5e9))}
			x.meddle("", func(r *schema.Request) (*call.Answer, time.Duration) {
				if r.IsOfHalt() && luck.IntN(3) == 0 {
					return &call.Answer{Code: call.Unavailable}, time.Duration(luck.Int64N(int64(shard.MaxWait)))
				}
				return x.answer(r), time.Duration(luck.Int64N(5e8))
			})
			var reopen sync.WaitGroup
			reopen.Go(func() {
				time.Sleep(starts[0])
				if _, err := c.ReopenAll(t.Context(), older, nil); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(starts[1])
			newer := suspendAll(t, c)
			wantOpen(t, c)
			reopen.Wait()
			wantOpen(t, c)
			reopenAll(t, c, newer)
			wantOpen(t, c, x.ids...)
		})
	}
}

func TestEndingABlanketSuspensionEndsNoOther(t *testing.T) {
	withMarkets(t, 600, func(t *testing.T, x *exchange, c *client.Client) {
		for _, market := range x.ids {
			x.answer(&schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: market, RequestID: "all"}, Status: schema.Suspended, Cause: schema.Cause{Blanket: true}})
		}
		x.change(x.ids[0], schema.Suspended, 0)
		halt, tries := suspendAll(t, c), 0
		x.refuse(func(_ topology.ShardID, r *schema.Request) bool {
			if r.Status == schema.Open && r.Market == x.ids[1] { // A trader suspends it after it was listed.
				x.answer(&schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: r.Market, RequestID: "goal"}, Status: schema.Suspended})
			}
			if r.Market == x.ids[2] {
				tries++
				return tries < 3
			}
			return false
		})
		if swept, err := c.ReopenSuspension(t.Context(), "", "all"); len(swept.Changed) != len(x.ids) || len(swept.Left) != 2 || err != nil {
			t.Errorf("it changed %d of %d and left %d, with the error %v", len(swept.Changed), len(x.ids), len(swept.Left), err)
		}
		wantOpen(t, c)
		reopenAll(t, c, halt)
		wantOpen(t, c, x.ids[2:]...)
	})
}

func wantDoubt(t *testing.T, err, cause error) {
	t.Helper()
	if doubt, ok := errors.AsType[*client.InDoubtError](err); !ok || !errors.Is(doubt.Cause, cause) {
		t.Fatalf("got %v, want a doubt caused by %v", err, cause)
	}
}

func TestAHaltBeyondTheBoundIsToldWhy(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, _ *exchange, c *client.Client) {
		var last string
		for range ledger.MaxHalts {
			last = suspendAll(t, c)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		p, err := c.SuspendAll(ctx, nil)
		wantDoubt(t, err, client.ErrTooManyHalts)
		reopenAll(t, c, last)
		_, err = c.Halt(t.Context(), p.Halt, nil)
		must(t, err)
	})
}

func TestAHaltThatMeetsItsEndAfterHaltingAShardIsInDoubt(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		x.answer(new(schema.HaltRequest(schema.AbortHalt, topology.Shard(topology.North, 0), "h")))
		// Until the halt is ended everywhere, the replicas that a node glances at lag behind that.
		endsAt := time.Now().Add(time.Second)
		x.meddle("", func(r *schema.Request) (*call.Answer, time.Duration) {
			if r.Local && time.Now().Before(endsAt) {
				return &call.Answer{Code: call.NotFound}, commit
			}
			return x.answer(r), commit
		})
		time.AfterFunc(time.Until(endsAt), func() { c.ReopenAll(t.Context(), "h", nil) })
		_, err := c.Halt(t.Context(), "h", nil)
		wantDoubt(t, err, client.ErrConflict)
	})
}
