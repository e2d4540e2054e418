package main

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/types/known/timestamppb"
)

const (
	sharedAccounts = 12
	coin           = 100 // Amounts are a few of these, so that requests often want exactly what is there.
)

// fundsLoad keeps accounts and escrows nearly empty, so that nearly every request competes for the last of the money.
type fundsLoad struct {
	*fundsClient
	brief [4]atomic.Pointer[string] // markets that are soon closed or voided, and replaced

	clocksAhead atomic.Int64 // see ahead
}

func sharedAccount() string {
	n := rand.IntN(sharedAccounts)
	return fmt.Sprint(sites[n%2], ".shared-", n)
}

func (f *fundsLoad) newAccount(role string) string {
	return fmt.Sprint(sites[rand.IntN(2)], ".", role, "-", f.newID())
}

func coins() int64 { return coin * (1 + rand.Int64N(3)) }

func (f *fundsLoad) anyMarket() string {
	if chance(30) {
		return *f.brief[rand.IntN(len(f.brief))].Load()
	}
	return anyOf(f.markets)
}

func (f *fundsLoad) move(kind pb.EntryKind, account string, amount int64) Ask {
	return Ask{Record: &pb.Record{Kind: kindEntry, Account: account, RequestId: f.newID(), Amount: amount}, EntryKind: kind}
}

func (f *fundsLoad) setStatus(account string, status pb.AccountStatus, version uint64) Ask {
	ask := f.move(statusChange, account, 0)
	ask.AccountStatus, ask.AccountVersion = status, version
	return ask
}

func (f *fundsLoad) back(market, account string, amount int64) Ask {
	return Ask{Record: &pb.Record{Kind: kindBet, Market: market, Account: account, RequestId: f.newID(),
		Bet: &pb.Bet{Selection: 1, Side: pb.Side_SIDE_BACK, Price: 300, Stake: amount}}}
}

// stake draws a bet with that liability. One in six is for its market to reject, so that its debit must be refunded.
func (f *fundsLoad) stake(account string, amount int64) Ask {
	r := f.back(f.anyMarket(), account, amount).Record
	if amount%2 == 0 && chance(30) {
		r.Bet.Side, r.Bet.Stake = pb.Side_SIDE_LAY, amount/2
	}
	deadline := func(grace time.Duration) {
		r.NotAfter = timestamppb.New(time.Now().Add(grace).Truncate(time.Microsecond))
	}
	switch rand.IntN(18) {
	case 0:
		r.Bet.Selection = 9
	case 1:
		r.MarketVersion = 999
	case 2:
		deadline(-5 * time.Second)
	case 3, 4, 5:
		deadline(anyOf([]time.Duration{50 * time.Millisecond, time.Second, time.Minute}))
	case 6:
		r.Ref = "slip:" + r.RequestId
	}
	return Ask{Record: r}
}

func (f *fundsLoad) release(bet Ask, amount int64) Ask {
	return Ask{Record: &pb.Record{Kind: kindRelease, Market: bet.Market, Account: bet.Account, RequestId: f.newID(),
		BetRequestId: bet.RequestId, Cause: pb.ReleaseCause(1 + rand.IntN(3)), Amount: amount}}
}

func (f *fundsLoad) payout(market, account string, amount int64) Ask {
	return Ask{Record: &pb.Record{Kind: kindPayout, Market: market, Account: account, RequestId: f.newID(), Amount: amount}}
}

func (f *fundsLoad) closing(market string) Ask {
	return Ask{Record: &pb.Record{Kind: kindChange, Market: market, RequestId: f.newID(), Status: pb.MarketStatus(closed)}}
}

// rivals races a few requests on one account, which other goroutines use too.
func (f *fundsLoad) rivals(account string) {
	bet := f.stake(account, coins())
	choices := []Ask{bet, bet, f.stake(account, coins()), f.stake(account, coin), f.move(deposit, account, coins()), f.move(deposit, account, coins()), f.move(withdrawal, account, coins()),
		f.release(bet, 0), f.payout(bet.Market, account, coins())}
	if chance(10) { // Each kind has keys of its own.
		for _, ask := range choices[6:] {
			ask.RequestId = bet.RequestId
		}
	}
	rand.Shuffle(len(choices), func(i, j int) { choices[i], choices[j] = choices[j], choices[i] })
	f.race(choices[:1+rand.IntN(4)]...)
	if chance(25) {
		f.race(f.release(bet, anyOf([]int64{0, coin})), f.release(bet, coin/2))
	}
}

// newcomer races the deposit that opens an account, if there is one, against all else.
func (f *fundsLoad) newcomer() {
	account := f.newAccount("new")
	together(func() { f.rivals(account) }, func() {
		if chance(30) {
			f.race(f.setStatus(account, excluded, 0))
		}
	})
	f.rivals(account)
}

// loner has an account to itself, and so knows its balance. It uses all of that, the moment that each answer says that it may.
func (f *fundsLoad) loner() {
	account, balance := f.newAccount("loner"), int64(0)
	send := func(ask Ask, change int64) bool {
		ok := f.settle(ask, place).accepted()
		if ok {
			balance += change
		}
		if chance(20) {
			f.readAccount(account, pb.Consistency_CONSISTENCY_OWNER)
		}
		return ok
	}
	for range 6 {
		if amount := coins(); f.gone.Load() || balance == 0 && !send(f.move(deposit, account, amount), amount) {
			return
		}
		var barred *pb.Entry
		if chance(20) {
			barred = f.settle(f.setStatus(account, anyOf([]pb.AccountStatus{excluded, frozen}), 0), place).Entry
		}
		all := balance
		if bet := f.stake(account, all); send(bet, -all) {
			send(anyOf([]Ask{f.release(bet, 0), f.payout(bet.Market, account, all)}), all)
		}
		if balance > 0 && (barred != nil || chance(30)) {
			send(f.move(withdrawal, account, balance), -balance)
		}
		if uint8(barred.GetOutcome()) == accepted {
			send(f.setStatus(account, accountOpen, barred.Version), 0)
		}
	}
}

