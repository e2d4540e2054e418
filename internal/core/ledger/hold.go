package ledger

import (
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Reconciling can rebuild only what has a second half in some log. A lost withdrawal or self-exclusion has none, and
// nothing that is left shows whether there was one. So a shard that has reconciled puts its funds on hold: it rejects funded
// bets as a halt does, and decides no deposit or withdrawal but a Resent one, until the operator says that all which was lost has been sent again.
//
// The settlement that ends reconciling begins the hold, so there is no moment between the two. The record of a
// ResumeFunds ends it. That has the form of an aborted halt, under an id that no halt can have.
//
// A Resent request has met the rules once, but what came after it may have come back before it. So from the Opening to the end
// of the hold it passes each rule that such an order could turn against it, and its record then says Resent:
//
//	A deposit                 passes limits and exclusions.
//	A withdrawal              passes a freeze, and may leave a debt of up to what has been taken back from its account since the loss.
//	A release or a payout     may overdraw the escrow of a market that can have lost bets, since it had not closed.
//	A payout to be reversed   may overdraw any escrow, and passes a void.
//
// At any other time it passes nothing. Either way it is not rejected, since money has
// changed hands under its key: an owner leaves it undecided instead. See WhyUnacceptable.
//
// If such a payout, or a rebuilt one, overdraws a market that has all its bets, then a reversal is still missing, and the hold must not end.

// settlesAndHolds is the serial in the settlement that ends reconciling, from protocol 13 on.
const settlesAndHolds = settlesAll - 1

// OnHold reports whether the shard waits for a ResumeFunds, as applied.
func (f *Funds) OnHold() bool { return f.onHold }

func (f *Funds) isAfterLoss() bool { return f.reconciling || f.onHold }

// loss is what that rule must know of the time since the Opening. A second loss before the hold has ended is part of the first.
// No record's effect depends on it, so a replica that lacks it applies the same records.
type loss struct {
	leaps     uint64 // Of the halts, with the Opening's. A market that has changed since is raised by at least as much.
	takenBack TakenBack
	overpaid  map[escrowName]int64 // Those that lack a reversal, each with the debt that an earlier loss had left it.
	lulls     []uint64             // halts.raised at each end of the losses' halts, and at the Opening after it, in turn.
	lastKept  schema.Micros        // The latest time on any statement, at the Opening. Zero if it is not known. See uncounted.go.
	newLimits map[string]periodSet // The loss limits that have been set for the first time, by account.
	partial   bool                 // It began before a checkpoint that did not have it.
	unsaved   bool                 // See KeepLossOutOfCheckpoints.
}

type escrowName struct {
	market string
	funded bool
}

// forget is called when a loss begins, and when its hold ends.
func (l *loss) forget() { *l = loss{unsaved: l.unsaved} }

// beginLoss is called for each Opening.
func (f *Funds) beginLoss() {
	if !f.isAfterLoss() {
		f.loss.forget()
		f.loss.leaps, f.loss.lastKept = f.halts.leaps, f.newest
	}
}

// dateLoss is called once the halts are loaded. A loss that its checkpoint lacked is taken to be the newest.
//
// If that loss's halt is over, nothing says when it ended. The lull is then taken to begin with the loss, since a
// close that passes for lost lets its market pay twice, and one that passes for kept only has an overdraft refused.
func (f *Funds) dateLoss() {
	if f.loss.partial && f.loss.leaps == 0 {
		if f.loss.leaps = f.halts.leaps; !f.halts.haltedByLoss() {
			f.loss.lulls = []uint64{f.loss.leaps}
		}
	}
}

func (h *halts) haltedByLoss() bool {
	return slices.ContainsFunc(h.inForce, func(halt schema.HaltInForce) bool { return halt.AskedBy == OpenedBy })
}

// noteHalt is called after each halt or resume.
func (f *Funds) noteHalt() {
	if inLull := len(f.loss.lulls)%2 == 1; f.isAfterLoss() && f.halts.haltedByLoss() == inLull {
		f.loss.lulls = append(f.loss.lulls, f.halts.raised)
	}
}

// KeepLossOutOfCheckpoints is for as long as a node of protocol 14 may be given one, since that could not read it.
func (f *Funds) KeepLossOutOfCheckpoints(out bool) { f.loss.unsaved = out }

// noteDraw takes in an accepted release, payout or reversal.
func (l *loss) noteDraw(rec *stored) {
	name := escrowName{rec.Market, schema.Funded(rec.Account)}
	if debt, known := l.overpaid[name]; !known && rec.lacksReversal {
		l.setOverpaid(name, max(0, -(rec.escrow+rec.Drawn())))
	} else if rec.escrow >= -debt {
		delete(l.overpaid, name)
	}
}

func (l *loss) setOverpaid(name escrowName, debt int64) {
	if l.overpaid == nil {
		l.overpaid = map[escrowName]int64{}
	}
	l.overpaid[escrowName{strings.Clone(name.market), name.funded}] = debt
}

// LacksReversal returns the first market for which the hold must go on, if there is one.
func (f *Funds) LacksReversal() (market string) {
	for name := range f.loss.overpaid {
		if market == "" || name.market < market {
			market = name.market
		}
	}
	return market
}

func (l *loss) append(b []byte) []byte {
	b = wire.Uint(wire.Bool(wire.Uint(b, l.leaps), l.partial), len(l.lulls))
	for _, raised := range l.lulls {
		b = wire.Uint(b, raised)
	}
	b = wire.Uint(b, len(l.takenBack))
	for _, account := range slices.Sorted(maps.Keys(l.takenBack)) {
		b = wire.Uint(wire.Uint(wire.Bytes(b, account), l.takenBack[account].charged), l.takenBack[account].undone)
	}
	var names []string
	for name, debt := range l.overpaid {
		names = append(names, string(wire.Uint(wire.Bool(wire.Bytes(nil, name.market), name.funded), debt)))
	}
	slices.Sort(names)
	b = append(wire.Uint(b, len(names)), strings.Join(names, "")...)
	if l.lastKept == 0 { // No count is sure, whether its limit is new or not.
		return b
	}
	b = wire.Uint(wire.Uint(b, l.lastKept), len(l.newLimits))
	for _, account := range slices.Sorted(maps.Keys(l.newLimits)) {
		b = wire.Uint(wire.Bytes(b, account), l.newLimits[account])
	}
	return b
}

func (l *loss) read(r *wire.Reader) {
	l.forget()
	l.leaps, l.partial = r.Uint(), r.Bool()
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		l.lulls = append(l.lulls, r.Uint())
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		l.takenBack.set(r.String(), takings{int64(r.UintUpTo(mostUsed)), int64(r.UintUpTo(mostUsed))})
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		l.setOverpaid(escrowName{r.String(), r.Bool()}, int64(r.Uint()))
	}
	if r.Len() == 0 {
		return
	}
	l.lastKept = schema.Micros(r.Uint())
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		l.noteLimits(r.String(), periodSet(r.UintUpTo(everyPeriod)))
	}
}

