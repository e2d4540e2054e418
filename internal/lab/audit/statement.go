package audit

import (
	"fmt"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// This file checks what can be told from an account's statement alone.

func (b *book) replayStatement() {
	var returning int64 // Debited so far, and refunded further on.
	var ls limits
	now := state{status: history.Open, version: b.firstVersion()}
	for i := range b.records {
		entry := &b.records[i]
		b.checkPlace(i)
		ls.reach(entry)
		met := now
		met.overLimit, _ = b.passedBy(ls, entry)
		met.frozenAt14 = now.status == history.Frozen && entry.Status == history.Excluded && !joinsStops(entry) && b.mayBeOf14(entry)
		b.checkEntry(entry, met, returning)
		ls = b.checkLimits(ls, entry)
		now = now.afterEntry(entry)
		b.states = append(b.states, now)

		switch entry.Line {
		case history.Deposited:
			b.deposited += moved(entry)
		case history.Withdrawn:
			b.withdrawn += moved(entry)
		case history.Debit:
			if b.find(entry.Refund()) != nil {
				returning += moved(entry)
			}
		case history.Refund:
			b.checkRefund(entry)
			returning -= moved(entry)
		}
	}
}

// firstVersion returns the account's version before any change. It is 1, unless the cluster was salvaged or restored before the load.
func (b *book) firstVersion() uint64 {
	version := b.final[0].Version
	for i := range b.records {
		if entry := &b.records[i]; entry.Line == history.StatusChanged && entry.Outcome == history.Accepted && version > 1 {
			version--
		}
	}
	return version
}

// checkEntry takes the state that the entry met, and what was then held that came back later.
func (b *book) checkEntry(entry *history.Record, now state, returning int64) {
	why := func() string { return fmt.Sprintf("%s, when the account was %s", describe(entry), now) }
	b.check(Outcomes, now.explainsEntry(entry), why)
	b.check(Balances, entry.Balance == now.afterEntry(entry).funds, why)
	if takes(entry) {
		b.check(Freezes, !now.stops(entry) || entry.Outcome != history.Accepted, why)
		b.check(Overdraft, moved(entry) <= max(now.funds, 0), why)
	}
	whyShort := func() string { return fmt.Sprintf("%s, and %d more was about to be refunded", why(), returning) }
	switch {
	case entry.Reason == insufficientFunds:
		b.check(TrueShortage, entry.Amount > now.funds+returning, whyShort)
	case takes(entry) && entry.Reason == accountFrozen && !now.stops(entry):
		b.check(TrueShortage, now.funds+returning < 0 || b.mayBeOf14(entry), whyShort)
	}
}

// moved returns the money that an entry, a release, a payout or a reversal moved.
func moved(rec *history.Record) int64 {
	if rec.Outcome != history.Accepted {
		return 0
	}
	return rec.Amount + rec.Details.Unpack().Amount
}

// takes reports whether an entry asked for money to leave the account.
func takes(entry *history.Record) bool {
	return entry.Line == history.Debit || entry.Line == history.Withdrawn
}

// explainsEntry reports whether an account in this state could have decided the entry.
func (s state) explainsEntry(entry *history.Record) bool {
	// Only what a client asked for names a token.
	named := entry.AskedBy != ""
	switch entry.Line {
	case history.Deposited:
		return named && entry.Amount > 0 && s.againstDeposit(entry).allow(entry)
	case history.LimitChanged:
		return named && entry.Amount == 0 && reasons(0).allow(entry)
	case history.Withdrawn:
		return named && entry.Amount > 0 && s.againstTaking(entry).allow(entry)
	case history.StatusChanged:
		if s.reopensAStop(entry) {
			return named && entry.Amount == 0 && s.explainsReopen(entry)
		}
		freezes := s.inForce.count(func(o *stop) bool { return o.status == history.Frozen })
		stale := when(entry.MarketVersion != 0 && entry.MarketVersion != s.version, homewardv1.Reason_REASON_VERSION_CHANGED)
		liftsFreeze := s.frozenAt14 && (entry.MarketVersion == 0 || freezes > 1)
		against := stale | when(liftsFreeze, homewardv1.Reason_REASON_ACCOUNT_FROZEN)
		return named && entry.Amount == 0 && against.allow(entry) && (against != 0 || entry.Version == s.version+1 && s.keepsStops(entry))
	case history.Claimed:
		return entry.Outcome == history.Aborted && entry.Amount == 0
	case history.Debit:
		owed, valid := liability(entry.Bet)
		return !named && valid && entry.Amount == owed && s.againstTaking(entry).allow(entry)
	case history.Refund, history.Credit, history.Reversed:
		return !named && entry.Amount > 0 && reasons(0).allow(entry)
	}
	return false
}

func (s state) afterEntry(entry *history.Record) state {
	if entry.Line == history.LimitChanged || entry.Line == history.Deposited && entry.Reason == accountFrozen {
		s.safeguarded = true
	}
	switch {
	case takes(entry), entry.Line == history.Reversed:
		s.funds -= moved(entry)
	case entry.Line == history.StatusChanged && entry.Outcome == history.Accepted:
		s = s.afterStatus(entry)
		s.status, s.version = entry.Status, entry.Version
		if s.inForce != nil {
			s.status = s.inForce.status
		}
	default:
		s.funds += moved(entry)
	}
	return s
}

func (b *book) debitOf(refund *history.Record) *history.Record {
	return b.find(history.Key{Market: refund.Market, Account: refund.Account, RequestID: refund.RequestID})
}

func (b *book) checkRefund(refund *history.Record) {
	debit := b.debitOf(refund)
	b.check(Refunds, debit != nil && debit.Position < refund.Position && moved(debit) == refund.Amount, func() string {
		return fmt.Sprintf("%s follows no debit of that amount", describe(refund))
	})
}

// find returns the book's record for a key, or nil.
func (b *book) find(key history.Key) *history.Record {
	if i, found := b.index.find(key); found {
		return &b.records[i]
	}
	return nil
}
