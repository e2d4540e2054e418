package client

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/api/admission"
)

// A seat that was never given up would narrow the window for good.
func TestABetThatItsRegionDidNotAnswerGivesUpItsSeat(t *testing.T) {
	w := &newWindows(1, 0)[0]
	lost, _ := w.rule.Admit(admission.Flow{}, 0)
	w.rule.Expired(lost, 0, 0) // So the rule is in force, with the least room.
	clock := &timers{began: time.Now()}
	for i := range 100 {
		s := seat{window: w, leg: north}
		if !s.take(false, 0) {
			t.Fatalf("bet %d found no seat, though no other is in flight", i)
		}
		s.leave(&Result{Region: south.String()}, clock, instant(time.Second))
	}
}

// The shard may be failing over, or starved. What has been sent to it cannot be taken back.
func TestASurgeIsNotSentToASilentShardWithoutBound(t *testing.T) {
	w := &newWindows(1, 0)[0]
	for now := time.Duration(0); now < 5*time.Second; now += time.Millisecond {
		place, _ := w.rule.Admit(admission.Flow{}, now)
		w.rule.Answered(place, now, now)
	}
	sent := 0
	for now := 5 * time.Second; now < 15*time.Second; now += time.Millisecond / 6 {
		if s := (seat{window: w}); s.take(false, instant(now)) {
			sent++
		}
	}
	if sent > 6000 {
		t.Errorf("it sent %d bets to a shard that had answered 1,000 a second", sent)
	}
}

func TestALongQuickPastHidesNoOverload(t *testing.T) {
	const hedgeAfter = instant(time.Minute)
	w := &newWindows(1, 0)[0]
	w.recent.quick = 1000
	clock := &timers{began: time.Now().Add(-time.Hour)}
	s := seat{window: w, leg: north, since: clock.now() - hiccupHedges*hedgeAfter}
	s.leave(&Result{Region: north.String()}, clock, hedgeAfter)
	if w.overloadedAt == 0 {
		t.Error("bets that were quick an hour ago made a slow one pass for a straggler")
	}
}

// It may still be waiting in the window's own region.
func TestABetThatTheOtherRegionTurnsAwayStillCountsTowardTheCeiling(t *testing.T) {
	s := seat{window: &newWindows(1, 0)[0], leg: north}
	s.take(false, 0)
	held := s.place
	if s.bounce(south); s.place != held {
		t.Error("it no longer counts")
	}
}
