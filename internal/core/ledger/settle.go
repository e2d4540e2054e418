package ledger

import "math"

// This file has the rules for what follows a bet: cancels, releases and payouts.
//
// The last two take money from the escrow, and go on after the market has closed and left memory. So each
// states what it leaves there, and a replica applies it without reading the market back. They are never
// decided during a halt: after a salvage, the history that was lost may have paid the same money already.

// draws reports whether the record takes money from the escrow.
func (r *Record) draws() bool {
	return (r.Tagged == KindRelease || r.Tagged == KindPayout) && r.Outcome == Accepted
}

func (r *Record) statesRemainder() bool { return r.Tagged == KindRelease && r.Outcome == Accepted }

func (m *market) rejectCancel(bet standing) Reason {
	switch {
	case bet.outcome != Accepted:
		return UnknownBet
	case m.status == Closed:
		return MarketClosed
	}
	return 0
}

func (m *market) decideRelease(req *Request, g grounds, rec *stored) {
	rec.BetRequestID, rec.ReleaseTerms = req.BetRequestID, req.ReleaseTerms
	rec.Amount, rec.AllLeft, rec.Remaining = req.Amount, req.Amount == 0 || req.AllLeft, g.bet.remaining
	amount, escrow := req.Amount, *m.escrowFor(req.Account)
	if amount == 0 {
		amount = g.bet.remaining
	}
	switch {
	case g.bet.outcome != Accepted:
		rec.Reason = UnknownBet
	case req.WholeMarket && m.paidOut > 0:
		rec.Reason = MarketPaidOut
	case amount == 0 || amount > g.bet.remaining:
		rec.Reason = OverRelease
	case !covers(escrow, amount, req):
		rec.Reason = InsufficientEscrow
	default:
		rec.Amount, rec.Remaining, rec.escrow = amount, g.bet.remaining-amount, escrow-amount
		if m.needsTotal(Release) {
			rec.total, rec.statesTotal = g.total-amount, true
		}
	}
}

func (m *market) decidePayout(req *Request, rec *stored) {
	escrow := *m.escrowFor(req.Account)
	switch rec.Amount, rec.Needs = req.Amount, req.Heard.Stamp; {
	case m.status == 0:
		rec.Reason = UnknownMarket
	case req.Heard.Outcome == Rejected:
		rec.Reason = req.Heard.Reason
	case !covers(escrow, req.Amount, req):
		rec.Reason = InsufficientEscrow
	case m.voided:
		// The bets that are still to be released would find their money gone.
		rec.Reason = MarketVoided
	default:
		rec.escrow = escrow - req.Amount
		rec.paidOut = m.paidOut + min(req.Amount, math.MaxInt64-m.paidOut)
	}
}

// draw takes in an accepted release or payout.
func (m *market) draw(rec *stored) {
	*m.escrowFor(rec.Account), m.drawn = rec.escrow, true
	m.paidOut, m.voided = max(m.paidOut, rec.paidOut), m.voided || rec.WholeMarket
}

// MayDraw reports whether money may leave the shard's markets and accounts. An owner decides no release, payout or withdrawal otherwise.
func (d *Draft) MayDraw() bool { return !d.halts.halted() }
