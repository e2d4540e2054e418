package sim

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
)

// withALaggardOfAnEarlierEra has each region recover in turn. Only north-1 returns after the second, and the witness
// trims all that north-2's era wrote. The power then fails, with one more bet at the witness than in North.
func withALaggardOfAnEarlierEra(t *testing.T, version protocol.Version) *story {
	s := &story{T: t, firstProtocol: version}
	s.play(`cluster 2+2+1
		crash all
		start north,witness
		run 4s
		recover without south
		run 4s
		start south
		run 4s
		crash all
		start south,witness
		run 4s
		recover without north
		run 4s
		start north-1
		run 4s
		crash north-1
		bet kept at south-1
		crash all
		start north,witness
		run 4s`)
	return s
}

func (s *story) requireAdvice(words string) {
	s.Helper()
	if do := s.survey().Diagnose(false).Do.String(); !strings.Contains(do, words) {
		s.Fatalf("status says %q", do)
	}
}

func TestAWitnessCountsTheVoteOfALaggardWhoseEraItHasTrimmed(t *testing.T) {
	s := withALaggardOfAnEarlierEra(t, 0)
	s.requireAdvice("That loses no answered bet")
	s.recoverAsAdvised()
	s.requireKept("north-2")
	s.play("start south \n rest")
}

// Before that protocol, the laggard cannot show the witness which recovery it has been through.
func TestRecoverAsksForConsentIfAWitnessCannotPlaceALaggard(t *testing.T) {
	s := withALaggardOfAnEarlierEra(t, protocol.ReportedLandmarks-1)
	s.requireAdvice("That may lose answered bets")
	s.recoverAsAdvised()
	s.requireKept("north-2")
	s.play("start south \n rest")
}

// South-1 wins a recovery, and the power fails before another has its grant. So no other log has its era.
func TestRecoverGoesOnBesideTheWinnerOfARecoveryThatWasCutShort(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		crash all
		start south,witness
		run 4s
		drop Append from south-1 to all
		recover without north
		until south-1 elected
		run 20ms
		crash all
		stop holding
		start north,witness
		run 4s
		recover without south
		run 4s
		bet kept at north-1
		crash all
		start south,witness
		run 4s`)
	s.recoverAsAdvised()
	s.requireKept("south-1")
	s.play("start north \n rest")
}

// South has lost its disk, and has been sent nothing since. So the witness has never trimmed.
func TestRecoverCountsTheEntriesThatOnlyTheWitnessHas(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		wipe south,witness
		abandon all
		start witness
		run 4s
		recover without south,witness accepting loss
		run 6s
		bet kept at north-1
		run 1s
		crash all
		start south,witness
		run 4s`)
	plan, err := s.survey().PlanRecovery([]string{"north"})
	s.must(err)
	if risk, has := plan.Risks[0], statusOf(s.nodes("witness")[0]).Last; risk.Kept != has {
		t.Errorf("the witness has %d entries, and recover says: %v", has, risk)
	}
	s.recoverAsAdvised()
	s.requireKept("south-1")
}

// South has gone on without North, whose own recovery it never heard of. Only north-1 has since returned, and north-2 has the
// log that was given up. After two recoveries that log has the higher era, and must be moved out of the way.
func TestRecoverGoesOnBesideALogThatWasGivenUp(t *testing.T) {
	const northRecovers = "\n wipe witness \n start witness \n run 4s \n recover without south,witness accepting loss \n run 6s"
	for name, north := range map[string]string{
		"in a lower era":  "crash all \n start north,witness \n run 4s \n recover without south \n run 4s",
		"in a higher era": "crash south" + northRecovers + northRecovers,
	} {
		t.Run(name, func(t *testing.T) {
			s := &story{T: t}
			s.play("cluster 2+2+1 \n" + north + `
				bet given-up at north-1
				crash north
				abandon north,witness
				wipe witness
				start south,witness
				run 4s
				recover without north,witness accepting loss
				run 6s
				wipe north-1
				start north-1
				run 8s
				bet kept at south-1
				run 1s
				crash all
				start north,witness
				run 4s`)
			s.requireAdvice("That may lose answered bets")
			plan, err := s.survey().PlanRecovery([]string{"south"})
			s.must(err)
			if name == "in a higher era" {
				if plan.Risks[0].Winner != "north-2" {
					t.Fatalf("recover says %v", plan.Risks)
				}
				s.play("wipe north-2 \n start north-2 \n run 4s")
			} else {
				s.recoverAsAdvised() // North-2 then sets its log aside, and restarts.
				s.play("run 6s")
			}
			s.recoverAsAdvised()
			s.requireKept("north-1")
		})
	}
}
