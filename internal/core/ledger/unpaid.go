package ledger

import "github.com/kestrel-odds/homeward/internal/core/schema"

// Doomed reports whether a bet can never be accepted, as far as memory and the applied entries show. Neither ground passes with time.
func Doomed(l *Ledger, bet *schema.Request, now schema.Micros) bool {
	if bet.LateAt(now) {
		return true
	}
	b := l.bookOf(bet.Market)
	return b != nil && b.applied.status == schema.Closed
}

// JudgeUnpaid returns the verdict that stands in for a debit's, if a funded bet is late or its market has closed. Its reason is
// the one that a plain bet would get, and its stamp has only the account's shard: the record depends on nothing there.
func JudgeUnpaid(d *Draft, bet *schema.Request, now schema.Micros) (_ schema.Verdict, doomed bool) {
	m := d.market(d.book(bet.Market))
	if !bet.LateAt(now) && m.status != schema.Closed {
		return schema.Verdict{}, false
	}
	reason := m.rejectBet(bet, d.halts.over(bet.Market), 0, grounds{}, now)
	return schema.Verdict{Outcome: schema.Rejected, Reason: reason, Stamp: schema.Stamp{Shard: d.shardOf(bet.Account)}}, true
}
