package admission

import (
	"testing"
	"time"
)

var longPaths = []time.Duration{110 * ms, 200 * ms, 270 * ms, 280 * ms, 300 * ms, 350 * ms, 450 * ms, 800 * ms, 1200 * ms, 1700 * ms}

// As when a region dies, and the witness's disk is slow.
func TestASteadyLoadIsNotRefusedWhenItsPathGrows(t *testing.T) {
	for _, path := range longPaths {
		s := newShard()
		s.run(5*time.Second, 100, offer{hot, 25})
		s.path = path
		if path > 2*budget { // It looks like a queue until it has been measured.
			s.run(7*path, 100, offer{hot, 25})
		}
		if o := s.run(20*time.Second, 100, offer{hot, 25}); len(o.refused) > 0 {
			t.Errorf("on a path of %v it refused %d, with room for four times the load", path, o.refused[hot])
		}
	}
}

// The answers that come while the load rises are to the few requests from before, and make the shard look slow.
func TestABurstThatTheShardCanTakeIsNotRefusedOnALongPath(t *testing.T) {
	for _, path := range []time.Duration{110 * ms, 200 * ms, 300 * ms, 500 * ms, 800 * ms} {
		s := newShard()
		s.run(time.Second, 100, offer{hot, 2})
		s.path = path
		s.run(10*time.Second, 100, offer{hot, 2})
		if o := s.run(2*time.Second, 100, offer{hot, 20}); len(o.refused) > 0 {
			t.Errorf("on a path of %v it refused %d, with room for five times the load", path, o.refused[hot])
		}
	}
}

// A kick-off raises the load, and for a moment the shard cannot keep up. Meanwhile the path has grown.
func TestRefusalsEndSoonAfterAnOverloadOnAnyPath(t *testing.T) {
	for _, path := range longPaths {
		for phase := time.Duration(0); phase < drainEvery; phase += 700 * ms {
			s := newShard()
			s.run(5*time.Second+phase, 100, offer{hot, 1})
			s.path = path
			s.run(500*ms, 10, offer{hot, 25})
			s.run(3*time.Second+12*path, 100, offer{hot, 25})
			if o := s.run(5*time.Second, 100, offer{hot, 25}); len(o.refused) > 0 {
				t.Errorf("on a path of %v, from %v, it still refuses %d", path, phase, o.refused[hot])
			}
		}
	}
}

// A slow disk syncs all that came during its last sync, so answers come in bunches. What is refused
// stays with the client, which offers it again, so there is a backlog to work off as well.
func TestABacklogBehindASlowDiskIsWorkedOff(t *testing.T) {
	for _, sync := range []time.Duration{70 * ms, 150 * ms, 260 * ms, 500 * ms, 800 * ms} {
		w := Window{Budget: budget}
		var syncing, next []request
		backlog := 0
		first, _ := w.Admit(hot, 0)
		w.Expired(first, 0, 2*time.Second) // So it begins shut.
		for now := 2 * time.Second; now < 6*time.Second+40*sync; now += ms {
			if now%sync == 0 {
				for _, r := range syncing {
					w.Answered(r.seat, r.since, now)
				}
				syncing, next = next, nil
			}
			seat, ok := w.Admit(hot, now)
			for backlog++; ok; seat, ok = w.AdmitAgain(hot, now) {
				next = append(next, request{hot, seat, now})
				if backlog--; backlog == 0 {
					break
				}
			}
		}
		if backlog > 0 {
			t.Errorf("with syncs of %v, %d are still held back", sync, backlog)
		}
	}
}

func TestAStandingQueueIsNotTakenForAPath(t *testing.T) {
	var manyTokens []offer
	for i := range uint16(100) {
		manyTokens = append(manyTokens, offer{Flow{Market: i * 0x0101, Token: i * 0x0101}, 1})
	}
	for name, offers := range map[string][]offer{"one market": {{hot, 100}}, "many tokens": manyTokens, "a small excess": {{hot, 35}}} {
		s := newShard()
		s.run(30*time.Second, 30, offers...)
		if o := s.run(10*time.Second, 30, offers...); o.longest > budget+20*ms {
			t.Errorf("%s: the wait has crept up to %v", name, o.longest)
		}
	}
}

func TestAnOverloadOnALongPathKeepsTheShardBusy(t *testing.T) {
	s := newShard()
	s.path = 400 * ms
	s.run(15*time.Second, 20, offer{hot, 60})
	if o := s.run(20*time.Second, 20, offer{hot, 60}); o.answered[hot] < 300_000 || o.longest > 4*s.path {
		t.Errorf("it answered %d of the 400,000 that it could, the slowest after %v", o.answered[hot], o.longest)
	}
}

func TestTheBudgetComesDownWithThePath(t *testing.T) {
	s := newShard()
	s.path = 800 * ms
	s.run(20*time.Second, 20, offer{hot, 60})
	s.path = pathTime
	s.run(20*time.Second, 20, offer{hot, 60})
	if o := s.run(5*time.Second, 20, offer{hot, 60}); o.longest > budget {
		t.Errorf("the longest wait is still %v", o.longest)
	}
}

// The shards of one node share its cores, so none can shorten the queue alone.
func TestWindowsThatShareAQueueDoNotTakeItForTheirPath(t *testing.T) {
	type held struct {
		window *Window
		request
	}
	windows := make([]Window, 8)
	var queue []held
	for now := time.Duration(0); now < time.Minute; now += ms {
		for n := 0; n < 16 && len(queue) > 0 && now-queue[0].since >= pathTime; n++ {
			r := queue[0]
			queue = queue[1:]
			r.window.Answered(r.seat, r.since, now)
			if now > 20*time.Second && now-r.since > budget {
				t.Fatalf("after %v the wait has crept up to %v", now, now-r.since)
			}
		}
		for i := range 6 * len(windows) {
			w := &windows[i%len(windows)]
			w.Budget = budget
			if seat, ok := w.Admit(hot, now); ok {
				queue = append(queue, held{w, request{hot, seat, now}})
			}
		}
	}
}
