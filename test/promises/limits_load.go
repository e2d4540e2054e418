package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// startLimits adds to the load of funded accounts what the plan's limits and funded-only ask for.
func (f *fundsLoad) startLimits(crowd int) (stops []func()) {
	if f.FundedOnly { // Plain bets are on their way to every shard when the first deposit comes.
		stops = append(stops, repeatedly(8, time.Millisecond, func() { f.settle(f.back(anyOf(f.markets), "plain", 1), place) }))
		time.Sleep(500 * time.Millisecond)
		f.settle(f.move(deposit, sharedAccount(), coin), place)
		inParallel(len(f.markets), f.markets, func(market string) { f.settle(f.back(market, "plain", 1), place) })
	}
	if f.Limits {
		stops = append(stops, repeatedly(crowd, time.Millisecond, f.limited), repeatedly(crowd/2, time.Millisecond, f.wrongWinner), repeatedly(crowd/4, time.Millisecond, f.excludedUntil))
	}
	return stops
}

func (f *fundsLoad) setLimit(account string, kind pb.LimitKind, period pb.LimitPeriod, amount *int64) Ask {
	ask := f.move(limitChange, account, 0)
	ask.Limit = &pb.LimitChange{Kind: kind, Period: period, Amount: amount}
	return ask
}

func (f *fundsLoad) reverse(payout Ask) Ask {
	return Ask{Record: &pb.Record{Kind: kindReversal, Market: payout.Market, Account: payout.Account, RequestId: f.newID(), PayoutRequestId: payout.RequestId}}
}

// limited has more money than its limits let it use. Bets race for the last of the room, with all that gives room back and all that changes the limits.
func (f *fundsLoad) limited() {
	account := f.newAccount("limited")
	f.settle(f.move(deposit, account, 40*coin), place)
	var set []*pb.LimitChange
	limit := func() {
		ask := f.setLimit(account, pb.LimitKind(1+rand.IntN(3)), anyOf([]pb.LimitPeriod{byDay, byDay, byWeek, byMonth}), new(coin+coins()))
		if f.settle(ask, place).accepted() {
			set = append(set, ask.Limit)
		}
	}
	together(func() { limit(); limit() }, func() { f.race(f.stake(account, coins()), f.stake(account, coin)) })
	for round := int64(1); round <= 10 && len(set) > 0 && !f.gone.Load(); round++ {
		bet, l := f.stake(account, coins()), anyOf(set)
		paid := f.payout(bet.Market, account, coins())
		choices := []Ask{f.stake(account, coin), f.stake(account, coin), f.stake(account, coins()), f.move(deposit, account, coins()), f.move(deposit, account, coin),
			f.release(bet, 0), paid, f.reverse(paid), f.setLimit(account, l.Kind, l.Period, anyOf([]*int64{new(round * coins()), new(2 * round * coins()), new(int64(0)), nil}))}
		rand.Shuffle(len(choices), func(i, j int) { choices[i], choices[j] = choices[j], choices[i] })
		together(func() { f.race(append(choices[:2+rand.IntN(4)], bet)...) }, func() { f.readAccount(account, pb.Consistency(1+rand.IntN(2))) })
		if chance(20) {
			time.Sleep(rand.N(coolingOff))
		}
	}
}

// wrongWinner is paid, and spends that while the payout is reversed, twice. It then pays off some or all of any debt.
func (f *fundsLoad) wrongWinner() {
	account, loser := f.newAccount("winner"), f.newAccount("loser")
	bet := f.back(f.anyMarket(), loser, 3*coin)
	together(func() { f.settle(f.move(deposit, account, coin), place) }, func() {
		f.settle(f.move(deposit, loser, 3*coin), place)
		f.settle(bet, place)
	})
	paid := f.payout(bet.Market, account, coins())
	if chance(70) {
		f.settle(paid, place)
	}
	spending := anyOf([]Ask{f.move(withdrawal, account, coin+paid.Amount), f.stake(account, coin+paid.Amount)})
	together(func() { f.race(paid, spending) }, func() {
		time.Sleep(rand.N(100 * time.Millisecond))
		together(func() { f.race(f.reverse(paid)) }, func() {
			f.settle(f.reverse(paid), place)
			f.readAccount(account, pb.Consistency_CONSISTENCY_OWNER)
		})
	})
	switch rand.IntN(4) {
	case 0:
		f.settle(f.setStatus(account, excluded, 0), place)
	case 1:
		f.settle(f.setLimit(account, depositLimit, byDay, new(int64(0))), place)
	}
	f.race(f.move(deposit, account, coins()), f.stake(account, coin), f.move(withdrawal, account, coin))
	if r := f.readAccount(account, pb.Consistency_CONSISTENCY_OWNER); r.GetDebt() > 0 && chance(95) {
		f.settle(f.move(deposit, account, r.Debt), place)
	}
}

// excludedUntil excludes itself for a second or two, among other stops, and then tries every way to be let back in.
func (f *fundsLoad) excludedUntil() {
	account := f.newAccount("excluded")
	f.settle(f.move(deposit, account, 20*coin), place)
	until := time.Now().Add(f.ahead() + 500*time.Millisecond + rand.N(2*time.Second)).Truncate(time.Microsecond)
	timed := f.setStatus(account, excluded, 0)
	timed.Until = timestamppb.New(until)
	stops := []Ask{timed}
	for range anyOf([]int{0, 0, 1, 2}) {
		stops = append(stops, f.setStatus(account, anyOf([]pb.AccountStatus{excluded, frozen}), 0))
	}
	f.race(stops...)
	for tries := 0; tries < 30 && !f.gone.Load(); tries++ {
		r := f.readAccount(account, pb.Consistency_CONSISTENCY_OWNER)
		if r.GetStatus() == accountOpen {
			return
		}
		versions := []uint64{max(r.GetVersion(), 1)}
		for _, stop := range r.GetRestrictions() {
			versions = append(versions, max(stop.Version, 1))
		}
		f.race(f.setStatus(account, accountOpen, anyOf(versions)), f.stake(account, coin))
	}
}

