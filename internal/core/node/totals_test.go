package node

import (
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

type fakeTotals struct{ young, old int }

func (f *fakeTotals) CachedTotals() (n, budget int) { return f.young + f.old, 100 }
func (f *fakeTotals) ShedTotals()                   { f.young, f.old = 0, f.young }

func TestTheLargestCacheOfTotalsGivesWay(t *testing.T) {
	hot, quiet := &fakeTotals{40, 50}, &fakeTotals{5, 5}
	replicas := []*fakeTotals{quiet, hot, {}}
	if shareTotals(replicas); *hot != (fakeTotals{40, 50}) {
		t.Errorf("within the budget, the hot shard is left with %+v", *hot)
	}
	quiet.young++
	if shareTotals(replicas); *hot != (fakeTotals{0, 40}) || *quiet != (fakeTotals{6, 5}) {
		t.Errorf("over the budget, the hot shard is left with %+v, and the quiet one with %+v", *hot, *quiet)
	}
}

func TestANodesShardsShareOneBudgetForTotals(t *testing.T) {
	c := newRigs(t)
	r := c[0]
	onEachMarket := func(req ledger.Request) {
		for i := range 12 {
			req.Market = fmt.Sprint("north.m", i)
			r.events.Calls = append(r.events.Calls, shard.Call{Request: req})
		}
		c.run(tickEvery)
	}
	onEachMarket(ledger.Request{Op: ledger.Create, Rules: ledger.Rules{Selections: 1, MaxLiability: 100}})
	for i := range 500 {
		key := ledger.Key{Account: fmt.Sprint(i), RequestID: "b"}
		onEachMarket(ledger.Request{Op: ledger.Place, Key: key, Bet: ledger.Bet{Selection: 1, Side: ledger.Back, Price: 200, Stake: 1}})
	}
	c.run(20 * tickEvery)
	cached := 0
	for _, replica := range r.replicas {
		n, _ := replica.CachedTotals()
		cached += n
	}
	if cached == 0 || cached > rigTotals {
		t.Errorf("%d totals are cached, with room for %d", cached, rigTotals)
	}
}
