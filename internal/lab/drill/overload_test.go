package drill

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

func TestASurgeCountsRefusedAndLateBetsAgainstItself(t *testing.T) {
	const ms = time.Millisecond
	m := &meter{evidence: evidence{shardsPerHome: 1}, hot: "north.hot"}
	m.surge.Surge = load.Surge{At: time.Second, For: time.Second, HotOnly: true}
	bet := func(market string, due, took time.Duration, result history.Result) {
		m.addToSurge(&history.Entry{Key: history.Key{Market: market}, Due: due, Result: result}, took)
	}
	bet("north.hot", 500*ms, 40*ms, history.OK) // Before the surge.
	bet("north.hot", 1100*ms, 0, history.Unanswered)
	bet("north.next", 1200*ms, 500*ms, history.OK)
	bet("south.far", 1300*ms, 400*ms, history.OK)
	bet("north.hot", 2500*ms, 0, history.Unanswered)
	if r := m.surge.report(0); r.BackToNormal != nil {
		t.Error("a run that ended while refusing bets was back to normal")
	}
	bet("north.hot", 4000*ms, 40*ms, history.OK)
	r := m.surge.report(0)
	if r.OfferedPerS != 3 || r.DecidedPerS != 2 || r.TimelyPerS != 1 || r.ToldP999 < 500 || *r.RefusedP999 > 1 || *r.BackToNormal != 0.5 {
		t.Errorf("got %+v, want 3 offered, 2 decided, 1 in time, and normal after 0.5 s", r)
	}
	if *r.OthersTimelyShare != 0.5 || *r.NeighboursTimelyShare != 0 {
		t.Errorf("%v of the others were timely and %v of the neighbours, want 0.5 and 0", *r.OthersTimelyShare, *r.NeighboursTimelyShare)
	}
}
