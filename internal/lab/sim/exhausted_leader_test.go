package sim

import (
	"slices"
	"strings"
	"testing"
)

// One node has an entry that nobody else got, and its disk fills while the power is off.
func TestAnExhaustedVoterPassesItsLogOnAfterAPowerCut(t *testing.T) {
	for name, c := range map[string]struct{ layout, before, full, after string }{
		"the owner":          {"1+1+1", "drop Append from north-1 to all", "north-1", ""},
		"the owner of seven": {"2+2+3", "drop Append from north-1 to all", "north-1", ""},
		"a region":           {"2+2+1", "drop Append from north-1 to south,witness", "north", ""},
		"South is behind":    {"1+1+1", "crash south \n run 2s \n bets 300 at north-1 \n drop Append from north-1 to all", "north-1", ""},
		"it restarts again":  {"1+1+1", "drop Append from north-1 to all", "north-1", "until north-1 elected \n crash north-1 \n start north-1"},
		"South restarts":     {"1+1+1", "drop Append from north-1 to all", "north-1", "until north-1 elected \n crash south-1 \n start south-1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &story{T: t}
			s.play("cluster " + c.layout + "\n bet kept at north-1 \n" + c.before + `
				bet tail at north-1 &
				run 50ms
				crash all
				stop holding
				exhaust ` + c.full + `
				start all
				` + c.after)
			s.betWithin(stallLimit, "next")
			if last := s.elected[len(s.elected)-1]; strings.HasPrefix(last, c.full) {
				t.Fatalf("%s took a bet with no room", last)
			}
			s.requireKept("south-1")
		})
	}
}

// The witness has trimmed what South's old disk lacks, so only the exhausted node can bring South up to date.
func TestAnExhaustedVoterLeadsUntilARegionHasItsLog(t *testing.T) {
	t.Parallel()
	s := &story{T: t}
	s.play(`cluster 1+1+1
		backup south-1
		bets 300 at north-1
		run 3s
		drop Append from north-1 to all
		bet tail at north-1 &
		run 50ms
		crash all
		stop holding
		restore south-1
		exhaust north-1
		drop Append from north-1 to south-1
		start all
		until north-1 elected
		run 2s
		stop holding`)
	s.betWithin(stallLimit, "next")
}

// No entry gets through, so its elections are in vain. Each costs a little of the room that its node needs to run.
func TestAnExhaustedVoterStopsStandingInVain(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	s := &story{T: t}
	s.play(`cluster 1+1+1
		drop Append from north-1 to all
		bet tail at north-1 &
		run 50ms
		crash all
		exhaust north-1
		start all
		run 200s`)
	before := slices.Clone(s.elected)
	if s.play("run 60s"); len(before) == 0 || len(s.elected) > len(before) {
		t.Fatalf("elected %v, and a minute later %v", before, s.elected)
	}
	s.requireCure("Make room on north-1")
	s.play("stop holding \n enlarge north-1 \n rest")
}
