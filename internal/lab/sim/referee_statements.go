package sim

import (
	"math"
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

const (
	noOverdraft       = "no overdraft"
	rejectionsAreTrue = "a rejection for lack of funds is true"
	statementsAddUp   = "statements add up"
	freezesHold       = "nothing passes a freeze or a self-exclusion"
)

// statement is an account's entries, added up by the referee's own rules. Nil has none.
type statement struct {
	lines     []standing // By position, from 1.
	opening   *posting   // The first entry that brought money in, or shows that a lost one did.
	deposited int64      // Less withdrawals.
}

// standing is an account as one entry leaves it.
type standing struct {
	*posting
	balance int64 // Below zero it is a debt.
	status  schema.Status
	stops   stopsInForce
	changes uint64 // Of its status.
	leaps   uint64 // The shard's, by then.
	// Settlements have no position, so what is held falls from the most to the least before the next entry.
	mostHeld, leastHeld int64
}

func (s *statement) entries() []standing {
	if s == nil {
		return nil
	}
	return s.lines
}

func (s *statement) openedBy() *posting {
	if s == nil {
		return nil
	}
	return s.opening
}

// newest returns what the next entry starts from.
func (s *statement) newest() standing {
	if lines := s.entries(); len(lines) > 0 {
		return lines[len(lines)-1]
	}
	return standing{posting: new(posting), status: schema.Open}
}

func (s *statement) settle(amount int64) { s.lines[len(s.lines)-1].leastHeld -= amount }

// shownStatus is frozen for as long as the account owes.
func (s standing) shownStatus() schema.Status {
	if s.balance < 0 {
		return schema.Frozen
	}
	return s.status
}

// enter adds an entry to its statement. held is what it adds to the money that is held.
func (m *moneyLog) enter(p *posting, held int64) {
	if p.Position == 0 {
		return
	}
	if m.statements[p.Account] == nil {
		m.statements[p.Account] = new(statement)
	}
	s := m.statements[p.Account]
	line := s.newest()
	line.posting, line.leaps = p, m.leaps
	line.balance += p.gain()
	line.leastHeld += held
	line.mostHeld = line.leastHeld
	if p.Op == schema.SetAccountStatus && p.Outcome == schema.Accepted {
		line.stops, _ = line.stops.after(&p.Record)
		line.status = line.stops.status()
		line.changes++
	}
	s.lines = append(s.lines, line)
	if s.opening == nil && (p.gain() > 0 || p.Rebuilt) {
		s.opening = p
	}
	if p.Kind() == schema.KindCashier {
		s.deposited += p.gain()
	}
}

// checkEntry judges a statement's next entry.
func (ref *referee) checkEntry(p *posting) {
	before := ref.money.statements[p.Account].newest()
	position := before.Position + 1
	if p.Kind() == schema.KindDebit && before.Position == 0 && !p.Rebuilt {
		position = 0 // A bet begins no statement.
		ref.reach(BetWithoutAnAccount)
	}
	if !p.Rebuilt {
		ref.checkAskedFor(p, before)
		ref.checkVerdict(p, before)
		ref.checkSafeguards(p, before)
	}
	switch want := before.balance + p.gain(); {
	case p.Position != position:
		ref.fail("statements have no gaps", "%v follows position %d", p, before.Position)
	case p.DecidedAt < before.DecidedAt:
		ref.fail("decidedAt never decreases", "%v follows %v", p, before.posting)
	case p.Balance != want:
		ref.fail(statementsAddUp, "%v should leave %d", p, want)
	}
}

func (ref *referee) checkAskedFor(p *posting, before standing) {
	switch key := ref.keys[p.Key]; {
	case key == nil || !slices.ContainsFunc(key.sent, func(req schema.Request) bool { return askedForEntry(&req, &p.Record) }):
		ref.fail("answers fit their calls", "%v has %+v, which nobody asked for", ref.shard, p.Record)
	case key.floor > before.Position:
		// With checkVerdict, this lets no bet pass an answered freeze, or miss an answered deposit, release or payout.
		ref.fail("records follow what was acknowledged before them", "%v was first sent after a client saw position %d", p, key.floor)
	case p.Op == schema.Withdraw && p.Outcome == schema.Accepted && ref.money.halts > 0:
		ref.fail("no money leaves during a halt", "%v", p)
	}
}

// askedForEntry reports whether a client's request explains an entry. Refunds and credits are
// held against their markets' records instead.
func askedForEntry(req *schema.Request, rec *schema.Record) bool {
	switch rec.Kind() {
	case schema.KindDebit:
		sameConditions := req.NotAfter == rec.NotAfter && req.MarketVersion == rec.MarketVersion
		return req.Bet == rec.Bet && req.Ref == rec.Ref && liability(req.Bet) == rec.Amount && sameConditions
	case schema.KindCashier:
		return askedFor(req, rec) && req.Cause == rec.Cause
	}
	return true
}

// checkVerdict requires that an entry is rejected for the first reason that applies, and for no other.
func (ref *referee) checkVerdict(p *posting, before standing) {
	bets, setsStatus := p.Kind() == schema.KindDebit, p.Op == schema.SetAccountStatus
	spends := bets || p.Op == schema.Withdraw
	version := 1 + before.changes + ref.money.leaps
	// No version from before a loss ends a stop.
	endsItsStop := before.stops.areNamedBy(&p.Record) && p.MarketVersion > ref.money.leaps
	if setsStatus && p.Outcome == schema.Accepted {
		if left, fits := before.stops.after(&p.Record); !fits {
			ref.fail(freezesHold, "%v leaves %d exclusions and freezes", p, len(left))
		}
	}

	var want schema.Reason
	check := statementsAddUp
	switch {
	case spends && before.status == schema.Frozen, bets && before.status == schema.Excluded:
		want, check = schema.AccountFrozen, freezesHold
		ref.reach(FrozenOut)
	case spends && before.balance < 0:
		want, check = schema.AccountFrozen, freezesHold
		ref.reach(FrozenOut)
		ref.checkShortfall(p, before, 0)
	case spends && before.balance < p.Amount:
		want, check = schema.InsufficientFunds, noOverdraft
		ref.checkShortfall(p, before, p.Amount)
	case p.Op == schema.Deposit && p.Amount <= -before.balance: // It only pays a debt.
		if before.stops.count(schema.Excluded) > 0 || ref.passesALimit(p) {
			ref.checkShortfall(p, before, 1-p.Amount)
		}
	case p.Op == schema.Deposit && before.stops.count(schema.Excluded) > 0:
		want, check = schema.AccountFrozen, freezesHold
	case ref.passesALimit(p):
		want, check = schema.AccountLimit, limitsHold
		ref.reach(LimitMet)
	case setsStatus && ref.reopensTooSoon(p, before):
		want, check = schema.AccountFrozen, freezesHold
		ref.reach(ReopenTooSoon)
	case spends:
		check = rejectionsAreTrue
	case setsStatus && p.MarketVersion != 0 && p.MarketVersion != version && !endsItsStop:
		want, check = schema.VersionChanged, freezesHold
	case setsStatus && p.Version != version+1:
		ref.fail(freezesHold, "%v takes version %d to %d", p, version, p.Version)
	case p.Op == schema.Deposit && p.Amount > ref.roomForDeposit(p.Amount):
		want, check = schema.TooMuchMoney, "no balance can overflow"
	}
	if p.Reason != want || (p.Outcome == schema.Rejected) != (want != 0) {
		ref.fail(check, "%v comes when the account has %d, status %d and version %d", p, before.balance, before.status, version)
	}
}

// checkShortfall requires that the account would still be short of a sum if it got back all that is held
// for bets which are not yet accepted for good.
func (ref *referee) checkShortfall(p *posting, before standing, sum int64) {
	atBest := before.balance
	for _, debit := range ref.money.open {
		if debit.Kind() == schema.KindDebit && debit.Account == p.Account && ref.released(debit.Mirror()).gain() == 0 {
			atBest -= debit.gain()
		}
	}
	if (p.Outcome == schema.Rejected || !p.Resent) && atBest >= sum {
		ref.fail(rejectionsAreTrue, "%v comes when the account has %d, and %d with what may be refunded", p, before.balance, atBest)
	}
}

// roomForDeposit keeps all the money there is within one balance. Half of that is kept for ordinary amounts.
func (ref *referee) roomForDeposit(amount int64) int64 {
	share := math.MaxInt64 / int64(len(ref.shards))
	if amount > 1e12 {
		share /= 2
	}
	var deposited int64
	for _, s := range ref.money.statements {
		deposited += s.deposited
	}
	return share - max(0, deposited)
}

// sawEntry checks an entry that a client is shown.
func (ref *referee) sawEntry(r *replica, rec *schema.Record) {
	entries := ref.money.statements[rec.Account].entries()
	if rec.Position == 0 || rec.Position > uint64(len(entries)) || entries[rec.Position-1].Record != *rec {
		ref.fail("one record per position", "%v shows %+v, which is not in the log", r, *rec)
		return
	}
	if key := ref.keys[rec.Key]; key != nil {
		key.record = rec
	}
	ref.sawStatementUpTo(rec.Account, rec.Position)
}

func (ref *referee) sawStatementUpTo(account string, position uint64) {
	ref.accounts[account] = max(ref.accounts[account], position)
}

// sawAccount checks the head of a statement that a client is shown.
func (ref *referee) sawAccount(r *replica, account string, v schema.View) {
	entries := ref.money.statements[account].entries()
	if v.Position == 0 || v.Position > uint64(len(entries)) {
		ref.fail(statementsAddUp, "%v shows %s at position %d, and the log has %d entries", r, account, v.Position, len(entries))
		return
	}
	s := entries[v.Position-1]
	leaps := v.Version - 1 - s.changes
	moneyFits := v.Balance == max(0, s.balance) && v.Debt == max(0, -s.balance) && s.leastHeld <= v.Held && v.Held <= s.mostHeld
	statusFits := v.Status == s.shownStatus() && s.leaps <= leaps && leaps <= ref.money.leaps
	if !moneyFits || !statusFits {
		ref.fail(statementsAddUp, "%v shows %s as %+v, and its entries add up to a balance of %d, with %d to %d held, and status %d after %d changes",
			r, account, v, s.balance, s.leastHeld, s.mostHeld, s.status, s.changes)
	}
	ref.sawLimits(r, entries[:v.Position], v.Limits)
	ref.checkReleased(r, s.entry, 0)
	ref.sawStatementUpTo(account, v.Position)
}
