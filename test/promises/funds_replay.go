package main

import (
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/proto"
)

// Books is all that was seen of one generation.
type Books struct {
	Tries []*Try
	Reads []AccountRead
	Halts [][2]Tick // spans throughout which a halt was in force

	Start      time.Time // of the ticks
	Timed      bool      // the nodes' times are held against the clients' clock. CI's plans do without
	FundedOnly bool      // as in Setup

	Midnights []Midnight

	// Of one that began with a salvage or a restore:
	Began   time.Time
	Earlier []*Try         // those of every generation before it
	Owed    []*Try         // the answers among those that it must have kept
	Resent  bool           // books resend has succeeded
	Holds   [][2]time.Time // spans outside which no funds were on hold. The last has no end until then

	// The ledger at rest. Each reading has all of its entries or records.
	Accounts map[string]*pb.ReadAccountResponse
	Markets  map[string]*pb.ReadMarketResponse
}

// Midnight is the end of a day by the nodes' clocks, and when that came by the clients'.
type Midnight struct {
	time.Time
	At Tick
}

// booksChecker judges Books. This file has the rules that need only the ledger, and funds_check.go those that need the clients' record.
type booksChecker struct {
	*Books
	expect expecter

	records  map[Key]*pb.Record
	entries  map[Key][]*pb.Entry // in the statement's order
	spans    map[Key]span
	asked    map[Key][]*Try // in any generation
	standing map[*pb.Entry]standing
	counts   map[*pb.Entry]counts // after each entry of an account with limits
}

// standing is what an account had after an entry.
type standing struct {
	money    int64 // below zero, a debt
	refunded int64 // debited, and refunded later
	status   pb.AccountStatus
}

func checkBooks(b *Books, expect expecter) {
	c := &booksChecker{b, expect, map[Key]*pb.Record{}, map[Key][]*pb.Entry{}, map[Key]span{}, map[Key][]*Try{}, map[*pb.Entry]standing{}, map[*pb.Entry]counts{}}
	var paidIn, inAccounts, inEscrows int64
	for _, a := range b.Accounts {
		paidIn += c.replayAccount(a)
		inAccounts += a.Balance - a.Debt
	}
	for _, m := range b.Markets {
		c.replayMarket(m)
		inEscrows += m.FundedEscrow
	}
	expect("money-is-conserved", paidIn == inAccounts+inEscrows, "deposits less withdrawals are %d, balances less debts %d, and funded escrows %d", paidIn, inAccounts, inEscrows)
	c.matchHalves()
	c.judgeClients()
	for _, a := range b.Accounts {
		c.judgeTimes(a.Entries)
	}
}

// gain is what an entry adds to its account's money.
func gain(e *pb.Entry) int64 {
	switch {
	case uint8(e.Outcome) != accepted:
		return 0
	case e.Kind == withdrawal, e.Kind == debit, e.Kind == reversal:
		return -e.Amount
	}
	return e.Amount
}

// bars says whether a status forbids a debit or a withdrawal.
func bars(status pb.AccountStatus, kind pb.EntryKind) bool {
	return status == frozen || status == excluded && kind == debit
}

// replayAccount adds up a statement, and returns its deposits less its withdrawals.
func (c *booksChecker) replayAccount(a *pb.ReadAccountResponse) (paidIn int64) {
	for _, e := range a.Entries {
		c.entries[entryKey(e)] = append(c.entries[entryKey(e)], e)
	}
	s := standing{status: accountOpen}
	var before, lastChange *pb.Entry
	var inForce []*pb.Entry
	var limits counts
	for i, e := range a.Entries {
		c.expect("no-gaps", e.Position == uint64(i+1), "{%v} follows {%v}", e, before)
		c.expect("epochs-rise", e.Epoch >= before.GetEpoch(), "{%v} follows {%v}", e, before)
		c.expect("exactly-once", e.Market != "" || len(c.entries[entryKey(e)]) == 1, "%v", c.entries[entryKey(e)])
		if spends := e.Kind == debit || e.Kind == withdrawal; spends && !e.Rebuilt {
			c.judgeSpending(e, s)
		}
		var over bool
		if limits, over = c.replayLimits(limits, e, s); e.Kind == deposit {
			c.judgeDeposit(e, s, inForce, over)
		}
		s.money += gain(e)
		switch {
		case uint8(e.Outcome) != accepted:
		case e.Kind == statusChange:
			inForce = c.judgeChange(e, lastChange, inForce)
			s.status, lastChange = strictest(inForce), e
		case e.Market == "":
			paidIn += gain(e)
		case e.Kind == debit && c.isRefunded(e), e.Kind == refund && !e.Rebuilt:
			s.refunded -= gain(e)
		}
		c.expect("no-overdraft", e.Balance >= 0 && (e.Debt <= before.GetDebt() || e.RecordKind == kindReversal || !c.Began.IsZero()), "{%v}", e)
		c.expect("statements-add-up", e.Balance == max(s.money, 0) && e.Debt == max(-s.money, 0), "the sum is %d at {%v}", s.money, e)
		c.standing[e], before = s, e
	}
	c.expect("statements-add-up", a.Balance-a.Debt == s.money, "the account has %d and owes %d, after {%v}", a.Balance, a.Debt, before)
	c.expect("nothing-stays-held", a.Held == 0, "%d is held at rest, after {%v}", a.Held, before)
	return paidIn
}

