package ledger

import (
	"math"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A reversal returns a payout to its escrow. It is a payout run backwards, by the same steps: the market decides, and
// the record opens a transfer that ends with a charge on the account. The account cannot refuse. What it has
// already spent becomes a debt. model/reversal.pml checks this.
//
// A payout returns once, under whatever key, because what is left of it is a tally, as it is of a bet.

func (m *market) decideReversal(req *schema.Request, payout standing, rec *stored) {
	switch rec.BetRequestID, rec.Needs = req.BetRequestID, req.Heard.Stamp; {
	case payout.outcome != schema.Accepted:
		rec.Reason = schema.UnknownPayout
	case payout.remaining == 0:
		rec.Reason = schema.AlreadyReversed
	case !fits(m.staked(), payout.remaining, reversalCeiling(req, payout.remaining)):
		rec.Reason = schema.EscrowFull
	default:
		rec.Amount = payout.remaining
		rec.escrow, rec.plainEscrow = *m.escrowFor(req.Account)+rec.Amount, m.escrow
		if rec.paidOut = m.paidOut; m.paidOut < math.MaxInt64 { // Otherwise the true sum is lost, and it must not pass for zero.
			rec.paidOut -= rec.Amount
		}
	}
}

// reversalCeiling holds a huge reversal to the room of a huge bet, since another may have taken its payout's place.
// One that a loss took has met that rule once.
func reversalCeiling(req *schema.Request, amount int64) int64 {
	if req.Rebuilt || req.Resent {
		return math.MaxInt64
	}
	return escrowCeiling(amount)
}

// takeBack takes in an accepted reversal.
//
// It may bring funded money back to a market that has left memory. That market counts as drawn on from now,
// and so as knowing its plain escrow, which the record therefore states too.
func (m *market) takeBack(rec *stored) {
	if schema.Funded(rec.Account) {
		m.escrow = rec.plainEscrow
	}
	*m.escrowFor(rec.Account), m.paidOut = rec.escrow, rec.paidOut
	m.drawn, m.unstated, m.reversed = true, false, true
}

// AwaitsCredit reports whether a reversal names a payout that may have yet to reach its account. It must not be
// decided until then. Its charge could overtake that credit, and leave a debt for money that nobody had spent.
func (d *Draft) AwaitsCredit(reversal *schema.Request) bool {
	if !reversal.MovesFunds() {
		return false
	}
	payout := schema.Key(remainderOf(&reversal.Key, reversal.BetRequestID))
	t := d.ledger.Funds.openTransfer(&payout)
	return t != nil && d.IsOpen(t) || d.Has(&payout)
}

// Revives reports whether a reversal could make its market resident again. The caller has just seen that its key is Absent.
func (d *Draft) Revives(reversal *schema.Request) bool {
	return reversal.MovesFunds() && !d.market(d.book(reversal.Market)).resident()
}

// room returns how much more the account can have, even once all that is held has been refunded.
func (a *account) room() int64 { return math.MaxInt64 - max(a.balance+a.held, 0) }

// HasRoomFor reports whether a credit or a charge would leave a balance that fits in 64 bits.
//
// The bound on deposits sees to that until there are debts. But each debt lets the other balances pass all the
// money there is by as much. An arrival that does not fit waits, and its transfer stays open.
func (d *Draft) HasRoomFor(arrival *schema.Request) bool {
	a := d.account(arrival.Account)
	if arrival.Tagged == schema.KindCharge {
		return fits(max(-a.balance, 0), arrival.Amount, math.MaxInt64)
	}
	return arrival.Amount <= a.room()
}
