package main

import (
	"maps"
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/proto"
)

const (
	depositLimit = pb.LimitKind_LIMIT_KIND_DEPOSIT
	stakeLimit   = pb.LimitKind_LIMIT_KIND_STAKE
	lossLimit    = pb.LimitKind_LIMIT_KIND_LOSS
	byDay        = pb.LimitPeriod_LIMIT_PERIOD_DAY
	byWeek       = pb.LimitPeriod_LIMIT_PERIOD_WEEK
	byMonth      = pb.LimitPeriod_LIMIT_PERIOD_MONTH
	overLimit    = pb.Reason_REASON_ACCOUNT_LIMIT

	coolingOff = 2 * time.Second        // in plans that have limits
	clockSlack = 300 * time.Millisecond // as for the deadlines of plain bets
)

// endOf gives the end of the calendar's period that holds a time.
func endOf(period pb.LimitPeriod, t time.Time) time.Time {
	year, month, day := t.UTC().Date()
	switch period {
	case byWeek:
		day += (7 - int(t.UTC().Weekday())) % 7
	case byMonth:
		month, day = month+1, 0
	}
	return time.Date(year, month, day+1, 0, 0, 0, 0, time.UTC)
}

type limitName struct {
	kind   pb.LimitKind
	period pb.LimitPeriod
}

// limitCount is one limit, as docs/account-limits.md describes it.
type limitCount struct {
	amount   *int64 // nil once it is lifted
	pending  *pb.LimitChange
	ends     time.Time
	began    time.Time
	since    uint64 // the position from which it has counted
	used     int64
	refunded int64 // of that, and refunded later
	// A count that began during a hold leaves out its payouts and reversals, and no client sees just when a hold ends.
	won, reversed int64 // what used has of those that may have come before the end
}

// duringOneHold says whether funds may have been on hold at both of two times.
func (c *booksChecker) duringOneHold(first, second time.Time) bool {
	return slices.ContainsFunc(c.Holds, func(h [2]time.Time) bool { return !first.Before(h[0]) && (h[1].IsZero() || !second.After(h[1])) })
}

type counts map[limitName]limitCount

func sameLimit(decided, asked *pb.LimitChange) bool {
	if decided != nil {
		decided = &pb.LimitChange{Kind: decided.Kind, Period: decided.Period, Amount: decided.Amount}
	}
	return proto.Equal(decided, asked)
}

// bounds says whether a kind of limit may reject a kind of entry.
func bounds(limit pb.LimitKind, entry pb.EntryKind) bool {
	return entry == deposit && limit == depositLimit || entry == debit && limit != depositLimit
}

// replayLimits judges an entry by the limits that stood before it. It returns those that stand after it, and whether one had no room for it.
func (c *booksChecker) replayLimits(before counts, e *pb.Entry, s standing) (after counts, over bool) {
	after, at := maps.Clone(before), e.DecidedAt.AsTime()
	exempt := e.Rebuilt || e.Resent || e.Kind == deposit && s.money+e.Amount <= 0
	overForGood := false
	for name, l := range after {
		if !at.Before(l.ends) {
			l = limitCount{amount: l.amount, pending: l.pending, began: at, ends: endOf(name.period, at), since: e.Position}
		}
		if l.pending != nil && !at.Before(l.pending.AppliesAt.AsTime()) {
			l.amount, l.pending = l.pending.Amount, nil
		}
		if bounds(name.kind, e.Kind) && l.amount != nil && !exempt {
			used := l.used + l.won
			if uint8(e.Outcome) == accepted {
				used = l.used - l.reversed
			}
			over = over || used+e.Amount > *l.amount || *l.amount == 0
			overForGood = overForGood || used-l.refunded+e.Amount > *l.amount || *l.amount == 0
		}
		switch {
		case uint8(e.Outcome) != accepted:
		case bounds(name.kind, e.Kind):
			if l.used += e.Amount; e.Kind == debit && c.isRefunded(e) {
				l.refunded += e.Amount
			}
		case e.Kind == refund && e.RecordKind == kindBet:
			if name.kind != depositLimit && c.debitOf(e).GetPosition() >= l.since {
				if l.used -= e.Amount; !e.Rebuilt {
					l.refunded -= e.Amount
				}
			}
		case c.releasesADebitBefore(e, l.since), c.undoesAReleaseOfADebitBefore(e, l.since):
		case name.kind == lossLimit && e.Market != "":
			l.used -= gain(e)
			if (e.RecordKind == kindPayout || e.RecordKind == kindReversal) && c.duringOneHold(l.began, at) {
				l.won, l.reversed = l.won+max(gain(e), 0), l.reversed+max(-gain(e), 0)
			}
		}
		after[name] = l
	}
	if len(before) > 0 || e.Reason == overLimit {
		c.expect("no-limit-is-passed", !over || uint8(e.Outcome) != accepted, "the limits stood at %v before {%v}", before.read(), e)
		c.expect("limit-rejects-truly", e.Reason != overLimit || overForGood || over && c.inherited(e), "the limits stood at %v before {%v}", before.read(), e)
	}
	if e.Kind == limitChange && uint8(e.Outcome) == accepted {
		if after == nil {
			after = counts{}
		}
		c.changeLimit(after, e)
	}
	if after != nil {
		c.counts[e] = after
	}
	return after, over
}

