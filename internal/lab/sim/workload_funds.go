package sim

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// customers are a workload's funded accounts. They make some of its ordinary bets, and so meet all of its
// retries, resolves, cancels, releases and payouts. This file has what only they do.
type customers struct {
	*workload
	accounts []string
	stranger string           // It has no deposit, or only a late one.
	final    string           // A market that takes only funded bets, and may be closed.
	entries  []schema.Request // The deposits, withdrawals and changes of status so far.
	rushed   []schema.Request // See rush.
	late     []string         // The markets of a rush.
}

// A stake is under 100, so a modest account is soon empty, and its bets contend for what is left.
const (
	modestFunds = 200
	ampleFunds  = 100_000
)

func newCustomers(w *workload) *customers {
	cs := &customers{workload: w, stranger: pick(w.dice, "north", "south") + ".stranger", final: pick(w.dice, w.referees...).marketNamed("final")}
	w.markets = append(w.markets, cs.final)
	w.write(schema.Request{Op: schema.Create, Key: marketKey(cs.final), Rules: schema.Rules{Selections: 3, FundedOnly: true}})

	// One account has the name of a market, and so its shard too.
	longest := strings.Repeat("x", min(len(w.padding), schema.MaxNameLength-len("Ana")))
	cs.accounts = []string{"south.Ana" + longest, "north.Bo" + longest, w.markets[0], "south.Cy"}
	w.Shuffle(len(cs.accounts), func(i, j int) { cs.accounts[i], cs.accounts[j] = cs.accounts[j], cs.accounts[i] })
	cs.accounts = cs.accounts[:1+w.IntN(len(cs.accounts))]
	for _, account := range cs.accounts {
		w.write(cs.cashier(schema.Request{Op: schema.Deposit, Amount: pick[int64](w.dice, modestFunds, modestFunds, ampleFunds)}, account))
		if cs.limits() {
			cs.write(cs.limitChange(account))
			cs.write(cs.limitChange(account))
		}
	}
	return cs
}

func (cs *customers) anyAccount() string {
	if cs.oneIn(16) {
		return cs.stranger
	}
	return pick(cs.dice, cs.accounts...)
}

func (cs *customers) request() {
	switch account, roll := cs.anyAccount(), cs.IntN(24); {
	case cs.limits() && cs.oneIn(6):
		cs.changeLimit(account)
	case roll < 2: // More at once than the account may have.
		for range 2 + cs.IntN(3) {
			cs.write(cs.betFrom(account))
		}
	case roll < 4: // Its client dies, and leaves it to the sweep if it is cut short.
		cs.client.call(cs.client.entrance(), cs.betFrom(account), nil)
	case roll < 5: // Two sets of terms race for a key.
		bet := cs.betFrom(account)
		cs.write(bet)
		cs.writeLater(100*ms, cs.otherTerms(bet))
	case roll < 6: // A resolve races its bet.
		bet := cs.betFrom(account)
		cs.writeLater(100*ms, about(schema.Resolve, &bet))
		cs.writeLater(100*ms, bet)
	case roll < 11:
		cs.thenSpend(cs.cashier(schema.Request{Op: schema.Deposit, Amount: 1 + cs.Int64N(2*modestFunds)}, account))
	case roll < 13:
		cs.withdraw(account, 1+cs.Int64N(modestFunds))
	case roll < 14:
		cs.restrict(account)
	case roll < 17:
		cs.payOut(account, pick(cs.dice, cs.final, pick(cs.dice, cs.markets...)))
	default:
		cs.revisit(cs.lately(cs.entries))
	}
}

func (cs *customers) revisit(req schema.Request) {
	switch cs.IntN(6) {
	case 0:
		cs.thenSpend(req)
	case 1:
		cs.write(cs.otherTerms(req))
	case 2:
		cs.write(about(schema.Resolve, &req))
	default:
		cs.read(cs.client.entrance(), req.Key, cs.oneIn(2))
	}
}

// writeLater keeps the run from resting until then.
func (cs *customers) writeLater(within time.Duration, req schema.Request) {
	cs.client.undecided++
	cs.after(cs.between(ms, within), func() {
		cs.client.undecided--
		cs.write(req)
	})
}

// thenSpend sends a request, and may withdraw just its amount as soon as it is answered.
func (cs *customers) thenSpend(req schema.Request) {
	cs.tryThenResolve(req, followUpTries, func() {
		if cs.left > 0 && req.Amount > 0 && cs.oneIn(6) {
			cs.withdraw(req.Account, req.Amount)
		}
	})
}

func (cs *customers) withdraw(account string, amount int64) {
	cs.tryThenResolve(cs.cashier(schema.Request{Op: schema.Withdraw, Amount: amount}, account), followUpTries, func() {})
}

func (cs *customers) betFrom(account string) schema.Request {
	return cs.newBetFrom(account, pick(cs.dice, cs.markets...))
}

