package ledgertest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// This file is the model's and the scenario's part in limits, and in reading a statement by time.

// periodOf names the period that holds a time.
func periodOf(p schema.LimitPeriod, at schema.Micros) string {
	t := time.UnixMicro(int64(at)).UTC()
	switch p {
	case schema.Daily:
		return t.Format(time.DateOnly)
	case schema.Weekly:
		return fmt.Sprint(t.ISOWeek())
	}
	return t.Format("2006-01")
}

// limitsOf adds up each limit of the account that has these entries, at a time. It keeps those that are lifted, and leaves out EndsAt.
func (m *model) limitsOf(entries []schema.Record, now schema.Micros) (all []schema.Limit) {
	if len(entries) > 0 {
		now = max(now, entries[len(entries)-1].DecidedAt)
	}
	for kind := schema.DepositLimit; kind <= schema.LossLimit; kind++ {
		for period := schema.Daily; period <= schema.Monthly; period++ {
			if l, first := limitOf(entries, kind, period, now); first >= 0 {
				l.Used = m.usedOf(l, entries, first, now)
				all = append(all, l)
			}
		}
	}
	return all
}

// limitOf also returns the index of the entry that first set the limit, or -1.
func limitOf(entries []schema.Record, kind schema.LimitKind, period schema.LimitPeriod, now schema.Micros) (l schema.Limit, first int) {
	l, first = schema.Limit{Kind: kind, Period: period}, -1
	riseBy := func(t schema.Micros) {
		if l.RisesAt != 0 && l.RisesAt <= t {
			l.Amount, l.RisesTo, l.RisesAt = l.RisesTo, 0, 0
		}
	}
	for i, e := range entries {
		if e.LimitKind != kind || e.LimitPeriod != period || first < 0 && e.Lifts {
			continue
		}
		if first < 0 {
			first = i
		}
		if e.Lifts {
			e.Amount = schema.NoLimit
		}
		if riseBy(e.DecidedAt); e.Until == 0 {
			l.Amount, l.RisesTo, l.RisesAt = e.Amount, 0, 0
		} else {
			l.RisesTo, l.RisesAt = e.Amount, e.Until
		}
	}
	riseBy(now)
	return l, first
}

func (m *model) usedOf(l schema.Limit, entries []schema.Record, first int, now schema.Micros) (used int64) {
	isNew := m.sinceLoss[entries[first].Key]
	mayBeOlderWinnings := func(e schema.Record) bool {
		isWinnings := e.Tagged == schema.KindPayoutCredit || e.Tagged == schema.KindCharge
		return isWinnings && m.sinceLoss[e.Key] && (isNew || periodOf(l.Period, m.lastKept) != periodOf(l.Period, now))
	}
	for first < len(entries) && periodOf(l.Period, entries[first].DecidedAt) != periodOf(l.Period, now) {
		first++
	}
	isOfAnEarlierBet := func(credit schema.Record) bool {
		debit := schema.Key{Market: credit.Market, Account: credit.Account, RequestID: credit.BetRequestID, Tagged: schema.KindDebit}
		return slices.ContainsFunc(entries[:first], func(e schema.Record) bool { return e.Key == debit })
	}
	refunded := map[schema.Key]bool{}
	for _, e := range slices.Backward(entries[first:]) {
		switch {
		case e.Outcome != schema.Accepted, e.Tagged == schema.KindReleaseCredit && isOfAnEarlierBet(e), mayBeOlderWinnings(e):
		case l.Kind == schema.DepositLimit:
			if e.Op == schema.Deposit {
				used += e.Amount
			}
		case e.Tagged == schema.KindRefund:
			refunded[e.As(schema.KindDebit)] = true
		case e.Tagged == schema.KindDebit:
			if !refunded[e.Key] {
				used += e.Amount
			}
			delete(refunded, e.Key)
		case l.Kind == schema.LossLimit && e.Tagged == schema.KindCharge:
			used += e.Amount
		case l.Kind == schema.LossLimit && e.IsCredit():
			used -= e.Amount
		}
	}
	return used
}

func over(limit, used, amount int64) bool {
	return limit == 0 || limit != schema.NoLimit && used+amount > limit
}

func (m *model) passesALimit(entries []schema.Record, op schema.Op, amount int64, now schema.Micros) bool {
	return slices.ContainsFunc(m.limitsOf(entries, now), func(l schema.Limit) bool {
		judges := op == schema.Deposit && l.Kind == schema.DepositLimit || op == schema.Debit && l.Kind != schema.DepositLimit
		return judges && over(l.Amount, l.Used, amount)
	})
}

// limitIsInDoubt reports whether refunds could decide if a debit is within some limit, before or after its rise.
func (m *model) limitIsInDoubt(account string, amount int64) bool {
	return slices.ContainsFunc(m.limitsOf(m.byAccount[account], 0), func(l schema.Limit) bool {
		least := l.Used - m.held(account)
		if l.Kind == schema.StakeLimit {
			least = max(least, 0)
		}
		inDoubt := func(limit int64) bool { return over(limit, l.Used, amount) && !over(limit, least, amount) }
		return l.Kind != schema.DepositLimit && (inDoubt(l.Amount) || l.RisesAt != 0 && inDoubt(l.RisesTo))
	})
}

