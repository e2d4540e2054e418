package sim

import (
	"bytes"
	"time"
)

// The simulator cannot afford the real peak, so under the matrix's load each bet stands
// for a crowd of them. That matters on a thin link: the log is far too large for it, while
// heartbeats, votes and acknowledgements are as small as ever.
const (
	peakBets  = 60_000 // A second.
	betBytes  = 64     // About what one takes in an entry.
	peakBytes = peakBets * betBytes
	crowd     = peakBets / steadyBets
)

// bytesAtThePeak is what a frame would weigh at the real peak. It finds the bets by their
// account's name, which works whatever kind of message holds them.
func bytesAtThePeak(p *packet) int64 {
	bets := bytes.Count(p.payload, []byte(steadyAccount))
	return int64(len(p.payload) + frameOverhead + bets*(crowd-1)*betBytes)
}

// bottleneck is bandwidth that several links share. Every busy connection gets an equal part
// of it, as with TCP. So a small write waits behind its own connection's queue, and no other's.
type bottleneck struct {
	links []*link
	rate  int64 // Bytes a second.
}

func narrow(links []*link, rate int64) {
	b := &bottleneck{links, rate}
	for _, l := range links {
		l.thinTo = rate
		l.bottlenecks = append(l.bottlenecks, b)
	}
}

func (l *link) widen() {
	l.thinTo = 0
	l.bottlenecks = nil
}

// timeThroughBottlenecks is how long a frame takes in the tightest of them.
func (l *link) timeThroughBottlenecks(p *packet) time.Duration {
	var longest time.Duration
	for _, b := range l.bottlenecks {
		sharers := int64(1)
		for _, other := range b.links {
			sharers += int64(other.busyChannels())
		}
		longest = max(longest, time.Duration(sharers*bytesAtThePeak(p)*1e6/b.rate)*time.Microsecond)
	}
	return longest
}
