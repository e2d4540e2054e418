package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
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
// log that was given up. Whichever has the higher era, that log must be moved out of the way.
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
			s.requireAdvice("two ledgers")
			s.play("wipe north-2 \n start north-2 \n run 4s")
			s.requireAdvice("That may lose answered bets")
			s.recoverAsAdvised()
			s.requireKept("north-1")
		})
	}
}

// blindRecoveries has North go on alone, so often that its era is the higher. South then gives North up, and takes a bet.
const blindRecoveries = `
	crash south
	wipe witness
	start witness
	run 4s
	recover without south,witness accepting loss
	run 6s
	wipe witness
	start witness
	run 4s
	recover without south,witness accepting loss
	run 6s
	bet given-up at north-1
	crash north
	abandon north,witness
	wipe witness
	start south,witness
	run 4s
	recover without north,witness accepting loss
	run 6s
`

// The chance of a draw must not decide which of two ledgers is kept. The operator does, by emptying the other.
func TestRecoverDoesNotChooseBetweenTwoLedgers(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	for name, c := range map[string]struct{ layout, then, without, givenUp, keeper string }{
		"beside a dead region":       {"2+2+1", "wipe north-1 \n start north-1 \n run 8s \n bet kept at south-1 \n run 1s \n crash all \n start north,witness", "south", "north-2", "north-1"},
		"beside an empty witness":    {"1+1+1", "bet kept at south-1 \n run 1s \n crash all \n wipe witness \n start all", "witness", "north-1", "south-1"},
		"one of them at the witness": {"2+2+1", "bet kept at south-1 \n run 1s \n crash all \n wipe north-1 \n start north,witness", "south", "north-2", "north-1"},
	} {
		for _, heeded := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", heeded ", heeded), func(t *testing.T) {
				s := &story{T: t}
				s.play("cluster " + c.layout + blindRecoveries + c.then + "\n run 4s")
				if heeded {
					plan, err := s.survey().PlanRecovery([]string{c.without})
					if err == nil || !strings.Contains(err.Error(), "two ledgers") {
						t.Errorf("recover says %v, and lists %v", err, plan.Risks)
					}
					if do := s.survey().Diagnose(false).Do.String(); !strings.Contains(do, "two ledgers") {
						t.Errorf("status says %q", do)
					}
					s.c.operator.runRecover(s.survey(), []string{c.without})
				} else { // The command may have looked before the nodes had heard each other.
					s.play("recover without " + c.without + " accepting loss")
				}
				s.play("run 12s \n wipe " + c.givenUp + "\n start " + c.givenUp + "\n run 4s")
				if len(s.survey().Waiting()) > 0 {
					s.recoverAsAdvised()
				}
				s.requireKept(c.keeper)
			})
		}
	}
}

// The witness's disk goes back to before any recovery, and the power fails, so that nobody can notice. Everyone then votes.
func TestAnElectionByEveryoneDoesNotChooseBetweenTwoLedgers(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 1+1+1")
	witness := s.nodes("witness")[0]
	old := witness.copyDisk()
	s.play(blindRecoveries + "bet kept at south-1 \n run 1s \n crash all")
	witness.restore(old)
	s.play("start all \n run 12s")
	s.requireAdvice("two ledgers")
	s.play("wipe north-1 \n start north-1 \n run 4s")
	s.recoverAsAdvised()
	s.requireKept("south-1")
}

func TestShardsGoOnByThemselvesBesideALedgerThatWasGivenUp(t *testing.T) {
	if knownissue.StillFails(t, "two-ledgers-wait-for-an-operator", "shards still wait for an operator") {
		return
	}
	s := &story{T: t}
	s.play("cluster 1+1+1")
	witness := s.nodes("witness")[0]
	old := witness.copyDisk()
	s.play(blindRecoveries + "bet kept at south-1 \n run 1s \n crash all")
	witness.restore(old)
	if s.play("start all \n run 12s"); len(s.survey().Waiting()) > 0 {
		t.Fatal("every node is up, and shards still wait for an operator")
	}
	s.requireKept("south-1")
}

// As in the election by everyone above, but North's recoveries were cut short. The old disk has all that North has committed, and so has South.
func TestAGrantThatWasCutShortDoesNotOutrankALedger(t *testing.T) {
	const cutShort = `
		wipe witness
		start witness
		run 4s
		recover without south,witness accepting loss
		until north-1 elected
		run 20ms
		crash north`
	s := &story{T: t}
	s.play("cluster 1+1+1")
	witness := s.nodes("witness")[0]
	old := witness.copyDisk()
	s.play("crash south \n drop Append from north-1 to all" + cutShort + "\n start north" + cutShort + `
		stop holding
		abandon north,witness
		wipe witness
		start south,witness
		run 4s
		recover without north,witness accepting loss
		run 6s
		bet kept at south-1
		run 1s
		crash all`)
	witness.restore(old)
	if s.play("start all \n run 12s"); len(s.survey().Waiting()) > 0 {
		s.requireAdvice("two ledgers")
		s.play("wipe north-1 \n start north-1 \n run 4s")
		s.recoverAsAdvised()
	}
	s.requireKept("south-1")
}

