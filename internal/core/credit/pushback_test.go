package credit

import (
	"testing"
	"time"
)

// Every write comes back when it is told to. With one pushback for all, they would come at 15 times the capacity.
func TestABacklogComesBackNoFasterThanItCanBeDecided(t *testing.T) {
	const capacity, backlog = 50_000, 50_000
	m := newModel(capacity, 45*ms)
	m.run(2*time.Second, &sender{rate: 3 * capacity})
	inFirstHalfSecond := 0
	for range backlog {
		if m.TurnAway(0) <= 500*ms {
			inFirstHalfSecond++
		}
	}
	if inFirstHalfSecond > capacity/2 {
		t.Errorf("%d are due back within half a second", inFirstHalfSecond)
	}
	if wait := m.TurnAway(1); wait != m.Pushback() {
		t.Errorf("another token is told to wait %v", wait)
	}
	for range 4 * backlog {
		m.TurnAway(0)
	}
	if wait := m.TurnAway(0); wait != longestPushback {
		t.Errorf("the last of very many is told to wait %v", wait)
	}
	if m.run(longestPushback+reviewEvery, new(sender)); len(m.turnedAway) > 0 {
		t.Errorf("afterwards the pool still expects %v", m.turnedAway)
	}
}
