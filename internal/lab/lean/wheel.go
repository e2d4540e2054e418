package lean

import (
	"iter"
	"time"
)

// wheel holds the requests' alarms, a millisecond's worth in each bucket. Nothing is
// taken off it: an alarm that its request no longer has is ignored when its time comes.
type wheel struct {
	buckets [wheelTicks][]*pending
	rung    tick
	spare   [][]*pending // Emptied buckets.
}

// tick counts milliseconds on a sender's clock. The first that can be due is 1.
type tick int64

// wheelTicks is more than the longest wait, which is a node's longest pushback and a back-off.
const wheelTicks = 1 << 13

func (w *wheel) set(p *pending, at time.Duration) {
	due := tick((at + time.Millisecond - 1) / time.Millisecond)
	p.alarm = min(max(due, w.rung+1), w.rung+wheelTicks-1)
	bucket := &w.buckets[p.alarm%wheelTicks]
	if last := len(w.spare) - 1; *bucket == nil && last >= 0 {
		*bucket, w.spare = w.spare[last], w.spare[:last]
	}
	*bucket = append(*bucket, p)
}

// ring yields each request whose alarm is due, and which then has none. The caller may set alarms meanwhile, and must not stop early.
func (w *wheel) ring(now time.Duration) iter.Seq[*pending] {
	return func(yield func(*pending) bool) {
		for w.rung < tick(now/time.Millisecond) {
			w.rung++
			bucket := w.buckets[w.rung%wheelTicks]
			if bucket == nil {
				continue
			}
			for _, p := range bucket {
				if p.alarm == w.rung {
					p.alarm = 0
					yield(p)
				}
			}
			w.buckets[w.rung%wheelTicks], w.spare = nil, append(w.spare, bucket[:0])
		}
	}
}
