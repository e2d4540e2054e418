package credit

import (
	"time"

	"github.com/kestrel-odds/homeward/api/admission"
)

// Need describes a write that needs a credit. One that moves funds through a market waits for
// its account's shard too, and takes the path two or three times. Neither wait is a queue.
type Need struct {
	admission.Flow
	OtherShard uint16 // The same as Shard, if it waits for no other.
	Trips      int
}

// Offer notes a write, and returns the flow to Lend for. If either of its shards is silent, it counts against that one.
func (p *Pool) Offer(n Need) admission.Flow {
	p.trips.offered++
	p.trips.sum += n.Trips
	if p.silent[n.OtherShard] {
		n.Shard = n.OtherShard
	}
	return n.Flow
}

// trips turns the time of one trip into that of the mean write.
type trips struct {
	one          time.Duration
	extraEighths int // How many more trips than one the writes of the last round took.
	offered, sum int // In this round.
}

// endRound leaves the mean as it was, if no write was offered.
func (t *trips) endRound() {
	if t.offered > 0 {
		t.extraEighths = 8 * (t.sum - t.offered) / t.offered
	}
	t.offered, t.sum = 0, 0
}

func (t *trips) path() time.Duration { return t.one + t.one*time.Duration(t.extraEighths)/8 }
