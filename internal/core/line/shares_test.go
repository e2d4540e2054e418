package line

import (
	"testing"
	"time"
)

// keepingOpen has a client be a bulk job, which sends a write whenever it has fewer than so many unanswered.
func keepingOpen(writes int) func(*client) { return func(c *client) { c.mostOpen = writes } }

// rivals are a shop that sends at some percent of the capacity, and a bulk job that keeps so much work open.
type rivals struct {
	percent int
	open    time.Duration
	hot     bool // Both are on one market.
	inOrder bool // See model.
}

const rivalsCapacity = 30_000

func (r rivals) begin() (m *model, shop, bulk *client) {
	m = newModel(rivalsCapacity, usualPath)
	shop, bulk = bets(rivalsCapacity*r.percent/100), bets(3*rivalsCapacity).byAnother().with(keepingOpen(int(rivalsCapacity*r.open/time.Second)))
	m.inOrder, shop.hot, bulk.hot = r.inOrder, r.hot, r.hot
	return m, shop, bulk
}

func everyRivalry(percents ...int) (all []rivals) {
	for _, percent := range percents {
		for _, open := range []time.Duration{200 * ms, 500 * ms, time.Minute} {
			all = append(all, rivals{percent, open, true, false}, rivals{percent, open, false, false}, rivals{percent, open, true, true})
		}
	}
	return all
}

func TestATokenUnderItsShareIsInTimeWhateverItDidBefore(t *testing.T) {
	each(t, everyRivalry(10, 33), func(t *testing.T, r rivals) {
		m, shop, bulk := r.begin()
		later := *shop
		m.run(2*time.Second, shop, bulk)
		shop.rate += 2 * rivalsCapacity
		m.run(time.Second, shop, bulk)
		shop.rate = later.rate
		// The burst leaves up to Patience of its share in the line, which goes as fast as that share exceeds its rate.
		m.run(time.Second+Patience*50/time.Duration(50-r.percent), shop, bulk)
		m.run(2*time.Second, &later, bulk)
		if m.drain(); r.inOrder { // It then waits behind all that the bulk job has open.
			wantAll(t, &later, 500*ms)
		} else {
			wantNearlyAll(t, &later)
		}
	})
}

func TestATokenThatAsksForMoreGetsItsShareBesideABulkJob(t *testing.T) {
	const seconds = 3
	each(t, everyRivalry(80, 300), func(t *testing.T, r rivals) {
		m, shop, bulk := r.begin()
		before := m.run(4*time.Second, shop, bulk).decided
		if got := (m.run(seconds*time.Second, shop, bulk).decided - before) / seconds; got < rivalsCapacity*47/100 {
			t.Errorf("it had %d a second decided", got)
		}
	})
}

// At a bottleneck that takes all in order, the flood has eight windows to the other token's one.
func TestAHotMarketIsInTimeBesideAStreamThatFloodsEveryShard(t *testing.T) {
	each(t, []bool{false, true}, func(t *testing.T, inOrder bool) {
		const capacity = 60_000
		m, hot := newModel(capacity, usualPath), bets(capacity/4).onOneMarket()
		flood, later := bets(3*capacity).byAnother().with(keepingToCredits), *hot
		m.inOrder = inOrder
		m.run(time.Second, hot)
		m.run(2*time.Second, hot, flood)
		m.run(3*time.Second, &later, flood)
		m.drain()
		wantNearlyAll(t, &later)
	})
}
