package host

import "testing"

func TestManyReadersOfOneTokenEarnNoMoreRefusalsThanOne(t *testing.T) {
	const turns = 1000
	for _, count := range []int{1, 20, mostTurnsOwed} {
		r, waits, refused := newReaders(), make([]<-chan struct{}, count), 0
		for range turns {
			for i, wait := range waits {
				if wait != nil {
					select {
					case <-wait:
					default:
						continue
					}
				}
				waits[i] = r.charge(1, 0, refusalsPerTurn)
				refused += refusalsPerTurn
			}
			if r.charge(1, 1, 0) != nil || r.charge(2, 0, 1) != nil {
				t.Fatal("a reader waits for the refusals of others")
			}
			r.turn()
		}
		if refused < turns*refusalsPerTurn || refused > (turns+count)*refusalsPerTurn {
			t.Errorf("%d readers earned %d refusals a turn", count, refused/turns)
		}
	}
}
