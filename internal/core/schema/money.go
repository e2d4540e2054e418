package schema

import (
	"math"
	"math/bits"
)

// Prices are decimal odds in hundredths.
const (
	evens    = 100
	MinPrice = 101
	MaxPrice = 100_000
)

// Liability returns what the bettor stands to lose, or false if that does not
// fit in 64 bits. The stake and price must be in range. Stored records leave
// their liability out, so this formula is part of the format.
func (b Bet) Liability() (int64, bool) {
	if b.Side == Back {
		return b.Stake, true
	}
	hi, lo := bits.Mul64(uint64(b.Stake), uint64(b.Price-evens))
	lo, carry := bits.Add64(lo, evens-1, 0) // Round up: escrow must cover the loss.
	if hi += carry; hi >= evens {
		return 0, false
	}
	liability := lo / evens // The compiler makes this a multiplication, which it cannot do for Div64.
	if hi != 0 {
		liability, _ = bits.Div64(hi, lo, evens)
	}
	if liability > math.MaxInt64 {
		return 0, false
	}
	return int64(liability), true
}
