package relay

import (
	"context"

	"golang.org/x/time/rate"
)

// sliceSize is how much one connection sends before the others have their turn.
const sliceSize = 4 << 10

// Bandwidth is a cap that any number of links share. Busy connections get equal parts of it.
type Bandwidth struct{ limiter *rate.Limiter }

// NewBandwidth returns a cap of so many bits a second. A burst of 10 ms may pass it,
// so that a late timer does not lower the rate.
func NewBandwidth(bitsPerSecond float64) *Bandwidth {
	bytes := bitsPerSecond / 8
	return &Bandwidth{rate.NewLimiter(rate.Limit(bytes), max(int(bytes/100), sliceSize))}
}

// take waits for the caller's turn, and returns how many of n bytes it may send.
// A nil Bandwidth is unlimited.
func (b *Bandwidth) take(ctx context.Context, n int) int {
	if b == nil {
		return n
	}
	n = min(n, sliceSize)
	_ = b.limiter.WaitN(ctx, n) // It fails only if ctx has ended.
	return n
}
