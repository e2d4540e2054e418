package sim

import (
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// customers is the part of a workload that moves money.
type customers struct {
	*workload
	accounts []string
	stranger string           // Nobody deposits in it, so only a payout can open it.
	final    string           // A market that may be closed, and takes only funded bets.
	bets     []ledger.Request // The funded ones so far.
	others   []ledger.Request // Deposits, withdrawals, changes of status and payouts.
}

// A stake is under 100, so a modest account is soon empty, and its bets contend for what is left.
const (
	modestFunds = 200
	ampleFunds  = 100_000
)

func newCustomers(w *workload) *customers {
	cs := &customers{workload: w, stranger: pick(w.dice, "north", "south") + ".stranger", final: pick(w.dice, w.referees...).marketNamed("final")}
	w.markets = append(w.markets, cs.final)
	w.write(ledger.Request{Op: ledger.Create, Key: ledger.Key{Market: cs.final}, Rules: ledger.Rules{Selections: 3, FundedOnly: true}})

	// One account has the name of a market, and so its shard too.
	longest := strings.Repeat("x", min(len(w.padding), ledger.MaxNameLength-len("Ana")))
	cs.accounts = []string{"south.Ana" + longest, "north.Bo" + longest, w.markets[0], "south.Cy"}
	w.Shuffle(len(cs.accounts), func(i, j int) { cs.accounts[i], cs.accounts[j] = cs.accounts[j], cs.accounts[i] })
	cs.accounts = cs.accounts[:1+w.IntN(len(cs.accounts))]
	for _, account := range cs.accounts {
		w.write(cs.cashier(ledger.Deposit, account, pick[int64](w.dice, modestFunds, modestFunds, ampleFunds)))
	}
	return cs
}

func (cs *customers) request() {
	switch roll := cs.IntN(32); {
	case roll < 9 || len(cs.bets) == 0:
		for range cs.burst {
			cs.send(cs.newBet(cs.anyAccount()))
		}
	case roll < 10: // More at once than the account may have.
		account := cs.anyAccount()
		for range 2 + cs.IntN(4) {
			cs.send(cs.newBet(account))
		}
	case roll < 11: // Its client dies, and leaves it to the sweep if it is cut short.
		cs.client.call(cs.client.entrance(), cs.newBet(cs.anyAccount()), nil)
	case roll < 12: // Two sets of terms race for a key.
		bet := cs.newBet(cs.anyAccount())
		cs.send(bet)
		cs.after(cs.between(ms, 100*ms), func() { cs.send(otherTerms(bet)) })
	case roll < 13: // A resolve races its bet.
		bet := cs.newBet(cs.anyAccount())
		cs.after(cs.between(ms, 100*ms), func() { cs.send(resolveOf(bet)) })
		cs.after(cs.between(ms, 100*ms), func() { cs.send(bet) })
	case roll < 16:
		cs.send(cs.cashier(ledger.Deposit, pick(cs.dice, cs.accounts...), 1+cs.Int64N(2*modestFunds)))
	case roll < 17:
		cs.send(cs.cashier(ledger.Withdraw, pick(cs.dice, cs.accounts...), 1+cs.Int64N(modestFunds)))
	case roll < 18:
		cs.changeStatus()
	case roll < 21:
		for range pick(cs.dice, 1, 1, 4) {
			cs.send(cs.newPayout())
		}
	case roll < 25:
		cs.send(cs.earlier())
	case roll < 26:
		cs.send(otherTerms(cs.earlier()))
	case roll < 27:
		cs.send(resolveOf(cs.earlier()))
	default:
		cs.read(cs.client.entrance(), cs.earlier().Key, cs.oneIn(2))
	}
}

// send sometimes spends at once what it is told that the account has, or tries to get past a freeze.
func (cs *customers) send(req ledger.Request) {
	cs.writeThen(req, func(*shard.Answer) {
		if cs.left > 0 && funded(req.Account) && req.Op != ledger.Place && cs.oneIn(3) {
			cs.write(cs.newBet(req.Account))
		}
	})
}

func (cs *customers) anyAccount() string {
	if cs.oneIn(16) {
		return cs.stranger
	}
	return pick(cs.dice, cs.accounts...)
}

func (cs *customers) newBet(account string) ledger.Request {
	bet := cs.drawBet(pick(cs.dice, cs.markets...), account)
	if cs.oneIn(10) {
		bet.MarketVersion = cs.newestVersion(bet.Market)
	}
	cs.bets = append(cs.bets, bet)
	return bet
}

// newPayout may take the key of a bet, go to a plain account, or ask for more than the market has.
func (cs *customers) newPayout() ledger.Request {
	key := ledger.Key{Market: pick(cs.dice, cs.markets...), Account: cs.anyAccount(), RequestID: cs.newID()}
	if cs.oneIn(3) {
		key = pick(cs.dice, cs.bets...).Key
	} else if cs.oneIn(4) {
		key.Account = cs.plainAccount()
	}
	payout := ledger.Request{Op: ledger.PayOut, Key: key.As(ledger.Payout), Amount: 1 + cs.Int64N(pick[int64](cs.dice, 20, 100, 1000))}
	payout.AskedBy = "settler"
	cs.others = append(cs.others, payout)
	return payout
}

func (cs *customers) cashier(op ledger.Op, account string, amount int64) ledger.Request {
	req := ledger.Request{Op: op, Key: ledger.Key{Kind: ledger.Cashier, Account: account, RequestID: cs.newID()}, Amount: amount}
	req.AskedBy = "cashier"
	if op != ledger.SetStatus {
		cs.others = append(cs.others, req)
	}
	return req
}

// changeStatus closes the final, or freezes an account for a while.
func (cs *customers) changeStatus() {
	if cs.oneIn(4) {
		cs.write(ledger.Request{Op: ledger.SetStatus, Key: ledger.Key{Market: cs.final, RequestID: cs.newID()}, Status: ledger.Closed})
		return
	}
	freeze := cs.cashier(ledger.SetStatus, pick(cs.dice, cs.accounts...), 0)
	freeze.Status = ledger.Frozen
	cs.others = append(cs.others, freeze)
	cs.writeThen(freeze, func(a *shard.Answer) {
		reopen := cs.cashier(ledger.SetStatus, freeze.Account, 0)
		reopen.Status = ledger.Open
		reopen.MarketVersion = max(1, a.Record.Version)
		if cs.left > 0 {
			cs.write(cs.newBet(freeze.Account))
			cs.write(reopen)
		}
	})
}

// earlier returns a write that has been sent.
func (cs *customers) earlier() ledger.Request {
	return cs.recent(pick(cs.dice, cs.bets, cs.others))
}

// otherTerms returns a request for the same key that must not get the same record.
func otherTerms(req ledger.Request) ledger.Request {
	switch req.Op {
	case ledger.Place:
		req.Bet.Stake += 50
		req.NotAfter = 0
		req.MarketVersion = 0
	case ledger.Withdraw:
		req.Op = ledger.Deposit
	case ledger.SetStatus:
		req.MarketVersion++
	default:
		req.Amount++
	}
	return req
}

func resolveOf(req ledger.Request) ledger.Request {
	return ledger.Request{Op: ledger.Resolve, Key: req.Key, Cause: req.Cause}
}