// safeguard completes an entry that nothing else has rejected.
func (m *model) safeguard(req *schema.Request, e *schema.Record, now schema.Micros) {
	entries := m.byAccount[req.Account]
	stops := m.stopsOf(entries, len(m.halts))
	switch {
	case req.Op == schema.SetAccountLimit:
		if len(entries) > 0 {
			now = max(now, entries[len(entries)-1].DecidedAt)
		}
		l, first := limitOf(entries, req.LimitKind, req.LimitPeriod, now)
		if e.LimitTerms = req.LimitTerms; first >= 0 && l.Amount != schema.NoLimit && (req.Lifts || req.Amount > l.Amount) {
			e.Until = now + 24*3600e6
		}
	case req.Op == schema.Deposit && len(stops.with(schema.Excluded)) > 0:
		e.Reason = schema.AccountFrozen
	case m.passesALimit(entries, req.Op, e.Amount, now):
		e.Reason = schema.AccountLimit
	case req.Op == schema.Debit:
		if len(entries) > 0 {
			now = max(now, entries[len(entries)-1].DecidedAt)
		}
		counted := slices.ContainsFunc(m.limitsOf(entries, now), func(l schema.Limit) bool { return l.Kind != schema.DepositLimit && l.Amount != schema.NoLimit })
		e.Provisional = counted && periodOf(schema.Daily, now) == periodOf(schema.Daily, now+5e6)
	}
	if e.Reason != 0 && req.Resent && m.hadLoss() {
		e.Reason, e.Resent = 0, true
	}
}

// hadLoss stays true, since no scenario ends the reconciling that an opening begins.
func (m *model) hadLoss() bool {
	return slices.ContainsFunc(m.halts, func(halt schema.Record) bool { return halt.Leap != 0 })
}

// withLimits makes limits of some requests of half of the accounts, gives some exclusions an end, and has some deposits be resent.
func withLimits(r *rand.Rand, req schema.Request, now schema.Micros) schema.Request {
	switch {
	case req.Op == schema.SetAccountStatus && req.Status == schema.Excluded && r.IntN(2) == 0:
		req.Until = now + schema.Micros(r.IntN(1000))
	case req.Op == schema.Deposit && r.IntN(8) == 0:
		req.Resent = true
	case req.Op != schema.Resolve && req.Account[len(req.Account)-1]%2 == 0 && req.Account != "north.rich" && r.IntN(4) == 0:
		req = schema.Request{Op: schema.SetAccountLimit, Key: req.Key, Cause: req.Cause}
		req.LimitTerms = schema.LimitTerms{LimitKind: schema.LimitKind(1 + r.IntN(3)), LimitPeriod: schema.LimitPeriod(1 + r.IntN(1+r.IntN(3))), Lifts: r.IntN(4) == 0}
		if !req.Lifts {
			req.Amount = r.Int64N(300) * int64(req.LimitPeriod*req.LimitPeriod)
		}
	}
	return req
}

// shownLimits is limitsOf as a view has it.
func (m *model) shownLimits(entries []schema.Record, now schema.Micros) []schema.Limit {
	shown := slices.DeleteFunc(m.limitsOf(entries, now), func(l schema.Limit) bool { return l.Amount == schema.NoLimit })
	for i := range shown {
		now := max(now, entries[len(entries)-1].DecidedAt)
		end := now - now%schema.Day
		for periodOf(shown[i].Period, end) == periodOf(shown[i].Period, now) {
			end += schema.Day
		}
		shown[i].EndsAt = end
	}
	return shown
}

// randomRead may go backwards, and be bounded by the times of some entries.
func randomRead(r *rand.Rand, account string, entries []schema.Record, after, limit int) *schema.Request {
	read := &schema.Request{
		Op: schema.Read, Key: schema.Key{Account: account, Tagged: schema.KindCashier},
		After: uint64(after), Limit: uint32(limit), NewestFirst: r.IntN(3) == 0,
	}
	for _, bound := range []*schema.Micros{&read.Since, &read.Until} {
		if len(entries) > 0 && r.IntN(3) == 0 {
			*bound = entries[r.IntN(len(entries))].DecidedAt + schema.Micros(r.IntN(3)-1)
		}
	}
	return read
}

func pageOf(entries []schema.Record, read *schema.Request) []schema.Record {
	page := slices.DeleteFunc(slices.Clone(entries), func(e schema.Record) bool {
		seen := e.Position <= read.After
		if read.NewestFirst {
			seen = read.After != 0 && e.Position >= read.After
		}
		return seen || e.DecidedAt < read.Since || read.Until != 0 && e.DecidedAt >= read.Until
	})
	if read.NewestFirst {
		slices.Reverse(page)
	}
	return page[:min(len(page), int(read.Limit))]
}