// isRefunded says whether a debit came back in the ordinary way. One that reconciling gave back may once have paid for an accepted bet.
func (c *booksChecker) isRefunded(e *pb.Entry) bool {
	all := c.entries[entryKey(e)]
	next := slices.Index(all, e) + 1
	return next < len(all) && all[next].Kind == refund && !all[next].Rebuilt
}

// judgeDeposit takes the exclusions and freezes in force. Only an exclusion or a limit stops a deposit, unless that is resent after a loss, or only pays a debt.
func (c *booksChecker) judgeDeposit(e *pb.Entry, before standing, inForce []*pb.Entry, overALimit bool) {
	if isExcluded := slices.ContainsFunc(inForce, func(stop *pb.Entry) bool { return stop.Status == excluded }); !isExcluded || e.Resent || before.money+e.Amount <= 0 {
		c.expect("deposits-go-on", uint8(e.Outcome) == accepted || overALimit && e.Reason == overLimit, "{%v}", e)
	} else {
		c.expect("exclusion-holds", e.Reason == pb.Reason_REASON_ACCOUNT_FROZEN, "the account was excluded before {%v}", e)
	}
}

func (c *booksChecker) judgeSpending(e *pb.Entry, before standing) {
	switch {
	case uint8(e.Outcome) == accepted:
		c.expect("no-overdraft", e.Amount <= before.money, "the account had %d before {%v}", before.money, e)
		c.expect("exclusion-holds", !bars(before.status, e.Kind), "the account was %v before {%v}", before.status, e)
	case e.Reason == pb.Reason_REASON_INSUFFICIENT_FUNDS && !c.inherited(e):
		c.expect("held-money-rejects-nothing", e.Amount > before.money+before.refunded, "the account had %d, and %d that was later refunded, before {%v}", before.money, before.refunded, e)
	case e.Reason == pb.Reason_REASON_ACCOUNT_FROZEN:
		owes := before.money+before.refunded < 0 || before.money < 0 && c.inherited(e)
		c.expect("frozen-only-if-so", bars(before.status, e.Kind) || owes, "the account was %v, and had %d with %d that was later refunded, before {%v}", before.status, before.money, before.refunded, e)
	}
}

// judgeChange is for an accepted change of status. Between generations a version leaps, so it may name more than the last.
// It takes and returns the exclusions and freezes in force.
func (c *booksChecker) judgeChange(e, last *pb.Entry, inForce []*pb.Entry) []*pb.Entry {
	named := e.AccountVersion == last.GetVersion() || e.AccountVersion > last.GetVersion() && (last == nil || !c.Began.IsZero())
	needsNone := e.AccountVersion == 0 && statusAsked(e) != accountOpen
	ended := slices.IndexFunc(inForce, func(stop *pb.Entry) bool { return stop.Version == e.AccountVersion && statusAsked(e) == accountOpen })
	c.expect("stale-reopen-fails", (named || needsNone || ended >= 0) && e.Version > max(last.GetVersion(), e.AccountVersion), "{%v} follows {%v}", e, last)
	c.expect("stale-reopen-fails", e.BeginsStop == (statusAsked(e) != accountOpen), "every exclusion and freeze begins a stop, and no reopen does: {%v}", e)
	switch n := len(inForce); {
	case ended >= 0:
		inForce = slices.Delete(inForce, ended, ended+1)
	case statusAsked(e) == accountOpen && n > 0: // It ends the newest, which may stand behind a freeze, unless that was merged.
		newest := n - 1
		for i, stop := range inForce {
			if last := inForce[n-1].Version; last != 0 && stop.Version > last {
				newest = i
			}
		}
		inForce = slices.Delete(inForce, newest, newest+1)
	case statusAsked(e) == accountOpen:
	case e.Status == excluded: // It stands behind any freezes.
		inForce = slices.Insert(inForce, len(slices.DeleteFunc(slices.Clone(inForce), func(stop *pb.Entry) bool { return stop.Status == frozen })), e)
	default:
		inForce = append(inForce, e)
	}
	for i := 1; len(inForce) > 8; i++ { // The oldest two of a kind become one, which has no version.
		if inForce[i].Status == inForce[i-1].Status {
			inForce = slices.Replace(inForce, i-1, i+1, &pb.Entry{Status: inForce[i].Status})
		}
	}
	c.expect("stale-reopen-fails", e.BeginsStop && e.EndsStop == 0 || !e.BeginsStop && e.Status == strictest(inForce), "{%v} leaves %v in force", e, inForce)
	return inForce
}

