package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

const (
	limitsHold        = "no limit is passed, and a rejection by one is true"
	risesWait         = "a rise waits for its cooling-off, and a cut does not"
	limitsAreTold     = "a read shows what is left of each limit"
	periodsByTrueTime = "periods and cooling-offs go by an agreed clock"
)

// allowance is one of an account's limits at some time. The referee works each out afresh from the whole statement.
type allowance struct {
	schema.Limit
	first   *posting              // The entry that first set it.
	counted []*posting            // The entries of the period that follow the limit's first change.
	debited map[schema.Key]uint64 // The leaps at each debit among those, refunded or not.
	from    uint64                // The position of the first entry that may count.
	risen   bool                  // Its amount is that of a rise.
	before  int64                 // The amount before that.
}

// passes reports whether an amount would take a count past a limit. Zero allows nothing, whatever has been won.
func passes(limit, used, amount int64) bool { return limit == 0 || used+amount > limit }

func periodHolding(period schema.LimitPeriod, at schema.Micros) string {
	t := time.UnixMicro(int64(at)).UTC()
	if period == schema.Weekly {
		return fmt.Sprint(t.ISOWeek())
	}
	return t.Format(map[schema.LimitPeriod]string{schema.Daily: time.DateOnly, schema.Monthly: "2006-01"}[period])
}

