package sim

import (
	"math"
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

const (
	rejectionsAreTrue = "a rejection for lack of funds is true"
	statementsAddUp   = "statements add up"
)

// statement is an account's entries, added up by the referee's own rules.
type statement struct {
	lines     []standing // By position, from 1.
	deposited int64      // Less withdrawals.
}

// standing is an account as one entry leaves it.
type standing struct {
	*posting
	balance int64
	status  ledger.Status
	version uint64
	// Settlements have no position, so what is held falls from the most to the least before the next entry.
	mostHeld, leastHeld int64
}

func (s *statement) entries() []standing {
	if s == nil {
		return nil
	}
	return s.lines
}

// newest returns what the next entry starts from.
func (s *statement) newest() standing {
	if lines := s.entries(); len(lines) > 0 {
		return lines[len(lines)-1]
	}
	return standing{posting: new(posting), status: ledger.Open, version: 1}
}

func (s *statement) settle(amount int64) { s.lines[len(s.lines)-1].leastHeld -= amount }

// enter judges a statement's next entry, and adds it.
func (ref *referee) enter(p *posting) {
	before := ref.money.statements[p.Account].newest()
	position := before.Position + 1
	if p.Kind == ledger.Debit && before.Position == 0 {
		position = 0 // A bet opens no account.
		ref.reach(BetWithoutAnAccount)
	}
	switch key := ref.keys[p.Key]; {
	case !funded(p.Account):
		ref.fail(neverMix, "%v has %v", ref.shard, p)
	case key == nil || !slices.ContainsFunc(key.sent, func(req ledger.Request) bool { return askedForEntry(&req, &p.Record) }):
		ref.fail("answers fit their calls", "%v has %v, which nobody asked for", ref.shard, p)
	case p.Position != position:
		ref.fail("statements have no gaps", "%v follows position %d", p, before.Position)
	case key.floor > before.Position:
		// With checkVerdict, this lets no bet pass an answered freeze, or miss an answered deposit or payout.
		ref.fail("records follow what was acknowledged before them", "%v was first sent after a client saw position %d", p, key.floor)
	case p.DecidedAt < before.DecidedAt:
		ref.fail("decidedAt never decreases", "%v follows %v", p, before.posting)
	}
	ref.checkVerdict(p, before)

	after := before.with(p)
	if p.Balance != after.balance {
		ref.fail(statementsAddUp, "%v should leave %d", p, after.balance)
	}
	if position == 0 {
		return
	}
	if position == 1 {
		ref.money.statements[p.Account] = new(statement)
	}
	s := ref.money.statements[p.Account]
	s.lines = append(s.lines, after)
	if p.Kind == ledger.Cashier {
		s.deposited += after.balance - before.balance
	}
}

func (s standing) with(p *posting) standing {
	s.posting = p
	switch {
	case p.Outcome != ledger.Accepted:
	case p.Kind == ledger.Debit:
		s.balance -= p.Amount
		s.leastHeld += p.Amount
	case p.Kind == ledger.Refund:
		s.balance += p.Amount
		s.leastHeld -= p.Amount
	case p.Kind == ledger.Credit || p.Op == ledger.Deposit:
		s.balance += p.Amount
	case p.Op == ledger.Withdraw:
		s.balance -= p.Amount
	case p.Op == ledger.SetStatus:
		s.status = p.Status
		s.version++
	}
	s.mostHeld = s.leastHeld
	return s
}

// askedForEntry reports whether a client's request explains an entry. Refunds and credits are
// held against their markets' records instead.
func askedForEntry(req *ledger.Request, rec *ledger.Record) bool {
	switch rec.Kind {
	case ledger.Debit:
		return req.Bet == rec.Bet && liability(req.Bet) == rec.Amount && req.NotAfter == rec.NotAfter && req.MarketVersion == rec.MarketVersion
	case ledger.Cashier:
		return req.Op == rec.Op && sameTerms(req, rec) && req.Cause == rec.Cause && (req.Op == ledger.Resolve) == (rec.Outcome == ledger.Aborted)
	}
	return true
}

// checkVerdict requires that an entry is rejected for the first reason that applies, and for no other.
func (ref *referee) checkVerdict(p *posting, before standing) {
	var want ledger.Reason
	check := statementsAddUp
	switch spends := p.Kind == ledger.Debit || p.Op == ledger.Withdraw; {
	case spends && before.status == ledger.Frozen:
		want, check = ledger.AccountFrozen, "nothing passes a freeze"
		ref.reach(FrozenOut)
	case spends && before.balance < p.Amount:
		want, check = ledger.InsufficientFunds, "no overdraft"
		ref.checkShortfall(p, before)
	case spends:
		check = rejectionsAreTrue
	case p.Op == ledger.SetStatus && p.MarketVersion != 0 && p.MarketVersion != before.version:
		want, check = ledger.VersionChanged, "nothing passes a freeze"
	case p.Op == ledger.Deposit && p.Amount > ref.roomForDeposits():
		want, check = ledger.TooMuchMoney, "no balance can overflow"
	}
	if p.Reason != want || p.Outcome == ledger.Aborted && p.Op != ledger.Resolve {
		ref.fail(check, "%v comes when the account has %d, status %d and version %d", p, before.balance, before.status, before.version)
	}
}

// checkShortfall requires that the account would still be short if it got back all that is held
// for bets which are not yet accepted for good.
func (ref *referee) checkShortfall(p *posting, before standing) {
	atBest := before.balance
	for _, debit := range ref.money.open {
		if debit.Kind != ledger.Debit || debit.Account != p.Account || debit.Outcome != ledger.Accepted || ref.lostKeys[cause(debit.Key)] {
			continue
		}
		if bet := ref.released(cause(debit.Key)); bet == nil || bet.Outcome != ledger.Accepted {
			atBest += debit.Amount
		}
	}
	if p.Outcome == ledger.Rejected && atBest >= p.Amount {
		ref.fail(rejectionsAreTrue, "%v comes when the account has %d, and %d with what may be refunded", p, before.balance, atBest)
	}
}

// roomForDeposits keeps all the money there is within one balance.
func (ref *referee) roomForDeposits() int64 {
	var deposited int64
	for _, s := range ref.money.statements {
		deposited += s.deposited
	}
	return math.MaxInt64/int64(len(ref.shards)) - max(0, deposited)
}

// sawEntry checks an entry that a client is shown.
func (ref *referee) sawEntry(r *replica, rec *ledger.Record) {
	entries := ref.money.statements[rec.Account].entries()
	if rec.Position == 0 || rec.Position > uint64(len(entries)) || entries[rec.Position-1].Record != *rec {
		ref.fail("one record per position", "%v shows %+v, which is not in the log", r, *rec)
		return
	}
	ref.keys[rec.Key].record = rec
	ref.sawStatementUpTo(rec.Account, rec.Position)
}

func (ref *referee) sawStatementUpTo(account string, position uint64) {
	ref.accounts[account] = max(ref.accounts[account], position)
}

// sawAccount checks the head of a statement that a client is shown.
func (ref *referee) sawAccount(r *replica, account string, v ledger.View) {
	entries := ref.money.statements[account].entries()
	if v.Position == 0 || v.Position > uint64(len(entries)) {
		ref.fail(statementsAddUp, "%v shows %s at position %d, and the log has %d entries", r, account, v.Position, len(entries))
		return
	}
	s := entries[v.Position-1]
	if v.Balance != s.balance || v.Status != s.status || v.Version != s.version || v.Held > s.mostHeld || v.Held < s.leastHeld {
		ref.fail(statementsAddUp, "%v shows %s as %+v, and its entries add up to a balance of %d, with %d to %d held, status %d and version %d",
			r, account, v, s.balance, s.leastHeld, s.mostHeld, s.status, s.version)
	}
	ref.checkReleased(r, s.entry, 0)
	ref.sawStatementUpTo(account, v.Position)
}
