package line

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

const usualPath = 40 * ms

// wantAll fails unless every write was decided within a time.
func wantAll(t *testing.T, c *client, within time.Duration) {
	t.Helper()
	t.Log(c)
	if c.decided != c.offered || c.longest > within {
		t.Errorf("want all within %v", within)
	}
}

// wantNearlyAll fails unless 99% were decided in time.
func wantNearlyAll(t *testing.T, c *client) {
	t.Helper()
	t.Log(c)
	if !c.nearlyAllInTime() {
		t.Error("want 99% in time")
	}
}

func (c *client) nearlyAllInTime() bool { return c.timely >= c.offered*99/100 }

// each runs the cases side by side.
func each[C any](t *testing.T, cases []C, test func(*testing.T, C)) {
	for _, c := range cases {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			test(t, c)
		})
	}
}

func TestABurstThatTheClusterCanCarryHardlyWaits(t *testing.T) {
	type burst struct {
		from int
		hot  bool
	}
	each(t, []burst{{0, false}, {0, true}, {1000, true}, {50_000, false}, {50_000, true}, {100_000, false}, {100_000, true}}, func(t *testing.T, b burst) {
		m := newModel(270_000, usualPath)
		before, c := bets(b.from), bets(250_000)
		before.hot, c.hot = b.hot, b.hot
		m.run(time.Second, before)
		m.run(time.Second, c)
		m.drain()
		if b.from < 50_000 {
			wantAll(t, c, 2*usualPath)
		} else {
			wantAll(t, c, usualPath+ms)
		}
	})
}

func TestAFifthOverCapacityForFiveSecondsWaitsItsTurn(t *testing.T) {
	each(t, []int{10_000, 100_000}, func(t *testing.T, capacity int) {
		for _, c := range []*client{bets(capacity * 6 / 5), bets(capacity * 6 / 5).onOneMarket()} {
			m := newModel(capacity, usualPath)
			m.run(5*time.Second, c)
			m.drain()
			wantAll(t, c, 1500*ms)
		}
	})
}

func TestTwoEntrancesWaitAlikeThoughOnesWritesTakeLonger(t *testing.T) {
	const offered = 240_000
	each(t, []int{25, 50, 75}, func(t *testing.T, percentFar int) {
		m := newModel(offered*5/6, usualPath)
		near, far := bets(offered*(100-percentFar)/100).onOneMarket(), bets(offered*percentFar/100).with(func(c *client) { c.far = true })
		m.run(5*time.Second, near, far)
		m.drain()
		wantAll(t, near, 1500*ms)
		wantAll(t, far, 1500*ms)
	})
}

func TestASurgeIsDecidedAtCapacityAndLeavesNoTrace(t *testing.T) {
	const capacity, length = 30_000, 6 * time.Second
	each(t, []int{3, 10}, func(t *testing.T, times int) {
		m := newModel(capacity, usualPath)
		m.run(time.Second, bets(capacity/2))
		surge := m.run(length/2, bets(capacity*times))
		m.longestBeyond, m.longestLine = 0, 0
		m.run(length/2, surge)
		if t.Log(surge, m.longestBeyond, m.longestLine); surge.decided < capacity*int(length/time.Second)*95/100 {
			t.Error("want 95% of capacity decided")
		}
		if m.longestBeyond > inTime*3/4 || surge.longest > Patience+time.Second {
			t.Error("want short queues beyond the line")
		}
		late := m.run(time.Second, bets(capacity*times))
		if took := m.drain(); took > Longest*3/2 || late.expired > late.refused/100 || late.refused == 0 {
			t.Errorf("the line took %v to drain; of the last second: %v", took, late)
		}
		after := m.run(time.Second, bets(capacity*9/10))
		m.drain()
		wantAll(t, after, 2*usualPath)
	})
}

