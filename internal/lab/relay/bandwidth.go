package relay

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-odds/homeward/internal/base/pause"
)

// sliceSize is how much one connection sends before the others have their turn.
const sliceSize = 4 << 10

// Bandwidth is a cap that any number of links share. Busy connections get equal parts of it.
type Bandwidth struct {
	// The limiter reads the clock before it takes its own lock. A caller that is held up between the two
	// sets its time back, and the stretch since then is granted twice.
	mu      sync.Mutex
	limiter *rate.Limiter
}

// NewBandwidth returns a cap of so many bits a second. A burst of 10 ms may pass it,
// so that a late timer does not lower the rate.
func NewBandwidth(bitsPerSecond float64) *Bandwidth {
	bytes := bitsPerSecond / 8
	return &Bandwidth{limiter: rate.NewLimiter(rate.Limit(bytes), max(int(bytes/100), sliceSize))}
}

// take waits for the caller's turn, and returns how many of n bytes it may send.
// A nil Bandwidth is unlimited.
func (b *Bandwidth) take(ctx context.Context, n int) int {
	if b == nil {
		return n
	}
	n = min(n, sliceSize)
	b.mu.Lock()
	turn := b.limiter.ReserveN(time.Now(), n)
	b.mu.Unlock()
	if wait := turn.Delay(); wait > 0 && pause.For(ctx, wait) != nil {
		turn.Cancel()
	}
	return n
}
