package sdk

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

const cup, cupGoals, cupWinner = "north.cup.", "north.cup.goals", "north.cup.winner"

func withAMatch(t *testing.T, test func(*testing.T, *exchange, *client.Client)) {
	withMarkets(t, 0, func(t *testing.T, x *exchange, c *client.Client) {
		must(t, c.CreateMarkets(t.Context(), &client.Market{Id: cupGoals, Selections: 2}, &client.Market{Id: cupWinner, Selections: 2}))
		test(t, x, c)
	})
}

func sweep(t *testing.T, c *client.Client, prefix string, status client.MarketStatus) client.Swept {
	t.Helper()
	swept, err := c.SetStatusByPrefix(t.Context(), prefix, status)
	must(t, err)
	return swept
}

func (x *exchange) suspendAsOneOfMany(market, id, token string) {
	x.answer(&ledger.Request{Op: ledger.SetStatus, Key: ledger.Key{Market: market, RequestID: id}, Status: ledger.Suspended, Cause: ledger.Cause{Blanket: true, AskedBy: token}})
}

func TestALateReopenDoesNotGetPastASuspensionByPrefix(t *testing.T) {
	for _, oneStatus := range []bool{false, true} {
		withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
			x.oneStatus = oneStatus
			x.change(cupWinner, ledger.Suspended, 0)
			x.suspendAsOneOfMany(cupGoals, "first", "")
			sweep(t, c, cup, client.Suspended)
			x.reopenLate(cupWinner, 2)
			x.reopenLate(cupGoals, 2)
			wantOpen(t, c)
			if swept := sweep(t, c, cup, client.Open); oneStatus != (len(swept.Left) == 1) {
				t.Errorf("with one status %t, the reopen left %v", oneStatus, swept.Left)
			}
		})
	}
}

func TestAReopenByPrefixThatIsHeldUpEndsNoNewerSuspension(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		sweep(t, c, cup, client.Suspended)
		sweep(t, c, cup, client.Suspended) // It is safe to run again.
		began := time.Now()
		x.refuse(func(_ topology.ShardID, r *ledger.Request) bool {
			held := time.Since(began) < time.Second
			if !held && r.Op == ledger.List {
				x.suspendAsOneOfMany(cupWinner, "second-goal", "")
			}
			return held
		})
		if swept := sweep(t, c, cup, client.Open); len(swept.Left) != 1 || len(swept.Left[0].Suspensions) != 1 {
			t.Errorf("it left %v", swept.Left)
		}
		wantOpen(t, c, cupGoals)
	})
}

func TestAReopenByPrefixEndsOnlyItsOwnSuspensions(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		first, second := sweep(t, c, cup, client.Suspended), sweep(t, c, cup, client.Suspended)
		for range 2 {
			_, err := c.ReopenSuspension(t.Context(), cup, second.Suspension)
			must(t, err)
		}
		wantOpen(t, c)

		theirs := first.Suspension + "-too" // It has the same prefix.
		x.suspendAsOneOfMany(cupWinner, theirs, "risk")
		if swept, err := c.SetStatusByPrefix(t.Context(), cup, client.Open); !errors.Is(err, client.ErrConflict) || len(swept.Changed) > 0 {
			t.Errorf("with two tokens' suspensions it changed %v, with the error %v", swept.Changed, err)
		}
		_, err := c.ReopenSuspension(t.Context(), cup, theirs)
		must(t, err)

		sweep(t, c, "north.", client.Suspended)
		if swept := sweep(t, c, cup, client.Open); len(swept.Changed) != 2 || swept.Changed[0].EndsStop != first.Changed[0].Version {
			t.Errorf("under a wider suspension it changed %v", swept.Changed)
		}
		wantOpen(t, c)
		sweep(t, c, "north.", client.Suspended)
		reopenAll(t, c, suspendAll(t, c))
		sweep(t, c, "north.", client.Open)
		wantOpen(t, c, cupGoals, cupWinner)
	})
}

func TestAReopenByPrefixDoesNotGuessThePrefixOfAnotherClientsSuspension(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		own := sweep(t, c, cup, client.Suspended)
		x.suspendAsOneOfMany(cupWinner, "untagged", own.Changed[0].AskedBy)
		wantReopenRefused(t, c)
		_, err := c.ReopenSuspension(t.Context(), cup, own.Suspension)
		must(t, err)
		wantOpen(t, c, cupGoals)
		wantReopenRefused(t, c) // Now it has none of its own.
	})
}

func wantReopenRefused(t *testing.T, c *client.Client) {
	t.Helper()
	if swept, err := c.SetStatusByPrefix(t.Context(), cup, client.Open); !errors.Is(err, client.ErrConflict) || len(swept.Changed) > 0 {
		t.Errorf("it changed %v, with the error %v", swept.Changed, err)
	}
}

