package audit

import (
	"fmt"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// This file checks what can be told from an account's statement alone.

func (b *book) statementReplay() replay {
	var returning int64 // Debited so far, and refunded further on.
	return func(now state, entry history.Record) state {
		if now.status == 0 && entry.Kind != history.Debit {
			now.status = history.Open // Any entry but a bet's opens an account.
			now.version = 1
		}
		why := func() string { return fmt.Sprintf("%s, when the account was %s", describe(&entry), now) }
		b.check(Outcomes, now.explainsEntry(&entry), why)
		if takes(&entry) {
			b.check(Freezes, now.status != history.Frozen || entry.Outcome != history.Accepted, why)
			b.check(Overdraft, moved(&entry) <= now.money, why)
		}
		if entry.Reason == insufficientFunds {
			b.check(TrueShortage, entry.Amount > now.money+returning, func() string {
				return fmt.Sprintf("%s, and %d more was about to be refunded", why(), returning)
			})
		}
		next := now.afterEntry(&entry)
		b.check(Balances, entry.Balance == next.money, why)

		switch entry.Kind {
		case history.Deposited:
			b.deposited += moved(&entry)
		case history.Withdrawn:
			b.withdrawn += moved(&entry)
		case history.Debit:
			if _, refunded := b.find(history.Refund, entry.Key); refunded {
				returning += moved(&entry)
			}
		case history.Refund:
			b.checkRefund(&entry)
			returning -= moved(&entry)
		}
		return next
	}
}

// takes reports whether an entry asked for money to leave the account.
func takes(entry *history.Record) bool {
	return entry.Kind == history.Debit || entry.Kind == history.Withdrawn
}

// explainsEntry reports whether an account in this state could have decided the entry.
func (s state) explainsEntry(entry *history.Record) bool {
	// Only what a client asked for names a token.
	named := entry.AskedBy != ""
	switch entry.Kind {
	case history.Deposited:
		// The bound is on all the money in a shard, which the audit does not know.
		tooMuch := when(entry.Outcome == history.Rejected, homewardv1.Reason_REASON_TOO_MUCH_MONEY)
		return named && entry.Amount > 0 && tooMuch.allow(entry)
	case history.Withdrawn:
		return named && entry.Amount > 0 && s.againstTaking(entry.Amount).allow(entry)
	case history.AccountChanged:
		stale := when(entry.MarketVersion != 0 && entry.MarketVersion != s.version, homewardv1.Reason_REASON_VERSION_CHANGED)
		return named && entry.Amount == 0 && stale.allow(entry) && (stale != 0 || entry.Version == s.version+1)
	case history.Claimed:
		return entry.Outcome == history.Aborted && entry.Amount == 0
	case history.Debit:
		owed, valid := liability(entry.Bet)
		return !named && s.status != 0 && valid && entry.Amount == owed && s.againstTaking(owed).allow(entry)
	case history.Refund, history.Credit:
		return !named && entry.Amount > 0 && reasons(0).allow(entry)
	}
	return false
}

func (s state) afterEntry(entry *history.Record) state {
	switch {
	case takes(entry):
		s.money -= moved(entry)
	case entry.Kind == history.AccountChanged && entry.Outcome == history.Accepted:
		s.status = entry.Status
		s.version = entry.Version
	default:
		s.money += moved(entry)
	}
	return s
}

func (b *book) checkRefund(refund *history.Record) {
	debit, found := b.find(history.Debit, refund.Key)
	b.check(Refunds, found && debit.Position < refund.Position && moved(&debit) == refund.Amount, func() string {
		return fmt.Sprintf("%s follows no debit of that amount", describe(refund))
	})
}

// find returns the statement's debit, refund or credit for a key of a market.
func (b *book) find(kind history.Kind, key history.Key) (entry history.Record, found bool) {
	i, found := b.index.find(history.Slot{Space: kind, Key: key})
	if !found {
		return entry, false
	}
	return b.records.At(i), true
}
