package sim

import (
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// This file is for the seeds whose markets come and go. A market that is created first, and is called for
// at every node, stays whole in every replica's memory. These are bet on before they are created and after
// they close, their followers hear no call for them, and the cache is too small to keep them.

const (
	fixtureRequests    = 900
	requestsPerFixture = 40 // A new market comes into view after so many.
)

// followFixtures makes most of a workload's requests for a stream of markets.
func (w *workload) followFixtures() {
	w.gap = pick(w.dice, 5*ms, 10*ms, 20*ms)
	w.left = fixtureRequests
	w.burst = 1
	w.padding = ""
	w.client.seeksOwner = !w.oneIn(4)
}

// fixtureRequest is for one of the newest markets, or now and then for an old one, or one that is yet to come.
func (w *workload) fixtureRequest() {
	newest := (fixtureRequests - w.left) / requestsPerFixture
	number := max(0, newest-w.IntN(4))
	if w.oneIn(4) {
		number = w.IntN(newest + 6)
	}
	market := w.referees[0].marketNamed("f" + strconv.Itoa(number) + "-")
	if !slices.Contains(w.markets, market) {
		w.markets = append(w.markets, market)
	}
	switch roll := w.IntN(40); {
	case roll < 6 && number <= newest:
		// Every other market is capped, and its creations disagree on the cap.
		rules := schema.Rules{Selections: 3, MaxLiability: int64(number%2) * pick[int64](w.dice, 300, 301)}
		w.write(schema.Request{Op: schema.Create, Key: schema.Key{Market: market}, Rules: rules})
	case roll == 6:
		w.write(schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: market, RequestID: w.newID()}, Status: schema.Closed})
	default:
		w.write(w.newBet(market))
	}
}

// rotIndexWhileDown has a node boot with bad pages in its index, which no scrub has had the time to find.
func (s *storm) rotIndexWhileDown(n *machine) {
	for _, n := range s.around(n) {
		s.kill(n)
		for _, path := range n.disk.fs.Files(indexDir) {
			if s.oneIn(2) { // Pages of keys come first. Damage to a run's end would only have the boot drop it.
				n.rot(path, func(size int64) int64 { return s.Int64N(1 + size/3) }, false)
			}
		}
		s.until(s.upTo(500*time.Millisecond), n.start)
	}
}

// auditKeys asks every full replica of a cluster at rest for each market's newest bet. Any of them
// may be the next owner, and one that denies a key would then charge its retry.
func (c *cluster) auditKeys(markets []string) {
	for _, market := range markets {
		ref := c.refereeOf(market)
		story := ref.market(market)
		rec := story.records[story.newest]
		if rec == nil || rec.Kind() != schema.KindBet {
			continue
		}
		for _, id := range ref.rank[:2*c.copies] {
			c.client.undecided++
			c.client.call(c.node(id), schema.Request{Op: schema.Get, Key: rec.Key, Local: true}, func(a *call.Answer) {
				c.client.undecided--
				if a.Code == call.NotFound {
					c.fail("one record per key", "%v has applied the whole log, and finds nothing for %+v", id, *rec)
				}
			})
		}
	}
	c.requireRest()
}