// South was only cut off, so its winner is vouched for, and could take a bet before its grant is committed.
// The power fails as that bet is answered. A log that has it must not pass for one whose recovery was cut short.
func TestTheFirstBetAfterARecoveryMakesALedger(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	southStands := strings.NewReplacer("crash south", "cut south from north,witness", "start south,witness", "start witness \n mend south").
		Replace(strings.TrimSuffix(blindRecoveries, "\trun 6s\n"))
	for name, returns := range map[string]string{"at the owner": "south-1", "at a follower": "south-2"} {
		t.Run(name, func(t *testing.T) {
			s := &story{T: t}
			s.play("cluster 2+2+1" + southStands + "until south-1 stood")
			if said := s.play("bet kept at south-1 \n crash all"); !strings.Contains(said, "accepted") {
				t.Fatal(said)
			}
			s.play("wipe witness \n start north,witness," + returns + "\n run 4s")
			s.play("recover without south,witness accepting loss \n run 12s")
			s.play("wipe north \n start north \n run 4s")
			if len(s.survey().Waiting()) > 0 {
				s.recoverAsAdvised()
			}
			s.requireKept(returns)
		})
	}
}

// The witness's disk goes back to the ledger that was given up, which so has most voters. Only the operator knows better.
// If that ledger was in both regions, the witness has trimmed it, and cannot tell that the other is not its own past.
func TestAnOldDiskDoesNotBringBackALedgerThatWasGivenUp(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	for name, c := range map[string]struct{ layout, erased string }{
		"in one region":   {"1+1+1", "witness"},
		"in both regions": {"2+2+1", "witness,south-2"},
	} {
		t.Run(name, func(t *testing.T) {
			northRecovers := "crash all \n wipe witness \n start north," + c.erased + "\n run 4s \n recover without south-1,witness accepting loss \n run 6s \n"
			s := &story{T: t}
			s.play("cluster " + c.layout + "\n" + northRecovers + northRecovers + "bets 300 at north-1 \n run 8s \n backup witness")
			s.play("crash all \n abandon north," + c.erased + "\n wipe " + c.erased + "\n start south,witness \n run 4s")
			s.play("recover without north," + c.erased + " accepting loss \n run 6s \n bet kept at south-1 \n run 1s")
			s.play("crash all \n restore witness \n start all \n run 12s")
			s.requireAdvice("two ledgers")
			s.play("wipe north,witness \n start north,witness \n run 4s")
			s.recoverAsAdvised()
			s.requireKept("south-1")
		})
	}
}

// The witness has the grant of a recovery that north-2 missed, so it has the highest era. It has trimmed too much to see
// that South's ledger is not its own past. Only north-2 can see that.
func TestAWitnessThatIsARecoveryAheadDoesNotChooseBetweenTwoLedgers(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	const northRecovers = "crash all \n wipe witness \n start north,south-2,witness \n run 4s \n recover without south-1,witness accepting loss \n run 6s \n"
	s := &story{T: t}
	s.play("cluster 2+2+1 \n" + northRecovers + northRecovers + `bets 300 at north-1
		run 8s
		crash all
		start north-1,south-2,witness
		run 4s
		drop Append from north-1 to south-2
		drop Append from south-2 to north-1
		recover without north-2,south-1
		run 1s
		crash all
		stop holding
		abandon north,south-2,witness
		wipe north-1,south-2
		start south,north-1
		run 4s
		recover without north,south-2,witness accepting loss
		run 6s
		bet kept at south-1
		run 1s
		crash all
		start north-2,south-1,witness
		run 6s`)
	s.requireAdvice("two ledgers")
	s.play("recover without north-1,south-2 accepting loss \n run 12s")
	s.play("wipe north-2,witness \n start north-2,witness \n run 4s")
	s.recoverAsAdvised()
	s.requireKept("south-1")
}

