package sim

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// South hears of a salvage from one node, which is then lost for good. Nothing will ever tell it that this generation has gone.
func TestStatusFreesANodeThatALostGenerationGaveUp(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1 extra
		bet kept at north-1
		run 1s
		cut south-2,witness from north,south-1
		try salvage among south-2,witness-1
		run 1s
		wipe witness
		heal south-2
		run 1s
		wipe south-2
		heal all
		crash south-2
		run 2s`)
	diagnosis := s.survey().Diagnose(false)
	if first := diagnosis.Remedy; first.Action != survey.BringBack || !slices.Equal(first.Nodes, []string{"south-2"}) {
		t.Errorf("the later generation may be taking bets, and status says: %v", diagnosis.Do)
	}
	s.play("obey")
	s.requireKept("south-1")
}

// Two runs overlap. One node begins the first plan, while the witness and an empty node are left with the second.
func TestStatusAdvisesNoSalvageThatLacksASecondSite(t *testing.T) {
	for name, then := range map[string]string{"the witness runs": "", "it is lost too": "wipe witness"} {
		t.Run(name, func(t *testing.T) {
			s := &story{T: t}
			s.play("cluster 1+1+1 extra \n bet kept at north-1 \n run 1s \n crash north,witness \n run 1s \n wipe south-2 \n start south-2,witness-1 \n run 1s")
			s.overlapTwoSalvages()
			s.play(then + "\n run 1s")
			if seen := s.survey(); !seen.Node("south-2").Stopped || !seen.Node("south-2").Answered() || seen.Node("witness-1").Answered() {
				t.Fatalf("the nodes are %+v", seen.Nodes)
			}
			s.play("obey")
			s.requireKept("south-1")
		})
	}
}

func (s *story) overlapTwoSalvages() {
	o := &s.c.operator
	o.beforeStep = func(_ *run, _ *machine, step generation.Step) {
		if step != generation.Apply {
			return
		}
		o.beforeStep = func(second *run, _ *machine, step generation.Step) { second.dead = step == generation.Apply }
		_ = o.salvageAmong(s.nodes("south-2,witness-1"))
		o.beforeStep = nil
	}
	if o.salvageAmong(s.nodes("south,witness")) == nil {
		s.Fatal("the first run was finished")
	}
}
