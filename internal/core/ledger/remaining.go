package ledger

import "github.com/kestrel-odds/homeward/internal/core/schema"

// Remaining returns what is left of an applied bet or payout, if memory can tell.
// If not, conclude a [Search] for a GetRemaining of its key, and ask again at once.
func (l *Ledger) Remaining(rec *schema.Record) (remaining int64, ok bool) {
	if rec.Outcome != schema.Accepted {
		return 0, true
	}
	t := tally(rec.Key)
	if s, ok := l.lastBet.of(&t); ok {
		return s.remaining, true
	}
	b := l.bookOf(rec.Market)
	if b == nil {
		return 0, false
	}
	s, ok := l.recallBet(0, b, &t, standingOf(rec, reading{}))
	return s.remaining, ok
}
