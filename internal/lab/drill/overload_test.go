package drill

import (
	"strings"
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
	if r.beforeP999 < 39 || r.beforeP999 > 41 {
		t.Errorf("before the surge, p99.9 was %v ms, want 40", r.beforeP999)
	}
	if *r.OthersTimelyShare != 0.5 || *r.NeighboursTimelyShare != 0 {
		t.Errorf("%v of the others were timely and %v of the neighbours, want 0.5 and 0", *r.OthersTimelyShare, *r.NeighboursTimelyShare)
	}
}

func TestTheLineThatASurgeLeavesBehindDoesNotCountAsDecided(t *testing.T) {
	m := &meter{}
	m.surge.Surge = load.Surge{At: time.Second, For: time.Second}
	m.addToSurge(&history.Entry{Due: 1100 * time.Millisecond, Result: history.OK}, 100*time.Millisecond)
	m.addToSurge(&history.Entry{Due: 1500 * time.Millisecond, Result: history.OK}, 2*time.Second)
	m.addToSurge(&history.Entry{Due: 9 * time.Second, Result: history.OK}, 0)
	if r := m.surge.report(0); r.DecidedPerS != 1 || r.Drained != 1.5 {
		t.Errorf("got %+v, want 1 decided, and the line drained after 1.5 s", r)
	}
}

func TestASurgeIsHeldToEachOfItsLimits(t *testing.T) {
	mild := func(r *SurgeReport) { r.OfferedPerS = 120 }
	for want, change := range map[string]func(*SurgeReport){
		"":                 func(r *SurgeReport) { r.Refused, r.ToldMax = 4000, 3000 },
		"no refusal":       func(r *SurgeReport) { mild(r); r.Refused = 1 },
		"1.5 s":            func(r *SurgeReport) { mild(r); r.ToldMax = 1501 },
		"90%":              func(r *SurgeReport) { r.DecidedPerS = 89 },
		"99%":              func(r *SurgeReport) { r.OthersTimelyShare = new(0.989) },
		"before the surge": func(r *SurgeReport) { r.beforeP999 = 401 },
		"every suspension": func(r *SurgeReport) { r.RefusedSuspensions = 1 },
		"it took 2.1 s":    func(r *SurgeReport) { r.BackToNormal = new(4.1) },
		"still late":       func(r *SurgeReport) { r.BackToNormal = nil },
	} {
		r := &SurgeReport{CapacityPerS: 100, OfferedPerS: 1000, DecidedPerS: 90, ToldMax: 1500, Drained: 2, BackToNormal: new(4.0), length: 5 * time.Second}
		change(r)
		if got := r.misses(0); len(got) != min(len(want), 1) || !strings.Contains(strings.Join(got, ""), want) {
			t.Errorf("got %q, want only %q", got, want)
		}
		if got := r.misses(1); !strings.Contains(strings.Join(got, ""), "no change of owner") {
			t.Errorf("with a change of owner, got %q", got)
		}
	}
}

func TestAReportListsASurgesMisses(t *testing.T) {
	h := history.New()
	h.Add(&history.Entry{Op: history.Place, Key: history.Key{Market: "north.hot"}, Answered: time.Second, Result: history.OK})
	var r Report
	measure(evidence{history: h, end: time.Second, shardsPerHome: 1, surged: load.Surge{For: time.Second}, capacity: 1}).fill(&r)
	if missed := strings.Join(r.Missed, "; "); !strings.Contains(missed, "drained line") || strings.Contains(missed, "steady") {
		t.Errorf("it missed: %s", missed)
	}
}
