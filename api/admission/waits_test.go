package admission

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A starved core and a slow witness look alike to a window: answers come late, and in bunches. Yet it must
// hold less for the first and more for the second. A change that mends one case tends to break the other.

// promised is the longest that a bet or a resolve may wait.
const promised = 10 * time.Second

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return (least + time.Duration(random.Int64N(int64(most-least)))).Truncate(ms)
}

// A starved node answers a client's bets, or leaves them to their hedges, or refuses them.
var starvedEndings = []ending{
	(*Window).Answered,
	(*Window).Overtaken,
	func(w *Window, s Seat, _, _ time.Duration) { w.Withdrawn(s) },
}

// starve has the shard run and stall by turns, as on a core that other nodes share. It ends
// about 1,500 requests a second, and returns the longest that one waited.
func (s *shard) starve(random *rand.Rand, length time.Duration, offers ...offer) (longest time.Duration) {
	for end := s.now + length; s.now < end; {
		s.end = starvedEndings[random.IntN(len(starvedEndings))]
		longest = max(longest, s.run(between(random, 20*ms, 200*ms), 5, offers...).longest)
		s.run(between(random, 10*ms, 500*ms), 0, offers...)
	}
	return longest
}

func TestNoBetWaitsLongInAnOverloadOnAStarvedCore(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newShard()
		s.window.Capped = true
		s.starve(random, 5*time.Second, offer{hot, 1})
		longest := s.starve(random, 15*time.Second, offer{hot, 6})
		for len(s.queue) > 0 {
			longest = max(longest, s.starve(random, time.Second))
		}
		if longest > promised*2/3 {
			t.Errorf("with seed %d, a bet waited %v", seed, longest)
		}
	}
}

// The window may have taken the stalls for its path. That must not outlast them.
func TestAStarvedShardIsBackToNormalOnceItsBacklogIsGone(t *testing.T) {
	for seed := range uint64(20) {
		s := newShard()
		s.window.Capped = true
		s.run(5*time.Second, 8, offer{hot, 3})
		s.starve(rand.New(rand.NewPCG(seed, 0)), 7*time.Second, offer{hot, 18})
		s.end = (*Window).Answered
		s.run(3*time.Second, 8, offer{hot, 3})
		if o := s.run(5*time.Second, 8, offer{hot, 3}); len(o.refused) > 0 || o.longest > pathTime {
			t.Errorf("with seed %d, it still refuses %d, and a bet waited %v", seed, o.refused[hot], o.longest)
		}
	}
}

// slowWitness is a shard whose commits wait for a slow disk. Each sync covers all that came
// during the one before, however much that is. A thousand bets come each second.
type slowWitness struct {
	window Window
	// resolving says that a bet which is refused is resolved. Otherwise it is offered again.
	resolving bool

	random        *rand.Rand
	now           time.Duration
	syncing, next []write
	due           map[time.Duration][]time.Duration // When refused bets come back, and when each first came.
	longest       time.Duration                     // From when a bet first came until it had a record, or until now.
}

type write struct {
	seat         Seat
	since, first time.Duration
}

func newSlowWitness(w Window, seed uint64) *slowWitness {
	return &slowWitness{window: w, random: rand.New(rand.NewPCG(seed, 0)), due: map[time.Duration][]time.Duration{}}
}

// run has each sync take between one and two times sync.
func (s *slowWitness) run(length, sync time.Duration) {
	for end := s.now + length; s.now < end; {
		for synced := s.now + between(s.random, sync, 2*sync); s.now < synced; s.now += ms {
			seat, ok := s.window.Admit(hot, s.now)
			s.note(seat, ok, s.now)
			for _, first := range s.due[s.now] {
				seat, ok := s.admitRefused()
				s.note(seat, ok, first)
			}
			delete(s.due, s.now)
		}
		for _, w := range s.syncing {
			s.window.Answered(w.seat, w.since, s.now)
			s.longest = max(s.longest, s.now-w.first)
		}
		s.syncing, s.next = s.next, nil
	}
}

func (s *slowWitness) admitRefused() (Seat, bool) {
	if s.resolving {
		return s.window.AdmitAhead(Flow{Market: 0xa55a, Token: 0xa55a}, s.now)
	}
	return s.window.AdmitAgain(hot, s.now)
}

func (s *slowWitness) note(seat Seat, admitted bool, first time.Duration) {
	s.longest = max(s.longest, s.now-first)
	if admitted {
		s.next = append(s.next, write{seat, s.now, first})
		return
	}
	again := s.now + between(s.random, 200*ms, 400*ms)
	s.due[again] = append(s.due[again], first)
}

// With the last of these a commit takes up to 2 s, which is as long as a node holds a call.
var slowSyncs = []time.Duration{250 * ms, 400 * ms, 500 * ms}

// The window is a replica's.
func TestNoKeyStaysLongInDoubtBehindASlowWitness(t *testing.T) {
	for _, sync := range slowSyncs {
		for seed := range uint64(20) {
			s := newSlowWitness(Window{Budget: budget}, seed)
			s.resolving = true
			if s.run(25*time.Second, sync); s.longest > promised {
				t.Errorf("with syncs of %v and seed %d, a key was in doubt for %v", sync, seed, s.longest)
			}
		}
	}
}

// The window is a client's. It is new if the client has just turned to this region.
func TestNoBetIsHeldBackLongBehindASlowWitness(t *testing.T) {
	for _, sync := range slowSyncs {
		for _, age := range []time.Duration{0, 5 * time.Second} {
			for seed := range uint64(10) {
				s := newSlowWitness(Window{Budget: budget, Capped: true}, seed)
				s.run(age, 20*ms)
				if s.run(25*time.Second, sync); s.longest > promised {
					t.Errorf("with syncs of %v from %v and seed %d, a bet waited %v", sync, age, seed, s.longest)
				}
			}
		}
	}
}
