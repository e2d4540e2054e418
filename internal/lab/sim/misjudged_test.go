package sim

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

// One node of South has lost its disk, and its recovery begins from an empty log, so it has nothing to lose. North then returns with everything.
func TestRecoverKeepsTheLedgerBesideACutShortRecoveryOfAnEmptyLog(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	s := &story{T: t}
	s.play(`cluster 1+1+1 extra
		bet kept at north-1
		run 2s
		crash north
		wipe south-1,witness
		abandon all
		start south-1,witness
		run 4s
		drop Append from all to all`)
	s.recoverAsAdvised()
	s.play("until south-1 elected \n run 20ms \n crash all \n stop holding \n start all \n run 6s")
	for round := 0; round < 4 && len(s.survey().Waiting()) > 0; round++ {
		said := fmt.Sprint(s.advisedPlan().Risks)
		t.Log(said)
		if m := regexp.MustCompile(`move the data of (\S+) aside`).FindStringSubmatch(said); m != nil {
			s.play(fmt.Sprintf("wipe %s \n start %[1]s \n run 6s", m[1]))
			continue
		}
		s.recoverAsAdvised()
		s.play("run 12s")
	}
	s.requireKept("north-1")
}

// Nobody loses a disk, and no recovery accepts loss. The witness has the first recovery's grant, and does not know that it is committed.
func TestTwoPlainRecoveriesThatWereCutShortNeedNoConsentToLoss(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	s := &story{T: t}
	s.play(`cluster 1+1+1
		bet kept at north-1
		run 2s
		crash all
		start south,witness
		run 4s
		recover without north`)
	s.wait(func() bool { return !statusOf(s.nodes("south-1")[0]).Grant.Epoch.Era().Plain() })
	s.play(`run 15ms
		crash all
		start north,witness
		run 4s
		drop Append from witness-1 to all
		recover without south
		until witness-1 elected
		run 20ms
		crash all
		stop holding
		start south,witness
		run 4s`)
	if plan := s.advisedPlan(); plan.MayLose() {
		t.Errorf("recover asks for --accept-loss: %v", plan.Risks)
	}
	t.Log(s.survey().Diagnose(false).Do)
	s.play("recover without north") // The nodes need no consent.
	s.requireOwner()
	if said := s.play("run 1s \n resolve kept at south-1"); !strings.Contains(said, "accepted") {
		t.Error(said)
	}
}
