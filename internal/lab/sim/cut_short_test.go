package sim

import (
	"fmt"
	"strings"
	"testing"
)

// emptySouthIfAdvised does what recover says of a recovery that was cut short, and reports whether it said so.
func (s *story) emptySouthIfAdvised() bool {
	seen := s.survey()
	targets, advised := named(advisedRecovery, seen.Diagnose(false).Do.String())
	if !advised {
		return false
	}
	plan, _ := seen.PlanRecovery(targets)
	if !strings.Contains(fmt.Sprint(plan.Risks), "move the data of south-1 aside") {
		return false
	}
	s.play("wipe south \n start south \n run 4s")
	return true
}

// southsRecoveryIsCutShort leaves a grant in a new era on South's disk alone.
func southsRecoveryIsCutShort(command string) string {
	return `drop Append from south-1 to all
		` + command + `
		until south-1 elected
		run 20ms
		crash all
		stop holding
		`
}

func TestARecoveryThatWasCutShortBringsBackNothingThatAnEarlierOneGaveUp(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	s := &story{T: t}
	s.play(`cluster 1+1+1
		crash south
		bet given-up at north-1
		crash north
		wipe witness
		abandon all
		start south,witness
		run 4s
		recover without north,witness accepting loss
		run 6s
		bets 50 at south-1
		bet kept at south-1
		run 2s
		crash all
		start south,witness
		run 4s
		` + southsRecoveryIsCutShort("recover without north") + `start north,south
		run 4s`)
	if s.emptySouthIfAdvised() {
		t.Error("recover would have the only true ledger emptied")
	}
	s.recoverAsAdvised()
	s.requireKept("south-1")
}

// After any recovery a replica reports what it has committed, and North does not know that of the bet.
func TestARecoveryThatWasCutShortGivesUpNoBetBeyondASavedCommitIndex(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	s := &story{T: t}
	s.play(`cluster 1+1+1
		crash all
		start north,witness
		run 4s
		recover without south
		run 4s
		start south
		run 6s
		crash south
		bet kept at north-1
		crash north
		wipe witness
		abandon all
		start south,witness
		run 4s
		` + southsRecoveryIsCutShort("recover without north,witness accepting loss") + `wipe witness
		start all
		run 4s`)
	s.emptySouthIfAdvised()
	s.recoverAsAdvised()
	s.requireKept("south-1")
}
