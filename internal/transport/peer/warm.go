package peer

import (
	"sync"
	"time"
)

// A witness is sent next to nothing until a region dies. Its live channel then gets busy at once,
// for the shards that stay. The shards that move bring their backlog to the bulk channel 200 ms
// later. TCP starts with a window of 14 KB and doubles it each round trip, so those 200 ms are
// used to widen the window, with padding.
const (
	// A channel is busy if it carries busyBytes in one busyWindow, and quiet if it has not been for quietFor.
	busyBytes  = 4 << 10
	busyWindow = 25 * time.Millisecond
	quietFor   = 2 * time.Second
	// warmUpBytes take four round trips. A false alarm wastes them, at most once in warmFor.
	warmUpBytes = 200 << 10
	// warmFor is long, since a thin link raises false alarms: the padding fills it for seconds,
	// which leaves the live channel quiet, until it has drained.
	warmFor = time.Minute
)

var padding [warmUpBytes]byte

// warmUp sends padding, which the other end drops.
func (o *outbound) warmUp() {
	if s := o.current.Load(); s != nil {
		s.enqueue(frame{kind: ping, payload: padding[:]})
	}
}

// surgeDetector notices when a channel that was quiet gets busy.
type surgeDetector struct {
	mu       sync.Mutex
	windowAt time.Time
	bytes    int
	busyAt   time.Time
	beganAt  time.Time
}

// begins counts a frame, and reports whether it is the one that ends a quiet time.
func (d *surgeDetector) begins(bytes int, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now.Sub(d.windowAt) > busyWindow {
		d.windowAt, d.bytes = now, 0
	}
	d.bytes += bytes
	if d.bytes < busyBytes {
		return false
	}
	begins := now.Sub(d.busyAt) > quietFor && now.Sub(d.beganAt) > warmFor
	d.busyAt = now
	if begins {
		d.beganAt = now
	}
	return begins
}