// payOut pays some winners at once, and now and then closes the final first.
func (cs *customers) payOut(account, market string) {
	if market == cs.final && cs.oneIn(6) {
		cs.close(market)
	}
	for range pick(cs.dice, 1, 1, 3) {
		payout := cs.newFollowUp(schema.PayOut, schema.Key{Market: market, Account: account})
		payout.Amount = 1 + cs.Int64N(pick[int64](cs.dice, 20, 100))
		cs.followUps = append(cs.followUps, payout)
		cs.thenSpend(payout)
		if cs.oneIn(4) { // The result was wrong. Its winner may have had time to spend the money.
			cs.client.undecided++
			cs.after(cs.between(ms, 500*ms), func() {
				cs.client.undecided--
				cs.reverse(payout.Key)
			})
		}
		account = cs.anyAccount()
	}
}

// cashier gives a request about an account a new key.
func (cs *customers) cashier(req schema.Request, account string) schema.Request {
	req.Key = accountKey(account)
	req.RequestID, req.AskedBy = cs.newID(), "cashier"
	cs.entries = append(cs.entries, req)
	return req
}

// restrict freezes or excludes an account, and at once tries to get past that. The reopen may
// be late, and so meet a later restriction, which it must not end.
func (cs *customers) restrict(account string) {
	change := schema.Request{Op: schema.SetAccountStatus, Status: pick(cs.dice, schema.Frozen, schema.Excluded)}
	if cs.limits() && change.Status == schema.Excluded && cs.oneIn(2) {
		change.Until = cs.wallAt(cs.now + cs.upTo(time.Second))
	}
	cs.writeThen(cs.cashier(change, account), func(a *call.Answer) {
		if cs.left == 0 {
			return
		}
		cs.write(cs.betFrom(account))
		cs.withdraw(account, 1)
		dated := change.Until != 0
		change.Status, change.MarketVersion, change.Until = schema.Open, max(1, a.Record.Unpack().Version), 0
		if dated { // The first reopen may be too soon.
			cs.writeLater(3*time.Second, cs.cashier(change, account))
		}
		cs.writeLater(500*ms, cs.cashier(change, account))
		if cs.oneIn(4) {
			cs.restrict(account)
		}
	})
}

// openMarkets creates one on each shard.
func (cs *customers) openMarkets() (markets []string) {
	for _, ref := range cs.referees {
		market := ref.marketNamed("late" + strconv.Itoa(len(cs.markets)))
		markets, cs.markets = append(markets, market), append(cs.markets, market)
		cs.create(market)
	}
	cs.late = append(cs.late, markets...)
	return markets
}

func (cs *customers) create(market string) {
	cs.write(schema.Request{Op: schema.Create, Key: marketKey(market), Rules: schema.Rules{Selections: 3}})
}

func (cs *customers) close(market string) {
	cs.write(schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: market, RequestID: cs.newID()}, Status: schema.Closed})
}

// rush moves much money in the moments before a salvage, and spends it again, so that what is lost leaves debts.
func (cs *customers) rush(markets []string) {
	bets, followUps := len(cs.sent), len(cs.followUps)
	for range 2 + cs.IntN(8) {
		account := cs.anyAccount()
		if cs.oneIn(2) { // It has nothing but a deposit that may be lost.
			account = pick(cs.dice, "north", "south") + ".new" + strconv.Itoa(cs.serial)
		}
		cs.thenSpend(cs.cashier(schema.Request{Op: schema.Deposit, Amount: modestFunds}, account))
		cs.runFor(cs.upTo(100 * ms))
		bet := cs.newBetFrom(account, pick(cs.dice, markets...))
		cs.write(bet)
		cs.runFor(cs.upTo(300 * ms))
		if cs.oneIn(2) {
			cs.sendFollowUp(cs.newRelease(bet.Key))
		} else {
			cs.payOut(account, bet.Market)
		}
	}
	cs.rushed = slices.Concat(cs.rushed, cs.sent[bets:], cs.followUps[followUps:])
}

// retryRush sends much of that again, while the shards reconcile and soon after. Traders create and close its markets meanwhile.
func (cs *customers) retryRush() {
	for _, market := range cs.late {
		if cs.oneIn(2) {
			cs.create(market)
		}
		if cs.oneIn(3) {
			cs.close(market)
		}
	}
	for _, req := range cs.rushed {
		switch roll := cs.IntN(8); {
		case roll < 2 || !movesFunds(req.Key):
			continue
		case roll < 3:
			req = about(schema.Resolve, &req)
		case roll < 4:
			req = cs.otherTerms(req)
		}
		cs.tryThenResolve(req, 8*followUpTries, func() {})
	}
}

// otherTerms returns a request for the same key that must not get the same record.
func (cs *customers) otherTerms(req schema.Request) schema.Request {
	switch {
	case req.Op == schema.Place && cs.oneIn(4):
		req.Ref += "x"
	case req.Op == schema.Place:
		req.Bet.Stake += 50
		req.NotAfter, req.MarketVersion = 0, 0
	case req.Op == schema.Withdraw:
		req.Op = schema.Deposit
	case req.Op == schema.SetAccountStatus:
		req.MarketVersion++
	case req.Lifts:
		req.Lifts = false
	case req.Op == schema.ReversePayout:
		req.BetRequestID = "other"
	default:
		req.Amount++
	}
	return req
}