func TestAFloodLeavesTheOthersInTime(t *testing.T) {
	const capacity = 30_000
	resolves := func(c *client) { c.op, c.priority = schema.Resolve, call.Urgent }
	deposits := func(c *client) { c.op = schema.Deposit }
	for name, c := range map[string]struct{ flood, others *client }{
		"on one market":                  {bets(0).onOneMarket(), bets(capacity / 4)},
		"by one token":                   {bets(0).byAnother(), bets(capacity / 4).onOneMarket()},
		"by one token, beside a big one": {bets(0).byAnother(), bets(capacity / 2)},
		"of resolves":                    {bets(0).with(resolves), bets(capacity / 4)},
		"of deposits":                    {bets(0).with(deposits), bets(capacity / 4)},
		"of bets, beside resolves":       {bets(0), bets(capacity / 10).with(resolves)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, usual := newModel(capacity, usualPath), *c.others
			m.run(time.Second, &usual)
			c.flood.rate = 10 * capacity
			m.run(time.Second, c.flood, &usual) // At first they wait in the flood's queue, until its spare places are gone.
			m.run(3*time.Second, c.flood, c.others)
			m.drain()
			if wantNearlyAll(t, c.others); c.flood.refused == 0 || usual.refused+usual.expired > 0 {
				t.Errorf("the flood: %v; the others as it began: %v", c.flood, &usual)
			}
		})
	}
}

func TestASuspensionPassesItsTokensOwnFloods(t *testing.T) {
	stops := func(c *client) { c.op, c.priority = schema.SetStatus, call.Stop }
	m := newModel(10_000, usualPath)
	lone := bets(50).with(stops).with(func(c *client) { c.alone = true })
	m.run(4*time.Second, lone, bets(100_000), bets(100_000).with(stops))
	m.drain()
	wantAll(t, lone, usualPath+ms)
}

func TestAHiccupOrAFailoverCostsNoMoreThanItsLength(t *testing.T) {
	const stall = 400 * ms
	each(t, []bool{false, true}, func(t *testing.T, hot bool) {
		m, c := newModel(2_000_000, usualPath), bets(60_000)
		c.hot = hot
		m.run(time.Second, c)
		m.stop(0, 1, 2, 3)
		m.run(stall, c, bets(10_000).with(func(c *client) { c.retry = true }))
		m.stop()
		m.run(500*ms, c)
		m.drain()
		wantAll(t, c, stall+usualPath+5*ms)
	})
}

// Nobody tells the line of this stall.
func TestAHiccupOfEveryShardCostsNoMoreThanItsLength(t *testing.T) {
	type hiccup struct {
		rate  int
		stall time.Duration
	}
	each(t, []hiccup{{40_000, 250 * ms}, {150_000, 200 * ms}}, func(t *testing.T, h hiccup) {
		m := newModel(400_000, usualPath)
		c := m.run(time.Second, bets(h.rate))
		m.capacity = 0
		m.run(h.stall, c)
		m.capacity = 400_000
		m.run(500*ms, c)
		m.drain()
		wantAll(t, c, h.stall+usualPath+5*ms)
	})
}

func TestALongFailoverWithLessCapacityToSpareCostsNoMoreThanItsLength(t *testing.T) {
	t.Parallel()
	m := newModel(200_000, usualPath)
	c := m.run(time.Second, bets(60_000))
	m.stop(0, 1, 2, 3)
	m.run(time.Second, c)
	m.stop()
	m.run(time.Second, c)
	m.drain()
	wantAll(t, c, time.Second+usualPath+5*ms)
}

func TestSuspensionsForAStoppedShardHoldUpNoneOfTheirTokensOthers(t *testing.T) {
	t.Parallel()
	stops := func(c *client) { c.op, c.priority = schema.SetStatus, call.Stop }
	m := newModel(100_000, usualPath)
	m.stop(0)
	others := bets(5000).with(stops).with(func(c *client) { c.far = true })
	m.run(5*time.Second, bets(50_000).onOneMarket().with(stops), others)
	m.drain()
	wantAll(t, others, usualPath+farther+ms)
}

func TestAShardThatStaysStoppedHoldsUpNoOther(t *testing.T) {
	m := newModel(100_000, usualPath)
	m.stop(0)
	stuck, rest := bets(50_000).onOneMarket(), bets(20_000).byAnother()
	m.run(5*time.Second, stuck, rest)
	if took := m.drain(); took > Patience+holdFor+10*ms || stuck.refused+stuck.expired != stuck.offered {
		t.Errorf("after %v more: %v", took, stuck)
	}
	if t.Log(rest); rest.longest > usualPath+ms || rest.decided < rest.offered*86/100 {
		t.Error("want all in time that are for other shards")
	}
	if why := m.gates[0][call.Ordinary].refusal(pushback); why.Code != call.Unavailable || len(m.Statement(0).Silent) != 1 {
		t.Errorf("a refusal would say %+v", why)
	}
	m.stop()
	after := m.run(time.Second, bets(50_000).onOneMarket())
	m.drain()
	wantAll(t, after, inTime)
}