// debitOf gives the debit that a refund undoes.
func (c *booksChecker) debitOf(refund *pb.Entry) *pb.Entry {
	all := c.entries[entryKey(refund)]
	if i := slices.Index(all, refund); i > 0 {
		return all[i-1]
	}
	return nil
}

// releasesADebitBefore says whether an entry is the credit of a release, whose bet was last debited before a position.
func (c *booksChecker) releasesADebitBefore(e *pb.Entry, position uint64) (before bool) {
	for _, d := range c.entries[Key{kindBet, e.Market, e.Account, e.BetRequestId}] {
		if d.Kind == debit && d.Position < e.Position {
			before = d.Position < position
		}
	}
	return before && e.RecordKind == kindRelease && gain(e) > 0
}

// undoesAReleaseOfADebitBefore is for a credit that a loss took back. Only one that was made under a loss limit knows its debit.
func (c *booksChecker) undoesAReleaseOfADebitBefore(e *pb.Entry, position uint64) bool {
	if e.Kind != reversal || e.RecordKind != kindRelease {
		return false
	}
	credit := c.debitOf(e)
	for name := range c.counts[credit] {
		if name.kind == lossLimit {
			return c.releasesADebitBefore(credit, position)
		}
	}
	return false
}

func (c *booksChecker) changeLimit(limits counts, e *pb.Entry) {
	name, at := limitName{e.Limit.Kind, e.Limit.Period}, e.DecidedAt.AsTime()
	l, known := limits[name]
	if !known && e.Limit.Amount == nil {
		return // It lifts what was never set.
	}
	if !known {
		l = limitCount{began: at, ends: endOf(name.period, at), since: e.Position}
	}
	if rises := l.amount != nil && (e.Limit.Amount == nil || *e.Limit.Amount > *l.amount); rises {
		c.expect("rises-wait-and-cuts-do-not", e.Limit.AppliesAt.AsTime().Equal(at.Add(coolingOff)), "the limits stood at %v before {%v}", limits.read(), e)
		l.pending = e.Limit
	} else {
		c.expect("rises-wait-and-cuts-do-not", e.Limit.AppliesAt == nil, "the limits stood at %v before {%v}", limits.read(), e)
		l.amount, l.pending = e.Limit.Amount, nil
	}
	limits[name] = l
}

// read gives the limits in force, for a breach's message.
func (limits counts) read() (all []*pb.Limit) {
	for name, l := range limits {
		if l.amount != nil {
			all = append(all, &pb.Limit{Kind: name.kind, Period: name.period, Amount: *l.amount, Used: l.used, Pending: l.pending})
		}
	}
	return all
}

// judgeLimitsRead allows for a read's coming later than its last entry, when a rise may have applied or a period ended.
func (c *booksChecker) judgeLimitsRead(r AccountRead, last *pb.Entry) {
	limits, shown := c.counts[last], map[limitName]bool{}
	for _, got := range r.Out.Limits {
		name := limitName{got.Kind, got.Period}
		l := limits[name]
		if shown[name] = true; got.ResetsAt.AsTime().After(l.ends) {
			l.used, l.won, l.reversed = 0, 0, 0
		}
		asItWas := l.amount != nil && got.Amount == *l.amount && proto.Equal(got.Pending, l.pending)
		risen := l.pending != nil && l.pending.Amount != nil && got.Amount == *l.pending.Amount && got.Pending == nil
		left := max(0, got.Amount-got.Used)
		if got.Amount == 0 {
			left = 0
		}
		isUsed := l.used-l.reversed <= got.Used && got.Used <= l.used+l.won
		c.expect("limits-are-read-truly", (asItWas || risen) && isUsed && got.Remaining == left, "%s stood at %v, and was read as {%v}", r.Account, limits.read(), r.Out)
	}
	for name, l := range limits {
		mayBeLifted := l.amount == nil || l.pending != nil && l.pending.Amount == nil
		c.expect("limits-are-read-truly", shown[name] || mayBeLifted, "%s stood at %v, and was read as {%v}", r.Account, limits.read(), r.Out)
	}
}

func (c *booksChecker) timeOf(t Tick) time.Time {
	return c.Start.Add(time.Duration(t) * time.Microsecond)
}

