package client

import (
	"testing"
	"time"
)

func TestALongQuickPastHidesNoOverload(t *testing.T) {
	const hedgeAfter = instant(time.Minute)
	w := new(pace)
	w.recent.quick = 1000
	clock := &timers{began: time.Now().Add(-time.Hour)}
	s := trip{pace: w, leg: north, since: clock.now() - hiccupHedges*hedgeAfter}
	s.end(&Result{Region: north.String()}, clock, s.since, hedgeAfter)
	if w.overloadedAt == 0 {
		t.Error("bets that were quick an hour ago made a slow one pass for a straggler")
	}
}
