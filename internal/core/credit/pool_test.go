package credit

import (
	"testing"
	"time"
)

func TestABurstThatTheNodeCanCarryIsNotRefused(t *testing.T) {
	for _, from := range []int{0, 1000, 100_000} {
		for _, hot := range []bool{false, true} {
			m := newModel(270_000, 45*ms)
			m.run(time.Second, &sender{rate: from, hot: hot})
			if s := m.run(time.Second, &sender{rate: 250_000, hot: hot}); s.refused > 0 {
				t.Errorf("from %d a second, hot=%v: %d were refused", from, hot, s.refused)
			}
		}
	}
}

func TestAHiccupRefusesNothing(t *testing.T) {
	for rate, stall := range map[int]time.Duration{40_000: 250 * ms, 150_000: 200 * ms} {
		m := newModel(400_000, 45*ms)
		s := m.run(time.Second, &sender{rate: rate})
		m.capacity = 0
		m.run(stall, s)
		m.capacity = 400_000
		if m.run(500*ms, s); s.refused > 0 {
			t.Errorf("at %d a second, %d were refused", rate, s.refused)
		}
	}
}

// The last rule for load refused 97% of 2,000 bets a second beside a slow witness.
func TestALongPathIsNotTakenForAQueue(t *testing.T) {
	for _, c := range []struct{ path, bunch time.Duration }{{300 * ms, 0}, {1700 * ms, 0}, {400 * ms, 150 * ms}, {1900 * ms, 900 * ms}} {
		m := newModel(100_000, 45*ms)
		s := m.run(time.Second, &sender{rate: 5000})
		m.path, m.bunch = c.path, c.bunch
		m.SetPath(c.path)
		if m.run(15*time.Second, s); s.refused > 0 {
			t.Errorf("on a path of %v, %d of %d were refused", c.path, s.refused, s.offered)
		}
	}
}

func TestASmallLoadIsCarriedOverADelayThatNothingMeasures(t *testing.T) {
	m := newModel(100_000, 45*ms)
	m.path = 800 * ms
	if s := m.run(10*time.Second, &sender{rate: 2000}); s.refused > 0 {
		t.Errorf("%d of %d were refused", s.refused, s.offered)
	}
}

func TestASurgeIsDecidedAtCapacityAndLeavesNoTrace(t *testing.T) {
	const capacity = 50_000
	for _, times := range []int{3, 10} {
		m := newModel(capacity, 45*ms)
		m.run(time.Second, &sender{rate: capacity / 2})
		m.run(time.Second, &sender{rate: capacity * times})
		s := m.run(2*time.Second, &sender{rate: capacity * times})
		m.run(500*ms, &sender{rate: capacity / 2})
		if s.timely < 2*capacity*9/10 || s.longest > inTime {
			t.Errorf("at %d times capacity, %d a second were in time, and one waited %v", times, s.timely/2, s.longest)
		}
		if after := m.run(1500*ms, &sender{rate: capacity * 9 / 10}); after.refused > 0 || m.Usage().SparePercent < 100 {
			t.Errorf("afterwards %d were refused, and the pool is left at %+v", after.refused, m.Usage())
		}
	}
}

func TestRefusalsEndAfterASurgeInWhichThePathGrew(t *testing.T) {
	for _, path := range []time.Duration{110 * ms, 300 * ms, time.Second} {
		m := newModel(10_000, 45*ms)
		m.run(3*time.Second, &sender{rate: 30_000})
		m.path = path
		m.SetPath(path)
		m.run(3*time.Second, &sender{rate: 30_000})
		m.run(2*time.Second, &sender{rate: 5000})
		if s := m.run(5*time.Second, &sender{rate: 5000}); s.refused > 0 {
			t.Errorf("on a path of %v, %d of %d were refused", path, s.refused, s.offered)
		}
	}
}

// The last rule took a starved core's stalls for the path, and gave it more the slower it got.
func TestAStarvedNodeIsGivenNoMoreThanItAnswers(t *testing.T) {
	m, s := newModel(0, 45*ms), new(sender)
	for round := range 40 {
		if round <= 20 {
			s = &sender{rate: 40_000}
		}
		m.capacity = 8000 * (round % 2)
		m.run(400*ms, s)
	}
	if s.longest > time.Second {
		t.Errorf("a write waited %v", s.longest)
	}
}

func TestAFloodLeavesTheOthersTheirCredits(t *testing.T) {
	for name, c := range map[string]struct{ flood, others sender }{
		"on one market":            {sender{hot: true}, sender{rate: 15_000}},
		"by one token":             {sender{token: 1}, sender{rate: 15_000, hot: true}},
		"of resolves":              {sender{resolve: true}, sender{rate: 15_000}},
		"of bets, beside resolves": {sender{}, sender{rate: 5000, resolve: true}},
	} {
		m := newModel(50_000, 45*ms)
		m.run(time.Second, &c.others)
		c.flood.rate = 300_000
		m.run(3*time.Second, &c.flood, &c.others)
		if c.others.refused > c.others.offered/100 || c.flood.refused == 0 {
			t.Errorf("a flood %s: %d of the others' %d were refused", name, c.others.refused, c.others.offered)
		}
	}
}

func TestRetriesThatWaitForAColdDiskKeepOutNoNewBet(t *testing.T) {
	for token, rate := range []int{10_000, 100_000} { // The bets' own token, and then another.
		m := newModel(50_000, 45*ms)
		if s := m.run(5*time.Second, &sender{rate: 15_000}, &sender{rate: rate, token: uint16(token), cold: true}); s.refused > 0 {
			t.Errorf("beside %d a second, %d were refused", rate, s.refused)
		}
	}
}

func TestAFailoverOfHalfTheShardsRefusesNothing(t *testing.T) {
	m := newModel(200_000, 45*ms)
	s := m.run(time.Second, &sender{rate: 60_000})
	m.SetSilent([]uint32{0, 1, 2, 3})
	m.run(time.Second, s)
	m.SetSilent(nil)
	for _, w := range m.stuck {
		m.queue.Push(w)
	}
	if m.run(time.Second, s); s.refused > 0 {
		t.Errorf("%d were refused", s.refused)
	}
	if m.run(time.Second, new(sender)); len(m.accounts) > 0 || m.held != 0 {
		t.Errorf("the pool is left at %+v", m.Usage())
	}
}

// All that is let in meanwhile reaches the next owner at once.
func TestAFloodGetsNoMoreInWhileItsShardChangesOwners(t *testing.T) {
	m, flood := newModel(0, 45*ms), &sender{rate: 500_000, hot: true}
	m.run(100*ms, flood)
	before := flood.offered - flood.refused
	m.SetSilent([]uint32{0})
	m.run(300*ms, flood)
	m.SetSilent(nil)
	other := &sender{rate: 1000}
	m.run(100*ms, flood, other)
	if after := flood.offered - flood.refused; after > before*11/10 || other.refused > 0 {
		t.Errorf("%d were in before, and %d afterwards; %d bets on other markets were refused", before, after, other.refused)
	}
}
