package drill

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

func TestTheBigDaySaysWhichBetsWereSlowAndWhoWasBusy(t *testing.T) {
	const slot = time.Millisecond // At this scale.
	s := newStory()
	_, s.day = newBigDay(t, 0, 0.001)
	via := func(region history.Sites) func(*history.Entry) { return func(e *history.Entry) { e.Via = region } }
	s.bet(s.day.HotMarkets()[0], 1, time.Second, 151*ms, via(history.South))
	s.bet("north.final", 1, time.Second+slot, 300*ms, via(history.North))
	s.bet("north.final", 1, time.Second+2*slot, 150*ms, via(history.North))
	s.bet("north.final", 1, time.Second+3*slot, 300*ms, via(history.South))
	s.bet("north.final", 1, time.Second+7*slot, 300*ms, via(history.South))
	for due := 2 * time.Second; due < 2*time.Second+5*slot; due += slot {
		s.bet(s.day.HotMarkets()[0], 1, due, 40*ms)
	}
	after := rig.Usage{CallerCPUSeconds: 6, RelayCPUSeconds: 1, NodeCPUSeconds: map[string]float64{"north-1": 5, "north-2": 2, "south-1": 1}}
	s.late, s.cores = []int64{0, 9}, []Cores{{}, coresBetween(rig.Usage{NodeCPUSeconds: map[string]float64{"north-1": 1}}, after, 2*time.Second)}
	var r Report
	measure(s.evidence).fill(&r)

	var out strings.Builder
	r.Day.printSeconds(&out)
	rows := strings.Split(strings.TrimSpace(out.String()), "\n")[2:]
	if want := "1 300 4 25 25 25 0 25 50 9 3.0 0.5 2.0 1.0 | 0.5"; len(rows) != 1 || strings.Join(strings.Fields(rows[0]), " ") != want {
		t.Errorf("want only the row %q in%s", want, &out)
	}
}
