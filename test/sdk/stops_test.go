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
	"github.com/kestrel-odds/homeward/internal/core/schema"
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
	x.answer(&schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: market, RequestID: id}, Status: schema.Suspended, Cause: schema.Cause{Blanket: true, AskedBy: token}})
}

func reopen(t *testing.T, c *client.Client, prefix string, made client.Swept) client.Swept {
	t.Helper()
	swept, err := c.ReopenSuspension(t.Context(), prefix, made.Suspension)
	must(t, err)
	return swept
}

func TestALateReopenDoesNotGetPastASuspensionByPrefix(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		x.change(cupWinner, schema.Suspended, 0)
		x.suspendAsOneOfMany(cupGoals, "first", "")
		made := sweep(t, c, cup, client.Suspended)
		x.reopenLate(cupWinner, 2)
		x.reopenLate(cupGoals, 2)
		wantOpen(t, c)
		reopen(t, c, cup, made)
		wantOpen(t, c, cupGoals, cupWinner)
	})
}

func TestAReopenByPrefixMustNameItsSuspension(t *testing.T) {
	withAMatch(t, func(t *testing.T, _ *exchange, c *client.Client) {
		sweep(t, c, cup, client.Suspended)
		if _, err := c.SetStatusByPrefix(t.Context(), cup, client.Open); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("got %v", err)
		}
		wantOpen(t, c)
	})
}

func TestARepeatedReopenByPrefixEndsNoLaterSuspension(t *testing.T) {
	withAMatch(t, func(t *testing.T, _ *exchange, c *client.Client) {
		firstGoal := sweep(t, c, cup, client.Suspended)
		reopen(t, c, cup, firstGoal)
		wantOpen(t, c, cupGoals, cupWinner)
		sweep(t, c, cup, client.Suspended)
		reopen(t, c, cup, firstGoal)
		wantOpen(t, c)
	})
}

func TestAReopenByPrefixThatIsHeldUpEndsNoNewerSuspension(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		made, began := sweep(t, c, cup, client.Suspended), time.Now()
		x.refuse(func(_ topology.ShardID, r *schema.Request) bool {
			held := time.Since(began) < time.Second
			if !held && r.Op == schema.List {
				x.suspendAsOneOfMany(cupWinner, made.Suspension+"-second-goal", "")
			}
			return held
		})
		if swept := reopen(t, c, cup, made); len(swept.Left) != 1 || len(swept.Left[0].Suspensions) != 1 {
			t.Errorf("it left %v", swept.Left)
		}
		wantOpen(t, c, cupGoals)
	})
}

func TestAReopenByPrefixEndsOnlyItsOwnSuspension(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		first, second := sweep(t, c, cup, client.Suspended), sweep(t, c, cup, client.Suspended)
		if first.Again || !second.Again {
			t.Errorf("Again is %t, and then %t", first.Again, second.Again)
		}
		reopen(t, c, cup, second)
		reopen(t, c, cup, second)
		wantOpen(t, c)

		x.suspendAsOneOfMany(cupWinner, "another-clients", "risk")
		wider := sweep(t, c, "north.", client.Suspended)
		if swept := reopen(t, c, cup, first); len(swept.Changed) != 2 || swept.Changed[0].EndsStop != first.Changed[0].Version {
			t.Errorf("under a wider suspension it changed %v", swept.Changed)
		}
		wantOpen(t, c)
		reopenAll(t, c, suspendAll(t, c))
		reopen(t, c, "north.", wider)
		wantOpen(t, c, cupGoals)
		reopen(t, c, cup, client.Swept{Suspension: "another-clients"})
		wantOpen(t, c, cupGoals, cupWinner)
	})
}

