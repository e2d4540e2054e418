package audit

import (
	"fmt"
	"time"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// This file restates the rules of an account's limits from the API's documentation.

const accountLimit = history.Reason(homewardv1.Reason_REASON_ACCOUNT_LIMIT)

// limit is one of an account's, as the entries so far leave it.
type limit struct {
	history.Limit
	risesTo, risesAt int64

	began time.Time // The period that is being counted,
	from  uint64    // and the position of its first entry that counts.
	used  int64
	doubt int64 // The part of used that is refunded further on.
	older int64 // What releases of older bets have taken from used, if protocol 14 was still in force for them.
}

type limits []limit

func (l *limit) periodAt(micros int64) time.Time {
	day := time.UnixMicro(micros).UTC().Truncate(24 * time.Hour)
	switch homewardv1.LimitPeriod(l.Period) {
	case homewardv1.LimitPeriod_LIMIT_PERIOD_WEEK:
		return day.AddDate(0, 0, -(int(day.Weekday())+6)%7)
	case homewardv1.LimitPeriod_LIMIT_PERIOD_MONTH:
		return day.AddDate(0, 0, 1-day.Day())
	}
	return day
}

func (l *limit) is(kind homewardv1.LimitKind) bool { return homewardv1.LimitKind(l.Kind) == kind }

// reach moves the limits on to the time of an entry.
func (ls limits) reach(entry *history.Record) {
	for i := range ls {
		l := &ls[i]
		if l.risesAt != 0 && l.risesAt <= entry.DecidedAt {
			l.Amount, l.risesAt = l.risesTo, 0
		}
		if began := l.periodAt(entry.DecidedAt); !began.Equal(l.began) {
			l.began, l.from, l.used, l.doubt, l.older = began, entry.Position, 0, 0, 0
		}
	}
}

// passedBy reports whether a deposit or a debit would pass a limit, and whether it would even without the debits that are later refunded.
func (b *book) passedBy(ls limits, entry *history.Record) (passed, surely bool) {
	for i := range ls {
		l := &ls[i]
		forDeposits := l.is(homewardv1.LimitKind_LIMIT_KIND_DEPOSIT)
		if judges := entry.Line == history.Deposited && forDeposits || entry.Line == history.Debit && !forDeposits; judges && l.Amount != history.Lifted {
			used := l.used
			if entry.Outcome != history.Accepted {
				used += l.older
			}
			passed = passed || entry.Amount > l.Amount-used || l.Amount == 0 && (entry.Outcome != history.Accepted || !b.mayBeOf14(entry))
			surely = surely || entry.Amount > l.Amount-used+l.doubt || l.Amount == 0
		}
	}
	return passed, surely
}

// mayBeOf14 reports whether an entry may have been decided by the rules of protocol 14.
func (b *book) mayBeOf14(entry *history.Record) bool {
	return b.protocol14Until != nil && entry.DecidedAt <= b.protocol14Until()
}

// paysOnlyADebt reports whether an entry is a deposit that leaves, or would have left, nothing to spend.
func paysOnlyADebt(entry *history.Record) bool {
	return entry.Line == history.Deposited && entry.Balance-moved(entry)+entry.Amount <= 0
}

// checkLimits judges an entry that the limits have reached, and returns the limits that it leaves.
func (b *book) checkLimits(ls limits, entry *history.Record) limits {
	if entry.Line == history.LimitChanged {
		return b.changeLimit(ls, entry)
	}
	if len(ls) == 0 && entry.Reason != accountLimit {
		return ls
	}
	passed, surely := b.passedBy(ls, entry)
	if paysOnlyADebt(entry) {
		passed, surely = false, false
	}
	why := func() string { return fmt.Sprintf("%s, when the account's limits were %+v", describe(entry), ls) }
	if entry.Reason == accountLimit {
		b.check(Limits, surely, why)
	} else if entry.Outcome == history.Accepted {
		b.check(Limits, !passed, why)
		for i := range ls {
			b.countAgainst(&ls[i], entry)
		}
	}
	return ls
}

func (b *book) countAgainst(l *limit, entry *history.Record) {
	onLoss := l.is(homewardv1.LimitKind_LIMIT_KIND_LOSS)
	switch {
	case l.is(homewardv1.LimitKind_LIMIT_KIND_DEPOSIT):
		if entry.Line == history.Deposited {
			l.used += entry.Amount
		}
	case entry.Line == history.Debit:
		if l.used += entry.Amount; b.find(entry.Refund()) != nil {
			l.doubt += entry.Amount
		}
	case entry.Line == history.Refund:
		if debit := b.debitOf(entry); debit != nil && debit.Position >= l.from {
			l.used, l.doubt = l.used-entry.Amount, l.doubt-entry.Amount
		}
	case onLoss && entry.Line == history.Credit:
		debit := b.find(history.Key{Market: entry.Market, Account: entry.Account, RequestID: entry.Details.Unpack().BetRequestID})
		if entry.Kind != history.KindRelease || debit == nil || debit.Position >= l.from {
			l.used -= entry.Amount
		} else if b.mayBeOf14(entry) {
			l.used, l.older = l.used-entry.Amount, l.older+entry.Amount
		}
	case onLoss && entry.Line == history.Reversed:
		l.used += entry.Amount
	}
}

// changeLimit requires that a rise, and nothing else, waits. The audit does not know for how long the cluster has it wait.
func (b *book) changeLimit(ls limits, entry *history.Record) limits {
	d := entry.Details.Unpack()
	why := func() string {
		return fmt.Sprintf("%s has %+v, when the account's limits were %+v", describe(entry), d, ls)
	}
	for i := range ls {
		l := &ls[i]
		if l.Kind != d.Limit.Kind || l.Period != d.Limit.Period {
			continue
		}
		if l.risesTo, l.risesAt = d.Limit.Amount, d.AppliesAt; d.Limit.Amount > l.Amount {
			b.check(Limits, d.AppliesAt > entry.DecidedAt, why)
		} else {
			b.check(Limits, d.AppliesAt == 0, why)
			l.Amount = d.Limit.Amount
		}
		return ls
	}
	if b.check(Limits, d.AppliesAt == 0, why); d.Limit.Amount == history.Lifted {
		return ls
	}
	return append(ls, limit{Limit: d.Limit})
}

func (s state) againstDeposit(entry *history.Record) reasons {
	excluded := s.hidden || s.inForce.count(func(o *stop) bool { return o.status == history.Excluded }) > 0
	if s.funds+entry.Amount <= 0 { // It only pays a debt.
		excluded, s.overLimit = false, false
	}
	if excluded && (s.safeguarded || entry.Outcome != history.Accepted) {
		return 1 << accountFrozen
	}
	// The bound is on all the money in a shard, which the audit does not know.
	return when(s.overLimit, homewardv1.Reason_REASON_ACCOUNT_LIMIT) | when(entry.Outcome == history.Rejected, homewardv1.Reason_REASON_TOO_MUCH_MONEY)
}
