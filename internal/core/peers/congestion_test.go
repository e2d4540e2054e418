package peers

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

func TestOnlyAQueueIsCongestion(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(*world)
		want    bool
	}{
		"a short queue": {func(w *world) { w.queue = 2 * lateBy }, false},
		"a long one":    {func(w *world) { w.queue = 5 * time.Second }, true},
		"a long way":    {func(w *world) { w.delay(n1, nodes, 600*ms) }, false},
		"a cut":         {func(w *world) { w.delay(s1, nodes[:2], cut) }, false},
		"a pause":       {func(w *world) { w.stopped[s1] = true }, false},
	} {
		w, ever := newWorld(t), false
		c.trouble(w)
		for step := range 40 {
			if w.run(100 * ms); step == 20 {
				clear(w.stopped)
			}
			ever = ever || w.views[n1].Of(s1).Congested
		}
		w.want(name, ever, c.want)
	}
}

func TestCongestionLastsWhileAThrottledSenderKeepsThePathBusy(t *testing.T) {
	w := newWorld(t)
	for _, step := range []struct {
		queue time.Duration
		want  bool
	}{{time.Second, true}, {2 * lateBy, true}, {0, false}} {
		w.queue = step.queue
		w.run(2 * congestedFor)
		w.want("with a queue of "+step.queue.String(), w.views[n1].Of(s1).Congested, step.want)
	}
}

func TestFramesAreOverdueBeforeTheirQueueIsProven(t *testing.T) {
	w := newWorld(t)
	w.delay(s1, []topology.NodeID{n1, n2, w1}, time.Second) // Control is held up too.
	w.run(congestedBy + Beat)
	w.want("congested", w.views[n1].Of(s1).Congested, false)
	w.want("blocked", w.views[n1].Of(s1).Blocked(), true)
	w.run(4 * narrowFor)
	w.want("narrow, once it is known to be only long", w.views[n1].Of(s1).Narrow(), false)
}

func TestAPathStaysNarrowUntilItHasBeenTried(t *testing.T) {
	for _, ownerless := range []bool{false, true} {
		w := newWorld(t)
		w.queue = time.Second
		w.run(2 * congestedFor)
		w.queue = 0
		w.local[n1] = Local{Ownerless: ownerless}
		w.run(2 * congestedFor)
		w.want("congested, without its queue", w.views[n1].Of(s1).Congested, false)
		w.want("narrow", w.views[n1].Of(s1).Narrow(), true)
		w.run(2 * narrowFor)
		w.want("later", w.views[n1].Of(s1).Narrow(), ownerless)
	}
}

func TestANarrowPathIsGivenACrowdInRoundsThatGrow(t *testing.T) {
	w := newWorld(t)
	v := w.views[n1]
	v.Peer(s1).congestion.foundNarrow(w.now)
	w.run(tick)
	var rounds []int
	for range 4 {
		taken := 0
		for taken < 100 && v.TakesBet(v.Peer(s1)) {
			taken++
		}
		rounds = append(rounds, taken)
		w.run(3 * Beat)
	}
	w.want("bets", rounds, []int{1, 3, 7, 15})
}

func TestBetsAreRationedToAStarvedPeerAfterItsQueueHasGone(t *testing.T) {
	w := newWorld(t)
	v := w.views[n1]
	w.starve(time.Second, s1)
	w.want("rationed while it keeps up", v.Of(s1).Rationed(), false)
	v.Peer(s1).congestion.foundNarrow(w.now)
	w.starve(narrowFor+time.Second, s1)
	w.want("narrow, and rationed", []bool{v.Of(s1).Narrow(), v.Of(s1).Rationed()}, "[false true]")
	w.run(2 * settle)
	w.want("rationed once it is well", v.Of(s1).Rationed(), false)
}

func TestCongestionDoesNotFollowAPathToOtherLinks(t *testing.T) {
	for via, want := range map[topology.NodeID]bool{n2: true, w1: false} {
		w := newWorld(t)
		w.queue = 600 * ms
		v := w.views[n1]
		for !v.Of(s1).Congested {
			w.run(tick)
		}
		v.take(v.Peer(s1), via)
		w.run(2 * tick)
		w.want("by way of "+via.String(), v.Of(s1).Congested, want)
	}
}

func TestACongestedPathLeavesTheSitesLinkEvenIfItIsNotLate(t *testing.T) {
	w := newWorld(t)
	v := w.views[n1]
	w.delay(n1, []topology.NodeID{s1}, cut)
	v.take(v.Peer(s1), n2)
	v.Peer(s1).congestion.last(congestedFor, w.now)
	w.run(2 * troubleAfter)
	w.want("while a queue is only presumed", v.Of(s1).Via, n2)
	w.cold = true
	w.queue = 2 * lateBy
	for end := w.now.Add(troubleAfter); v.Of(s1).Via == n2 && w.now < end; {
		w.run(tick)
	}
	w.want("once one is seen", v.Of(s1).Via, w1)
}

func TestAThinLinkIsNotTriedAgainUntilItsQueueHasDrained(t *testing.T) {
	w := newWorld(t)
	v := w.views[n1]
	w.queue = 5 * time.Second
	w.run(lateBy)
	w.queue = 0
	w.idle = true
	v.take(v.Peer(s1), w1)
	v.Peer(s1).link.repeatedAt = w.now.Add(time.Hour) // The world keeps no order, so that frame would pass the queue.
	w.run(4 * time.Second)
	w.want("while it drains", []any{v.Of(s1).Via, v.Of(s1).OnTrial}, "[witness-1 false]")
	w.run(3 * time.Second)
	w.want("afterwards", v.Of(s1).Via, "nobody")
}

