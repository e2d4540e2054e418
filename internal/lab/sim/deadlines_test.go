package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/node"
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

	s.requireNotAccepted(bet)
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

		s.requireNotAccepted(late)
	}
}

// medianWait sends a bet every 2 ms for a while. Its name says whether it has a deadline: see storyRequest.
// As many enter at each node that is beside it, and are not timed.
func (s *story) medianWait(name, account, at string, beside ...string) time.Duration {
	const bets = 60
	var waits []time.Duration
	for i := range bets {
		bet, start := storyRequest("bet", fmt.Sprint(name, "-", at, "-", i)), s.c.now
		bet.Account = account
		s.c.client.call(s.nodes(at)[0], bet, func(a *call.Answer) {
			if waits = append(waits, s.c.now-start); a.Record.Unpack().Outcome != schema.Accepted {
				s.Errorf("the bet %s is %s", bet.RequestID, outcome(a))
			}
		})
		for _, other := range beside {
			bet := storyRequest("bet", fmt.Sprint(name, "-", other, "-beside-", at, "-", i))
			bet.Account = account
			s.c.client.call(s.nodes(other)[0], bet, func(*call.Answer) {})
		}
		s.c.runFor(2 * ms)
	}
	s.wait(func() bool { return len(waits) == bets })
	slices.Sort(waits)
	return waits[bets/2]
}

func TestADeadlineCostsARoundTripOnlyIfTheBetWaitsForNothingElse(t *testing.T) {
	t.Parallel()
	const roundTrip = 35 * ms
	for layout, slack := range map[string]time.Duration{"1+1+1": 3 * ms, "2+2+1": 3 * ms, "2+2+1 busy": 3 * node.ShortBeat, "2+2+3": 4 * ms, "2+2+3 busy": 3 * node.ShortBeat} {
		s := &story{T: t, lease: config.DefaultLease}
		s.play("cluster " + layout + " funded\ndeposit d of 1000000 at south-1\nrun 2s")
		for _, c := range []struct {
			account, at string
			costs       time.Duration
		}{
			{"ana", "north-1", roundTrip},
			{"ana", "south-1", 0},
			{storyAccount, "north-1", 0},
			{storyAccount, "south-1", 0},
		} {
			plain, timed := s.medianWait("plain", c.account, c.at), s.medianWait("timely", c.account, c.at)
			t.Logf("%s, %s at %s: %v, and %v with a deadline", layout, c.account, c.at, plain, timed)
			if timed > plain+c.costs+slack {
				t.Errorf("%s: a bet of %s at %s waits %v, and with a deadline %v", layout, c.account, c.at, plain, timed)
			}
		}
	}
}

// Stock clients call any node, so every replica forwards.
func TestAForwardedDeadlineCostsNothingBesideOtherReplicasForwards(t *testing.T) {
	t.Parallel()
	s := &story{T: t, lease: config.DefaultLease}
	s.play("cluster 2+2+3 busy\nrun 2s")
	plain, timed := s.medianWait("plain", "ana", "south-1", "south-2", "north-2"), s.medianWait("timely", "ana", "south-1", "south-2", "north-2")
	if timed > plain+3*node.ShortBeat {
		t.Errorf("a bet waits %v, and with a deadline %v", plain, timed)
	}
}

// The owner is frozen with as many other voters as are no majority, as if they shared a host. The witness is dead, so nobody takes over. Those agree
// when they wake, and the owner's old readings of the rest agree too. So only one more voter's new reading can show the truth.
func TestTwoFrozenVotersLetNoForwardedBetPassItsDeadline(t *testing.T) {
	t.Parallel()
	const frozenFor, lateBy = 8 * time.Second, 6 * time.Second
	for _, c := range []struct{ layout, alsoFrozen, unheard string }{
		{"2+2+1", "south-1", "north-2,south-2"}, // The sender's word is no majority,
		{"2+2+1", "south-1", "south-2"},         // the neighbour must agree,
		{"2+2+1", "north-2", "south-2"},         // and so must the sender.
		{"2+2+3", "north-2,south-1", "south-2"}, // Beside three witnesses it needs a second,
		{"2+2+3", "north-2,south-1", "witness"}, // which must agree too.
	} {
		s := &story{T: t, lease: config.DefaultLease}
		s.play("cluster " + c.layout)
		if c.unheard != "witness" { // Otherwise its old readings are to agree.
			s.play("crash witness")
		}
		s.play("run 1s")
		frozen := "north-1," + c.alsoFrozen
		s.play("pause " + frozen + "\nfreeze " + frozen + "\ncut " + c.unheard + " from " + frozen + "\ncut witness from all")
		s.c.runFor(frozenFor)
		for _, n := range s.nodes(frozen) {
			n.mendClock()
			n.skewClock(-frozenFor)
			n.resume()
		}
		late := storyRequest("bet", "late")
		late.NotAfter = wallAtStart + schema.Micros((s.c.now - lateBy).Microseconds())
		for range 8 { // The sender may first have to hear that the owner is back.
			s.c.client.call(s.nodes("south-1")[0], late, nil)
			s.c.runFor(20 * ms)
		}
		s.play("mend all\nrun 1s\nskew " + frozen + " by 0s")
		s.requireNotAccepted(late)
	}
}

func (s *story) requireNotAccepted(late schema.Request) {
	s.Helper()
	var final *call.Answer
	s.c.client.insist(late, func(a *call.Answer) { final = a })
	s.wait(func() bool { return final != nil })
	if s.c.violation != nil {
		s.Fatal(s.c.violation)
	}
	if final.Record.Unpack().Outcome == schema.Accepted {
		s.Error("a bet that was first sent long after its notAfter is accepted")
	}
}
