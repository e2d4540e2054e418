package main

import (
	"fmt"
	"strings"

	"github.com/kestrel-odds/homeward/client"
)

const (
	commissionPercent = 2
	// settlement begins the request id of a result's payouts, and of their reversals. The winner follows.
	settlement = "settlement."
)

// result is how far a book has got with paying out.
type result struct {
	winners []uint32 // As they were declared. The last stands.
	paidFor uint32
	payouts []client.Payout // Those for paidFor.
	awaited int             // The payouts or reversals whose records have yet to come.
}

// declare takes a close. Homeward rejects any but the first, but records it, so a correction too has a place in the market's order.
func (b *book) declare(r *client.Record) {
	var winner uint32
	if _, err := fmt.Sscanf(r.RequestId, closeID, &winner); err != nil {
		return
	}
	for _, o := range b.orders {
		b.finish(o, client.Lapsed)
	}
	b.winners = append(b.winners, winner)
	b.settle()
}

// moved takes the record of a payout or a reversal. A cash-out is no part of the result, and stands if that is corrected.
func (b *book) moved(r *client.Record) {
	if strings.HasPrefix(r.RequestId, settlement) {
		b.awaited--
		b.settle()
	}
}

// settle takes its next step only once the last is recorded: a reversal needs its payout, and the right payouts need the escrow back.
func (b *book) settle() {
	switch winner := b.winners[len(b.winners)-1]; {
	case b.awaited > 0, winner == b.paidFor:
	case len(b.payouts) > 0:
		for _, p := range b.payouts {
			b.move(client.Reversal{Market: p.Market, Account: p.Account, RequestID: p.RequestID, PayoutRequestID: p.RequestID})
		}
		b.awaited, b.payouts = len(b.payouts), nil
	default:
		b.pay(winner)
	}
}

// pay gives each match's two stakes to its winner, less commission.
func (b *book) pay(winner uint32) {
	owed := map[string]int64{}
	for _, m := range b.matches {
		account, risked, won := m.lay.account, m.winnings(), m.stake
		if m.back.selection == winner {
			account, risked, won = m.back.account, m.stake, m.winnings()
		}
		commission := won * commissionPercent / 100
		owed[account] += risked + won - commission
		owed[b.house] += commission
	}
	for account, amount := range owed {
		if amount > 0 {
			payout := client.Payout{Market: b.market, Account: account, RequestID: fmt.Sprint(settlement, winner), Amount: amount}
			b.payouts = append(b.payouts, payout)
			b.move(payout)
		}
	}
	b.paidFor, b.awaited = winner, len(b.payouts)
}

// hasPaid reports whether the book has seen so many results, and asked for the payouts of the last.
func (b *book) hasPaid(results int) bool {
	return len(b.winners) == results && b.paidFor == b.winners[results-1]
}
