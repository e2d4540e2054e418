package sim

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// A machine that is frozen, as a paused virtual one is, stops both its clocks. It wakes with a wall clock that is
// slow by the length of the freeze, and with readings of its peers' clocks that still look new and still agree.
// South is dead, so nobody has taken the shard over. Every other voter knows the time throughout.
//
// The owner learns nothing of the sender's clock, so this is also the story of a sender that was frozen with it, and of a bet
// that was sent in time and lay in the socket.
func TestAnOwnerThatWasFrozenAcceptsNoBetSentAfterItsDeadline(t *testing.T) {
	const frozenFor, lateBy = 20 * time.Second, 15 * time.Second
	s := &story{T: t, lease: config.DefaultLease}
	s.play("cluster 2+2+1\ncrash south\nrun 2s")
	owner := s.nodes("north-1")[0]

	s.play("pause north-1\nfreeze north-1\ncut north-1 from all")
	s.c.runFor(frozenFor)
	owner.mendClock()
	owner.skewClock(-frozenFor)
	owner.resume()

	// The bet is sent well after its deadline. It arrives before the peers' connections have recovered.
	bet := storyRequest("bet", "late")
	bet.NotAfter = wallAtStart + schema.Micros((s.c.now - lateBy).Microseconds())
	s.c.client.call(owner, bet, nil)
	s.play("run 20ms\nmend north-1\nrun 3s")
	owner.skewClock(0)

	var final *call.Answer
	s.c.client.insist(bet, func(a *call.Answer) { final = a })
	s.wait(func() bool { return final != nil })
	if s.c.violation != nil {
		t.Fatal(s.c.violation)
	}
	if final.Record.Unpack().Outcome == schema.Accepted {
		t.Errorf("a bet that was first sent %v after its notAfter is %s", lateBy, outcome(final))
	}
}

// Answers to the owner's questions for the time are on their way as it freezes, and it takes them in together with the late bet.
func TestAnswersFromBeforeAFreezeVouchForNoLaterBet(t *testing.T) {
	t.Parallel()
	const frozenFor, lateBy = 3 * time.Second, 2 * time.Second
	for phase := range 6 {
		s := &story{T: t, lease: config.DefaultLease}
		s.play("cluster 1+1+1\ncrash south\nrun 1s")
		owner := s.nodes("north-1")[0]
		send := func(id string, notAfter time.Duration) schema.Request {
			bet := storyRequest("bet", id)
			bet.NotAfter = wallAtStart + schema.Micros(notAfter.Microseconds())
			s.c.client.call(owner, bet, nil)
			return bet
		}
		s.c.runFor(time.Duration(phase) * 8 * ms) // So that the answer is not always followed by a heartbeat.
		send("timely", time.Hour)
		s.c.runFor(15 * ms)

		s.play("pause north-1\nfreeze north-1\nrun 50ms\ncut north-1 from all")
		s.c.runFor(frozenFor)
		owner.mendClock()
		owner.skewClock(-frozenFor)
		late := send("late", s.c.now-lateBy)
		s.c.runFor(10 * ms)
		owner.resume()
		s.play("run 20ms\nmend north-1\nrun 1s")
		owner.skewClock(0)

		var final *call.Answer
		s.c.client.insist(late, func(a *call.Answer) { final = a })
		s.wait(func() bool { return final != nil })
		if s.c.violation != nil {
			t.Fatal(s.c.violation)
		}
		if final.Record.Unpack().Outcome == schema.Accepted {
			t.Errorf("phase %d: a bet that was first sent %v after its notAfter is %s", phase, lateBy, outcome(final))
		}
	}
}

func TestADeadlineCostsOneRoundTrip(t *testing.T) {
	const roundTrip = 50 * ms // To the witness, which is the farthest voter.
	s := &story{T: t, lease: config.DefaultLease}
	s.play("cluster 2+2+1\nrun 2s")
	wait := func(id string, notAfter schema.Micros) time.Duration {
		bet, start := storyRequest("bet", id), s.c.now
		bet.NotAfter = notAfter
		var final *call.Answer
		s.c.client.call(s.nodes("north-1")[0], bet, func(a *call.Answer) { final = a })
		if s.wait(func() bool { return final != nil }); final.Record.Unpack().Outcome != schema.Accepted {
			t.Errorf("the bet %s is %s", id, outcome(final))
		}
		return s.c.now - start
	}
	plain, timed := wait("plain", 0), wait("timed", wallAtStart+schema.Micros(time.Hour.Microseconds()))
	if timed > plain+roundTrip {
		t.Errorf("a plain bet waits %v, and one with a deadline %v", plain, timed)
	}
}