// relay passes one deposit from account to account, by way of markets that may be new, and the last withdraws it or leaves it at stake.
// Whichever of those shards then loses its part, somebody has spent money that is gone.
func (f *fundsLoad) relay() {
	account := f.newAccount("relay")
	f.settle(f.move(deposit, account, 2*coin), place)
	for range 2 {
		bet, next := f.stake(account, 2*coin), anyOf([]string{f.newAccount("relay"), sharedAccount()})
		together(func() { f.settle(f.move(deposit, next, 1), place) }, func() {
			if chance(40) {
				bet.Market = fmt.Sprint(sites[rand.IntN(2)], ".relay-", f.newID())
				f.create(&pb.Market{Id: bet.Market, Selections: 2})
			}
		})
		if f.settle(bet, place); chance(20) {
			return
		}
		f.settle(f.release(bet, coin/2), place)
		f.settle(f.payout(bet.Market, next, 3*coin/2), place)
		f.settle(f.move(deposit, next, coin/2), place)
		account = next
	}
	f.settle(f.move(withdrawal, account, 2*coin), place)
}

// officer excludes or freezes a shared account for a moment, with a bet hard on the answer's heels. Two of them get in each other's way.
func (f *fundsLoad) officer() {
	account := sharedAccount()
	f.settle(f.setStatus(account, anyOf([]pb.AccountStatus{excluded, frozen}), 0), place)
	together(func() { f.settle(f.stake(account, coin), place) }, func() { f.settle(f.move(withdrawal, account, coin), place) })
	f.reopen(account)
	f.reopen(sharedAccount())
}

func (f *fundsLoad) reopen(account string) {
	if r := f.readAccount(account, pb.Consistency(1+rand.IntN(2))); r != nil && r.Status != accountOpen {
		f.settle(f.setStatus(account, accountOpen, r.Version), place)
	}
}

// drainer takes all that an account or either of a market's escrows has, or one more.
func (f *fundsLoad) drainer() {
	account, market, out := sharedAccount(), f.anyMarket(), new(pb.ReadMarketResponse)
	if r := f.readAccount(account, pb.Consistency_CONSISTENCY_OWNER); r.GetBalance() > 0 {
		f.race(f.move(withdrawal, account, r.Balance+anyOf([]int64{0, 1, r.Held})))
	} else if r.GetDebt() > 0 {
		f.race(f.move(deposit, account, r.Debt))
	}
	f.ask(f.cluster.anyAnswering(2), "MarketService/ReadMarket", &pb.ReadMarketRequest{Market: market}, out)
	all := func() int64 {
		return max(1, anyOf([]int64{out.Escrow, out.FundedEscrow, out.FundedEscrow + 1, out.Escrow - out.FundedEscrow}))
	}
	f.race(f.payout(market, account, all()), f.payout(market, "plain", all()), f.stake("plain", coins()))
}

// repeater asks again about a key of any age.
func (f *fundsLoad) repeater() {
	var ask Ask
	f.keep(func() {
		if len(f.books.Tries) > 0 {
			ask = anyOf(f.books.Tries).Ask
		}
	})
	if ask.Record != nil && ask.Kind != kindChange {
		f.settle(ask, anyOf([]Kind{place, place, resolve, lookup}))
	}
}

// open puts a new market in a slot. A few bets come before it does.
func (f *fundsLoad) open(slot int) {
	m := &pb.Market{Id: fmt.Sprint(sites[slot%2], ".brief-", f.newID()), Selections: 2, FundedOnly: chance(50), MaxLiability: anyOf([]int64{0, 3 * coin})}
	f.brief[slot].Store(&m.Id)
	f.create(m)
}

func (f *fundsLoad) create(m *pb.Market) {
	within(2*mendLimit, func() bool {
		in := &pb.CreateMarketsRequest{Markets: []*pb.Market{m}}
		return f.gone.Load() || f.ask(f.cluster.anyAnswering(2), "MarketService/CreateMarkets", in, new(pb.CreateMarketsResponse)) == success
	})
}

// match ends a brief market. The operator's void may be killed half way.
func (f *fundsLoad) match() {
	slot := rand.IntN(len(f.brief))
	market := *f.brief[slot].Load()
	if chance(40) {
		_, _ = f.cli(rand.N(3*time.Second), "market", "void", market, "--yes") // It is refused if there has been a payout.
	} else {
		f.settle(f.closing(market), place)
	}
	f.open(slot)
}

// start sets all of them going. Each waits for its answers, so the rate is only roughly the plan's.
func (f *fundsLoad) start() (stop func()) {
	for slot := range f.brief {
		f.open(slot)
	}
	crowd := max(4, f.Rate/50)
	stops := f.startLimits(crowd)
	stops = append(stops,
		repeatedly(crowd, time.Millisecond, func() { f.rivals(sharedAccount()) }),
		repeatedly(crowd, time.Millisecond, f.loner),
		repeatedly(crowd/4, time.Millisecond, f.newcomer),
		repeatedly(crowd/4, time.Millisecond, f.relay),
		repeatedly(crowd/4, time.Millisecond, f.repeater),
		repeatedly(2, 100*time.Millisecond, f.officer),
		repeatedly(3, 20*time.Millisecond, f.drainer),
		repeatedly(2, 20*time.Millisecond, func() { f.readAccount(sharedAccount(), pb.Consistency(1+rand.IntN(2))) }),
		repeatedly(1, 700*time.Millisecond, f.match),
	)
	return func() { together(stops...) }
}