func TestAReopenByPrefixDoesNotGuessThePrefixOfASuspensionFromBeforeTheUpgrade(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		x.oneStatus = true
		sweep(t, c, "north.", client.Suspended)
		x.mu.Lock()
		x.oneStatus = false
		x.mu.Unlock()
		for _, n := range x.nodes {
			n.Begin(&generation.Plan{Registry: &registry.Registry{Protocol: ledger.StopsProtocol}})
		}
		wantReopenRefused(t, c)
		sweep(t, c, cup, client.Suspended)
		wantReopenRefused(t, c)
		_, err := c.ReopenBlanket(t.Context())
		must(t, err)
		wantOpen(t, c, cupGoals, cupWinner)
	})
}

func TestAStoppedShardHoldsUpNoOtherShardsSuspensionByPrefix(t *testing.T) {
	withMarkets(t, 20, func(t *testing.T, x *exchange, c *client.Client) {
		stopped := topology.Shard(topology.North, 1)
		stop := func() { x.refuse(func(id topology.ShardID, _ *ledger.Request) bool { return id == stopped }) }
		stop()
		_, err := c.SetStatusByPrefix(t.Context(), "north.", client.Suspended)
		if wantDoubt(t, err, context.DeadlineExceeded); !strings.Contains(err.Error(), stopped.String()) {
			t.Errorf("%v does not name the shard", err)
		}
		x.refuse(nil)
		wantOpen(t, c, slices.DeleteFunc(slices.Clone(x.ids), func(market string) bool {
			id, _ := topology.ShardOf(market, shards)
			return id != stopped && id.Home() == topology.North
		})...)

		stop()
		time.AfterFunc(time.Second, func() { x.refuse(nil) })
		if swept := sweep(t, c, "north.", client.Suspended); len(swept.Changed) != 20 {
			t.Errorf("with the shard back in time, it made %d suspensions", len(swept.Changed))
		}
	})
}

func TestAChangeByPrefixThatIsHalfMadeIsInDoubt(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		x.refuse(func(_ topology.ShardID, r *ledger.Request) bool { return r.Market == cupWinner })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		swept, err := c.SetStatusByPrefix(ctx, cup, client.Closed)
		if _, inDoubt := errors.AsType[*client.InDoubtError](err); !inDoubt || len(swept.Changed) != 1 {
			t.Errorf("it changed %v, with the error %v", swept.Changed, err)
		}
	})
}

func TestAReopenByPrefixEndsItsSuspensionsThatWereMerged(t *testing.T) {
	withAMatch(t, func(t *testing.T, _ *exchange, c *client.Client) {
		first := sweep(t, c, cup, client.Suspended)
		for range ledger.MaxStops + 1 {
			sweep(t, c, cup, client.Suspended)
		}
		if swept, err := c.ReopenSuspension(t.Context(), cup, first.Suspension); !blamesAMerge(err) || len(swept.Changed) > 0 {
			t.Errorf("the reopen of one that was merged changed %v, with the error %v", swept.Changed, err)
		}
		sweep(t, c, cup, client.Open)
		wantOpen(t, c, cupGoals, cupWinner)
	})
}

func blamesAMerge(err error) bool {
	if doubt, ok := errors.AsType[*client.InDoubtError](err); ok {
		err = doubt.Cause
	}
	return errors.Is(err, client.ErrMerged)
}

// mergeTwoPrefixes leaves a match with suspensions of which the oldest stands for a wider one too.
func mergeTwoPrefixes(t *testing.T, c *client.Client) {
	sweep(t, c, "north.", client.Suspended)
	for range ledger.MaxStops {
		sweep(t, c, cup, client.Suspended)
	}
}

func TestAReopenByPrefixEndsNoWiderSuspensionThatWasMergedWithItsOwn(t *testing.T) {
	withAMatch(t, func(t *testing.T, _ *exchange, c *client.Client) {
		mergeTwoPrefixes(t, c)
		if _, err := c.SetStatusByPrefix(t.Context(), cup, client.Open); !blamesAMerge(err) {
			t.Errorf("got %v", err)
		}
		wantOpen(t, c)
	})
}

func TestEveryBlanketSuspensionIsEndedAfterTwoPrefixesWereMerged(t *testing.T) {
	withAMatch(t, func(t *testing.T, _ *exchange, c *client.Client) {
		mergeTwoPrefixes(t, c)
		_, err := c.ReopenBlanket(t.Context())
		must(t, err)
		wantOpen(t, c, cupGoals, cupWinner)
	})
}

