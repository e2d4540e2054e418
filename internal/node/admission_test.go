package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestCallersGiveWayOnlyToALoopThatIsLateAndNotForLong(t *testing.T) {
	for _, c := range []struct{ sinceTick, held time.Duration }{
		{tickEvery + longestPeriod, 0},
		{lateAfter, giveWayFor},
		{stuckAfter + 1, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			lonelyNode(began.Add(-c.sinceTick)).giveWay()
			if held := time.Since(began); held != c.held {
				t.Errorf("%v after a tick, a caller was held for %v; want %v", c.sinceTick, held, c.held)
			}
		})
	}
}
