package sim

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/survey"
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

// recoverAndLosePower runs the advised recovery, and cuts the power before a second node has its grant.
func (s *story) recoverAndLosePower() {
	s.play("drop Append from all to all \n elections")
	s.recoverAsAdvised()
	s.wait(func() bool { return len(s.elected) > 0 })
	s.play("run 20ms \n crash all \n stop holding")
}

var advisedToEmpty = regexp.MustCompile(`move the data of (\S+) aside`)

// obeyToKeepEverything recovers as advised, but first empties any node that recover names.
func (s *story) obeyToKeepEverything() {
	for round := 0; len(s.survey().Waiting()) > 0; round++ {
		if round == 4 {
			s.Fatalf("shards stay stopped, and status says: %v", s.survey().Diagnose(false).Do)
		}
		if m := advisedToEmpty.FindStringSubmatch(fmt.Sprint(s.advisedPlan().Risks)); m != nil {
			s.play(fmt.Sprintf("wipe %s \n start %[1]s \n run 6s", m[1]))
			continue
		}
		s.recoverAsAdvised()
		s.play("run 12s")
	}
}

// North-1 has been replaced, and reseats the shard from its old log. North-2 then returns with everything.
func TestAfterAReseatingThatWasCutShortRecoverPromisesOnlyTheLogThatWins(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		swap north-1
		run 5s
		bets 20 at north-2
		bet kept at north-2
		run 1s
		crash north-2
		wipe south-1
		abandon all
		start south-1
		run 4s`)
	before := s.advisedPlan().Risks[0]
	s.recoverAndLosePower()
	s.play("start all \n run 6s")
	if now := s.advisedPlan().Risks[0]; now.Shard != before.Shard || now.Kept != before.Kept {
		t.Errorf("recover says %q of the log of which it said %q", now, before)
	}
	s.obeyToKeepEverything()
	s.requireKept("north-2")
}

// South was down when north-2 replaced north-1, so the recovery is among former voters.
func TestRecoverNamesALogThatWasCutShortToANodeThatIsNoneOfItsVoters(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	for name, north1 := range map[string]string{"has its disk": "run 1ms", "is empty": "wipe north-1", "is on an old disk": "restore north-1"} {
		t.Run("north-1 "+name, func(t *testing.T) {
			s := &story{T: t}
			s.play(`cluster 1+1+1
				backup north-1
				crash south
				add north-2
				run 2s
				drain north-1
				run 8s
				bets 20 at north-2
				bet kept at north-2
				run 1s
				crash all
				wipe witness
				abandon all
				` + north1 + `
				start north-1,south,witness
				run 4s`)
			s.recoverAndLosePower()
			s.play("start all \n run 6s")
			s.obeyToKeepEverything()
			s.requireKept("north-2")
		})
	}
}

// Only the witness is ahead of South, and it has trimmed the start of the log. Without South there would be no ledger.
func TestRecoverHasNobodyEmptyTheOnlyLedger(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		bets 20 at north-1
		run 2s
		crash south
		bets 5 at north-1
		cut witness from all
		wipe north
		abandon all
		start north,south
		run 4s
		drop Append from south-1 to all
		recover without north,witness accepting loss
		until south-1 elected
		run 20ms
		crash north,south
		stop holding
		mend all
		start north,south
		run 6s`)
	if said := fmt.Sprint(s.advisedPlan().Risks); advisedToEmpty.MatchString(said) || !strings.Contains(said, "Do not empty south-1") {
		t.Fatalf("recover says %s", said)
	}
}

// South's recovery is cut short, and North's takes effect. The witness then wins one beside South, which is cut short too.
func withEveryVoterUpAndNoneAbleToWin(t *testing.T) *story {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	s := &story{T: t}
	s.play("cluster 1+1+1 \n run 2s \n crash all \n start south,witness \n run 4s \n" + southsRecoveryIsCutShort("recover without north") + `start north,witness
		run 4s
		recover without south
		run 6s
		bet kept at north-1
		run 1s
		drop Append from north-1 to all
		bet unanswered at north-1 &
		run 50ms
		crash all
		stop holding
		abandon all
		start south,witness
		run 4s`)
	s.recoverAndLosePower()
	s.play("start all \n run 10s")
	return s
}

// The command is of an earlier release, which sets no log aside.
func TestARecoveryThatAcceptsLossGoesOnWhenEveryVoterAnswers(t *testing.T) {
	s := withEveryVoterUpAndNoneAbleToWin(t)
	s.c.operator.carryOut(survey.Recovery{Told: s.survey().Nodes, Risks: []survey.Risk{{Shard: "north/0", Kept: 6}}})
	s.requireKept("north-1")
}

func TestStatusAsksForARecoveryWhenEveryVoterAnswersAndNoneCanWin(t *testing.T) {
	s := withEveryVoterUpAndNoneAbleToWin(t)
	seen := s.survey()
	if do := seen.Diagnose(false).Do.String(); len(seen.Waiting()) == 0 || !strings.Contains(do, "homeward recover --accept-loss") {
		t.Fatalf("%d shards are stopped, and status says %q", len(seen.Waiting()), do)
	}
	for round := 0; round < 4 && len(s.survey().Waiting()) > 0; round++ {
		s.recoverAsAdvised()
		s.play("run 8s")
	}
	s.requireKept("north-1")
}
