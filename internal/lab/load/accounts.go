package load

import (
	"errors"
	"fmt"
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
	return strconv.AppendInt(append(append(b, w.accountPrefix...), class), int64(n), 10)
}

var homes = [2]string{"north.", "south."}

// The classes of account.
const (
	ordinary = 'a'
	busiest  = 'h'
	poor     = 'p'
	stranger = 'x'
	spender  = 's'
)

func (w *Workload) account(class byte, n int) string { return string(w.appendAccount(nil, class, n)) }

// HotAccount returns the account that places HotAccountRate bets a second.
func (w Workload) HotAccount() string { return w.account(busiest, 0) }

func (w *Workload) poorAccounts() int { return max(w.Accounts/accountsPerPoor, leastPoor) }

func (w Workload) groundwork() []backlog {
	if !w.Funded {
		return nil
	}
	return w.openings(w.Accounts, func(i int) int { return i })
}

func (w *Workload) fundsOfEach() int64 { return max(allFunds/int64(w.Accounts), leastFunds) }

// openings funds so many ordinary accounts, of which number gives the i-th, and all those of the other classes.
func (w *Workload) openings(accounts int, number func(i int) int) []backlog {
	var others []row
	if w.HotAccountRate > 0 {
		others = append(others, opening(w.HotAccount(), allFunds))
	}
	if w.Poor > 0 {
		for n := range w.poorAccounts() {
			others = append(others, opening(w.account(poor, n), poorFunds))
		}
	}
	steps := []backlog{{what: "deposits", count: accounts + len(others), row: func(i int) row {
		if i >= accounts {
			return others[i-accounts]
		}
		return opening(w.account(ordinary, number(i)), w.fundsOfEach())
	}}}
	if w.Limits > 0 {
		steps = append(steps, backlog{what: "limits", count: accounts * w.Limits, row: func(i int) row {
			n, nth := number(i/w.Limits), i%w.Limits
			return limitRow(history.Key{Account: w.account(ordinary, n), RequestID: limitID(nth)}, looseLimit(n, nth))
		}})
	}
	return steps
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
	} else if g.random.IntN(strangerEvery) == 0 {
		account = g.account(stranger, g.random.IntN(g.poorAccounts()))
	}
	return history.Key{Market: g.poorMarket(g.random.IntN(poorMarkets)), Account: account, RequestID: newRequestID()}
}

// appendTransfer appends a deposit, withdrawal, payout or change of status of a poor account, and whatever races with it.
func (g *generator) appendTransfer(rows []row, due time.Duration) []row {
	r := row{Key: history.Key{Account: g.poorAccount(), RequestID: newRequestID(), Kind: history.KindEntry}, due: due}
	var most int64
	switch percent := g.random.IntN(100); {
	case percent < 5:
		return append(rows, g.flipAccount(r))
	case percent >= 95 && g.Limits > 0:
		return append(rows, g.poorLimit(r))
	case percent < 20:
		r.op, most = history.Deposit, maxPoorDeposit
	case percent < 40:
		r.op, most = history.Withdraw, maxWithdrawal
	default:
		r.Key = g.poorKey()
		r.op, most = history.PayOut, maxPayout
	}
	amount := 1 + g.random.Int64N(most)
	r.setAmount(amount)
	book := r.Book().Name
	r.via = g.via(book)
	rows = append(rows, r)
	if g.random.Float64() < 2*g.Conflicts {
		r.setAmount(amount + g.random.Int64N(2)) // A retry, or other terms.
		r.via = g.via(book)
		rows = append(rows, r)
	}
	if g.random.Float64() < g.Resolves {
		rows = append(rows, row{Key: r.Key, due: due, op: history.Resolve, via: g.via(book)})
	}
	return rows
}

// flipAccount reopens the account that it last stopped, or else freezes or excludes the row's.
func (g *generator) flipAccount(r row) row {
	if g.frozen == "" {
		r.op = history.Freeze + history.Op(g.random.IntN(2))
		g.frozen = r.Account
	} else {
		r.op = history.Reopen
		r.Account = g.frozen
		g.frozen = ""
	}
	r.via = g.via(r.Account)
	return r
}

func (w *Workload) validateFunds() error {
	switch {
	case !within(w.Poor, 1) || !within(w.Transfers, maxRate):
		return fmt.Errorf("--poor must be from 0 to 1, and --transfers from 0 to %d", maxRate)
	case !within(w.HotAccountRate, w.Rate-w.HotRate):
		return fmt.Errorf("the hot account bets beside the hot market, so its rate must be from 0 to %g", w.Rate-w.HotRate)
	case w.Limits < 0 || w.Limits > MaxLimits || w.Limits > 0 && !w.Funded:
		return fmt.Errorf("--limits must be from 0 to %d, and goes with --funded", MaxLimits)
	case w.Transfers > 0 && w.Poor == 0:
		return errors.New("--transfers are those of poor accounts: give --poor too")
	case !w.Funded && (w.Poor > 0 || w.AtHome):
		return errors.New("only a funded account can run short, or has a home: give --funded too")
	case w.Funded && !isAccount(w.account(ordinary, w.Accounts)), w.Poor > 0 && !marketID.MatchString(homes[0]+w.Prefix+"funded-only"):
		return fmt.Errorf("the prefix %q does not suit a funded load: use up to 37 of a-z, 0-9, _ and -", w.Prefix)
	}
	return nil
}

// setAmount completes the row of a deposit, a withdrawal or a payout.
func (r *row) setAmount(amount int64) {
	r.Kind, r.bet, r.details = history.KindEntry, history.Bet{}, history.Details{Amount: amount}.Pack()
	if r.op == history.PayOut {
		r.Kind = history.KindPayout
	}
}

var accountStatuses = [...]client.AccountStatus{
	history.Reopen: client.AccountOpen, history.Freeze: client.AccountFrozen, history.Exclude: client.AccountExcluded,
}

// accountRequest takes the version that a change of status names.
func (r *row) accountRequest(version uint64) client.Request {
	switch r.op {
	case history.Deposit:
		return client.Deposit{Account: r.Account, RequestID: r.RequestID, Amount: r.details.Unpack().Amount}
	case history.Withdraw:
		return client.Withdrawal{Account: r.Account, RequestID: r.RequestID, Amount: r.details.Unpack().Amount}
	case history.SetLimit:
		return limitChange(r.Account, r.RequestID, r.details.Unpack().Limit)
	case history.Resolve:
		return client.Resolve{Account: r.Account, RequestID: r.RequestID, Kind: client.Kind(r.Kind)}
	case history.ReadOwner, history.ReadLocal:
		return client.AccountRead{Account: r.Account, Local: r.op == history.ReadLocal}
	}
	return client.AccountChange{Account: r.Account, RequestID: r.RequestID, Status: accountStatuses[r.op], AccountVersion: version}
}