func TestALongPathIsNotTakenForAQueue(t *testing.T) {
	type slow struct{ path, bunch time.Duration }
	each(t, []slow{{300 * ms, 0}, {1700 * ms, 0}, {400 * ms, 150 * ms}, {1900 * ms, 900 * ms}}, func(t *testing.T, s slow) {
		m := newModel(100_000, usualPath)
		m.run(time.Second, bets(5000))
		m.path, m.bunch = s.path, s.bunch
		m.tell(s.path)
		c := m.run(15*time.Second, bets(5000))
		m.drain()
		wantAll(t, c, s.path+s.bunch+ms)
	})
}

func TestASmallLoadIsCarriedOverADelayThatNothingMeasures(t *testing.T) {
	m := newModel(100_000, usualPath)
	m.path = 800 * ms
	c := m.run(10*time.Second, bets(2000))
	m.drain()
	wantAll(t, c, m.path+ms)
}

func TestAStarvedNodeIsGivenNoMoreThanItAnswers(t *testing.T) {
	m := newModel(0, usualPath)
	for round := range 40 {
		if round == 20 {
			m.longestBeyond = 0
		}
		m.capacity = 8000 * (round % 2)
		m.run(400*ms, bets(40_000))
	}
	if m.longestBeyond > time.Second {
		t.Errorf("a write waited %v beyond the line", m.longestBeyond)
	}
}

func TestRetriesThatWaitForAColdDiskKeepOutNoNewBet(t *testing.T) {
	each(t, []uint16{0, 1}, func(t *testing.T, token uint16) {
		m := newModel(50_000, usualPath)
		cold := bets(10_000 + 90_000*int(token)).with(func(c *client) { c.token, c.cold = token, true })
		c := m.run(5*time.Second, bets(15_000), cold)
		m.drain()
		wantNearlyAll(t, c)
	})
}

func TestAStormOfRetriesDoesNotHideAnOverload(t *testing.T) {
	m := newModel(20_000, usualPath)
	clients := []*client{bets(60_000), bets(100_000).with(func(c *client) { c.retry = true })}
	m.run(2*time.Second, clients...)
	m.longestBeyond = 0
	if m.run(2*time.Second, clients...); m.longestBeyond > inTime*3/4 {
		t.Errorf("a write waited %v beyond the line", m.longestBeyond)
	}
}

func TestAQueueKeepsItsOrder(t *testing.T) {
	l, label := New(1), call.Label{Class: call.Class{Priority: call.Ordinary}}
	const writes = 3 * unproven
	for i := range writes {
		sent := call.Call{Ticket: call.Ticket{Tag: uint64(i)}}
		sent.Request.Op, sent.Request.Market = []schema.Op{schema.Place, schema.Cancel}[i%2], modelMarkets[i%len(modelMarkets)]
		if why := l.Join(&sent, label, false); why != nil {
			t.Fatal(why)
		}
	}
	next := 0
	for now := time.Duration(0); next < writes; now += ms {
		var replies []call.Reply
		for _, slab := range l.Advance(now, nil, nil) {
			for ref := range slab.All() {
				var c call.Call
				if ref.Read(&c); c.Tag != uint64(next) || c.Request.Market != modelMarkets[next%len(modelMarkets)] {
					t.Fatalf("write %d, for %s, left in the place of %d", c.Tag, c.Request.Market, next)
				}
				next++
				replies = append(replies, call.Reply{Ticket: c.Ticket, Answer: call.Answer{Code: call.Unavailable}})
			}
		}
		l.Answered(now, replies)
	}
}