// Hold is a Draft, as far as it applies the rule above.
type Hold struct{ draft *Draft }

// HoldOf is good for as long as its draft is.
func HoldOf(d *Draft) Hold { return Hold{d} }

// excuses reports whether the rule applies to a request. An owner decides nothing of a funded account until it has applied the Opening.
func (h Hold) excuses(req *schema.Request) bool { return req.Resent && h.lasts() }

func (h Hold) lasts() bool { return h.draft.ledger.Funds.isAfterLoss() && !h.draft.resumed }

// excuseEntry applies it to a deposit or a withdrawal that has been judged as a new one.
func (h Hold) excuseEntry(a *account, req *schema.Request, rec *schema.Record) {
	if rec.Outcome != schema.Rejected || !h.excuses(req) {
		return
	}
	if req.Op == schema.Deposit && rec.Reason != schema.TooMuchMoney || req.Op == schema.Withdraw && h.couldPay(a, req) {
		rec.Outcome, rec.Reason, rec.Resent = schema.Accepted, 0, true
	} else if req.Op == schema.Withdraw {
		rec.Reason = schema.InsufficientFunds // A freeze is not what stops it.
	}
}

// couldPay reports whether a lost withdrawal would fit, had it come before all that has been taken back. Any charge that did
// follow it was lost with it, and so is among those. What is held counts, since no bet is accepted during the hold.
// If the sum is not known, any sign that something was taken back must do.
func (h Hold) couldPay(a *account, req *schema.Request) bool {
	if h.draft.ledger.Funds.loss.partial && (a.charged || a.balance < 0) {
		return req.Amount <= schema.MaxDeposit && a.balance > -mostUsed
	}
	takenBack, has := h.draft.ledger.Funds.loss.takenBack[req.Account], a.balance+a.held
	fits := func() bool { return has >= req.Amount-takenBack.charged-takenBack.undone }
	for n := h.draft.inFlight.Oldest(); !fits() && h.draft.inFlight.Len() > 0 && n <= h.draft.inFlight.Newest(); n++ {
		if rec := h.draft.decode(*h.draft.inFlight.At(n)); rec.Account == req.Account { // Another replica may have answered its reversal already.
			takenBack = takenBack.after(&rec.Record)
		}
	}
	return fits()
}

