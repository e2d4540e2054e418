package ledger

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A limit bounds what an account deposits, stakes or loses in a day, a week or a month. It is set by an entry of the
// account's own statement, and judged by the owner that decides the deposit or the debit. So requests that race through
// both regions meet one count, and a retry, which finds its first entry, counts once.
//
// The count is a sum of the entries since the limit was first set, or since its period began if that is later. An entry
// belongs to the period that holds its DecidedAt. That never decreases along a statement, so no period comes
// back, and a replica needs no clock to arrive at the owner's count. Guard.ClockFor keeps a wrong clock out.
//
// A cut applies at once. A rise applies from the time in its entry, so replicas need not agree on the cooling-off.

// limits are one account's, by kind and then period. A limit that has ever had a rise is followed by its newest.
// None ever leaves: one that is lifted goes on counting, or to lift it and set it again would begin a new count.
type limits []limit

// limit takes 24 bytes, and has no pointer.
type limit struct {
	amount int64 // Or schema.NoLimit.
	// used is the count of the period that holds the account's newest entry. A rise has the time
	// from which it applies in its place, or zero once it has been applied or cancelled.
	used int64
	bits uint64 // from<<5 | kind<<3 | period<<1 | is-rise
}

const (
	riseBit   = 1
	fromShift = 5
	// mostUsed keeps every sum of a count and an amount within 64 bits. It is far beyond any limit.
	mostUsed = 1 << 61
)

func nameOfLimit(t schema.LimitTerms) uint64 {
	return uint64(t.LimitKind)<<3 | uint64(t.LimitPeriod)<<1
}

// name orders an account's limits and rises.
func (l *limit) name() uint64               { return l.bits % (1 << fromShift) }
func (l *limit) kind() schema.LimitKind     { return schema.LimitKind(l.bits >> 3 & 3) }
func (l *limit) period() schema.LimitPeriod { return schema.LimitPeriod(l.bits >> 1 & 3) }
func (l *limit) isRise() bool               { return l.bits&riseBit != 0 }
func (l *limit) risesAt() schema.Micros     { return schema.Micros(l.used) }

// isDue reports whether a rise that has yet to be applied is in force at a time.
func (l *limit) isDue(now schema.Micros) bool { return l.risesAt() != 0 && l.risesAt() <= now }

// from returns the position of the first entry that the count includes.
func (l *limit) from() uint64 { return l.bits >> fromShift }

// bounds reports whether l is a limit, or a rise, that judges a deposit or a debit.
func (l *limit) bounds(op schema.Op) bool {
	return (l.kind() == schema.DepositLimit) == (op == schema.Deposit)
}

// advance takes the limits from the time of an account's newest entry to that of its next. It is safe to repeat.
func (ls limits) advance(a *account, now schema.Micros) {
	newDay := now/schema.Day != a.time/schema.Day
	for i := range ls {
		switch l := &ls[i]; {
		case l.isRise():
			if l.isDue(now) {
				ls[i-1].amount, l.used = l.amount, 0
			}
		case newDay && l.period().End(a.time) <= now:
			l.used, l.bits = 0, (a.position+1)<<fromShift|l.name()
		}
	}
}

// after returns the limits that an entry leaves, and may change ls. It takes the account before and after the entry.
// Replicas replay it, so it is part of the permanent format.
func (ls limits) after(rec *stored, before, after *account) limits {
	ls.advance(before, rec.DecidedAt)
	if rec.Op == schema.SetAccountLimit && rec.Outcome == schema.Accepted {
		return ls.set(&rec.Record)
	}
	gain := min(max(after.balance-before.balance, -mostUsed), mostUsed)
	for i := range ls {
		if l := &ls[i]; !l.isRise() {
			l.used = min(max(l.used+l.usedBy(rec, gain), -mostUsed), mostUsed)
		}
	}
	return ls
}

// usedBy returns what an entry adds to the count, given what it adds to the balance.
func (l *limit) usedBy(rec *stored, gain int64) int64 {
	switch {
	case l.kind() == schema.DepositLimit && rec.Op == schema.Deposit:
		return gain
	case l.kind() == schema.DepositLimit, rec.Tagged == schema.KindCashier:
		return 0
	case rec.givesBackADebit() && rec.refunds < l.from():
		return 0 // Its debit is in no count, or in an earlier period's. To give that back would let this period's be passed.
	case rec.uncounted&only(l.period()) != 0:
		return 0
	case l.kind() == schema.LossLimit, rec.Tagged == schema.KindDebit, rec.Tagged == schema.KindRefund:
		return -gain
	}
	return 0
}

// refunding returns what the undoing of an entry must say of it, so that replicas can tell which counts have it.
func (ls limits) refunding(undone *schema.Record) (position uint64) {
	if len(ls) == 0 || undone.Tagged != schema.KindDebit {
		return 0
	}
	return undone.Position
}

