package sim

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// atEachPhase plays a story with the default lease, and begins it at each point between two heartbeats.
func atEachPhase(t *testing.T, play func(s *story, phase time.Duration)) {
	for _, layout := range []string{"1+1+1", "2+2+1", "2+2+3"} {
		for phase := time.Duration(0); phase < 50*ms; phase += 7 * ms {
			s := &story{T: t, lease: config.DefaultLease}
			s.play("cluster " + layout)
			s.c.runFor(phase)
			play(s, phase)
		}
	}
}

func TestAnOwnerThatPausesFor150MillisecondsKeepsItsShard(t *testing.T) {
	atEachPhase(t, func(s *story, phase time.Duration) {
		s.play("pause north-1\nrun 150ms\nheal north-1\nrun 1s")
		if len(s.elected) > 0 {
			t.Errorf("%v, paused after %v: %v took over", s.c.shape, phase, s.elected)
		}
	})
}

// The bet that waits longest reached the owner a round trip before it died. That leaves 365 ms
// of the 400 allowed, of which a real node needs about 30 to work through its backlog.
func TestAShardAnswersWithin315MillisecondsOfLosingItsRegion(t *testing.T) {
	atEachPhase(t, func(s *story, phase time.Duration) {
		for _, n := range s.c.nodes {
			n.setClock(0, 100) // A clock that is 4% slow adds that much to the lease.
		}
		s.play("crash north")
		died := s.c.now
		s.play("bet b1 at south-1")
		if took := s.c.now - died; took > 315*ms {
			t.Errorf("%v, North died after %v: the answer took %v", s.c.shape, phase, took)
		}
	})
}

// Its first round trip, for readings of the clock, is the election's.
func TestADeadlineAddsNothingToAFailover(t *testing.T) {
	atEachPhase(t, func(s *story, phase time.Duration) {
		for _, n := range s.c.nodes {
			n.setClock(0, 100)
		}
		s.play("crash north")
		died, answered := s.c.now, false
		bet := storyRequest("bet", "timed")
		bet.NotAfter = wallAtStart + schema.Micros(time.Hour.Microseconds())
		s.c.runFor(100 * ms)
		s.c.client.call(s.nodes("south-1")[0], bet, func(a *call.Answer) { answered = a.Code == call.OK })
		if s.wait(func() bool { return answered }); s.c.now-died > 315*ms {
			t.Errorf("%v, North died after %v: the answer took %v", s.c.shape, phase, s.c.now-died)
		}
	})
}

// North-2 owns the shard when it restarts, and so forgets that north-1 has already failed one return.
func TestARestartBesideABurstyDiskRepeatsNoFailedReturn(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a few seconds")
	}
	t.Parallel()
	if result := mustFindCell(t, "2+2+1/bursty-disk@north-1/restarted@north-2").Play(0, nil); !result.Passed() {
		t.Errorf("%v, with %v", result.Phases, result.Violation)
	}
}
