package ledger

import (
	"math"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// This file has the rules for what follows a bet: cancels, releases and payouts.
//
// The last two take money from the escrow, and go on after the market has closed and left memory. So each
// states what it leaves there, and a replica applies it without reading the market back. They are never
// decided during a halt: after a salvage, the history that was lost may have paid the same money already.

func (m *market) rejectCancel(bet standing) schema.Reason {
	switch {
	case bet.outcome != schema.Accepted:
		return schema.UnknownBet
	case m.status == schema.Closed:
		return schema.MarketClosed
	}
	return 0
}

func (m *market) decideRelease(req *schema.Request, g grounds, rec *stored) {
	rec.BetRequestID, rec.ReleaseTerms = req.BetRequestID, req.ReleaseTerms
	rec.Amount, rec.AllLeft, rec.Remaining = req.Amount, req.Amount == 0 || req.AllLeft, g.bet.remaining
	amount, escrow := req.Amount, *m.escrowFor(req.Account)
	if amount == 0 {
		amount = g.bet.remaining
	}
	switch {
	case g.bet.outcome != schema.Accepted:
		rec.Reason = schema.UnknownBet
	case req.WholeMarket && m.paidOut > 0 && !req.Rebuilt: // See decidePayout.
		rec.Reason = schema.MarketPaidOut
	case amount == 0 || amount > g.bet.remaining:
		rec.Reason = schema.OverRelease
	case !covers(escrow, amount, req.Rebuilt || rec.Resent):
		rec.Reason = schema.InsufficientEscrow
	default:
		rec.Amount, rec.Remaining, rec.escrow = amount, g.bet.remaining-amount, escrow-amount
		if m.needsTotal(schema.Release) {
			rec.total, rec.statesTotal = g.total-amount, true
		}
	}
}

func (m *market) decidePayout(req *schema.Request, rec *stored) {
	escrow := *m.escrowFor(req.Account)
	switch rec.Amount, rec.Needs = req.Amount, req.Heard.Stamp; {
	case m.status == 0:
		rec.Reason = schema.UnknownMarket
	case req.Heard.Outcome == schema.Rejected:
		rec.Reason = req.Heard.Reason
	case !covers(escrow, req.Amount, req.Rebuilt || rec.Resent):
		rec.Reason = schema.InsufficientEscrow
	case m.voided && !req.Rebuilt && !(rec.Resent && req.ToBeReversed):
		// The bets that are still to be released would find their money gone. One that is rebuilt has met this
		// rule once: the reversal that let its market be voided may have yet to come back, or come back after the void.
		rec.Reason = schema.MarketVoided
	default:
		rec.escrow = escrow - req.Amount
		rec.paidOut = m.paidOut + min(req.Amount, math.MaxInt64-m.paidOut)
	}
}

// draw takes in an accepted release, payout or reversal. A funded account's release or payout reaches
// a market that has left memory only if it is rebuilt or resent, since it must overdraw an escrow of zero.
func (m *market) draw(rec *stored) {
	if rec.Tagged == schema.KindReversal {
		m.takeBack(rec)
		return
	}
	m.unstated = schema.Funded(rec.Account) && !m.knowsEscrow()
	*m.escrowFor(rec.Account), m.drawn = rec.escrow, true
	m.paidOut, m.voided = max(m.paidOut, rec.paidOut), m.voided || rec.WholeMarket
}

// MayDraw reports whether money may leave the shard's markets and accounts. An owner decides no release, payout, reversal or withdrawal otherwise.
func (d *Draft) MayDraw() bool { return !d.halts.halted() }