func TestAReopenThatMustLeaveAMergedSuspensionFails(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		for n := range ledger.MaxStops {
			if swept := sweep(t, c, cup, client.Suspended); swept.Again != (n > 0) {
				t.Errorf("after %d suspensions, Again is %t", n, swept.Again)
			}
		}
		x.change(cupWinner, ledger.Suspended, 0)
		for range 2 {
			if _, err := c.ReopenBlanket(t.Context()); err == nil || !strings.Contains(err.Error(), cupWinner) {
				t.Errorf("got %v", err)
			}
		}
		wantOpen(t, c, cupGoals)
	})
}

func TestAReopenByPrefixFailsIfItsSuspensionWasMergedOnOneMarket(t *testing.T) {
	for _, blanket := range []bool{true, false} {
		withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
			wide := sweep(t, c, cup, client.Suspended)
			if !blanket {
				x.change(cupGoals, ledger.Suspended, 0)
			}
			var last client.Swept
			for range ledger.MaxStops {
				last = sweep(t, c, cupGoals, client.Suspended)
			}
			_, err := c.ReopenSuspension(t.Context(), cupGoals, last.Suspension)
			must(t, err)
			if _, err := c.ReopenSuspension(t.Context(), cup, wide.Suspension); !blamesAMerge(err) {
				t.Errorf("by its id, beside blanket ones only (%t): got %v", blanket, err)
			}
			if _, err := c.SetStatusByPrefix(t.Context(), cup, client.Open); !blamesAMerge(err) {
				t.Errorf("by its prefix, beside blanket ones only (%t): got %v", blanket, err)
			}
			wantOpen(t, c, cupWinner)
		})
	}
}

func TestUnderProtocol12ANarrowerReopenLeavesAWiderSuspension(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		x.oneStatus = true
		sweep(t, c, cup, client.Suspended)
		sweep(t, c, cupGoals, client.Suspended)
		swept, _ := c.SetStatusByPrefix(t.Context(), cupGoals, client.Open) // It may refuse.
		if len(swept.Changed) > 0 && swept.Changed[0].Status == client.Open {
			t.Error("a market is open while its match is suspended")
		}
	})
}

func TestUnderProtocol12AReopenGoesByTheRecords(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		x.oneStatus = true
		sweep(t, c, cup, client.Suspended)
		if swept := sweep(t, c, cupGoals, client.Open); len(swept.Changed) > 0 {
			t.Errorf("a prefix that has suspended nothing changed %v", swept.Changed)
		}
		for range 1100 { // The wider suspension is then on the third page back.
			x.change(cupGoals, ledger.Open, 1)
		}
		sweep(t, c, cupGoals, client.Suspended)
		if _, err := c.SetStatusByPrefix(t.Context(), cupGoals, client.Open); !errors.Is(err, client.ErrConflict) {
			t.Errorf("the narrower reopen got %v", err)
		}
		wantReopenRefused(t, c)
		wantOpen(t, c)
		_, err := c.ReopenBlanket(t.Context())
		must(t, err)

		sweep(t, c, cup, client.Suspended)
		sweep(t, c, cup, client.Suspended)
		sweep(t, c, cup, client.Open) // Those that have ended count no more.
		wantOpen(t, c, cupGoals, cupWinner)

		x.suspendAsOneOfMany(cupWinner, "untagged", "")
		wantReopenRefused(t, c)
	})
}

func TestUnderProtocol12AReopenThatCannotReadChangesNothing(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		x.oneStatus = true
		sweep(t, c, cup, client.Suspended)
		x.refuse(func(_ topology.ShardID, r *ledger.Request) bool { return r.Op == ledger.Read && r.Market == cupWinner })
		if _, err := c.SetStatusByPrefix(t.Context(), cup, client.Open); err == nil {
			t.Error("it succeeded")
		}
		wantOpen(t, c)
	})
}

func TestAReopenByPrefixSucceedsBesideTradersSuspensionsThatWereMerged(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		for range ledger.MaxStops + 1 {
			x.change(cupWinner, ledger.Suspended, 0)
		}
		sweep(t, c, cup, client.Suspended)
		sweep(t, c, cup, client.Open)
		wantOpen(t, c, cupGoals)
	})
}

func TestABlanketReopenFailsIfOneWasMergedWithATradersOwn(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		x.change(cupWinner, ledger.Suspended, 0)
		for range ledger.MaxStops {
			sweep(t, c, cup, client.Suspended)
		}
		if _, err := c.ReopenBlanket(t.Context()); !blamesAMerge(err) {
			t.Errorf("got %v", err)
		}
		wantOpen(t, c, cupGoals)
	})
}
