package credit

import "time"

const (
	// leastReads is how many reads a second a stream may always send.
	leastReads = 2000
	// paceEvery is about how long a change of pace takes to show in the writes' queue.
	paceEvery = 50 * time.Millisecond
)

// ReadPace works out how fast one stream may read. The zero ReadPace sets no limit.
//
// Reads hold no credits, so they would keep their CPU while bets were being refused for want of it. Instead they
// give way, as TCP's senders do: quickly while writes queue for a core, and they come back slowly once writes do not.
// Those that a client has held back meanwhile must not all come at once.
type ReadPace struct {
	limit    int // Reads a second.
	answered int
	since    time.Duration
}

// Limit notes some answers, and returns how many reads a second the stream may send from now on. Zero means any number.
func (p *ReadPace) Limit(answers int, now time.Duration, writesQueue func() bool) int {
	p.answered += answers
	if now-p.since < paceEvery {
		return p.limit
	}
	rate := int(time.Duration(p.answered) * time.Second / (now - p.since))
	p.answered, p.since = 0, now
	switch limited, queue := p.limit > 0, writesQueue(); {
	case queue && limited:
		p.limit = max(p.limit*2/3, leastReads)
	case queue && rate > leastReads:
		p.limit = max(rate/2, leastReads)
	case p.limit > 8*rate: // It has nothing left to hold back.
		p.limit = 0
	default:
		p.limit += p.limit / 8
	}
	return p.limit
}
