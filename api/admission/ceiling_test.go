package admission

import (
	"testing"
	"time"
)

func TestACeilingRefusesNoLoadThatTheShardCanTake(t *testing.T) {
	capped = true
	defer func() { capped = false }()
	t.Run("a burst", TestABurstThatTheShardCanTakeIsNotRefused)
	t.Run("a burst on a long path", TestABurstThatTheShardCanTakeIsNotRefusedOnALongPath)
	t.Run("a slow start", TestASlowStartIsNotTakenForAnOverload)
	t.Run("a failover", TestAFailoverIsWaitedOut)
	t.Run("quiet markets", TestOnlyTheMarketAndTokenThatAreTheCauseAreRefused)
	t.Run("an overload", TestAnOverloadedShardStaysBusyAndTimelyAndThenRecovers)
	t.Run("an overload on a long path", TestAnOverloadOnALongPathKeepsTheShardBusy)
	if !testing.Short() {
		t.Run("a path that grows", TestASteadyLoadIsNotRefusedWhenItsPathGrows)
		t.Run("after an overload", TestRefusalsEndSoonAfterAnOverloadOnAnyPath)
	}
}

func TestACeilingWaitsOutAFailoverForAsLongAsANodeDoes(t *testing.T) {
	s := newShard()
	s.window.Capped = true
	s.run(time.Minute, 100, offer{hot, 5})
	if o := s.run(2*time.Second, 0, offer{hot, 5}); len(o.refused) > 0 {
		t.Errorf("refused %v", o.refused)
	}
}

func TestACeilingOpensSoonAfterALongOutage(t *testing.T) {
	for _, outage := range []time.Duration{3 * time.Second, 10 * time.Second, time.Minute} {
		for _, hadLoad := range []int{0, 5} {
			s := newShard()
			s.window.Capped = true
			s.run(5*time.Second, 100, offer{hot, hadLoad})
			s.run(outage, 0, offer{hot, 5})
			if len(s.queue) > 15_000 {
				t.Errorf("after %v it holds %d, which is over 3 s of its load", outage, len(s.queue))
			}
			s.run(2*time.Second, 100, offer{hot, 5})
			if o := s.run(5*time.Second, 100, offer{hot, 5}); len(o.refused) > 0 {
				t.Errorf("from 2 s after an outage of %v, it refused %v", outage, o.refused)
			}
		}
	}
}

func TestAFloodAtTheCeilingLeavesRoomForTheQuiet(t *testing.T) {
	s := newShard()
	s.window.Capped = true
	s.path = 400 * ms // So the ceiling is lower than the room.
	s.run(15*time.Second, 40, offer{hot, 100}, offer{quiet, 1})
	if o := s.run(10*time.Second, 40, offer{hot, 100}, offer{quiet, 1}); o.refused[quiet] > 0 {
		t.Errorf("refused %v", o.refused)
	}
}

// As when no majority agrees on the time, and most bets have a notAfter.
func TestRequestsThatBounceDoNotShutOutThoseThatAreAnswered(t *testing.T) {
	s := newShard()
	s.window.Capped = true
	ended := 0
	s.end = func(w *Window, seat Seat, since, now time.Duration) {
		if ended++; ended%5 == 0 {
			w.Answered(seat, since, now)
		} else {
			w.Bounced(w.Bounced(seat))
		}
	}
	if o := s.run(20*time.Second, 100, offer{hot, 5}); len(o.refused) > 0 {
		t.Errorf("refused %v", o.refused)
	}
	if s.window.ceiling.queued != len(s.queue) {
		t.Errorf("it counts %d in a queue of %d", s.window.ceiling.queued, len(s.queue))
	}
}
