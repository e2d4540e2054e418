package audit

import (
	"hash/maphash"
	"slices"
	"testing"
	"time"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const (
	// ana is the one funded account that is ever opened.
	ana                = "south.ana"
	overCap            = history.Reason(homewardv1.Reason_REASON_OVER_LIABILITY_CAP)
	insufficientEscrow = history.Reason(homewardv1.Reason_REASON_INSUFFICIENT_ESCROW)
)

// fundedWorld is cleanWorld for the promises about funds. Its market caps an account at 60.
func fundedWorld() *world {
	w := &world{named: map[string]*history.Entry{}, epoch: 1}
	capped := history.Details{Rules: &history.Rules{MaxLiability: 60}}.Pack()
	w.append(history.Record{Key: history.Key{Market: final}, Outcome: history.Accepted, Status: history.Open, Version: 1, Details: capped})
	w.bet("unopened", 10, insufficientFunds)
	w.payOut("early", ana, 1, unknownAccount)
	w.cashier("deposit", history.Entry{Op: history.Deposit, Details: amounting(100)}, 0)
	w.debit("first", 60, 0)
	w.bet("first", 60, 0)
	w.debit("capped", 10, 0)
	w.bet("capped", 10, overCap)
	w.enter(history.Record{Line: history.Refund, Key: key(ana, "capped").Refund(), Amount: 10}, 0)
	w.debit("short", 45, insufficientFunds)
	w.bet("short", 45, insufficientFunds)
	w.place("plain", backing(50), history.Record{Outcome: history.Accepted, Liability: 50})
	w.payOut("too much", ana, 61, insufficientEscrow)
	w.payOut("plain payout", "bo", 10, 0)
	release := history.Key{Market: final, Account: ana, RequestID: "release", Kind: history.KindRelease}
	w.ask("release", history.Entry{Op: history.Release, Key: release, Details: history.Details{BetRequestID: "first", Amount: 20}.Pack()},
		history.Record{Outcome: history.Accepted, Details: history.Details{BetRequestID: "first", Amount: 20, Remaining: 40}.Pack()})
	w.enter(history.Record{Line: history.Credit, Key: release, Amount: 20}, 0)
	w.payOut("payout", ana, 5, 0)
	w.enter(history.Record{Line: history.Credit, Key: payoutKey(ana, "payout"), Amount: 5}, 0)
	w.cashier("too large", history.Entry{Op: history.Withdraw, Details: amounting(66)}, insufficientFunds)
	w.again("same key", "deposit").Op = history.Withdraw
	w.named["same key"].Result = history.AlreadyExists
	w.cashier("freeze", history.Entry{Op: history.Freeze}, 0)
	w.debit("frozen", 5, accountFrozen)
	w.bet("frozen", 5, accountFrozen)
	w.cashier("unfreeze", history.Entry{Op: history.Reopen, MarketVersion: 2}, 0)

	// This bet is debited, meets other terms under its key, and is swept.
	w.debit("swept", 7, 0)
	swept := w.ask("swept", history.Entry{Op: history.Place, Key: key(ana, "swept")}, history.Record{Outcome: history.Aborted})
	swept.Bet = backing(7)
	w.again("rival", "swept").Bet = backing(8)
	w.named["rival"].Result = history.AlreadyExists
	w.enter(history.Record{Line: history.Refund, Key: key(ana, "swept").Refund(), Amount: 7}, 0)

	// These are too late for a debit. The second takes its key from other terms, which have one.
	w.lateBet("doomed", 3)
	w.debit("overtaken", 4, 0)
	w.lateBet("overtaken", 3)
	w.again("loser", "overtaken").Bet = backing(4)
	w.named["loser"].Result, w.named["loser"].NotAfter = history.AlreadyExists, 0
	w.enter(history.Record{Line: history.Refund, Key: key(ana, "overtaken").Refund(), Amount: 4}, 0)

	// The release has made room under the cap, and the payout's request id is free for a bet.
	w.debit("payout", 20, 0)
	last := history.Entry{Op: history.Place, Key: key(ana, "payout"), Bet: backing(20)}
	w.ask("last", last, history.Record{Outcome: history.Accepted, Liability: 20})
	w.setLimit("limit", 1000, 0)
	w.cashier("exclusion", history.Entry{Op: history.Exclude}, 0)
	w.debit("excluded", 5, accountFrozen)
	w.bet("excluded", 5, accountFrozen)
	w.cashier("withdrawal", history.Entry{Op: history.Withdraw, Details: amounting(15)}, 0)
	view := history.AccountViewOf(w.account(w.statement))
	view.ServedBy, view.Authoritative = "south-1", true
	w.log("read", history.Entry{Op: history.ReadOwner, Key: history.Key{Account: ana, Kind: history.KindEntry}, View: view})

	later := time.Now().Add(time.Hour).UnixMicro()
	for i := range w.ledger {
		w.rewriteAt(&w.ledger[i], func(r *history.Record) { r.DecidedAt += later })
	}
	return w
}

func backing(stake int64) history.Bet {
	return history.Bet{Selection: 1, Side: history.Back, Price: 200, Stake: stake}
}

func decide(rec *history.Record, reason history.Reason) {
	rec.Outcome, rec.Reason = history.Accepted, reason
	if reason != 0 {
		rec.Outcome = history.Rejected
	}
}

// enter appends to Ana's statement.
func (w *world) enter(entry history.Record, reason history.Reason) history.Record {
	decide(&entry, reason)
	entry.Epoch = w.epoch
	w.statement = append(w.statement, entry)
	w.renumber()
	return w.statement[len(w.statement)-1]
}

// renumber works out the statement's positions and balances again, in the answers too.
func (w *world) renumber() {
	var now state
	for i := range w.statement {
		now = now.afterEntry(&w.statement[i])
		w.rewriteAt(&w.statement[i], func(r *history.Record) { r.Position, r.Balance = uint64(i+1), now.funds })
	}
}

func (w *world) cashier(name string, e history.Entry, reason history.Reason) {
	e.Key = history.Key{Account: ana, RequestID: name, Kind: history.KindEntry}
	entry := history.Record{Line: history.StatusChanged, Key: e.Key, Amount: e.Details.Unpack().Amount, MarketVersion: e.MarketVersion, AskedBy: "till"}
	if e.Op.Changes() {
		entry.Status, entry.Version = statusAsked[e.Op], w.account(w.statement).Version+1
	} else {
		entry.Line = lineAsked[e.Op]
	}
	e.Record, e.DurableIn = w.enter(entry, reason), history.North|history.South
	w.log(name, e)
}

func (w *world) debit(id string, stake int64, reason history.Reason) {
	w.enter(history.Record{Line: history.Debit, Key: key(ana, id), Bet: backing(stake), Amount: stake}, reason)
}

func (w *world) bet(name string, stake int64, reason history.Reason) {
	var rec history.Record
	if decide(&rec, reason); reason == 0 {
		rec.Liability = stake
	}
	w.ask(name, history.Entry{Op: history.Place, Key: key(ana, name), Bet: backing(stake)}, rec)
}

func (w *world) lateBet(name string, stake int64) {
	rec := history.Record{NotAfter: 1}
	rejectAsTooLate(&rec)
	w.ask(name, history.Entry{Op: history.Place, Key: key(ana, name), Bet: backing(stake), NotAfter: 1}, rec)
}

func (w *world) payOut(name, account string, amount int64, reason history.Reason) {
	rec := history.Record{Details: amounting(amount)}
	decide(&rec, reason)
	w.ask(name, history.Entry{Op: history.PayOut, Key: payoutKey(account, name), Details: rec.Details}, rec)
}

func amounting(amount int64) history.Packed { return history.Details{Amount: amount}.Pack() }

func payoutKey(account, id string) history.Key {
	return history.Key{Market: final, Account: account, RequestID: id, Kind: history.KindPayout}
}

func (w *world) indexOf(kind history.Line, id string) int {
	return slices.IndexFunc(w.statement, func(r history.Record) bool { return r.Line == kind && r.RequestID == id })
}

// alter changes an entry, and the balances after it, as a server that is consistently wrong would.
func (w *world) alter(kind history.Line, id string, change func(*history.Record)) {
	w.rewriteAt(&w.statement[w.indexOf(kind, id)], change)
	w.renumber()
}

func (w *world) remove(kind history.Line, id string) history.Record {
	i := w.indexOf(kind, id)
	entry := w.statement[i]
	w.statement = slices.Delete(w.statement, i, i+1)
	w.renumber()
	return entry
}

// delay moves an entry past the next one.
func (w *world) delay(kind history.Line, id string) {
	i := w.indexOf(kind, id)
	w.statement[i], w.statement[i+1] = w.statement[i+1], w.statement[i]
	w.renumber()
}

func accept(r *history.Record) { decide(r, 0) }

var fundedPlants = []plant{
	{"a bet refused by a limit that nobody set", Limits, func(w *world) {
		w.alter(history.Debit, "short", func(r *history.Record) { decide(r, accountLimit) })
	}},
	{"a lost withdrawal", Kept, func(w *world) { w.remove(history.Withdrawn, "withdrawal") }},
	{"a deposit made twice", Once, func(w *world) { w.enter(w.statement[0], 0) }},
	{"a bet debited twice", Once, func(w *world) { w.debit("first", 1, 0) }},
	{"a debit refunded twice", Once, func(w *world) { w.enter(w.statement[w.indexOf(history.Refund, "capped")], 0) }},
	{"a payout credited twice", Once, func(w *world) { w.enter(w.statement[w.indexOf(history.Credit, "payout")], 0) }},
	{"a deposit answered with another balance", SameAnswer, func(w *world) { w.named["deposit"].Record.Balance++ }},
	{"a withdrawal answered with a deposit", Terms, func(w *world) { w.named["same key"].Result = history.OK }},
	{"a payout of another amount answered as a retry", Terms, func(w *world) { w.again("more", "payout").Details = amounting(6) }},
	{"the debit's own terms called a conflict", Terms, func(w *world) { w.again("retry", "swept").Result = history.AlreadyExists }},
	{"a deposit that nobody sent", Asked, func(w *world) { w.forget("deposit") }},
	{"a debit that nobody sent", Asked, func(w *world) {
		w.enter(history.Record{Line: history.Debit, Key: history.Key{Market: "south.other", Account: ana, RequestID: "x"}, Bet: backing(1), Amount: 1}, 0)
	}},
	{"a bet swept too soon", Aborts, func(w *world) { w.named["swept"].Sent += time.Hour; w.forget("rival") }},
	{"a good deposit refused", Decided, func(w *world) { w.again("retry", "deposit").Result = history.Refused }},
	{"a deposit in one site", TwoSites, func(w *world) { w.named["deposit"].DurableIn = 0 }},
	{"statements that differ", Identical, func(w *world) {
		w.southStatement = func(rs []history.Record) []history.Record { rs[1].DecidedAt++; return rs }
	}},
	{"a deposit that names no token", Outcomes, func(w *world) {
		w.alter(history.Deposited, "deposit", func(r *history.Record) { r.AskedBy = "" })
	}},
	{"a debit of less than the liability", Outcomes, func(w *world) { w.alter(history.Debit, "first", func(r *history.Record) { r.Amount-- }) }},
	{"a stale unfreeze accepted", Outcomes, func(w *world) {
		w.named["unfreeze"].MarketVersion = 1
		w.alter(history.StatusChanged, "unfreeze", func(r *history.Record) { r.MarketVersion = 1 })
	}},
	{"a cap that a release did not free", Outcomes, func(w *world) {
		w.rewrite("last", func(r *history.Record) { r.Outcome, r.Reason, r.Liability = history.Rejected, overCap, 0 })
	}},
	{"a cap freed by more than was released", Outcomes, func(w *world) {
		w.debit("more", 1, 0)
		w.bet("more", 1, 0)
	}},
	{"a payout refused though the escrow had it", Outcomes, func(w *world) {
		w.rewrite("plain payout", func(r *history.Record) { decide(r, insufficientEscrow) })
	}},
	{"a plain bet rejected for lack of funds", Outcomes, func(w *world) {
		w.rewrite("plain", func(r *history.Record) { r.Outcome, r.Reason, r.Liability = history.Rejected, insufficientFunds, 0 })
	}},
	{"a plain bet on a market for funded ones", Outcomes, func(w *world) {
		w.ledger[0].Details = history.Details{FundedOnly: true, Rules: &history.Rules{MaxLiability: 60}}.Pack()
	}},
	{"a payout answered before its credit", Order, func(w *world) { w.delay(history.Credit, "payout") }},
	{"a debit slipped in before a freeze", Freezes, func(w *world) {
		w.alter(history.Debit, "frozen", accept)
		w.delay(history.StatusChanged, "freeze")
	}},
	{"a stale read of an account", FreshReads, func(w *world) { w.named["read"].View.Position-- }},
	{"a read with another balance", TrueReads, func(w *world) { w.named["read"].View.Funds++ }},
	{"an escrow that a payout never left", TrueReads, func(w *world) { w.escrowOver = 20 }},
	{"a balance that jumps", Balances, func(w *world) { w.statement[1].Balance++ }},
	{"an overdraft by a withdrawal", Overdraft, func(w *world) { w.alter(history.Withdrawn, "too large", accept) }},
	{"an overdraft by a bet", Overdraft, func(w *world) { w.alter(history.Debit, "short", accept) }},
	{"a withdrawal refused with the money there", TrueShortage, func(w *world) {
		w.alter(history.Withdrawn, "withdrawal", func(r *history.Record) { decide(r, insufficientFunds) })
	}},
	{"a bet refused over a debit that is refunded", TrueShortage, func(w *world) {
		w.alter(history.Debit, "short", func(r *history.Record) { r.Bet, r.Amount = backing(40), 40 })
		w.delay(history.Refund, "capped")
	}},
	{"an open account taken for an unopened one", TrueShortage, func(w *world) { w.remove(history.Debit, "short") }},
	{"a debit while frozen", Freezes, func(w *world) { w.alter(history.Debit, "frozen", accept) }},
	{"a debit while excluded", Freezes, func(w *world) { w.alter(history.Debit, "excluded", accept) }},
	{"an excluded customer denied their money", Outcomes, func(w *world) {
		w.alter(history.Withdrawn, "withdrawal", func(r *history.Record) { decide(r, accountFrozen) })
	}},
	{"a payout that misses an open account", TrueShortage, func(w *world) { w.payOut("late", ana, 1, unknownAccount) }},
	{"a release never credited", Credits, func(w *world) { w.remove(history.Credit, "release") }},
	{"a bet with a later deadline than its debit", Paid, func(w *world) { w.alter(history.Debit, "first", func(r *history.Record) { r.NotAfter = 1 }) }},
	{"a bet without a debit", Paid, func(w *world) { w.remove(history.Debit, "first") }},
	{"a timely bet rejected without a debit", Paid, func(w *world) { w.remove(history.Debit, "capped"); w.remove(history.Refund, "capped") }},
	{"a bet called late in time, without a debit", Paid, func(w *world) {
		w.rewrite("doomed", func(r *history.Record) { r.NotAfter = r.DecidedAt })
	}},
	{"a late bet called frozen without a debit", Paid, func(w *world) { w.rewrite("doomed", func(r *history.Record) { decide(r, accountFrozen) }) }},
	{"a late bet accepted without a debit", Paid, func(w *world) { w.rewrite("doomed", accept) }},
	{"an open market called closed, without a debit", Outcomes, func(w *world) {
		w.rewrite("doomed", func(r *history.Record) { decide(r, marketClosed) })
	}},
	{"a debit that lost its key, never refunded", Refunds, func(w *world) { w.remove(history.Refund, "overtaken") }},
	{"a debit that lost its key, and that nobody sent", Asked, func(w *world) { w.forget("loser") }},
	{"an unpaid bet's own terms called a conflict", Terms, func(w *world) { w.again("retry", "overtaken").Result = history.AlreadyExists }},
	{"a larger stake on a smaller debit", Paid, func(w *world) {
		w.alter(history.Debit, "first", func(r *history.Record) { r.Bet, r.Amount = backing(59), 59 })
	}},
	{"a bet accepted on a refused debit", Paid, func(w *world) {
		w.rewrite("short", func(r *history.Record) { r.Outcome, r.Reason, r.Liability = history.Accepted, 0, 45 })
	}},
	{"a rejected bet never refunded", Refunds, func(w *world) { w.remove(history.Refund, "capped") }},
	{"an aborted bet never refunded", Refunds, func(w *world) { w.remove(history.Refund, "swept") }},
	{"an accepted bet refunded", Refunds, func(w *world) {
		w.enter(history.Record{Line: history.Refund, Key: key(ana, "first").Refund(), Amount: 60}, 0)
	}},
	{"a refund of a refused debit", Refunds, func(w *world) {
		w.enter(history.Record{Line: history.Refund, Key: key(ana, "short").Refund(), Amount: 45}, 0)
	}},
	{"a refund of too little", Refunds, func(w *world) { w.alter(history.Refund, "swept", func(r *history.Record) { r.Amount-- }) }},
	{"a debit whose bet was never decided", Refunds, func(w *world) { w.debit("stranded", 1, 0) }},
	{"a payout never credited", Credits, func(w *world) { w.remove(history.Credit, "payout") }},
	{"a rejected payout credited", Credits, func(w *world) {
		w.enter(history.Record{Line: history.Credit, Key: payoutKey(ana, "too much"), Amount: 61}, 0)
	}},
	{"a credit without a payout", Credits, func(w *world) {
		w.enter(history.Record{Line: history.Credit, Key: payoutKey(ana, "gift"), Amount: 1}, 0)
	}},
	{"plain money paid to a funded account", Apart, func(w *world) { w.rewrite("too much", accept) }},
	{"funded money paid to a plain account", Apart, func(w *world) { w.payOut("drain", "bo", 41, 0) }},
	{"money left held", Held, func(w *world) { w.held, w.options.Patience = 1, time.Millisecond }},
	{"money made", Conserved, func(w *world) { w.escrowOver = 1 }},
	{"money lost", Conserved, func(w *world) { w.remove(history.Refund, "swept") }},
}

func TestADebitThatIsStillOpenIsWaitedFor(t *testing.T) {
	w := fundedWorld()
	w.heldFor.Store(2)
	if report := w.audit(t); report.Err() != nil {
		t.Error(printed(report))
	}
}

func TestTheFeedIsAShortCutThatHidesNothing(t *testing.T) {
	defer func(was int) { manyRequests = was }(manyRequests)
	manyRequests = 1
	for groupOf(ana)%pagedEvery == 0 {
		groupSeed = maphash.MakeSeed()
	}
	w := fundedWorld()
	if report := w.audit(t); report.Err() != nil || report.Entries != int64(len(w.statement)) || w.pagesRead.Load() != 0 {
		t.Errorf("%d pages were read:\n%s", w.pagesRead.Load(), printed(report))
	}
	for _, tc := range fundedPlants {
		w := fundedWorld()
		tc.plant(w)
		if report := w.audit(t); report.Findings[tc.broken].Violations == 0 {
			t.Errorf("%s went unnoticed", tc.name)
		}
	}
}