// strictest gives the status that some exclusions and freezes leave.
func strictest(inForce []*pb.Entry) pb.AccountStatus {
	status := accountOpen
	for _, stop := range inForce {
		if status != frozen {
			status = stop.Status
		}
	}
	return status
}

// statusAsked tells a reopen that left another stop in force from a new stop. The rule nothing-invented holds that against what the client sent.
func statusAsked(e *pb.Entry) pb.AccountStatus {
	if e.EndsStop != 0 && !e.BeginsStop {
		return accountOpen
	}
	return e.Status
}

// intoEscrow is what an accepted record adds to its market's money.
func intoEscrow(r *pb.Record) int64 {
	if r.Kind == kindReversal {
		return r.Amount
	}
	return r.Liability - r.Amount
}

func (c *booksChecker) replayMarket(m *pb.ReadMarketResponse) {
	escrows := map[bool]int64{} // by whether the accounts are funded
	left := map[Key]int64{}
	c.replayReversals(m.Records)
	for i, r := range m.Records {
		c.expect("no-gaps", r.Position == uint64(i+1), "record %d is {%v}", i+1, r)
		c.expect("exactly-once", r.Account == "" || c.records[fullKey(r)] == nil, "{%v} repeats {%v}", r, c.records[fullKey(r)])
		if c.records[fullKey(r)] = r; uint8(r.Outcome) != accepted {
			short := r.Reason == pb.Reason_REASON_INSUFFICIENT_ESCROW && r.Amount > 0
			c.expect("escrows-are-apart", !short || r.Amount > escrows[isFunded(r.Account)], "its escrow was %d before {%v}", escrows[isFunded(r.Account)], r)
			continue
		}
		escrows[isFunded(r.Account)] += intoEscrow(r)
		// Only a release or a payout that is rebuilt may take a funded escrow into debt, or further into it.
		covered := escrows[isFunded(r.Account)] >= 0 || isFunded(r.Account) && (r.Rebuilt || intoEscrow(r) >= 0)
		c.expect("escrow-is-never-negative", covered || escrows[true]+escrows[false] >= 0, "it is %d after {%v}", escrows[true]+escrows[false], r)
		c.expect("escrows-are-apart", covered, "%d is funded and %d plain after {%v}", escrows[true], escrows[false], r)
		switch r.Kind {
		case kindBet:
			left[fullKey(r)] = r.Liability
			c.expect("funded-only-holds", isFunded(r.Account) || !m.Rules.GetFundedOnly(), "{%v}", r)
		case kindRelease:
			left[betKey(r)] -= r.Amount
			c.expect("no-over-release", left[betKey(r)] >= 0, "%d is left after {%v}", left[betKey(r)], r)
		}
	}
	c.expect("books-balance", m.FundedEscrow == escrows[true] && m.Escrow == escrows[true]+escrows[false],
		"%s has an escrow of %d, of which %d is funded, and its records come to %v", m.Records[0].Market, m.Escrow, m.FundedEscrow, escrows)
}

// matchHalves sees that what each key took from an account is what it gave a market, or the other way round, and that it never did so twice.
func (c *booksChecker) matchHalves() {
	for key, r := range c.records {
		if moves := uint8(r.Outcome) == accepted && isFunded(r.Account) && r.Kind != kindCancel; moves {
			c.expect("halves-match", len(c.entries[key]) > 0, "no statement has {%v}", r)
		}
	}
	for key, entries := range c.entries {
		if key.Market == "" {
			continue
		}
		var net int64
		var last *pb.Entry
		for _, e := range entries {
			if uint8(e.Outcome) == accepted {
				undoes := e.Kind == refund || e.Kind == reversal && key.Kind != kindReversal
				c.expect("money-moves-once", undoes && net+gain(e) == 0 || !undoes && net == 0, "%v", entries)
				net, last = net+gain(e), e
			}
		}
		r := c.records[key]
		if uint8(r.GetOutcome()) != accepted {
			c.expect("halves-match", net == 0, "the statement has %v, and the market {%v}", entries, r)
			continue
		}
		sameTerms := proto.Equal(last.GetBet(), r.Bet) && last.GetRef() == r.Ref && last.GetBetRequestId() == r.BetRequestId && last.GetPayoutRequestId() == r.PayoutRequestId
		c.expect("halves-match", net == -intoEscrow(r) && sameTerms, "the statement has %v, and the market {%v}", entries, r)
	}
}
