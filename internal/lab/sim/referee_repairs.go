package sim

import (
	"math"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// A salvage cuts each log at a place of its own, and so leaves some transfers with one half. This file has what the referee
// requires of their repair. A record that calls itself Rebuilt is excused from the usual rules, so it must prove its claim.

const (
	onlyRepairs  = "only a lost half is rebuilt"
	repairsFirst = "no retry comes before the repair"
)

// settlesAll is the serial in the settlement by which a shard says that it has reconciled.
const settlesAll = math.MaxUint64

// checkRepair judges a Rebuilt record.
func (ref *referee) checkRepair(p *posting) {
	if !ref.money.reconciling {
		ref.fail(onlyRepairs, "%v has %v, and is not reconciling", ref.shard, p)
	}
	switch {
	case !p.OnStatement():
		ref.checkRebuiltOnMarket(p)
	case p.Kind() == ledger.KindDebit:
		ref.reach(EntryRebuilt)
		if bet := ref.requireReleased(p.Mirror(), p.Needs, p); bet != nil && (bet.gain() != p.Amount || !sameBet(bet, p)) {
			ref.fail(onlyRepairs, "%v follows from %v", p, bet)
		}
	case p.Kind() == ledger.KindRefund:
		ref.checkRefund(p)
	case p.IsCredit():
		ref.reach(EntryRebuilt)
		ref.checkCredit(p)
	default:
		ref.checkReversal(p)
	}
}

func (ref *referee) checkRebuiltOnMarket(p *posting) {
	ref.reach(RecordRebuilt)
	half := ref.released(p.Mirror())
	if half == nil || !ref.lacksAHalf(p.Key) || !sameBet(p, half) || !sameRelease(p, half) {
		ref.fail(onlyRepairs, "%v follows from %v", p, half)
	} else if p.Outcome == ledger.Accepted && p.gain() != -half.gain() {
		ref.fail(conserved, "%v follows from %v", p, half)
	}
}

func (ref *referee) checkReversal(p *posting) {
	source := ref.requireReleased(p.Mirror(), p.Needs, p)
	if credited := ref.money.gains[p.Mirror()]; p.Amount != credited || source.gain() == -credited {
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
	case p.Kind() == ledger.KindDebit, p.Op == ledger.Withdraw:
		for key := range ref.transfers() {
			if key.Account == p.Account && ref.lacksAHalf(key) {
				ref.fail(repairsFirst, "%v has %v, while %s lacks a half", ref.shard, p, nameOf(key))
			}
		}
	}
}

// lacksAHalf reports whether a transfer is out of balance, and no sweep will mend that.
func (h *history) lacksAHalf(key ledger.Key) bool {
	isOpen := func(key ledger.Key) bool { return h.keeperOf(key).money.isOpen(h.logged(key)) }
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
