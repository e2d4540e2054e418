package load

import (
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const (
	// A workload's funded accounts share allFunds, though each gets at least leastFunds: some
	// thousands of the largest bets. So none runs short, and the hot account gets as much again.
	allFunds   = 1_000_000_000_000_000
	leastFunds = 1_000_000_000

	// The poor have markets of their own, whose escrows run short too. In the
	// long run they deposit as much as they manage to withdraw.
	accountsPerPoor = 10_000
	leastPoor       = 10
	poorMarkets     = 8
	poorFunds       = 100_000
	poorCap         = 150_000
	maxPoorDeposit  = 40_000
	maxWithdrawal   = 60_000
	maxPayout       = 100_000
	// One poor bettor in plainEvery has a plain account, and one in strangerEvery was never opened.
	plainEvery    = 10
	strangerEvery = 50
)

// appendAccount names the n-th account of a class. Funded ones alternate between the homes.
func (w *Workload) appendAccount(b []byte, class byte, n int) []byte {
	if w.Funded {
		b = append(append(b, homes[n%2]...), w.Prefix...)
	}
	return strconv.AppendInt(append(b, class), int64(n), 10)
}

var homes = [2]string{"north.", "south."}

// The classes of account.
const (
	ordinary = 'a'
	hot      = 'h'
	poor     = 'p'
	stranger = 'x'
	spender  = 's'
)

func (w *Workload) account(class byte, n int) string { return string(w.appendAccount(nil, class, n)) }

// HotAccount returns the account that places HotAccountRate bets a second.
func (w Workload) HotAccount() string { return w.account(hot, 0) }

func (w *Workload) poorAccounts() int { return max(w.Accounts/accountsPerPoor, leastPoor) }

func (w Workload) groundwork() []backlog {
	if !w.Funded {
		return nil
	}
	var others []row
	if w.HotAccountRate > 0 {
		others = append(others, opening(w.HotAccount(), allFunds))
	}
	if w.Poor > 0 {
		for n := range w.poorAccounts() {
			others = append(others, opening(w.account(poor, n), poorFunds))
		}
	}
	funds := max(allFunds/int64(w.Accounts), leastFunds)
	return []backlog{{what: "deposits", count: w.Accounts + len(others), row: func(i int) row {
		if i >= w.Accounts {
			return others[i-w.Accounts]
		}
		return opening(w.account(ordinary, i), funds)
	}}}
}

// Of the markets of the poor, half are capped and a quarter take no plain accounts.
var poorMarketKinds = [poorMarkets / 2]string{"capped-1", "capped-2", "funded-only", "uncapped"}

func (w *Workload) poorMarket(n int) string { return homes[n%2] + w.Prefix + poorMarketKinds[n/2] }

// limit gives one of the workload's markets its rules.
func (w *Workload) limit(m *client.Market) {
	if w.Poor == 0 {
		return
	}
	name := m.Id[len(homes[0])+len(w.Prefix):]
	m.FundedOnly = name == "funded-only"
	if strings.HasPrefix(name, "capped") {
		m.MaxLiability = poorCap
	}
}

func (g *generator) poorAccount() string { return g.account(poor, g.random.IntN(g.poorAccounts())) }

// poorKey draws the key of a bet or a payout on one of the markets of the poor.
func (g *generator) poorKey() history.Key {
	account := g.poorAccount()
	if g.random.IntN(plainEvery) == 0 {
		account = account[len(homes[0]):]
	}
	return history.Key{Market: g.poorMarket(g.random.IntN(poorMarkets)), Account: account, RequestID: newRequestID()}
}

func (g *generator) poorBetKey() history.Key {
	key := g.poorKey()
	if g.random.IntN(strangerEvery) == 0 {
		key.Account = g.account(stranger, g.random.IntN(g.poorAccounts()))
	}
	return key
}

// appendTransfer appends a deposit, withdrawal, payout or freeze of a poor account, and whatever races with it.
func (g *generator) appendTransfer(rows []row, due time.Duration) []row {
	r := row{Key: history.Key{Account: g.poorAccount(), RequestID: newRequestID()}, due: due}
	resolve := history.ResolveEntry
	switch percent := g.random.IntN(100); {
	case percent < 5:
		return append(rows, g.flipAccount(r))
	case percent < 20:
		r.op = history.Deposit
		r.amount = 1 + g.random.Int64N(maxPoorDeposit)
	case percent < 40:
		r.op = history.Withdraw
		r.amount = 1 + g.random.Int64N(maxWithdrawal)
	default:
		r.Key = g.poorKey()
		r.op = history.PayOut
		r.amount = 1 + g.random.Int64N(maxPayout)
		resolve = history.ResolvePayout
	}
	book := r.op.BookOf(r.Key).Name
	r.via = g.via(book)
	rows = append(rows, r)
	if g.random.Float64() < 2*g.Conflicts {
		r.amount += g.random.Int64N(2) // A retry, or other terms.
		r.via = g.via(book)
		rows = append(rows, r)
	}
	if g.random.Float64() < g.Resolves {
		rows = append(rows, row{Key: r.Key, due: due, op: resolve, via: g.via(book)})
	}
	return rows
}

// flipAccount reopens the account that it last froze, or else freezes the row's.
func (g *generator) flipAccount(r row) row {
	if g.frozen == "" {
		r.op = history.Freeze
		g.frozen = r.Account
	} else {
		r.op = history.Unfreeze
		r.Account = g.frozen
		g.frozen = ""
	}
	r.via = g.via(r.Account)
	return r
}
