package credit

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A starved core and a slow witness look alike from the answers, which come late and in bunches. Yet a
// node must hold less for the first and more for the second. A change that mends one tends to break the other.

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return (least + time.Duration(random.Int64N(int64(most-least)))).Truncate(ms)
}

// starve has the node run and stall by turns, as on a core that others share. It answers about 1,500 writes a second.
func (m *model) starve(random *rand.Rand, length time.Duration, s *sender) *sender {
	for end := m.now + length; m.now < end; {
		m.capacity = 5000
		m.run(between(random, 20*ms, 200*ms), s)
		m.capacity = 0
		m.run(between(random, 10*ms, 500*ms), s)
	}
	return s
}

func TestNoWriteWaitsLongInAnOverloadOnAStarvedCore(t *testing.T) {
	for seed := range uint64(100) {
		random, m := rand.New(rand.NewPCG(seed, 0)), newModel(0, 45*ms)
		m.starve(random, 5*time.Second, &sender{rate: 1000, hot: true})
		s := m.starve(random, 15*time.Second, &sender{rate: 6000, hot: true, keepsToGrant: true})
		for m.queue.Len() > 0 {
			m.starve(random, time.Second, new(sender))
		}
		if s.longest > 10*time.Second*2/3 {
			t.Errorf("with seed %d, a write waited %v", seed, s.longest)
		}
	}
}

func TestAStarvedNodeIsBackToNormalOnceItsBacklogIsGone(t *testing.T) {
	for seed := range uint64(20) {
		m := newModel(8000, 45*ms)
		m.run(5*time.Second, &sender{rate: 3000, hot: true})
		m.starve(rand.New(rand.NewPCG(seed, 0)), 7*time.Second, &sender{rate: 18_000, hot: true})
		m.capacity = 8000
		m.run(3*time.Second, &sender{rate: 3000, hot: true})
		if s := m.run(5*time.Second, &sender{rate: 3000, hot: true}); s.refused > 0 || s.longest > m.path {
			t.Errorf("with seed %d, it still refuses %d, and a write waited %v", seed, s.refused, s.longest)
		}
	}
}

func TestAStallDuringAnOverloadLetsNoMoreIn(t *testing.T) {
	m := newModel(100_000, 45*ms)
	s := m.run(2*time.Second, &sender{rate: 300_000, hot: true})
	before := m.held
	m.capacity = 0
	if m.run(2*time.Second, s); m.queue.Len() > before*11/10 {
		t.Errorf("it went from holding %d to %d", before, m.queue.Len())
	}
}

// What is refused is offered again, as a bet or as its resolve, so there is a backlog to work off as well.
func TestNoKeyStaysLongInDoubtBehindASlowWitness(t *testing.T) {
	for _, sync := range []time.Duration{70 * ms, 150 * ms, 260 * ms, 500 * ms, 800 * ms, time.Second} {
		for _, resolve := range []bool{false, true} {
			m := newModel(100_000, 2*sync)
			m.bunch, m.supply.spare = sync, 0 // As an overload would leave it.
			backlog := 5000
			for range 10 * time.Second / ms {
				s := m.run(ms, &sender{rate: 1000 * min(backlog+1, 20), hot: true, resolve: resolve, keepsToGrant: true})
				backlog += 1 - (s.offered - s.refused)
			}
			if s := m.run(15*time.Second, &sender{rate: 1000, hot: true, keepsToGrant: true}); backlog+s.refused > 0 {
				t.Errorf("with syncs of %v, %d were left after 10 s, and %d more were refused", sync, backlog, s.refused)
			}
		}
	}
}

// The pool has no spare credits, and learns only after two seconds that the disk has become slow.
func TestABacklogBehindASlowDiskIsWorkedOff(t *testing.T) {
	for _, sync := range []time.Duration{70 * ms, 150 * ms, 260 * ms, 500 * ms, 800 * ms} {
		m := newModel(100_000, 45*ms)
		m.path, m.bunch, m.supply.spare = 2*sync, sync, 0
		backlog := 0
		offer := func(length time.Duration) {
			for range length / ms {
				s := m.run(ms, &sender{rate: 1000 * min(backlog+5, 50), hot: true, keepsToGrant: true})
				backlog += 5 - (s.offered - s.refused)
			}
		}
		offer(2 * time.Second)
		m.SetPath(m.path)
		if offer(4*time.Second + 40*sync); backlog > 0 {
			t.Errorf("with syncs of %v, %d are still held back", sync, backlog)
		}
	}
}

// Nobody has said yet that the shard is silent, and its replica goes on answering retries.
func TestAStormOfRetriesDoesNotHideAFailover(t *testing.T) {
	m := newModel(100_000, 45*ms)
	bets, retries := &sender{rate: 25_000, hot: true}, &sender{rate: 1000, hot: true, retry: true}
	m.run(2*time.Second, bets)
	for _, spell := range []struct {
		capacity int
		length   time.Duration
	}{{5000, 100 * ms}, {100_000, 300 * ms}, {0, 350 * ms}, {200_000, 350 * ms}} {
		m.capacity = spell.capacity
		m.run(spell.length, bets, retries)
	}
	if bets.refused+retries.refused > 0 {
		t.Errorf("%d bets and %d retries were refused", bets.refused, retries.refused)
	}
}

func TestAKickOffOnALongPathIsNotTakenForASurge(t *testing.T) {
	for _, path := range []time.Duration{90 * ms, 130 * ms, 200 * ms, 300 * ms} {
		m := newModel(100_000, path)
		m.run(5*time.Second, &sender{rate: 1000, hot: true})
		if s := m.run(3*time.Second, &sender{rate: 25_000, hot: true}); s.refused > 0 {
			t.Errorf("on a path of %v, %d were refused", path, s.refused)
		}
	}
}

func TestAnOverloadOnALongPathKeepsTheNodeBusy(t *testing.T) {
	const capacity = 10_000
	for _, path := range []time.Duration{300 * ms, time.Second} {
		m := newModel(capacity, path)
		m.run(5*time.Second, &sender{rate: 3 * capacity, keepsToGrant: true})
		if s := m.run(5*time.Second, &sender{rate: 3 * capacity, keepsToGrant: true}); s.offered-s.refused < 5*capacity*9/10 {
			t.Errorf("on a path of %v, %d a second got in", path, (s.offered-s.refused)/5)
		}
	}
}

func TestASurgeOnEveryMarketDoesNotShutOutTheLargest(t *testing.T) {
	m := newModel(50_000, 45*ms)
	hot := m.run(time.Second, &sender{rate: 15_000, hot: true})
	if m.run(3*time.Second, hot, &sender{rate: 150_000}); hot.refused > hot.offered/10 {
		t.Errorf("%d of %d were refused", hot.refused, hot.offered)
	}
}
