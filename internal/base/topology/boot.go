package topology

import "time"

// Boot tells one run of a node from every other, and orders them. From the top, it has a count, random bits, and a zero.
// The count alone would repeat after a disk was rolled back. Stored marks may name odd boots, which old releases drew at random. Those have no order.
type Boot uint64

const (
	bootCountShift = 28
	// The count keeps up with the clock, so that an empty or old disk seldom has to be told how far it has come.
	bootTick      = time.Second / 16
	bootClockZero = 50 * 365 * 24 * time.Hour // About 2020.
	// maxBootTicks is reached in 2088. It leaves half of the counts to the boots that follow a wild clock.
	maxBootTicks = 1 << (63 - bootCountShift)
)

// Next returns a boot that comes after this one, whatever the clock says. It is never zero.
func (b Boot) Next(sinceUnixEpoch time.Duration, random uint64) Boot {
	count := Boot(min(max(sinceUnixEpoch/bootTick-bootClockZero/bootTick, 1), maxBootTicks))
	if b.ordered() {
		count = max(count, b>>bootCountShift+1)
	}
	return count<<bootCountShift | Boot(random)%(1<<bootCountShift)&^1
}

// Before reports whether both boots have an order, and this is the earlier. Zero is before all that have one.
func (b Boot) Before(other Boot) bool { return b < other && b.ordered() && other.ordered() }

func (b Boot) ordered() bool { return b&1 == 0 }
