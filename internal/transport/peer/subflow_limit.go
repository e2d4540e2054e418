package peer

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

const (
	// maxSubflows bounds the connections of one stream.
	maxSubflows = 32
	// reviewEvery is several round trips, so that a short stall does not look like a queue.
	reviewEvery = 250 * time.Millisecond
	// A path that drops more than one packet in congestedOneIn is taken to be full, even
	// if it has no queue. That is judged over at least minLossSample packets.
	congestedOneIn = 20
	minLossSample  = 200
	// A stream that takes longer than this to send so many is not what fills the link.
	maxSampleTime = 2 * time.Second
)

// subflowLimit is congestion control for the number of subflows. A full link drops packets
// too, and there more subflows only cause more loss, also for the streams that renew leases.
// So the limit halves when the link looks full, and otherwise grows by one.
type subflowLimit struct {
	subflows int

	reviewAt time.Time
	drained  bool // The link's queue has been short at some time since the last review.

	sampledAt           time.Time
	sent, retransmitted uint32 // Packets since the last sample of loss.
	heavyLoss           bool   // In that sample.
}

func newSubflowLimit() subflowLimit { return subflowLimit{subflows: maxSubflows} }

// count adds what a subflow has sent between two measurements.
func (l *subflowLimit) count(before, after socket.Stats) {
	l.sent += after.Sent - before.Sent
	l.retransmitted += after.Retransmitted - before.Retransmitted
}

// review adjusts the limit if that is due, given the first subflow and how many are open.
func (l *subflowLimit) review(first socket.Stats, open int, now time.Time) {
	// Jitter lengthens a round trip, but it takes a queue to double it.
	l.drained = l.drained || first.RTT <= 2*first.MinRTT
	if now.Before(l.reviewAt) {
		return
	}
	if enough := l.sent >= minLossSample; enough || now.Sub(l.sampledAt) >= maxSampleTime {
		l.heavyLoss = enough && l.retransmitted > l.sent/congestedOneIn
		l.sampledAt, l.sent, l.retransmitted = now, 0, 0
	}
	if l.heavyLoss || !l.drained {
		l.subflows = max(min(l.subflows, open)/2, 1)
	} else {
		l.subflows = min(l.subflows+1, maxSubflows)
	}
	l.reviewAt, l.drained = now.Add(reviewEvery), false
}
