package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// This file is the part of a Draft that judges limits, and what else protects a customer. See limits.go.

// DefaultCoolingOff is how long the rise of a limit waits, unless the cluster says otherwise.
const DefaultCoolingOff = 24 * time.Hour

// Safeguards are an owner's settings for that. The zero value has the defaults.
type Safeguards struct {
	CoolingOff time.Duration
	// ExcludedMayDeposit keeps the rule of protocol 13, while an owner that knows no other may take over.
	ExcludedMayDeposit bool
	// Before15 keeps out of the log what a replica of protocol 14 would apply differently.
	Before15 bool
}

// SetSafeguards applies to later decisions.
func (d *Draft) SetSafeguards(s Safeguards) { d.safeguards = s }

// Guard is a Draft, as far as it judges those.
type Guard struct{ draft *Draft }

// GuardOf is good for as long as its draft is.
func GuardOf(d *Draft) Guard { return Guard{d} }

// enter makes rec the newest entry of the draft's copy of an account.
func (a *draftedAccount) enter(rec *stored) {
	before := a.account
	a.add(&rec.Record)
	a.limits = a.limits.after(rec, &before, &a.account)
}

// judge completes the entry that account.decide has made for a request.
func (g Guard) judge(a *draftedAccount, req *schema.Request, rec *schema.Record) {
	a.limits.advance(&a.account, rec.DecidedAt)
	var against schema.Reason
	switch {
	case rec.Outcome != schema.Accepted:
	case req.Op == schema.Deposit && req.Amount <= -a.balance: // It only pays a debt, and so gives nothing to bet with.
	case req.Op == schema.SetAccountLimit:
		if rec.LimitTerms = req.LimitTerms; a.limits.raisedBy(req, rec.DecidedAt) {
			rec.Until = rec.DecidedAt + schema.Micros(cmp.Or(g.draft.safeguards.CoolingOff, DefaultCoolingOff).Microseconds())
		}
	case req.Op == schema.Deposit && !g.draft.safeguards.ExcludedMayDeposit && g.isExcluded(req.Account, &a.account):
		against = schema.AccountFrozen
	case (req.Op == schema.Deposit || req.Op == schema.Debit) && a.limits.forbid(req.Op, rec.Amount):
		against = schema.AccountLimit
	case req.Op == schema.Debit:
		rec.Provisional = a.limits.bound(schema.Debit) && !isLateInItsDay(rec.DecidedAt)
	}
	if against != 0 {
		rec.Outcome, rec.Reason = schema.Rejected, against
	}
}

// isExcluded sees an exclusion behind a freeze too.
func (g Guard) isExcluded(id string, a *account) bool {
	if a.status != schema.Frozen {
		return a.status == schema.Excluded
	}
	return a.hidesExclusion || slices.ContainsFunc(g.draft.stopsOf(id).List(), func(s schema.Stop) bool { return s.Status == schema.Excluded })
}

// ExcludesTheFrozen reports whether a request would begin an exclusion behind a freeze.
func (g Guard) ExcludesTheFrozen(req *schema.Request) bool {
	return req.Status == schema.Excluded && g.draft.account(req.Account).status == schema.Frozen
}

// ClockNeed says how sure of the time an owner must be, to decide an entry.
type ClockNeed uint8

// Each asks for more than the one before.
const (
	AnyClock     ClockNeed = iota
	AgreedClock            // A majority agrees with it.
	CheckedClock           // It has since the request came, so the owner has not been frozen meanwhile.
)

// ClockFor says what a request needs, by the time that the owner would give it. A slow clock would count a
// bet in yesterday, or begin a cooling-off in the past. A cut, an exclusion and a freeze never wait for a clock.
//
// A freeze does not matter to a debit which will be provisional. It would be accepted in any later period too, and if it is
// counted in the wrong one, then its market does not place the bet, and the stake comes back. See schema.Verdict.EndDay.
// No rejection is provisional, whatever its reason.
func (g Guard) ClockFor(req *schema.Request, now schema.Micros) ClockNeed {
	var goesByTime bool
	switch req.Op {
	case schema.Debit:
		a, ls := g.draft.accounts.withLimits(req.Account)
		goesByTime = ls.bound(req.Op)
		if goesByTime && !isLateInItsDay(max(now, a.time)) && ls.leaveRoom(req.Sum()) && a.rejectSpending(req.Op, req.Sum()) == 0 {
			return AgreedClock
		}
	case schema.Deposit:
		_, ls := g.draft.accounts.withLimits(req.Account)
		goesByTime = ls.bound(req.Op) && !HoldOf(g.draft).excuses(req)
	case schema.SetAccountLimit:
		_, ls := g.draft.accounts.withLimits(req.Account)
		goesByTime = ls.raisedBy(req, now)
	case schema.SetAccountStatus:
		goesByTime = req.Status == schema.Open && slices.ContainsFunc(g.draft.stopsOf(req.Account).List(), func(s schema.Stop) bool { return s.Until != 0 })
	}
	if goesByTime {
		return CheckedClock
	}
	return AnyClock
}

// LastOfDay is the end of a day in which no debit is provisional, since its bet might well be placed after midnight. It is
// longer than a debit may stay open. So the market's check of the day holds back no bet that would not be aborted in any case.
const LastOfDay schema.Micros = 5e6

func isLateInItsDay(t schema.Micros) bool { return t%schema.Day >= schema.Day-LastOfDay }

// LimitsBets reports whether any limit counts an account's debits.
func (g Guard) LimitsBets(account string) bool {
	_, ls := g.draft.accounts.withLimits(account)
	return ls.bound(schema.Debit)
}
