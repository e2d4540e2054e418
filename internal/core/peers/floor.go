package peers

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// floor is the least of a delay's recent samples, as TCP's BBR keeps of the round trip. Queues come and go, so
// some sample misses them even on a busy machine. Distance and a slow disk are in every sample.
type floor struct {
	least, before time.Duration // In the present period, and in the one before.
	until         lease.Instant
}

// note takes a sample, and returns the floor.
func (f *floor) note(sample time.Duration, now lease.Instant) time.Duration {
	if now >= f.until {
		f.before, f.least, f.until = f.least, sample, now.Add(floorPeriod)
	}
	f.least = min(f.least, sample)
	return min(f.least, f.before)
}

// copyTimer works out Facts.CopyTime.
type copyTimer struct{ trip, sync floor }

// judge counts two syncs, since a write waits for the one that is under way.
func (t *copyTimer) judge(node *Facts, trip time.Duration, now lease.Instant) {
	// A disk that is quick only now and then shows in the average. But so does the wait for the turn that hears of a sync.
	sync := max(node.LastSync, node.SyncTime-2*node.TurnLateness-slowBy)
	node.CopyTime = t.trip.note(trip, now) + 2*t.sync.note(sync, now)
}

// bareTrip is RoundTrip without the queue of bets on a thin link, which probes pass. They do not cross a relayed path.
func (p *Peer) bareTrip() time.Duration {
	if p.Via != 0 {
		return p.RoundTrip
	}
	return max(p.link.lastTrip, p.link.wholeTrip)
}