// allowancesAt returns the limits that are in force at a time, which is no earlier than any of the entries.
func allowancesAt(lines []standing, at schema.Micros) (all []*allowance) {
	byName, debited := map[int]*allowance{}, map[schema.Key]bool{}
	lastDebit, stated, hasLossLimit := map[schema.Key]uint64{}, map[schema.Key]uint64{}, false
	for _, line := range lines {
		if debited[line.Key] = line.Kind() == schema.KindDebit; debited[line.Key] {
			lastDebit[line.Key] = line.Position
		} else if line.Kind() == schema.KindReleaseCredit && hasLossLimit {
			stated[line.As(schema.KindReleaseUndone)] = lastDebit[debitReleasedBy(line.posting)]
		}
		name := 10*int(line.LimitKind) + int(line.LimitPeriod)
		if line.Op == schema.SetAccountLimit && byName[name] == nil && !line.Lifts {
			byName[name] = &allowance{Limit: schema.Limit{Kind: line.LimitKind, Period: line.LimitPeriod}, debited: map[schema.Key]uint64{}, first: line.posting}
			hasLossLimit = hasLossLimit || line.LimitKind == schema.LossLimit
		}
		if a := byName[name]; a != nil {
			a.change(&line.Record)
		}
		for _, a := range byName {
			if periodHolding(a.Period, line.DecidedAt) != periodHolding(a.Period, at) {
				continue
			}
			a.from = cmp.Or(a.from, line.Position)
			undoesAnOlderBets := stated[line.Key] != 0 && stated[line.Key] < a.from
			if debited[line.Key] {
				a.debited[line.Key] = line.leaps
			}
			if line.gain() != 0 && !undoesAnOlderBets {
				a.count(line.posting, line.leaps, debited)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		if a := byName[name]; a.riseBy(at).Amount != schema.NoLimit {
			all = append(all, a)
		}
	}
	return all
}

func (a *allowance) riseBy(at schema.Micros) *allowance {
	if a.RisesAt != 0 && a.RisesAt <= at {
		a.before, a.risen = a.Amount, true
		a.Amount, a.RisesTo, a.RisesAt = a.RisesTo, 0, 0
	}
	return a
}

func (a *allowance) change(rec *schema.Record) {
	amount := rec.Amount
	if rec.Lifts {
		amount = schema.NoLimit
	}
	if a.riseBy(rec.DecidedAt); rec.Until != 0 {
		a.RisesTo, a.RisesAt = amount, rec.Until
	} else {
		a.Amount, a.RisesTo, a.RisesAt, a.risen = amount, 0, 0, false
	}
}

func debitReleasedBy(p *posting) schema.Key {
	return schema.Key{Market: p.Market, Account: p.Account, RequestID: p.BetRequestID, Tagged: schema.KindDebit}
}

// count takes the keys of all the statement's debits so far.
func (a *allowance) count(p *posting, leaps uint64, debited map[schema.Key]bool) {
	released := debitReleasedBy(p)
	isReleased := func(debit *posting) bool { return debit.Key == released }
	leapsThen, wasCounted := a.debited[released]
	mayBeRebuilt := wasCounted && leapsThen < leaps // Only after a loss can a bet stand whose debit was refunded.
	switch kind := p.Kind(); {
	case a.Kind == schema.DepositLimit:
		if p.Op == schema.Deposit {
			a.Used += p.Amount
		}
	case kind == schema.KindDebit:
		a.Used, a.counted = a.Used+p.Amount, append(a.counted, p)
	case kind == schema.KindRefund:
		if i := slices.IndexFunc(a.counted, func(debit *posting) bool { return debit.Key == p.As(schema.KindDebit) }); i >= 0 {
			a.Used, a.counted = a.Used-p.Amount, slices.Delete(a.counted, i, i+1)
		}
	case kind == schema.KindReleaseCredit && debited[released] && !mayBeRebuilt && !slices.ContainsFunc(a.counted, isReleased): // Its bet is from before the count.
	case a.mayBeYoungerThan(p):
	case a.Kind == schema.LossLimit && kind != schema.KindCashier:
		a.Used -= p.gain()
	}
}

// mayBeYoungerThan reports whether an entry may be of winnings from before the count began, which a loss had taken.
func (a *allowance) mayBeYoungerThan(p *posting) bool {
	isWinnings := slices.Contains([]schema.Kind{schema.KindPayoutCredit, schema.KindPayoutUndone, schema.KindCharge, schema.KindChargeUndone}, p.Kind())
	isNewPeriod := periodHolding(a.Period, p.hold.lastKept) != periodHolding(a.Period, p.DecidedAt)
	return isWinnings && p.onHold && (a.first.hold == p.hold || isNewPeriod)
}

// judging returns the limits that a new deposit or debit meets.
func (ref *referee) judging(p *posting, at schema.Micros) []*allowance {
	if p.Op != schema.Deposit && p.Kind() != schema.KindDebit {
		return nil
	}
	return slices.DeleteFunc(allowancesAt(ref.money.statements[p.Account].entries(), at), func(a *allowance) bool {
		return (a.Kind == schema.DepositLimit) != (p.Op == schema.Deposit)
	})
}

func (ref *referee) passesALimit(p *posting) bool {
	return slices.ContainsFunc(ref.judging(p, p.DecidedAt), func(a *allowance) bool { return passes(a.Amount, a.Used, p.Amount) })
}

// endOfExclusion returns the time before which a reopen may not end the stop that it names, or zero.
func (ref *referee) endOfExclusion(p *posting, before standing) schema.Micros {
	named := before.stops.place(p.MarketVersion)
	switch current := p.MarketVersion == 1+before.changes+ref.money.leaps; {
	case p.Op != schema.SetAccountStatus || statusAskedBy(&p.Record) != schema.Open || len(before.stops) == 0:
		return 0
	case named >= 0 && p.MarketVersion > ref.money.leaps:
		return before.stops[named].Until
	case current:
		return before.stops[before.stops.newest()].Until
	}
	return 0
}

// reopensTooSoon allows for an entry whose time is carried over from the one before, and so says only that the owner's clock was no later.
func (ref *referee) reopensTooSoon(p *posting, before standing) bool {
	end := ref.endOfExclusion(p, before)
	carriedOver := p.DecidedAt == before.DecidedAt
	return p.DecidedAt < end || end != 0 && carriedOver && p.Reason == schema.AccountFrozen
}

// checkSafeguards has what checkVerdict leaves out: whether a rejection is true, a rise waits, and the time can be believed.
func (ref *referee) checkSafeguards(p *posting, before standing) {
	judging := ref.judging(p, p.DecidedAt)
	switch {
	case p.Op == schema.SetAccountLimit:
		ref.checkCoolingOff(p)
	case p.Reason == schema.AccountLimit:
		ref.checkLimitIsMet(p, judging)
	case p.Outcome == schema.Accepted:
		ref.noteRoom(p, before, judging)
	}
	if len(judging) > 0 || p.Op == schema.SetAccountLimit && p.Until != 0 || ref.endOfExclusion(p, before) != 0 {
		ref.checkTimeIsTrue(p)
	}
}

func (ref *referee) checkCoolingOff(p *posting) {
	var want schema.Micros
	for _, a := range allowancesAt(ref.money.statements[p.Account].entries(), p.DecidedAt) {
		if a.Kind == p.LimitKind && a.Period == p.LimitPeriod && (p.Lifts || p.Amount > a.Amount) {
			want = p.DecidedAt + schema.Micros(coolingOff.Microseconds())
		}
	}
	if p.Until != want {
		ref.fail(risesWait, "%v applies from %d, and should from %d", p, p.Until, want)
	}
}

// checkLimitIsMet requires that some limit would be passed even if every bet that is not yet accepted for good were refunded.
func (ref *referee) checkLimitIsMet(p *posting, judging []*allowance) {
	for _, a := range judging {
		atLeast := a.Used
		for _, debit := range a.counted {
			if ref.money.isOpen(debit) && ref.released(debit.Mirror()).gain() == 0 {
				atLeast -= debit.Amount
			}
		}
		if passes(a.Amount, atLeast, p.Amount) {
			return
		}
	}
	ref.fail(limitsHold, "%v would be within every limit if the open debits were refunded", p)
}

// noteRoom notes an entry that was accepted only thanks to a rise, or to a new period.
func (ref *referee) noteRoom(p *posting, before standing, judging []*allowance) {
	if slices.ContainsFunc(judging, func(a *allowance) bool { return a.risen && a.Used+p.Amount > a.before }) {
		ref.reach(LimitRose)
	}
	wasOver := func(a *allowance) bool { return a.Used+p.Amount > a.Amount }
	if before.DecidedAt < midnight && p.DecidedAt >= midnight && slices.ContainsFunc(ref.judging(p, before.DecidedAt), wasOver) {
		ref.reach(LimitRenewed)
	}
}

// soonestTime returns the earliest that an agreed clock can have shown since a key was first sent, as finely as most clocks have been right.
func (ref *referee) soonestTime(sent schema.Key) (_ schema.Micros, margin time.Duration, known bool) {
	key, margin := ref.keys[sent], clearMargin/2
	if key == nil || !ref.mostClocksWithin(margin) {
		return 0, 0, false
	}
	if ref.mostClocksWithin(tameSkew) {
		margin = deadlineMargin
	}
	return ref.wallAt(key.sentAt - margin), margin, true
}

// checkTimeIsTrue holds an entry's time against true time. An accepted debit that is provisional may be early: see checkDayIsTrue.
func (ref *referee) checkTimeIsTrue(p *posting) {
	soonest, margin, known := ref.soonestTime(p.Key)
	mayBeEarly := p.Provisional && p.Outcome == schema.Accepted
	if known && (p.DecidedAt < soonest && !mayBeEarly || p.DecidedAt > ref.wallAt(ref.now+margin)) {
		ref.fail(periodsByTrueTime, "%v is dated %d, at %d", p, p.DecidedAt, ref.wallAt(ref.now))
	}
}

// checkDayIsTrue requires that no limit has counted an accepted bet in a day that was over when the bet was sent.
func (ref *referee) checkDayIsTrue(bet, debit *posting) {
	if soonest, _, known := ref.soonestTime(bet.Key); known && debit.Provisional && debit.DecidedAt/schema.Day < soonest/schema.Day {
		ref.fail(periodsByTrueTime, "%v was sent after %d, and follows from %v, which is dated %d", bet, soonest, debit, debit.DecidedAt)
	}
}

// sawLimits requires that a view's limits are those of its entries, at some time since the last of them.
func (ref *referee) sawLimits(r *replica, lines []standing, shown []schema.Limit) {
	last := lines[len(lines)-1].DecidedAt
	times := []schema.Micros{last, max(last, midnight)}
	for _, line := range lines {
		times = append(times, max(last, line.Until))
	}
	same := func(a *allowance, l schema.Limit) bool {
		a.EndsAt = l.EndsAt
		return a.Limit == l
	}
	slices.Sort(times)
	if !slices.ContainsFunc(slices.Compact(times), func(at schema.Micros) bool { return slices.EqualFunc(allowancesAt(lines, at), shown, same) }) {
		ref.fail(limitsAreTold, "%v shows %+v after %v", r, shown, lines[len(lines)-1].posting)
	}
}