// ahead is how far the nodes' clocks have been set ahead of the clients'.
func (f *fundsLoad) ahead() time.Duration { return time.Duration(f.clocksAhead.Load()) }

// burstSoon sends the plan's burst within two seconds, and returns a way to wait for its end. Each account may stake only half of what it sends.
// Half of the bets are on one market. Of those that get no final answer at first, half are forgotten.
func (f *fundsLoad) burstSoon() (wait func()) {
	const betsEach = 20
	accounts := make([]string, f.Burst/betsEach)
	for i := range accounts {
		accounts[i] = f.newAccount("crowd")
	}
	inParallel(256, accounts, func(account string) {
		f.settle(f.move(deposit, account, anyOf([]int64{betsEach / 2, betsEach})*coin), place)
		if f.Limits && chance(50) {
			f.settle(f.setLimit(account, stakeLimit, byDay, new(int64(betsEach/2*coin))), place)
		}
	})
	var wg sync.WaitGroup
	begins := time.Now().Add(rand.N(2 * time.Second))
	for _, account := range slices.Repeat(accounts, betsEach) {
		wg.Go(func() {
			time.Sleep(time.Until(begins))
			ask := f.stake(account, coin)
			if chance(50) {
				ask.Market = f.markets[0]
			}
			if t := f.attemptBy(ask, place, 99); undecided(t.Code) && chance(50) {
				time.Sleep(rand.N(3 * time.Second))
				f.settle(ask, place)
			}
		})
	}
	return wg.Wait
}

// moveAShard gives a shard to a node of its home, perhaps while a region dies. Once the cluster is whole, that node must own it.
func (s *fundsStory) moveAShard() {
	s.whole()
	home, number := s.dice.IntN(2), s.dice.IntN(s.PerHome)
	node := fmt.Sprint(sites[home], "-", 1+s.dice.IntN(s.Setup.Nodes))
	command := fmt.Sprintf("shard move %s/%d --to %s", sites[home], number, node)
	region, delay := anyOf([]string{"", "north", "south"}), s.upTo(time.Second)
	together(func() { s.try(command) }, func() {
		if region != "" {
			time.Sleep(delay)
			s.faults("kill "+region, "start "+region)
		}
	})
	s.whole()
	out, ok := s.try(command)
	s.expect("change-completes", ok, "%s: %s", command, lastLines(out, 2))
	var owner string
	moved := within(mendLimit, func() bool {
		if shards := s.report().Shards; len(shards) > 0 {
			owner = shards[home*s.PerHome+number].Owner
		}
		return owner == node
	})
	s.expect("a-shard-goes-where-it-is-put", moved, "after %s, its owner is %q", command, owner)
	s.verdict.Met = append(s.verdict.Met, "shard-move")
}

// fundsAtMidnight sets every clock to a few seconds before the end of a day, again and again, and harms a region just as the day ends.
// The ends of weeks and of months are among them. A region that hibernates wakes with its clocks where they stopped.
func fundsAtMidnight(c *Case) {
	s := newFundsStory(c)
	books := s.load.books
	books.Timed = false
	edit := func(target string, edit func(wall, monotonic *dial)) {
		for _, n := range c.named(target) {
			within(10*time.Second, func() bool { return c.setClocks(c.nodes[n].Name, edit) == nil }) // It may only just have started.
		}
	}
	inStep := func(wall, _ *dial) { wall.Base = wall.Since + int64(s.load.ahead()) }
	stop := s.load.start()
	s.forItsSeconds(func() {
		s.whole()
		const notice = 7 * time.Second
		midnight := endOf(draw(c, byDay, byWeek, byMonth), time.Now().Add(s.load.ahead()+time.Minute))
		s.load.clocksAhead.Store(int64(time.Until(midnight) - notice))
		books.Midnights = append(books.Midnights, Midnight{midnight, s.load.now() + ticks(notice)})
		c.say("STEP every clock says %v", time.Now().Add(s.load.ahead()).UTC())
		edit("all", inStep)
		time.Sleep(time.Until(midnight.Add(-s.load.ahead())) - c.upTo(draw(c, 2*time.Second, 6*time.Second)))

		region, harm := draw(c, "north", "south"), draw(c, "kill", "pause", "cut", "hibernate", "hibernate")
		c.faults(strings.Replace(harm, "hibernate", "pause", 1) + " " + region)
		if harm == "hibernate" {
			edit(region, func(wall, monotonic *dial) { wall.Rate, monotonic.Rate = 0, 0 })
		}
		time.Sleep(time.Until(midnight.Add(-s.load.ahead())) + c.upTo(2*time.Second))
		if harm == "hibernate" {
			edit(region, func(wall, monotonic *dial) { wall.Rate, monotonic.Rate = trueRate, trueRate })
		}
		c.faults("heal", "resume "+region, "start "+region)
		time.Sleep(c.upTo(2 * time.Second))
		edit(region, inStep)
		time.Sleep(2 * time.Second)
	})
	stop()
	s.judge()
}