func TestAnIdleLineKeepsNothing(t *testing.T) {
	m := newModel(10_000, usualPath)
	m.run(time.Second, bets(100_000), bets(1000).byAnother().onOneMarket())
	m.drain()
	if m.run(2*keepIdleFor, bets(0)); len(m.open)+len(m.unanswered) > 0 || len(m.unused) != len(m.batches) {
		t.Errorf("it has %d gates open, counts for %d tokens, and %d passes out", len(m.open), len(m.unanswered), len(m.batches)-len(m.unused))
	}
}

func TestWritesThatAreSetAsideUseNoPlaceAndNoCredit(t *testing.T) {
	m := newModel(50_000, usualPath)
	stored := bets(30_000).with(func(c *client) { c.cold, c.aside = true, true })
	c := m.run(5*time.Second, bets(100), stored)
	if free := m.Statement(0).Grant(1, stored.open()) - stored.open(); free < unproven {
		t.Errorf("beside %d of them, a stream has %d credits free", stored.open(), free)
	}
	m.drain()
	wantAll(t, c, usualPath+ms)
}

func TestAWriteThatItsProxyWouldGiveUpOnIsRefusedAtOnce(t *testing.T) {
	each(t, []int{5000, 50_000}, func(t *testing.T, capacity int) {
		m := newModel(capacity, usualPath)
		behindAProxy := func(c *client) { c.patience = time.Second }
		calm := m.run(time.Second, bets(capacity/2).with(behindAProxy))
		m.run(3*time.Second, bets(3*capacity).with(behindAProxy)) // A surge begins with a long queue.
		surge := m.run(3*time.Second, bets(3*capacity).with(behindAProxy))
		m.drain()
		wantAll(t, calm, usualPath+ms)
		if t.Log(surge); surge.longest > time.Second || surge.decided < 3*capacity*9/10 {
			t.Error("want 90% of capacity decided, and all of those within 1s")
		}
	})
}

func TestStreamsShareTheirTokensAllowance(t *testing.T) {
	for name, c := range map[string]struct{ streams, ofToken, ofStream, want int }{
		"alone":                         {1, 0, 0, 1000},
		"among idle ones":               {100, 0, 0, 100},
		"bursting among idle ones":      {100, 100, 100, 190},
		"the only busy one":             {100, 1000, 1000, 1000},
		"a newcomer beside a large one": {2, 1000, 0, 500},
		"that large one, afterwards":    {4, 1500, 1000, 750},
		"one of too many":               {5000, 1000, 0, 1},
	} {
		if got := (Statement{Allowance: 1000, Unanswered: c.ofToken}).Grant(c.streams, c.ofStream); got != c.want {
			t.Errorf("%s: it is granted %d, want %d", name, got, c.want)
		}
	}
}

// The line cannot yet tell a flood from a burst, so this takes the owner's turns.
func TestTheStartOfASurgeMakesNoOtherMarketLate(t *testing.T) {
	wantNearlyAll(t, othersAsASurgeStarts(true))
}

func TestTheStartOfASurgeMakesNoOtherMarketLateAtADisk(t *testing.T) {
	known := knownissue.Open(t, "a-surge-begins-with-a-long-queue")
	if c := othersAsASurgeStarts(false); !c.nearlyAllInTime() {
		known.Miss(c.decided == c.offered && c.longest < 700*ms, "%v", c)
	}
}

func othersAsASurgeStarts(atOwner bool) *client {
	const capacity = 20_000
	m := newModel(capacity, usualPath)
	m.atOwner = atOwner
	m.run(time.Second, bets(capacity/4), bets(capacity/4).onOneMarket())
	others := m.run(time.Second, bets(capacity/4), bets(10*capacity).onOneMarket())
	m.drain()
	return others
}

// The surge leaves 80% of the capacity, so an equal share is 40%.
func TestACostlySurgeLeavesALargeTokensWritesInTime(t *testing.T) {
	const capacity = 100_000
	sending := func(percent int) *client {
		m := newModel(capacity, usualPath)
		m.run(time.Second, bets(capacity*percent/100))
		m.capacity = capacity * 4 / 5
		others := m.run(5*time.Second, bets(capacity*percent/100), bets(3*capacity).byAnother())
		m.drain()
		return others
	}
	wantNearlyAll(t, sending(40))
	wantAll(t, sending(50), 1500*ms) // A quarter over its share, it waits as if that were the capacity.
}