// As above, but north-2's disk is from before it knew that its era's grant was committed. It would learn that from the witness's
// report, if that did not name a later change of members, which north-2 lacks.
func TestAGrantThatIsNotKnownToBeCommittedDoesNotLetAWitnessChooseALedger(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	s := &story{T: t}
	s.play(`cluster 2+2+1
		bets 20 at north-1
		run 1s
		crash north
		start north
		run 1s
		crash all
		wipe witness
		start north,south-2,witness
		run 4s
		recover without south-1,witness accepting loss`)
	holder := s.nodes("north-2")[0]
	for holder.replicas[0].synced.end().Epoch.Era().Plain() && s.c.now < time.Minute {
		s.play("run 1ms")
	}
	s.play(`backup north-2
		run 5ms
		cut north-2 from all
		crash north-2
		run 6s
		bets 300 at north-1
		run 8s
		add north-3
		swap north-1
		run 8s
		crash all
		mend all
		start north-1,north-3,south-2,witness
		run 4s
		drop Append from north-3 to south-2
		drop Append from south-2 to north-3
		recover without north-2,south-1
		run 1s
		crash all
		stop holding
		abandon north,south-2,witness
		wipe north-1,south-2
		start south
		run 100ms
		crash south
		start south,north-1
		run 4s
		recover without north-1,north-2,south-2,witness accepting loss
		run 6s
		bet kept at south-1
		run 1s
		crash all
		restore north-2
		wipe north-1,north-3,south-2
		start all
		run 6s`)
	if south, north := statusOf(s.nodes("south-1")[0]).LastEpoch, statusOf(holder).LastEpoch; south > north {
		t.Fatalf("South drew epoch %d and North %d, so this shows nothing", south, north)
	}
	if plan, err := s.survey().PlanRecovery([]string{"north-1", "north-3", "south-2"}); err == nil {
		t.Log("recover says", plan.Risks)
		s.c.operator.carryOut(plan)
		s.play("run 12s")
	}
	if len(s.survey().Waiting()) > 0 {
		s.requireAdvice("two ledgers")
		s.play("wipe north-2,witness \n start north-2,witness \n run 4s")
		s.recoverAsAdvised()
	}
	s.requireKept("south-1")
}

// North has replaced south-1, which so is no voter in the ledger that was given up. It is the only node left with the later one.
func TestRecoverSeesALedgerOnANodeThatTheOtherHasReplaced(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	const northRecovers = "crash all \n wipe witness \n start north,south-2,witness \n run 4s \n recover without south-1,witness accepting loss \n run 6s \n"
	s := &story{T: t}
	s.play("cluster 2+2+1 \n" + northRecovers + northRecovers + `add south-3
		drain south-1
		run 8s
		crash all
		abandon north,south-2,south-3,witness
		wipe south-2,south-3,witness
		start south,witness
		run 4s
		recover without north,south-2,witness accepting loss
		run 6s
		bet kept at south-1
		run 1s
		crash all
		wipe south-2,south-3,witness
		start all
		run 6s`)
	if south, north := statusOf(s.nodes("south-1")[0]).LastEpoch, statusOf(s.nodes("north-1")[0]).LastEpoch; south.Era().Plain() || south > north {
		t.Fatalf("South is in epoch %d and North in %d, so this shows nothing", south, north)
	}
	if plan, err := s.survey().PlanRecovery([]string{"south-2", "south-3", "witness"}); err == nil {
		t.Log("recover says", plan.Risks)
		s.c.operator.carryOut(plan)
		s.play("run 12s")
	}
	if len(s.survey().Waiting()) > 0 {
		s.requireAdvice("two ledgers")
		s.play("wipe north \n start north \n run 4s")
		s.recoverAsAdvised()
	}
	s.requireKept("south-1")
}

// South wins a recovery from an old log, and the power fails before another has its grant. The operator then finds North's disk.
func TestARecoveryThatWasCutShortGivesUpNothingWithoutConsent(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	for _, then := range []string{"empties South", "accepts the loss", "accepts it with an earlier release", "does not"} {
		t.Run("the operator "+then, func(t *testing.T) {
			s := &story{T: t}
			s.play(`cluster 1+1+1
				crash south
				bet kept at north-1
				crash north
				wipe witness
				abandon all
				start south,witness
				run 4s
				drop Append from south-1 to all
				recover without north,witness accepting loss
				until south-1 elected
				run 20ms
				crash all
				stop holding
				wipe witness
				start all
				run 4s`)
			if then == "does not" {
				if said := s.play("recover without witness \n run 6s \n leaders"); !strings.Contains(said, "nobody leads") {
					t.Fatal(said)
				}
			}
			plan := s.advisedPlan()
			if !strings.Contains(fmt.Sprint(plan.Risks), "move the data of south-1 aside") {
				t.Fatalf("recover says %v", plan.Risks)
			}
			switch then {
			case "accepts it with an earlier release": // Its command sets no log aside.
				s.play("recover without witness accepting loss")
				s.requireOwner()
				return
			case "accepts the loss": // South's log gives way, and nothing is lost.
				s.c.operator.carryOut(plan)
				s.play("run 6s")
			default:
				s.play("wipe south \n start south \n run 4s")
			}
			s.recoverAsAdvised()
			s.requireKept("north-1")
		})
	}
}