func TestAStoppedShardHoldsUpNoOtherShardsSuspensionByPrefix(t *testing.T) {
	withMarkets(t, 20, func(t *testing.T, x *exchange, c *client.Client) {
		stopped := topology.Shard(topology.North, 1)
		stop := func() { x.refuse(func(id topology.ShardID, _ *schema.Request) bool { return id == stopped }) }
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
		x.refuse(func(_ topology.ShardID, r *schema.Request) bool { return r.Market == cupWinner })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		swept, err := c.SetStatusByPrefix(ctx, cup, client.Closed)
		if _, inDoubt := errors.AsType[*client.InDoubtError](err); !inDoubt || len(swept.Changed) != 1 {
			t.Errorf("it changed %v, with the error %v", swept.Changed, err)
		}
	})
}

func TestAMergedSuspensionIsEndedOnlyByItsVersion(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		var made []client.Swept
		for range schema.MaxStops + 1 {
			made = append(made, sweep(t, c, cupGoals, client.Suspended))
		}
		if swept, err := c.ReopenSuspension(t.Context(), cupGoals, made[0].Suspension); !blamesAMerge(err) || len(swept.Changed) > 0 {
			t.Errorf("the reopen of one that was merged changed %v, with the error %v", swept.Changed, err)
		}
		var left client.Swept
		for _, m := range made[2:] {
			left = reopen(t, c, cupGoals, m)
		}
		merged := left.Left[0].Suspensions[0]
		if _, err := c.ReopenSuspension(t.Context(), cupGoals, merged.RequestId); client.HasID(merged) || !errors.Is(err, client.ErrInvalid) {
			t.Errorf("the reopen of %s, which later ones may be merged under too, got %v", merged.RequestId, err)
		}
		wantOpen(t, c, cupWinner)
		x.reopenLate(cupGoals, merged.Version)
		wantOpen(t, c, cupGoals, cupWinner)
	})
}

func blamesAMerge(err error) bool {
	if doubt, ok := errors.AsType[*client.InDoubtError](err); ok {
		err = doubt.Cause
	}
	return errors.Is(err, client.ErrMerged)
}

func TestAReopenByPrefixEndsNoWiderSuspensionThatWasMergedWithItsOwn(t *testing.T) {
	withAMatch(t, func(t *testing.T, _ *exchange, c *client.Client) {
		sweep(t, c, "north.", client.Suspended)
		first := sweep(t, c, cup, client.Suspended)
		var later []client.Swept
		for range schema.MaxStops - 1 {
			later = append(later, sweep(t, c, cup, client.Suspended))
		}
		for _, made := range later {
			reopen(t, c, cup, made)
		}
		if _, err := c.ReopenSuspension(t.Context(), cup, first.Suspension); !blamesAMerge(err) {
			t.Errorf("got %v", err)
		}
		wantOpen(t, c)
	})
}

func TestAReopenByPrefixFailsIfItsSuspensionWasMergedOnOneMarket(t *testing.T) {
	for _, blanket := range []bool{true, false} {
		withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
			wide := sweep(t, c, cup, client.Suspended)
			if !blanket {
				x.change(cupGoals, schema.Suspended, 0)
			}
			var last client.Swept
			for range schema.MaxStops {
				last = sweep(t, c, cupGoals, client.Suspended)
			}
			_, err := c.ReopenSuspension(t.Context(), cupGoals, last.Suspension)
			must(t, err)
			if _, err := c.ReopenSuspension(t.Context(), cup, wide.Suspension); !blamesAMerge(err) {
				t.Errorf("beside blanket ones only (%t): got %v", blanket, err)
			}
			wantOpen(t, c, cupWinner)
		})
	}
}

func TestAReopenByPrefixSucceedsBesideTradersSuspensionsThatWereMerged(t *testing.T) {
	withAMatch(t, func(t *testing.T, x *exchange, c *client.Client) {
		for range schema.MaxStops + 1 {
			x.change(cupWinner, schema.Suspended, 0)
		}
		reopen(t, c, cup, sweep(t, c, cup, client.Suspended))
		wantOpen(t, c, cupGoals)
	})
}
