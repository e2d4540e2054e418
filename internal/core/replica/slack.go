package replica

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// slackTime is the least lag, in time, at which a replica counts as behind. BehindEntries is more than that while a shard seals
// about once in a beat. But a market that fills its batches makes thousands of entries a second, and then a pause of a tenth of a second
// would cost its entrance all its calls.
const slackTime = 500 * time.Millisecond

// entryRate counts the entries that a ledger applies in slackTime, while it keeps up. Its instants are of Time.Awake.
type entryRate struct {
	began  stamp     // The present period.
	counts [2]uint64 // Of the last two.
}

// note takes the last entry applied. A backlog says nothing of how fast the log grows, so a ledger that is behind has no rate.
func (e *entryRate) note(applied uint64, keepsUp bool, now lease.Instant) {
	switch elapsed := now.Since(e.began.at); {
	case !keepsUp || applied < e.began.index:
		*e = entryRate{began: stamp{applied, now}}
	case elapsed >= slackTime:
		count := (applied - e.began.index) * uint64(slackTime) / uint64(elapsed)
		*e = entryRate{stamp{applied, now}, [...]uint64{count, e.counts[0]}}
	}
}

// slack returns how many entries a replica may lack, and still count as up to date. It goes by the
// slower of two periods, so that one spurt does not raise it.
func (r *release) slack() uint64 {
	return max(BehindEntries, min(r.rate.counts[0], r.rate.counts[1]))
}

// lag is to slack as lagEntries is to BehindEntries.
func (r *release) lag() uint64 { return r.slack() * lagEntries / BehindEntries }
