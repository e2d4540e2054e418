package admission

import (
	"testing"
	"time"
)

const (
	ms       = time.Millisecond
	budget   = 420 * ms
	pathTime = 45 * ms
)

var (
	hot      = Flow{Market: 0x0101}
	quiet    = Flow{Market: 0x0102} // It shares a row of the sketch with hot.
	stranger = Flow{Market: 0x0101, Token: 0x0707}
)

// shard is a queue behind a window. It answers in order, and no sooner than its path allows.
type shard struct {
	window Window
	path   time.Duration
	now    time.Duration
	queue  []request
	end    ending
}

// ending is how the shard's requests end.
type ending func(w *Window, s Seat, since, now time.Duration)

type request struct {
	flow  Flow
	seat  Seat
	since time.Duration
}

type offer struct {
	flow  Flow
	perMS int
}

type outcome struct {
	answered, refused map[Flow]int
	longest           time.Duration
}

// capped is set while TestACeilingRefusesNoLoadThatTheShardCanTake runs other tests again.
var capped bool

func newShard() *shard {
	return &shard{window: Window{Budget: budget, Capped: capped}, path: pathTime, end: (*Window).Answered}
}

// run offers requests for a while, to a shard that can answer capacity of them in a millisecond.
func (s *shard) run(length time.Duration, capacity int, offers ...offer) outcome {
	o := outcome{answered: map[Flow]int{}, refused: map[Flow]int{}}
	for end := s.now + length; s.now < end; s.now += ms {
		for n := 0; n < capacity && len(s.queue) > 0 && s.now-s.queue[0].since >= s.path; n++ {
			r := s.queue[0]
			s.queue = s.queue[1:]
			s.end(&s.window, r.seat, r.since, s.now)
			o.answered[r.flow]++
			o.longest = max(o.longest, s.now-r.since)
		}
		for _, offer := range offers {
			for range offer.perMS {
				if seat, ok := s.window.Admit(offer.flow, s.now); ok {
					s.queue = append(s.queue, request{offer.flow, seat, s.now})
				} else {
					o.refused[offer.flow]++
				}
			}
		}
	}
	return o
}

func TestABurstThatTheShardCanTakeIsNotRefused(t *testing.T) {
	s := newShard()
	s.run(time.Second, 100, offer{hot, 1})
	if o := s.run(time.Second, 100, offer{hot, 90}); len(o.refused) > 0 {
		t.Errorf("refused %v", o.refused)
	}
}

func TestAnOverloadedShardStaysBusyAndTimelyAndThenRecovers(t *testing.T) {
	s := newShard()
	s.run(time.Second, 100, offer{hot, 50})
	if o := s.run(5*time.Second, 100, offer{hot, 300}); o.answered[hot] < 490_000 || o.longest > 400*ms {
		t.Errorf("answered %d of the 500,000 that it could, the slowest after %v", o.answered[hot], o.longest)
	}
	s.run(100*ms, 100, offer{hot, 50})
	if o := s.run(time.Second, 100, offer{hot, 50}); len(o.refused) > 0 {
		t.Errorf("after the surge it refused %v", o.refused)
	}
}

func TestOnlyTheMarketAndTokenThatAreTheCauseAreRefused(t *testing.T) {
	s := newShard()
	offers := []offer{{hot, 300}, {quiet, 2}, {stranger, 2}}
	s.run(time.Second, 100, offers...)
	if o := s.run(5*time.Second, 100, offers...); len(o.refused) != 1 || o.refused[hot] == 0 {
		t.Errorf("refused %v", o.refused)
	}
}

func TestASuddenlySmallerWindowStillHasRoomForTheQuiet(t *testing.T) {
	s := newShard()
	s.run(2*time.Second, 100, offer{hot, 300}, offer{quiet, 1})
	if o := s.run(time.Second, 40, offer{hot, 300}, offer{quiet, 1}); o.refused[quiet] > 0 {
		t.Errorf("refused %v", o.refused)
	}
}

func TestASurgeOnEveryMarketDoesNotShutOutTheLargest(t *testing.T) {
	s := newShard()
	offers := []offer{{hot, 100}}
	for i := range 100 {
		offers = append(offers, offer{Flow{Market: uint16(i+2) * 0x0101}, 2})
	}
	s.run(time.Second, 50, offers...)
	if o := s.run(time.Second, 50, offers...); o.answered[hot] < 5000 {
		t.Errorf("the hot market got %d of 50,000 answers", o.answered[hot])
	}
}

func TestAFailoverIsWaitedOut(t *testing.T) {
	s := newShard()
	s.run(2*time.Second, 100, offer{hot, 25})
	s.run(100*ms, 5, offer{hot, 25}) // The owner falters, so the rule is in force when it dies.
	s.run(50*ms, 100, offer{hot, 25})
	if !s.window.InForce(s.now) {
		t.Fatal("late answers went unnoticed")
	}
	if o := s.run(time.Second, 0, offer{hot, 25}); len(o.refused) > 0 {
		t.Errorf("with no owner, it refused %v", o.refused)
	}
	if o := s.run(time.Second, 300, offer{hot, 25}); len(o.refused) > 0 {
		t.Errorf("under the new owner, it refused %v", o.refused)
	}
}

