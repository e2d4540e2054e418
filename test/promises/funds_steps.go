package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// customer is an account of which the operator has records outside Homeward. Its bets are safe, and all else may be lost.
type customer struct {
	bet      Ask
	receipts []Ask // what was accepted
	balance  int64
	status   pb.AccountStatus
	inDoubt  bool   // its withdrawal was lost
	barredAt uint64 // the version of the exclusion that guards that withdrawal's money
}

const customerRole = "recorded"

func hasReceipts(account string) bool { return strings.Contains(account, "."+customerRole+"-") }

func (s *fundsStory) eachCustomer(do func(*customer)) { inParallel(64, s.customers, do) }

// record sends a request, and keeps its receipt if it is accepted.
func (s *fundsStory) record(c *customer, ask Ask, change int64) bool {
	ok := s.load.settle(ask, place).accepted()
	if ok {
		c.receipts, c.balance = append(c.receipts, ask), c.balance+change
	}
	return ok
}

// enrol gives each new customer some money, and a bet on a market that nobody else uses.
func (s *fundsStory) enrol() {
	f := s.load
	s.customers = nil
	for range s.Receipts {
		s.customers = append(s.customers, &customer{status: accountOpen, bet: f.back(fmt.Sprint(sites[rand.IntN(2)], ".own-", f.newID()), f.newAccount(customerRole), 4*coin)})
	}
	s.eachCustomer(func(c *customer) {
		f.create(&pb.Market{Id: c.bet.Market, Selections: 2})
		s.record(c, f.move(deposit, c.bet.Account, 7*coin), 7*coin)
		s.record(c, c.bet, -4*coin)
	})
}

// cashOut has a part of the customers deposit, win, and withdraw all but a coin. Some then exclude themselves, or are frozen.
func (s *fundsStory) cashOut(part, parts int) {
	f, n := s.load, len(s.customers)
	inParallel(64, s.customers[part*n/parts:(part+1)*n/parts], func(c *customer) {
		account := c.bet.Account
		s.record(c, f.move(deposit, account, 2*coin), 2*coin)
		s.record(c, f.release(c.bet, coin), coin)
		s.record(c, f.payout(c.bet.Market, account, 3*coin), 3*coin)
		if most := c.balance - coin; most > 0 {
			s.record(c, f.move(withdrawal, account, most), -most)
		}
		if status := anyOf([]pb.AccountStatus{accountOpen, excluded, frozen}); status != accountOpen {
			version := f.readAccount(account, pb.Consistency_CONSISTENCY_OWNER).GetVersion()
			if s.record(c, f.setStatus(account, status, version), 0) {
				c.status = status
			}
		}
	})
}

// followTheSteps ends a generation's first halt by the five steps of docs/funds.md, while every customer tries to stake more than is theirs.
func (s *fundsStory) followTheSteps() {
	if len(s.customers) == 0 {
		s.reopen()
		return
	}
	f := s.load
	stop := repeatedly(32, 10*time.Millisecond, func() {
		c := anyOf(s.customers)
		t := f.settle(f.back(c.bet.Market, c.bet.Account, c.balance+1), place)
		s.expect("withdrawn-money-is-not-staked", !t.accepted(), "with %d of its own: {%v}", c.balance, t.Record)
	})
	isFreeze := func(a Ask) bool { return a.AccountStatus == frozen }
	isWithdrawal := func(a Ask) bool { return a.EntryKind == withdrawal }

	s.eachCustomer(func(c *customer) {
		s.resend(c, func(a Ask) bool { return a.EntryKind == deposit || a.AccountStatus == excluded })
		i := slices.IndexFunc(c.receipts, isWithdrawal)
		c.inDoubt = i >= 0 && f.settle(c.receipts[i], lookup).Code == "not_found"
		if !c.inDoubt {
			s.resend(c, isFreeze)
		} else if s.standingOf(c).Status == accountOpen {
			c.barredAt = f.insistOn(f.setStatus(c.bet.Account, excluded, 0)).Entry.GetVersion()
		}
	})
	s.reopen()
	s.eachCustomer(func(c *customer) {
		s.resend(c, func(a Ask) bool { return a.Kind == kindRelease || a.Kind == kindPayout })
		s.resend(c, isWithdrawal)
		s.resend(c, isFreeze)
		if c.barredAt != 0 {
			f.insistOn(f.setStatus(c.bet.Account, accountOpen, c.barredAt))
		}
	})
	stop()

	s.eachCustomer(func(c *customer) {
		a := s.standingOf(c)
		s.expect("the-steps-restore-accounts", a.Balance+a.Held == c.balance && a.Debt == 0 && a.Status == c.status, "%s had %d and was %v, and is now {%v}", c.bet.Account, c.balance, c.status, a)
	})
	if slices.ContainsFunc(s.customers, func(c *customer) bool { return c.inDoubt }) {
		s.verdict.Met = append(s.verdict.Met, "lost-withdrawal")
	}
}

// resend sends some of a customer's receipts again, under their first request ids and without versions.
func (s *fundsStory) resend(c *customer, which func(Ask) bool) {
	for _, ask := range c.receipts {
		if which(ask) {
			hadVersion := ask.AccountVersion != 0
			ask.AccountVersion = 0
			t := s.load.insistOn(ask)
			s.expect("the-steps-restore-accounts", t.accepted() || hadVersion && t.Code == "already_exists", "{%v} got %s {%v%v}", ask, t.Code, t.Record, t.Entry)
		}
	}
}

func (s *fundsStory) standingOf(c *customer) *pb.ReadAccountResponse {
	out := new(pb.ReadAccountResponse)
	s.load.readSurely(rand.IntN(2), "AccountService/ReadAccount", &pb.ReadAccountRequest{Account: c.bet.Account}, out)
	return out
}
