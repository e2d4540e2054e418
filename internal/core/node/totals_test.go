package node

import "testing"

type fakeTotals struct{ young, old int }

func (f *fakeTotals) CachedTotals() (n, budget int) { return f.young + f.old, 100 }
func (f *fakeTotals) ShedTotals()                   { f.young, f.old = 0, f.young }

func TestTheLargestCacheOfTotalsGivesWay(t *testing.T) {
	hot, quiet := &fakeTotals{40, 50}, &fakeTotals{5, 5}
	replicas := []*fakeTotals{quiet, hot, {}}
	if shareTotals(replicas); *hot != (fakeTotals{40, 50}) {
		t.Errorf("within the budget, the hot shard is left with %+v", *hot)
	}
	quiet.young++
	if shareTotals(replicas); *hot != (fakeTotals{0, 40}) || *quiet != (fakeTotals{6, 5}) {
		t.Errorf("over the budget, the hot shard is left with %+v, and the quiet one with %+v", *hot, *quiet)
	}
}