func TestAStormOfRetriesDoesNotHideAFailover(t *testing.T) {
	s := newShard()
	s.run(2*time.Second, 100, offer{hot, 25})
	s.run(100*ms, 5, offer{hot, 25}) // One hiccup, shortly before the owner dies.
	s.run(300*ms, 100, offer{hot, 25})
	for _, capacity := range []int{0, 200} {
		for range 350 {
			if seat, ok := s.window.Admit(hot, s.now); ok {
				s.window.Answered(seat, s.now, s.now)
			}
			if o := s.run(ms, capacity, offer{hot, 25}); len(o.refused) > 0 {
				t.Fatalf("at %v, with a capacity of %d, it refused %v", s.now, capacity, o.refused)
			}
		}
	}
}

func TestASlowStartIsNotTakenForAnOverload(t *testing.T) {
	s := newShard()
	s.path = 130 * ms
	if o := s.run(2*time.Second, 200, offer{hot, 150}); len(o.refused) > 0 {
		t.Errorf("refused %v", o.refused)
	}
}

func TestAStumbleAtTheStartIsNotTakenForASurgeForEver(t *testing.T) {
	s := newShard()
	s.path = 130 * ms
	s.run(500*ms, 20, offer{hot, 100})
	s.run(2*time.Second, 200, offer{hot, 100})
	if o := s.run(time.Second, 200, offer{hot, 100}); len(o.refused) > 0 {
		t.Errorf("refused %v", o.refused)
	}
}

func TestAHiccupWhileTheLoadRisesRefusesNothing(t *testing.T) {
	s := newShard()
	s.run(46*ms, 200, offer{hot, 150})
	s.path = 110 * ms
	if o := s.run(time.Second, 200, offer{hot, 150}); len(o.refused) > 0 {
		t.Errorf("refused %v", o.refused)
	}
}

func TestALongerPathIsNotTakenForAQueue(t *testing.T) {
	s := newShard()
	s.run(5*time.Second, 100, offer{hot, 25})
	s.path = 230 * ms
	if o := s.run(10*time.Second, 100, offer{hot, 25}); len(o.refused) > 0 {
		t.Errorf("refused %v", o.refused)
	}
}

func TestAnswersThatComeInBunchesDoNotInflateTheWindow(t *testing.T) {
	s := newShard()
	s.run(2*time.Second, 10, offer{hot, 10})
	var wait time.Duration
	for range 20 { // The link carries 10 a millisecond, and delivers them when it has carried all.
		wait = time.Duration(len(s.queue)) * ms / 10
		if wait > 10*time.Second {
			break
		}
		bunch := len(s.queue)
		s.run(wait, 0, offer{hot, 10}, offer{stranger, 10}, offer{Flow{7, 9}, 10})
		s.run(ms, bunch, offer{hot, 10})
	}
	if wait > 600*ms {
		t.Errorf("a bunch has grown to %v", wait)
	}
}

func TestAStallDuringAnOverloadDoesNotOpenTheWindow(t *testing.T) {
	s := newShard()
	s.run(2*time.Second, 100, offer{hot, 300})
	held := len(s.queue)
	if s.run(2*time.Second, 0, offer{hot, 300}); len(s.queue) > held*11/10 {
		t.Errorf("it went from holding %d to %d", held, len(s.queue))
	}
}

func TestAKickOffOnALongPathIsNotTakenForASurgeForEver(t *testing.T) {
	for _, path := range []time.Duration{90 * ms, 110 * ms, 130 * ms, 200 * ms} {
		s := newShard()
		s.path = path
		s.run(5*time.Second, 100, offer{hot, 1})
		s.run(5*time.Second, 100, offer{hot, 25})
		if o := s.run(time.Second, 100, offer{hot, 25}); len(o.refused) > 0 {
			t.Errorf("on a path of %v it still refuses %v of 25,000, with room for 100,000", path, o.refused[hot])
		}
	}
}

func TestALongerPathDuringASurgeDoesNotShutTheWindow(t *testing.T) {
	s := newShard()
	s.run(5*time.Second, 100, offer{hot, 25})
	s.run(3*time.Second, 100, offer{hot, 300})
	s.path = 150 * ms
	s.run(5*time.Second, 100, offer{hot, 300})
	if o := s.run(time.Second, 100, offer{hot, 300}); o.answered[hot] < 25_000 {
		t.Errorf("it answers %d a second, and answered 25,000 before the surge", o.answered[hot])
	}
}

func TestAShutWindowGrowsAgainWhileEveryAnswerComesAnotherWay(t *testing.T) {
	w := Window{Budget: budget}
	now := time.Second
	first, _ := w.Admit(Flow{}, now)
	w.Expired(first, 0, now)

	var seats []Seat
	for range 20 {
		since := now
		seats = seats[:0]
		for range 1000 {
			if s, ok := w.AdmitAgain(Flow{}, now); ok {
				seats = append(seats, s)
			}
		}
		now += 100 * ms
		for _, s := range seats {
			w.Overtaken(s, since, now)
		}
	}
	if len(seats) < 1000 || w.Late(now) {
		t.Errorf("it admits %d of 1000, and is late: %v", len(seats), w.Late(now))
	}
}