// keepingToCredits has a client be one stream that holds back what it has no credit for, and never sends that.
func keepingToCredits(c *client) { c.credits = true }

func TestAStreamThatKeepsToItsCreditsUsesTheLineAndIsSeldomRefused(t *testing.T) {
	const capacity = 50_000
	m := newModel(capacity, usualPath)
	m.run(time.Second, bets(capacity/2))
	mild := m.run(5*time.Second, bets(capacity*6/5).with(keepingToCredits))
	if open := mild.open(); m.Statement(0).Grant(1, open) >= 2*open {
		t.Errorf("with %d in the line, it may still hedge", open)
	}
	m.drain()
	wantAll(t, mild, 1500*ms)

	for _, surge := range []*client{bets(10 * capacity), bets(10 * capacity).onOneMarket()} {
		m.run(3*time.Second, surge.with(keepingToCredits), bets(capacity/4).byAnother())
		if m.drain(); surge.refused+surge.expired > surge.decided/100 || surge.heldBack == 0 {
			t.Error(surge)
		}
	}
}

func TestAStreamIsGrantedNoMoreThanItsFloodedMarketHasRoomFor(t *testing.T) {
	m := newModel(2000, usualPath)
	surge := m.run(8*time.Second, bets(20_000).onOneMarket().with(keepingToCredits))
	before := surge.refused + surge.expired
	m.run(2*time.Second, surge)
	if other := m.Statement(1).Allowance; surge.refused+surge.expired > before || surge.decided < 19_000 || other < 2*unproven {
		t.Errorf("%v; another token is allowed %d", surge, other)
	}
}

func TestALineThatClosesSoonAnswersAllThatWaits(t *testing.T) {
	m := newModel(1000, usualPath)
	c := m.run(time.Second, bets(30_000).onOneMarket())
	m.Close()
	if m.run(ClosingPatience+ms, bets(0)); m.Usage().Waiting > 0 || c.expired == 0 {
		t.Errorf("%d still wait: %v", m.Usage().Waiting, c)
	}
	m.drain()
	last := m.run(time.Second, bets(500))
	m.drain()
	wantAll(t, last, usualPath)
}

func TestWritesLeaveAsDelayedOnlyAfterAWaitInTheLineOrBeyondIt(t *testing.T) {
	type wait struct {
		inLine     int
		answeredAt time.Duration
		delayed    bool
	}
	const late = usualPath + mostQueueing
	each(t, []wait{{100, usualPath, false}, {100, usualPath + ms, true}, {0, late, false}, {0, late + ms, true}}, func(t *testing.T, w wait) {
		l := New(1)
		l.SetWays(func(int) Way { return Way{Owner: 1, Path: usualPath} })
		join := func(bets int) {
			for range bets {
				l.Join(&call.Call{Request: schema.Request{Op: schema.Place}}, call.Label{Class: call.Class{Priority: call.Ordinary}}, false)
			}
		}
		join(unproven + w.inLine)
		var replies []call.Reply
		for _, slab := range l.Advance(0, nil, nil) {
			if slab.Delayed {
				t.Fatal("a write that did not wait is delayed")
			}
			for ref := range slab.All() {
				replies = append(replies, call.Reply{Ticket: ref.Ticket()})
			}
		}
		l.Answered(w.answeredAt, replies)
		join(1)
		if later := l.Advance(w.answeredAt, nil, nil); later[0].Delayed != w.delayed {
			t.Errorf("the next slab has %+v", later[0].Label)
		}
	})
}

// The path allows for a region that is being rebuilt to lag, but that region acknowledges entries at once.
func TestAWindowRegrowsAfterAnOverloadThoughItsWritesTakeAThirdOfThePath(t *testing.T) {
	const capacity = 150_000
	m, c := newModel(capacity/30, usualPath), bets(2*capacity).onOneMarket()
	m.SetWays(func(int) Way { return Way{Owner: 1, Path: 3 * usualPath, Least: usualPath} })
	m.run(5*time.Second, c)
	m.capacity = capacity
	before := m.run(time.Second, c).decided
	if decided := m.run(time.Second, c).decided - before; decided < capacity*95/100 {
		t.Errorf("%d were decided in a second, want about %d", decided, capacity)
	}
}
