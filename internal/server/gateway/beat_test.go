package gateway

import (
	"testing"
	"time"
)

func TestABusyNodeReadsItsClientsOnceInABeatAndJustBeforeIt(t *testing.T) {
	const beat = 4 * time.Millisecond
	lead := func(now time.Time, singles int64) time.Duration {
		wait := untilJustBefore(beat, now, singles, singles)
		if next := untilJustBefore(beat, now.Add(wait), singles, singles); wait <= 0 || wait > beat || next != beat {
			t.Errorf("with %d calls open it waits %v, and then %v", singles, wait, next)
		}
		return beat - time.Duration(now.Add(wait).UnixNano())%beat
	}
	for _, past := range []time.Duration{0, beat / 2, beat - time.Microsecond} {
		now := time.Unix(1_800_000_000, int64(past))
		if few, many, flood := lead(now, 1), lead(now, 1000), lead(now, 1e6); few > beat/4 || many <= few || flood != beat {
			t.Errorf("it reads %v before the beat, %v with many calls open, and %v in a flood", few, many, flood)
		}
	}
}
