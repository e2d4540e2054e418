package sim

import (
	"iter"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// This file has what the referee checks of money as it passes between an account and a market.

// Promises that several checks hold the cluster to.
const (
	conserved      = "no money is made or lost"
	movesOnce      = "a key moves money once"
	onlyReleased   = "a shard passes on only what is released"
	firstTerms     = "the first terms win"
	kindsApart     = "funded and plain money never mix"
	opensNoAccount = "a payout opens no account"
)

// soonestSweep is less than the three seconds after which a debit's owner may abort its bet, by an honest clock.
const soonestSweep = 2500 * ms

// checkPosting judges the log's next money record.
func (ref *referee) checkPosting(p *posting) {
	ref.checkOnce(p)
	if p.Rebuilt {
		ref.checkRepair(p)
	} else {
		ref.checkNotARetryTooSoon(p)
		ref.checkHold(p)
		ref.checkFollows(p)
	}
	if p.OnStatement() {
		ref.checkEntry(p)
	}
}

// checkFollows holds a record against the one in another shard that it follows from.
func (ref *referee) checkFollows(p *posting) {
	switch kind := p.Kind(); {
	case kind == schema.KindBet && p.Outcome == schema.Aborted:
		ref.checkAbort(p)
	case kind == schema.KindBet && namesNoDebit(p):
		ref.checkDoomed(p)
	case kind == schema.KindBet:
		ref.checkPaidFor(p)
	case kind == schema.KindPayout:
		ref.checkPayee(p)
	case kind == schema.KindRefund:
		ref.checkRefund(p)
	case kind == schema.KindReversal:
		ref.checkCreditedFirst(p)
	case p.IsCredit(), kind == schema.KindCharge:
		ref.checkCredit(p)
	}
}

// checkCreditedFirst is for a reversal. If its charge overtook its payout's credit, the account would owe what it had never spent.
func (ref *referee) checkCreditedFirst(p *posting) {
	payout := ref.money.byKey[schema.Key{Market: p.Market, Account: p.Account, RequestID: p.BetRequestID, Tagged: schema.KindPayout}]
	if p.Outcome == schema.Accepted && ref.money.isOpen(payout) {
		ref.fail("only what was spent is owed", "%v comes while %v is open", p, payout)
	}
}

// checkOnce allows a key a second entry only after a salvage, which may have lost the market's record
// of the first. Even then, what the first one moved must have been moved back.
func (ref *referee) checkOnce(p *posting) {
	first := ref.money.byKey[p.Key]
	if first == nil {
		return
	}
	ofTransfer := p.OnStatement() && p.Kind() != schema.KindCashier
	if !ofTransfer || !ref.inherits() {
		ref.fail(movesOnce, "%v has %v, and then %v", ref.shard, first, p)
	} else if moved := ref.money.gains[p.Mirror()]; moved != 0 && moved+p.gain() != 0 {
		ref.fail("no retry moves money twice", "%v has %v, and then %v", ref.shard, first, p)
	}
}

// requireReleased returns the record in another shard that something depends on, or fails and returns nil. The stamp
// that it names must cover that record and nothing unreleased, or a backup could not be trimmed by it.
func (ref *referee) requireReleased(key schema.Key, needs schema.Stamp, dependent any) *posting {
	p, keeper := ref.released(key), ref.keeperOf(key)
	switch all := keeper.money.postings; {
	case p == nil:
		ref.fail(onlyReleased, "%v has %v, and %v has released no %s", ref.shard, dependent, keeper.shard, nameOf(key))
	case needs.Shard != keeper.shard || needs.Serial < p.serial || needs.Epoch < p.Epoch:
		ref.fail("records name what they depend on", "%v names %+v, which is before %v", dependent, needs, p)
	case needs.Serial > uint64(len(all)) || !keeper.onEnoughDisks(all[needs.Serial-1].entry):
		ref.fail(onlyReleased, "%v names %+v", dependent, needs)
	}
	return p
}

// debitOf is requireReleased for a bet. A debit that comes just before it in the same entry
// of the same log need not be released, since no replica can have the bet without it.
func (ref *referee) debitOf(bet *posting) *posting {
	debit := ref.money.byKey[bet.Mirror()]
	justBefore := debit != nil && debit.serial == bet.serial-1 && debit.entry == bet.entry
	if justBefore && bet.Needs == (schema.Stamp{Shard: ref.shard, Epoch: debit.Epoch, Serial: debit.serial}) {
		return debit
	}
	return ref.requireReleased(bet.Mirror(), bet.Needs, bet)
}

func (ref *referee) checkPaidFor(bet *posting) {
	debit := ref.debitOf(bet)
	switch {
	case debit == nil:
	case !sameBet(bet, debit):
		ref.fail(firstTerms, "%+v follows from %+v", bet.Record, debit.Record)
	case debit.Outcome != schema.Accepted && bet.Outcome == schema.Accepted:
		ref.fail(noOverdraft, "%v follows from %v", bet, debit)
	case bet.Reason != debit.Reason && (isAccountsReason(bet.Reason) || debit.Outcome != schema.Accepted):
		ref.fail(rejectionsAreTrue, "%v follows from %v", bet, debit)
	case bet.Outcome == schema.Accepted && bet.Liability != -ref.keeperOf(debit.Key).money.gains[bet.Key]:
		ref.fail(conserved, "%v follows from %v, which has another amount or was refunded", bet, debit)
	case bet.Outcome == schema.Accepted:
		ref.checkDayIsTrue(bet, debit)
	}
}

func namesNoDebit(bet *posting) bool { return bet.Needs == schema.Stamp{Shard: bet.Needs.Shard} }

// checkDoomed lets a bet go without a debit only if it is rejected, for a reason of its market's, and could never have been accepted.
// Any debit under its key must still be refunded: see checkSettlement and checkConservation.
func (ref *referee) checkDoomed(bet *posting) {
	ref.reach(RejectedUnpaid)
	live, created := ref.money.live[bet.Market]
	closed, late := created && !live, bet.NotAfter != 0 && bet.DecidedAt > bet.NotAfter
	switch {
	case bet.Outcome != schema.Rejected || isAccountsReason(bet.Reason) || !closed && !late:
		ref.fail(onlyReleased, "%v has %v, which names no debit, and is no rejection for being late or for a closed market", ref.shard, bet)
	case !closed && ref.timeLeft(bet.NotAfter) > ref.deadlineMargin():
		ref.fail(agreedDeadlines, "%v has %v, which names no debit, with %v left", ref.shard, bet, ref.timeLeft(bet.NotAfter))
	}
}

func isAccountsReason(r schema.Reason) bool {
	return r == schema.InsufficientFunds || r == schema.AccountFrozen || r == schema.AccountLimit
}

func sameBet(a, b *posting) bool {
	return a.Bet == b.Bet && a.Ref == b.Ref && a.NotAfter == b.NotAfter && a.MarketVersion == b.MarketVersion
}

// checkAbort lets a funded bet be aborted only for a client, or for a debit that has long been open.
func (ref *referee) checkAbort(p *posting) {
	if ref.keys[p.Key].has(schema.Resolve) {
		return
	}
	ref.reach(DebitSwept)
	debit := ref.released(p.Mirror())
	if debit == nil {
		ref.fail("answers fit their calls", "%v has %v, which nobody asked for", ref.shard, p)
		return
	}
	debitedAt := ref.keeperOf(debit.Key).entries[debit.entry].at
	// A stalled disk takes an entry long after it was decided. The record is believed on that, if its bet had been sent by then.
	if key, claimed := ref.keys[p.Key], (debit.DecidedAt - ref.wallAt(0)).SinceUnixEpoch(); key != nil && claimed >= key.sentAt {
		debitedAt = min(debitedAt, claimed)
	}
	age := ref.entries[p.entry].at - debitedAt
	misled := func(n *machine) bool { return n.clock.worstSkew > 100*ms || n.clockLiedWithin(forever) }
	if age < soonestSweep && !ref.keeperOf(debit.Key).inherited[debit.entry] && len(ref.where(misled)) == 0 {
		ref.fail("a bettor has time to retry", "%v comes %v after its debit", p, age)
	}
}

// checkPayee lets a payout go only to an account that has had a deposit. It may be rejected for
// lack of one unless a client knew of one before the payout was first sent.
func (ref *referee) checkPayee(p *posting) {
	keeper := ref.refereeOf(p.Account)
	opening := keeper.money.statements[p.Account].openedBy()
	switch key := keeper.keys[p.Mirror()]; {
	case p.Outcome == schema.Accepted && (opening == nil || !keeper.onEnoughDisks(opening.entry)):
		ref.fail(opensNoAccount, "%v has %v, and the account's first deposit is %v", ref.shard, p, opening)
	case p.Reason != schema.UnknownAccount:
	case opening != nil && key != nil && opening.Position <= key.floor:
		ref.fail(opensNoAccount, "%v was first sent after a client saw %v", p, opening)
	default:
		ref.reach(PayoutToNobody)
	}
}

func (ref *referee) checkRefund(p *posting) {
	ref.reach(Refunded)
	if taken := -ref.money.gains[p.Mirror()]; p.Outcome != schema.Accepted || p.Amount != taken {
		ref.fail(conserved, "%v has %v, and %d was taken under that key", ref.shard, p, taken)
	}
	if bet := ref.requireReleased(p.Mirror(), p.Needs, p); bet.gain() == p.Amount {
		ref.fail(conserved, "%v returns the money for %v", p, bet)
	} else if !p.Rebuilt && ref.mayHaveBeenAccepted(ref.money.byKey[p.As(schema.KindDebit)], bet) {
		ref.fail("the books name every shortfall", "%v follows from %v, and is not marked", p, bet)
	}
}

func (ref *referee) checkCredit(p *posting) {
	source := ref.requireReleased(p.Mirror(), p.Needs, p)
	if source != nil && (p.Outcome != schema.Accepted || source.gain() != -p.gain() || !sameRelease(p, source)) {
		ref.fail(conserved, "%+v follows from %+v", p.Record, source.Record)
	}
	if p.Kind() == schema.KindCharge && p.Balance < 0 {
		ref.reach(ChargedIntoDebt)
	}
}

func sameRelease(a, b *posting) bool {
	return a.BetRequestID == b.BetRequestID && a.ReleaseTerms == b.ReleaseTerms && a.AllLeft == b.AllLeft
}

func (ref *referee) checkSettlement(serial uint64, needs schema.Stamp) {
	if serial == settlesAll {
		ref.checkReconciled()
		return
	}
	p := ref.money.open[serial]
	if p == nil {
		ref.fail(movesOnce, "%v settles its money record %d, which is not open", ref.shard, serial)
		return
	}
	other := ref.requireReleased(p.Mirror(), needs, settlementOf{p})
	if p.gain() != 0 && other.gain() == 0 && !ref.mayHaveBeenAccepted(p, other) { // checkReconciled requires that one's refund.
		ref.fail(conserved, "%v is settled, and its other half is %v", p, other)
	}
}

type settlementOf struct{ *posting }

func (s settlementOf) String() string { return "the settlement of " + s.posting.String() }

// sawTransferAnswered is for a client that has been told what became of its funded bet, release or payout.
// The account must from now on be seen to have the debit or the credit.
func (ref *referee) sawTransferAnswered(rec *schema.Record) {
	unpaid := rec.Kind() == schema.KindBet && namesNoDebit(&posting{Record: *rec})
	if rec.Outcome == schema.Aborted || (settles(rec.Key) || unpaid) && rec.Outcome == schema.Rejected {
		return
	}
	if p := ref.money.byKey[rec.Key]; p != nil && ref.inherited[p.entry] && !ref.money.isOpen(p) {
		return // A salvage may have lost the entry. Nothing is spent until it is back: see checkNotARetryTooSoon.
	}
	if entry := ref.released(rec.Mirror()); entry == nil {
		ref.fail("money can be spent once it is answered", "a client has the answer to %s, and there is no %s", nameOf(rec.Key), nameOf(rec.Mirror()))
	} else {
		ref.keeperOf(entry.Key).sawStatementUpTo(entry.Account, entry.Position)
	}
}

// transfers yields the key of the bet, release or payout that each money record belongs to.
func (h *history) transfers() iter.Seq[schema.Key] {
	return func(yield func(schema.Key) bool) {
		for _, ref := range h.referees {
			for _, p := range ref.money.postings {
				key := p.Key
				if key.OnStatement() {
					key = key.Mirror()
				}
				if p.Kind() != schema.KindCashier && !yield(key) {
					return
				}
			}
		}
	}
}

// made returns what a transfer has given to one book, less what it has taken from the other.
func (h *history) made(key schema.Key) int64 {
	return h.logged(key).gain() + h.refereeOf(key.Account).money.gains[key]
}

// checkConservation is for a cluster at rest, whose books have all just been read.
func (c *cluster) checkConservation() {
	for key := range c.transfers() {
		if c.made(key) != 0 {
			c.fail(conserved, "%v does not match %v", c.logged(key), c.logged(key.Mirror()))
		}
	}
	var paidIn, shown, held int64
	for _, ref := range c.referees {
		if owner := c.node(ref.rank[0]).replica(ref.shard); !owner.synced.holds(ref.money.tip) {
			c.fail(nothingLost, "%v is at rest without entry %v", owner, ref.money.tip)
		}
		for _, s := range ref.money.statements {
			paidIn += s.deposited
		}
		for _, v := range ref.audited {
			shown += v.Balance - v.Debt + v.FundedEscrow
			held += v.Held
		}
	}
	if held != 0 {
		c.fail("nothing is held at rest", "accounts show %d as held", held)
	}
	if paidIn != shown {
		c.fail(conserved, "deposits less withdrawals are %d, and balances plus escrows less debts are %d", paidIn, shown)
	}
}
