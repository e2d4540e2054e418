package credit

import "testing"

func TestThePathFollowsHowManyTripsTheWritesTake(t *testing.T) {
	p := NewPool(2)
	p.SetPath(40 * ms)
	for round, c := range []struct {
		trips  []int
		wantMs int64
	}{{[]int{2, 2}, 80}, {nil, 80}, {[]int{1, 2}, 60}, {[]int{1}, 40}} {
		for _, trips := range c.trips {
			p.Offer(Need{Trips: trips})
		}
		p.Tick(p.roundEnds + reviewEvery)
		p.SetPath(40 * ms)
		if got := p.Usage().Path.Milliseconds(); got != c.wantMs {
			t.Errorf("after round %d the path is %d ms, not %d", round, got, c.wantMs)
		}
	}
}

func TestABetWhoseAccountsShardIsSilentHoldsNoCredit(t *testing.T) {
	p := NewPool(2)
	p.SetSilent([]uint32{1})
	_, ok := p.Lend(0, p.Offer(Need{OtherShard: 1, Trips: 2}))
	if u := p.Usage(); !ok || u.Held != 0 || u.Parked != 1 {
		t.Errorf("lent %v, leaving %+v", ok, u)
	}
}
