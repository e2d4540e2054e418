package ledger

import (
	"cmp"
	"math"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A salvage, or a restore from a store, cuts each shard's log at a place of its own. So some transfers are left with
// one half. From its Opening, a shard is reconciling until its Flows with every shard mirror that shard's. Meanwhile its
// owner offers each of its newest halves to the shard that should have the other. The market's record is the authority:
//
//	A half on a statement   becomes a Rebuilt record of the market's, if its key has no record. If the market
//	                        cannot take it, or has decided otherwise, that verdict goes back as an Agree.
//	A half on a market      becomes an Agree, which makes the statement's newest entry for the transfer match it.
//
// Either may be repeated, lost or late. Each record that they make is Rebuilt, and opens no transfer, since its other
// half exists. An account or an escrow may be left in debt, so what is rebuilt does not depend on the order of the
// offers. model/reconcile.pml checks this.

// Reconciling reports whether the shard may hold or lack half of a transfer, as applied.
func (f *Funds) Reconciling() bool { return f.reconciling }

// OpenedAt returns the entry of the newest Opening. No later half can be without its other.
func (f *Funds) OpenedAt() uint64 { return f.openedAt }

// OpenedSerial returns how many money records come before that entry.
func (f *Funds) OpenedSerial() uint64 { return f.openedSerial }

// HasClosedDebitsFor reports whether any debit has ever been closed by a record of a shard's.
func (f *Funds) HasClosedDebitsFor(shard topology.ShardID) bool {
	return f.transfers.closedUpTo.of(shard) != schema.Stamp{}
}

// BeganSinceOpening reports whether a market is known to have no record from before that entry.
func (l *Ledger) BeganSinceOpening(market string) bool {
	b := l.bookOf(market)
	return b != nil && (b.applied.position == 0 || b.applied.first > l.Funds.openedAt)
}

func (f *Funds) beginGeneration(entry uint64) {
	f.beginLoss()
	f.openedAt, f.openedSerial, f.reconciling = entry, f.serial, true
	f.transfers.forgetClosed()
}

// settlesAll is the serial in the settlement that ended a shard's reconciling, before protocol 13.
const settlesAll = math.MaxUint64

// EndReconciling is for an owner that has seen its flows agree with every shard's. It begins the hold, and is safe to repeat.
func (d *Draft) EndReconciling(now schema.Micros) {
	d.writeSettlement(settlesAndHolds, schema.Stamp{}, now)
}

// Undone sums up the halves of one account's that reconciling has ever taken back, because their markets could not rebuild them.
// Refunded has debits and charges, and Reversed credits. Each sum stops at the largest int64.
type Undone struct{ Refunded, Reversed int64 }

// Undoings has an Undone for each account that has had any.
type Undoings map[string]Undone

// Add takes in any record.
func (us *Undoings) Add(rec *schema.Record) {
	if !rec.Rebuilt || !rec.Undoes() {
		return
	}
	u := (*us)[rec.Account]
	if rec.UndoesCredit() {
		u.Reversed += min(rec.Amount, math.MaxInt64-u.Reversed)
	} else {
		u.Refunded += min(rec.Amount, math.MaxInt64-u.Refunded)
	}
	us.Set(rec.Account, u)
}

// Set keeps no part of account.
func (us *Undoings) Set(account string, u Undone) {
	if *us == nil {
		*us = Undoings{}
	}
	(*us)[strings.Clone(account)] = u
}

// Agree takes a statement one entry towards its market's record. newest is what a Search has just concluded, or a zero
// record. An entry for another amount is only undone, and the next offer does the rest. It asks allowed only if it would write.
//
// Halves come back in any order, so a balance can stray far beyond all the money there is. Agree leaves
// an entry that would overflow it to a later offer, and then reports that the account is full.
func (d *Draft) Agree(req *schema.Request, newest *schema.Record, now schema.Micros, allowed func() bool) (full bool) {
	undoing := req.As(schema.UndoneBy[req.Tagged])
	if d.Has(&req.Key) || d.Has(&undoing) || d.ledger.Funds.IsOpen(&req.Key) { // An open debit is the sweep's to close.
		return false
	}
	stands, wanted := newest.Tagged == req.Tagged && newest.Outcome == schema.Accepted, req.Heard.Outcome == schema.Accepted
	if stands == wanted && (!stands || newest.Amount == req.Amount) || !allowed() {
		return false
	}
	a := d.accounts.change(req.Account)
	rec := stored{Record: a.next(undoing, newest.Amount, now)}
	if stands {
		rec.refunds = a.limits.refunding(newest)
		stated, known := d.ledger.lastStated.of((*tally)(&newest.Key))
		if !known {
			stated = counting{}
		}
		rec.refunds = cmp.Or(stated.refunds, rec.refunds) // A credit that gave no room takes none away.
		rec.uncounted = HoldOf(d).uncounted(&rec.Record, originOf(newest, stated.uncounted), a.limits)
	} else {
		rec.Record = a.next(req.Key, req.Amount, now)
		rec.TakeTerms(req)
		stateOrigin(d, req, &rec, a.limits)
	}
	rec.Rebuilt = true
	toward := -a.balance
	if rec.Tagged == schema.KindRefund || rec.Tagged == schema.KindChargeUndone || rec.IsCredit() {
		toward = a.balance
	}
	if !fits(max(toward, 0), rec.Amount, math.MaxInt64) {
		return true
	}
	d.writeConsequence(a, &rec, req.Heard.Stamp, now)
	return false
}

// mayHaveBeenAccepted reports whether a loss may have taken the acceptance of an open debit's bet, which is now aborted.
// Its refund is then Rebuilt, so that the books name it.
func (f *Funds) mayHaveBeenAccepted(debit *Transfer, heard schema.Verdict) bool {
	return f.reconciling && debit.Serial <= f.openedSerial && heard.Outcome == schema.Aborted
}

// covers reports whether an escrow can pay for a release or a payout. A Rebuilt one has been credited
// already, so it stands even if the stakes that paid for it were lost from both logs. So may a Resent one: see hold.go.
func covers(escrow, amount int64, mayOverdraw bool) bool {
	return amount <= escrow || mayOverdraw && fits(max(-escrow, 0), amount, math.MaxInt64)
}

// NeedsAnotherRepair reports whether a Rebuilt request would now be rejected for want of its bet or its payout, or of room in its market's escrow.
// The caller has just seen that its key is Absent.
func (d *Draft) NeedsAnotherRepair(req *schema.Request) bool {
	b := d.book(req.Market)
	m := d.market(b)
	if req.Op == schema.Place {
		liability, _ := req.Bet.Liability()
		return m.live() && !fits(m.staked(), liability, escrowCeiling(liability))
	}
	g, _ := d.grounds(b, req)
	if req.Op == schema.ReversePayout {
		return g.bet.outcome == 0 || !fits(m.staked(), g.bet.remaining, math.MaxInt64)
	}
	lacksBet := req.Op == schema.Release && g.bet.outcome == 0
	return lacksBet || !covers(*m.escrowFor(req.Account), req.Amount, req.Rebuilt)
}

// readEscrow reads one that may be in debt. A decoder from before protocol 13 refuses those.
func readEscrow(r *wire.Reader) int64 { return int64(r.Uint()) }

func appendStanding(b []byte, s *schema.Standing) []byte {
	b = wire.Uint(wire.Bool(s.Flows.Append(b), s.HasStakes), wire.Flag(s.Reconciled, 1)|wire.Flag(s.LacksReversal != "", 2))
	if s.LacksReversal != "" { // Never before protocol 15.
		b = wire.Bytes(b, s.LacksReversal)
	}
	return b
}

func readStanding(r *wire.Reader) *schema.Standing {
	s := new(schema.Standing)
	s.Flows.Read(r)
	s.HasStakes = r.Bool()
	flags := r.UintUpTo(3)
	if s.Reconciled = flags&1 != 0; flags&2 != 0 {
		s.LacksReversal = strings.Clone(r.String())
	}
	return s
}
