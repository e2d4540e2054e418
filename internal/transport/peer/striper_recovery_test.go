package peer

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// A busy machine lengthens round trips as a full link does. The limit on subflows then falls, and grows back only slowly.
func TestAHotShardKeepsUpThroughLossSoonAfterAQueueHasGone(t *testing.T) {
	known := knownissue.Open(t, "busy-machines-miss-the-limits")
	p := newPath(t, 12, 0.01)
	p.carry(4500, 3*time.Millisecond, time.Second)
	p.rtt = 3 * pathRTT
	p.carry(200, 3*time.Millisecond, time.Second)
	p.rtt = pathRTT
	if share := p.lateShare(4500, 3*time.Millisecond, 5*time.Second); share > 5 {
		known.Miss(share < 70, "%.0f%% of the writes were late", share)
	}
}

// lateShare writes as carry does. It returns the percentage of writes that went unacknowledged for as long as it takes the witness to stand in.
func (p *path) lateShare(size int, interval, duration time.Duration) float64 {
	const standInAfter = 120 * time.Millisecond
	p.received = nil
	late := 0
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		if elapsed%interval == 0 {
			_ = p.write(make([]byte, size), p.now)
			if oldest := time.Duration(len(p.received)/size) * interval; elapsed-oldest > standInAfter {
				late++
			}
		}
		p.tick()
	}
	return 100 * float64(late) / float64(duration/interval)
}