// judgeDraw applies it to a resent or a rebuilt request on a market, which has been judged as a new one.
func (h Hold) judgeDraw(m *market, req *schema.Request, g grounds, rec *stored) {
	if rec.Outcome == schema.Rejected && h.excuses(req) && (req.ToBeReversed || h.mayLackBets(m, req)) {
		again := stored{Record: schema.Record{Resent: true}}
		m.decide(req, h.draft.halts.over(req.Market), g, rec.DecidedAt, &again)
		again.Resent = again.Outcome == schema.Accepted
		*rec = again
	}
	overdraws := rec.Draws() && rec.Drawn() > 0 && rec.escrow < 0
	rec.lacksReversal = overdraws && !h.mayLackBets(m, req) && !h.draft.safeguards.Before15
}

// mayLackBets is false of a market whose close survived, since all its bets are earlier in the same log.
//
// A lost close is sent again during the halt. Plain accounts trade once that is over, although the hold may never be
// ended. So for them a close from between one loss's halt and the next loss has survived too.
func (h Hold) mayLackBets(m *market, req *schema.Request) bool {
	l := &h.draft.ledger.Funds.loss
	passed, _ := slices.BinarySearch(l.lulls, m.raised+1)
	closedInLull := passed%2 == 1 && passed < len(l.lulls) && !schema.Funded(req.Account)
	return m.live() || m.raised >= l.leaps && !closedInLull
}

// WhyUnacceptable returns the reason with which Decide would reject a Resent request, or zero. The caller has just seen that its key is Absent.
//
// It is zero for the release of a bet that may have been lost. That has nothing to give back, and its rejection aborts the bet's key.
func (h Hold) WhyUnacceptable(req *schema.Request, now schema.Micros) schema.Reason {
	var rec stored
	if req.OnStatement() {
		a, ls := h.draft.accounts.withLimits(req.Account)
		GuardOf(h.draft).judgeEntry(&draftedAccount{account: a, limits: slices.Clone(ls)}, req, now, &rec)
		return rec.Reason
	}
	b := h.draft.book(req.Market)
	m := h.draft.market(b)
	g, _ := h.draft.grounds(b, req)
	m.decide(req, h.draft.halts.over(req.Market), g, now, &rec)
	if h.judgeDraw(m, req, g, &rec); rec.Reason == schema.UnknownBet && h.excuses(req) && h.mayLackBets(m, req) {
		return 0
	}
	return rec.Reason
}