func (ls limits) find(name uint64) (place int, found bool) {
	return slices.BinarySearchFunc(ls, name, func(l limit, name uint64) int { return int(l.name()) - int(name) })
}

// set takes in an accepted change of a limit. A cut cancels any rise that has yet to apply, and a rise replaces it.
func (ls limits) set(rec *schema.Record) limits {
	name, amount := nameOfLimit(rec.LimitTerms), amountOfLimit(rec.LimitTerms, rec.Amount)
	i, found := ls.find(name)
	_, hasRise := ls.find(name | riseBit)
	switch {
	case !found && rec.Lifts:
	case !found:
		ls = slices.Insert(ls, i, limit{amount: amount, bits: rec.Position<<fromShift | name})
	case rec.Until == 0 && hasRise:
		ls[i].amount, ls[i+1].used = amount, 0
	case rec.Until == 0:
		ls[i].amount = amount
	case hasRise:
		ls[i+1].amount, ls[i+1].used = amount, int64(rec.Until)
	default:
		ls = slices.Insert(ls, i+1, limit{amount: amount, used: int64(rec.Until), bits: name | riseBit})
	}
	return ls
}

func amountOfLimit(t schema.LimitTerms, amount int64) int64 {
	if t.Lifts {
		return schema.NoLimit
	}
	return amount
}

// raisedBy reports whether a SetAccountLimit asks for more than is in force at a time.
func (ls limits) raisedBy(req *schema.Request, now schema.Micros) bool {
	name := nameOfLimit(req.LimitTerms)
	i, found := ls.find(name)
	if rise, hasRise := ls.find(name | riseBit); hasRise && ls[rise].isDue(now) {
		i = rise
	}
	return found && amountOfLimit(req.LimitTerms, req.Amount) > ls[i].amount
}

func passes(limit, used, amount int64) bool {
	return limit != schema.NoLimit && amount > schema.RoomUnder(limit, used)
}

// forbid reports whether a deposit or a debit would pass a limit. The limits have been advanced to its time.
func (ls limits) forbid(op schema.Op, amount int64) bool {
	return slices.ContainsFunc(ls, func(l limit) bool { return !l.isRise() && l.bounds(op) && passes(l.amount, l.used, amount) })
}

// leaveRoom reports whether a debit is within every limit whatever the time. A new period can only take a count to zero, and a rise only helps.
func (ls limits) leaveRoom(amount int64) bool {
	return !slices.ContainsFunc(ls, func(l limit) bool {
		return !l.isRise() && l.bounds(schema.Debit) && passes(l.amount, max(l.used, 0), amount)
	})
}

// bound reports whether any limit in force judges a deposit or a debit.
func (ls limits) bound(op schema.Op) bool {
	return slices.ContainsFunc(ls, func(l limit) bool { return !l.isRise() && l.bounds(op) && l.amount != schema.NoLimit })
}

// mustWait reports whether a debit would pass some limit only because of open debits, which may yet be refunded.
// It knows no time, so it allows for a rise that may have come due. A new period needs no such care, since no open debit counts in it.
func (ls limits) mustWait(amount, held int64) bool {
	var used, atLeast int64
	for i := range ls {
		l := &ls[i]
		if !l.bounds(schema.Debit) || l.isRise() && l.risesAt() == 0 {
			continue
		}
		if !l.isRise() {
			used, atLeast = l.used, l.used-min(held, mostUsed)
		}
		if l.kind() == schema.StakeLimit {
			atLeast = max(atLeast, 0)
		}
		if passes(l.amount, used, amount) && !passes(l.amount, atLeast, amount) {
			return true
		}
	}
	return false
}

// shown returns the limits that are in force at a time, or at that of the account's newest entry if that is later.
func (ls limits) shown(a *account, now schema.Micros) (shown []schema.Limit) {
	now, ls = max(now, a.time), slices.Clone(ls)
	ls.advance(a, now)
	for _, l := range ls {
		if !l.isRise() {
			shown = append(shown, schema.Limit{Kind: l.kind(), Period: l.period(), Amount: l.amount, Used: l.used, EndsAt: l.period().End(now)})
		} else if last := &shown[len(shown)-1]; l.risesAt() != 0 {
			last.RisesTo, last.RisesAt = l.amount, l.risesAt()
		}
	}
	return slices.DeleteFunc(shown, func(l schema.Limit) bool { return l.Amount == schema.NoLimit })
}

// Limits returns an account's limits as applied, with what is used of each by now. It asks for the time only if there are any.
func (f *Funds) Limits(id string, now func() schema.Micros) []schema.Limit {
	a := f.accounts.get(id)
	if a.limitRun == 0 {
		return nil
	}
	return f.accounts.limits.of(&a).shown(&a, now())
}