// judgeTimes holds a statement's times against the clients' clock, since limits go by them, and its reopens against the ends of its exclusions.
func (c *booksChecker) judgeTimes(statement []*pb.Entry) {
	var until time.Time // the latest
	for _, e := range statement {
		key, at := entryKey(e), e.DecidedAt.AsTime()
		answerRestsOnIt := e.Market == "" || e.Kind == debit && uint8(c.records[key].GetOutcome()) == accepted
		if s := c.spanOf(key, e); answerRestsOnIt && !c.inherited(e) && c.Timed {
			c.expect("entries-are-dated-truly", at.After(c.timeOf(s.sent).Add(-clockSlack)) && at.Before(c.timeOf(s.answered).Add(clockSlack)),
				"it was sent at %v and answered at %v: {%v}", c.timeOf(s.sent), c.timeOf(s.answered), e)
		}
		for _, m := range c.Midnights {
			// A debit that is rejected for a limit is its bet's answer too.
			counted := answerRestsOnIt && bounds(stakeLimit, e.Kind) || e.Reason == overLimit
			if limited := len(c.counts[e].read()) > 0; limited && counted && c.spanOf(key, e).sent > m.At+ticks(clockSlack) {
				c.expect("no-bet-counts-in-a-day-that-is-over", !at.Before(m.Time), "it was first sent %v ms after %v: {%v}", c.spanOf(key, e).sent-m.At, m.Time, e)
			}
		}
		if e.Kind != statusChange {
			continue
		}
		if uint8(e.Outcome) == accepted && e.Until != nil && e.Until.AsTime().After(until) {
			until = e.Until.AsTime()
		}
		if !until.IsZero() && e.Status == accountOpen {
			c.expect("exclusion-lasts-its-term", uint8(e.Outcome) != accepted || !at.Before(until), "the account was excluded until %v before {%v}", until, e)
			c.expect("exclusion-can-be-ended", e.Reason != pb.Reason_REASON_ACCOUNT_FROZEN || at.Before(until), "the account was excluded until %v before {%v}", until, e)
		}
	}
}

// judgeDeadline is for a funded bet. That it was in time rests on its record's time, and on its having been sent by then.
func (c *booksChecker) judgeDeadline(s span, r *pb.Record) {
	if r.NotAfter == nil || !c.Timed {
		return
	}
	deadline := r.NotAfter.AsTime()
	inTime := !r.DecidedAt.AsTime().After(deadline) && c.timeOf(s.sent).Before(deadline.Add(clockSlack))
	c.expect("deadlines-hold", uint8(r.Outcome) != accepted || inTime, "it was sent at %v: {%v}", c.timeOf(s.sent), r)
	c.expect("deadlines-hold", r.Reason != pb.Reason_REASON_TOO_LATE || c.timeOf(s.answered).After(deadline.Add(-clockSlack)), "it was answered at %v: {%v}", c.timeOf(s.answered), r)
}

// replayReversals takes a market's records. Those that reconciling rebuilt may be in any order.
func (c *booksChecker) replayReversals(records []*pb.Record) {
	payouts, reversed := map[Key]*pb.Record{}, map[Key]bool{}
	for _, r := range records {
		if r.Kind == kindPayout {
			payouts[fullKey(r)] = r
		}
		if r.Kind != kindReversal || uint8(r.Outcome) == aborted {
			continue
		}
		key := Key{kindPayout, r.Market, r.Account, r.PayoutRequestId}
		payout := payouts[key]
		paid := uint8(payout.GetOutcome()) == accepted
		if uint8(r.Outcome) == accepted {
			c.expect("reversed-at-most-once", !reversed[key] && paid && r.Amount == payout.Amount, "{%v} follows {%v}, which had been reversed: %v", r, payout, reversed[key])
			reversed[key] = true
			continue
		}
		unknown := r.Reason == pb.Reason_REASON_UNKNOWN_PAYOUT && payout != nil && !paid // A key with no record is aborted first.
		again := r.Reason == pb.Reason_REASON_ALREADY_REVERSED && reversed[key]
		c.expect("reversal-rejects-truly", unknown || again || r.Reason == pb.Reason_REASON_UNKNOWN_MARKET, "{%v} follows {%v}, which had been reversed: %v", r, payout, reversed[key])
	}
}

// judgePlainBets is for a cluster whose first deposit ends them.
func (c *booksChecker) judgePlainBets() {
	if !c.FundedOnly {
		return
	}
	first := unanswered
	for key, entries := range c.entries {
		if e := entries[0]; e.Kind == deposit && uint8(e.Outcome) == accepted {
			first = min(first, c.spanOf(key, e).answered)
		}
	}
	for key, r := range c.records {
		if s := c.spanOf(key, r); r.Kind == kindBet && r.Account != "" && !isFunded(r.Account) && s.sent > first {
			c.expect("a-deposit-ends-plain-bets", uint8(r.Outcome) != accepted, "it was first sent %v ms after a deposit was answered: {%v}", s.sent-first, r)
		}
	}
}
