package sim

import (
	"maps"
	"math"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// A salvage cuts each log at a place of its own, and so leaves some transfers with one half. This file has what the referee
// requires of their repair. A record that calls itself Rebuilt is excused from the usual rules, so it must prove its claim.

const (
	onlyRepairs  = "only a lost half is rebuilt"
	repairsFirst = "no retry comes before the repair"
	betsComeBack = "a bet comes back if its market survived"
)

// settlesAll is the serial in the settlement by which a shard says that it has reconciled, and puts its funds on hold.
const settlesAll = math.MaxUint64 - 1

// checkRepair judges a Rebuilt record.
func (ref *referee) checkRepair(p *posting) {
	if !ref.money.reconciling {
		ref.fail(onlyRepairs, "%v has %v, and is not reconciling", ref.shard, p)
	}
	switch {
	case !p.OnStatement():
		ref.checkRebuiltOnMarket(p)
	case p.Kind() == schema.KindDebit:
		ref.reach(EntryRebuilt)
		if bet := ref.requireReleased(p.Mirror(), p.Needs, p); bet != nil && (bet.gain() != p.Amount || !sameBet(bet, p)) {
			ref.fail(onlyRepairs, "%v follows from %v", p, bet)
		}
	case p.Kind() == schema.KindRefund:
		ref.checkRefund(p)
	case p.IsCredit(), p.Kind() == schema.KindCharge:
		ref.reach(EntryRebuilt)
		ref.checkCredit(p)
	default:
		ref.checkUndoing(p)
	}
}

func (ref *referee) checkRebuiltOnMarket(p *posting) {
	if ref.reach(RecordRebuilt); p.Kind() == schema.KindReversal {
		ref.reach(ReversalRebuilt)
	}
	half := ref.released(p.Mirror())
	if half == nil || !ref.lacksAHalf(p.Key) || !sameBet(p, half) || !sameRelease(p, half) {
		ref.fail(onlyRepairs, "%v follows from %v", p, half)
	} else if p.Outcome == schema.Accepted && p.gain() != -half.gain() {
		ref.fail(conserved, "%v follows from %v", p, half)
	}
	// A refund would balance the books too, but it hands a loser's stake back. So a bet's fate
	// must follow from what the salvage kept, and not from a close or a creation that came first.
	if survived := ref.money.salvaged[p.Market]; p.Kind() == schema.KindBet && survived != (p.Outcome == schema.Accepted) {
		ref.fail(betsComeBack, "%v has %v; its market was open or suspended when the generation began: %v", ref.shard, p, survived)
	}
}

// checkUndoing is for an entry that undoes a credit or a charge.
func (ref *referee) checkUndoing(p *posting) {
	source := ref.requireReleased(p.Mirror(), p.Needs, p)
	if credited := ref.money.gains[p.Mirror()]; p.gain() != -credited || source.gain() == -credited {
		ref.fail(conserved, "%v follows from %v, when %d was credited", p, source, credited)
	}
}

// checkNotARetryTooSoon is for a record that is not Rebuilt. It must not take the key of a half that
// could be rebuilt, or judge an account by a balance from which one is missing.
func (ref *referee) checkNotARetryTooSoon(p *posting) {
	switch {
	case !ref.inherits():
	case !p.OnStatement() && ref.lacksAHalf(p.Key):
		ref.fail(repairsFirst, "%v has %v, and the account has %v", ref.shard, p, ref.logged(p.Mirror()))
	case p.Kind() == schema.KindDebit, p.Op == schema.Withdraw:
		for key := range ref.transfers() {
			if key.Account == p.Account && ref.lacksAHalf(key) {
				ref.fail(repairsFirst, "%v has %v, while %s lacks a half", ref.shard, p, nameOf(key))
			}
		}
	}
}

// checkHold requires that nothing is deposited, staked or withdrawn after a salvage, until the operator has resumed funds.
func (ref *referee) checkHold(p *posting) {
	if p.onHold && (p.Op == schema.Withdraw || p.Op == schema.Deposit || p.Kind() == schema.KindBet && p.Outcome == schema.Accepted) {
		ref.fail("a salvage puts funds on hold", "%v has %v", ref.shard, p)
	}
}

// metTheHold reports whether a bet was rejected for that.
func (ref *referee) metTheHold(rec *schema.Record) bool {
	p := ref.money.byKey[rec.Key]
	return p != nil && p.onHold && rec.Reason == schema.MarketSuspended
}

// mayHaveBeenAccepted is for a debit that is being closed. If a salvage may have lost its bet's
// acceptance, it must be settled and then refunded as Rebuilt, so that the books name it.
func (ref *referee) mayHaveBeenAccepted(debit, bet *posting) bool {
	return ref.money.reconciling && debit != nil && bet != nil && bet.Outcome == schema.Aborted && debit.Kind() == schema.KindDebit
}

// lacksAHalf reports whether a transfer is out of balance, and no sweep will mend that.
func (h *history) lacksAHalf(key schema.Key) bool {
	isOpen := func(key schema.Key) bool { return h.keeperOf(key).money.isOpen(h.logged(key)) }
	return h.made(key) != 0 && !isOpen(key) && !isOpen(key.Mirror())
}

// checkReconciled is for a shard that says so.
func (ref *referee) checkReconciled() {
	for key := range ref.transfers() {
		concernsIt := ref.refereeOf(key.Market) == ref || ref.refereeOf(key.Account) == ref
		if concernsIt && ref.lacksAHalf(key) {
			ref.fail(repairsFirst, "%v has reconciled, and %s lacks a half", ref.shard, nameOf(key))
		}
	}
}

// sawBooks requires that a shard's books name each debt, and all that reconciling has ever taken back, as of an entry.
func (ref *referee) sawBooks(r *replica, books *ledger.Books, asOf shardlog.Point) {
	debts, undone := map[string]int64{}, ledger.Undoings{}
	for account, s := range ref.money.statements {
		var balance int64
		var u ledger.Undone
		for _, line := range s.lines {
			if line.entry.Index > asOf.Index {
				break
			}
			if balance = line.balance; line.UndoesCredit() {
				u.Reversed += line.Amount
			} else if line.Rebuilt && line.Kind() == schema.KindRefund || line.Kind() == schema.KindChargeUndone {
				u.Refunded += line.Amount
			}
		}
		if balance < 0 {
			debts[account] = -balance
		}
		if u != (ledger.Undone{}) {
			undone[account] = u
		}
	}
	shown := map[string]int64{}
	for d := range books.Debts.After("") {
		shown[d.Account] = d.Amount
	}
	if !maps.Equal(shown, debts) || !maps.Equal(books.Undone, undone) {
		ref.fail("the books name every shortfall", "%v shows debts %v and undoings %v, and its log has %v and %v", r, shown, books.Undone, debts, undone)
	}
}
