package ledger

import "math"

// Half of a market's escrow is reserved for ordinary bets. Otherwise one huge bet
// could fill it, and every later bet on the market would be rejected for ever.
const (
	maxOrdinaryLiability = 1_000_000_000_000 // Ten thousand million pounds, in pence.
	hugeBetsCeiling      = 1 << 62
)

// escrowCeiling returns how high a bet of this liability may take the escrow.
func escrowCeiling(liability int64) int64 {
	if liability > maxOrdinaryLiability {
		return hugeBetsCeiling
	}
	return math.MaxInt64
}

// fits reports whether held+more is at most limit. It does not compute the sum,
// which could overflow. None of the three may be negative.
func fits(held, more, limit int64) bool { return more <= limit-held }