func TestALinkThatWasFoundThinIsTakenBackAsCongestedAndWithNoOldFrames(t *testing.T) {
	w := newWorld(t)
	v := w.views[n1]
	south := v.Peer(s1)
	w.queue = 2 * resendFor
	w.run(3 * resendFor)
	v.take(south, w1)
	v.Send(south, Live, []byte{1}, func(topology.NodeID, Envelope, []byte) {})
	v.take(south, 0)
	w.want("back on the link", []any{v.congested(south), south.out.kept[Live].Len()}, "[true 0]")
}

// Its backlog comes after its first heartbeats, and so looks like a queue. The bets that it relays would then go unanswered.
func TestFramesThatWaitedForAPeerAreCongestionOnlyIfItKeepsStopping(t *testing.T) {
	w := newWorld(t)
	w.run(2 * congestedFor)
	for _, want := range []bool{false, true} {
		w.queue = 2 * time.Second
		w.stopped[s1] = true
		w.run(2 * time.Second)
		w.queue = 0
		clear(w.stopped)
		ever := false
		for range 20 {
			w.run(Beat)
			ever = ever || w.views[n1].Of(s1).Congested
		}
		w.want("after a pause", ever, want)
	}
}

// A peer that is heard before it hears again is still away. Once it is back, a queue counts as before.
func TestAPeerIsAwayUntilItIsInTouchAndNoLonger(t *testing.T) {
	w := newWorld(t)
	w.run(2 * congestedFor)
	v := w.views[n1]
	south := v.Peer(s1)
	v.HeardVitals(south, &Vitals{Confirms: south.congestion.confirmed})
	w.want("in touch and away, while it hears nobody", []bool{south.InTouch, south.congestion.away}, "[false true]")
	w.run(time.Second)
	w.queue = 2 * congestedBy
	w.run(congestedFor)
	w.want("congested, once it is back", south.Congested, true)
}

func TestTwoPeersThatRelayForEachOtherDoNotStayCongested(t *testing.T) {
	w := newWorld(t)
	v := w.views[n1]
	south, witness := v.Peer(s1), v.Peer(w1)
	south.Via, witness.Via = w1, s1
	south.congestion.last(congestedFor, w.now)
	south.Congested, witness.Congested = true, true
	w.want("while one has a queue", v.congested(witness), true)
	south.congestion.until = 0
	w.want("once it has gone", v.congested(witness) || v.congested(south), false)
}

func TestAPathThatIsFoundNarrowAsItsPeerRestartsIsSoonWideAgain(t *testing.T) {
	w := newWorld(t)
	v := w.views[n1]
	w.restarts[s1]++
	v.Heard(v.Peer(s1), 1+w.restarts[s1], Envelope{})
	v.Peer(s1).congestion.foundNarrow(w.now)
	v.Tick(Local{Ownerless: true})
	w.want("narrow", v.Of(s1).Narrow(), true)
	w.run(2 * narrowFor)
	w.want("later", v.Of(s1).Narrow(), false)
}

// A connection delivers what it has held through a cut, and Control's share of that comes first.
func TestFramesThatWaitedOutACutDoNotMakeTheWayBackNarrow(t *testing.T) {
	w := newWorld(t)
	w.run(2 * congestedFor)
	v := w.views[s1]
	north := v.Peer(n1)
	w.delay(s1, []topology.NodeID{n1, n2, w1}, cut)
	w.idle = true
	w.run(time.Second)
	sentInCut := w.views[n1].now.Awake
	w.run(time.Second)
	clear(w.extra)
	for !north.InTouch || north.congestion.away {
		w.run(tick)
	}
	sentAfter := w.views[n1].now.Awake
	w.run(2 * congestedBy)
	for _, c := range []struct {
		stamp  lease.Instant
		narrow bool
	}{{sentInCut, false}, {sentAfter, true}} {
		v.noteArrival(north, Envelope{Channel: Live, Via: north.in[Control].via, Stamp: c.stamp})
		w.run(tick)
		w.want("narrow", north.Narrow(), c.narrow)
	}
}

// A peer keeps a second of frames for a node that is down, and sends them again by each new path.
func TestFramesFromBeforeABootDoNotMakeItsPathsNarrow(t *testing.T) {
	for age, narrow := range map[time.Duration]bool{-resendFor: false, Beat: true} {
		v := NewView(n1, settle, Time{})
		south, first := v.Peer(s1), lease.Instant(time.Hour)
		v.Heard(south, 1, Envelope{Channel: Control, Stamp: first})
		v.Heard(south, 1, Envelope{Channel: Control, Stamp: first.Add(2 * congestedBy)})
		v.Heard(south, 1, Envelope{Channel: Live, Stamp: first.Add(age)})
		if v.Tick(Local{}); south.Narrow() != narrow {
			t.Errorf("after a frame from %v after the first, narrow is %v", age, !narrow)
		}
	}
}

func TestACrowdThatHasGatheredForSecondsGoesToAStarvedPeerInRounds(t *testing.T) {
	w := newWorld(t)
	rationed := func() []bool { return []bool{w.views[n1].Of(s1).Rationed(), w.views[n1].Of(n2).Rationed()} }
	w.local[n1] = Local{Stranded: true}
	w.starve(narrowFor-time.Second, s1)
	w.want("in a failover", rationed(), "[false false]")
	w.starve(2*time.Second, s1)
	w.want("seconds later", rationed(), "[true false]")
	clear(w.local)
	w.starve(time.Second, s1)
	w.want("once there is an owner", rationed(), "[true false]")
	w.run(2 * settle)
	w.want("once the peer is well", rationed(), "[false false]")
}
