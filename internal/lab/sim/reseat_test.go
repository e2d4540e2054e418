package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// withOnlyALeaverLeft has north-2 replace north-1, which runs on with the whole log. Both voters in the regions then lose their disks.
func withOnlyALeaverLeft(t *testing.T) *story {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		bets 20 at north-1
		bet kept at north-1
		swap north-1
		run 5s
		wipe north-2,south-1
		abandon north-2,south-1,witness
		start north-2,south-1
		run 4s`)
	return s
}

func (s *story) requireKept(at string) {
	s.Helper()
	s.requireOwner()
	if said := s.play("run 1s \n resolve kept at " + at); !strings.Contains(said, "accepted") {
		s.Error(said)
	}
}

func TestALogThatNoVoterHasIsRecovered(t *testing.T) {
	s := withOnlyALeaverLeft(t)
	s.play("recover without north-2,south-1 accepting loss")
	s.requireKept("south-1")
	s.play("rest")
}

// Two of the three founders have been replaced and removed, and both regions then lose their disks. The only log left is
// the empty one, whose voters are the founders.
func TestALogWhoseVotersWereRemovedIsRecovered(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		swap north-1
		run 4s
		swap witness-1
		run 4s
		remove north-1,witness-1
		crash north-1,witness-1
		run 1s
		wipe north-2,south-1
		abandon all
		start north-2,south-1
		run 4s
		recover accepting loss`)
	s.requireOwner()
}

// withAGuestsLogLeft has north-2 keep the shard for a while, and give it back. The founders in both regions
// then lose their disks. Their empty logs have never heard of north-2, and could do without its vote.
func withAGuestsLogLeft(t *testing.T, meanwhile ...string) *story {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		swap north-1
		run 4s
		bet kept at north-2
		add north-1
		drain north-2
		run 5s
		` + strings.Join(meanwhile, "\n") + `
		wipe north-1,south-1
		abandon north-1,south-1,witness
		start north-1,south-1
		run 4s`)
	return s
}

func (s *story) survey() *survey.Survey { return s.c.operator.survey(s.c.where((*machine).up)) }

// recoverAsAdvised runs the command that homeward status gives.
func (s *story) recoverAsAdvised() {
	s.Helper()
	s.c.operator.carryOut(s.advisedPlan())
}

// recoverAsEarlier runs the command of a release that does not tell the nodes what it said would be kept. They must wait all the same.
func (s *story) recoverAsEarlier(plan survey.Recovery) {
	s.c.operator.carryOut(survey.Recovery{Without: plan.Without, Told: plan.Told, Risks: plan.Risks})
}

func (s *story) advisedPlan() survey.Recovery {
	s.Helper()
	seen := s.survey()
	do := seen.Diagnose(false).Do.String()
	targets, ok := named(advisedRecovery, do)
	plan, err := seen.PlanRecovery(targets)
	if !ok || err != nil {
		s.Fatalf("status says %q, and recover says %v", do, err)
	}
	return plan
}

// Without a witness that must first give up its log, the voters could win before north-2 has even been asked.
func TestEmptyVotersLeaveARecoveryToANodeThatHasTheLog(t *testing.T) {
	for name, witness := range map[string]string{"runs": "", "is dead": "crash witness", "is empty": "wipe witness \n start witness"} {
		t.Run("the witness "+name, func(t *testing.T) {
			s := withAGuestsLogLeft(t)
			s.play(witness + "\n run 4s")
			s.recoverAsEarlier(s.advisedPlan())
			s.requireKept("south-1")
		})
	}
}

func TestRecoverCountsTheLogOfANodeThatNoVoterAsks(t *testing.T) {
	s := withAGuestsLogLeft(t)
	plan, err := s.survey().PlanRecovery([]string{"north-1", "south-1"})
	s.must(err)
	if risk, has := plan.Risks[0], statusOf(s.nodes("north-2")[0]).Committed; risk.Kept != has {
		t.Errorf("north-2 has %d entries, and recover says: %v", has, risk)
	}
}

// permitNamingAll accepts loss, as if every node had lost its data of some shard. So no recovery waits for one that is silent already.
func (s *story) permitNamingAll() {
	permission := lease.Permission{Without: ids(s.nodes("all")), AcceptLoss: true}
	for _, n := range s.nodes("all") {
		n.process.host.Do(func(core *node.Node) { s.must(core.Recover(permission)) })
	}
}

// Every founder is named, so any two of them could recover the empty log. The links fail just as north-2 has won their votes.
func TestTheOldVotersDoNotRecoverBesideTheNew(t *testing.T) {
	s := withAGuestsLogLeft(t)
	said := s.play(`wipe witness
		start witness
		abandon all
		run 4s
		recover without north-1,south-1,witness accepting loss
		until north-2 members changed
		cut north-2,witness from north-1,south-1
		run 6s
		leaders`)
	if strings.Count(said, "leads") != 1 {
		t.Fatal(said)
	}
	s.play("mend all")
	s.requireKept("south-1")
}

// The command has counted north-2's log as kept. A moment later that node, or one whose vote it needs, can take no part.
func TestARecoveryWaitsForANodeThatFailsOnceItHasBeenCounted(t *testing.T) {
	if testing.Short() {
		t.Skip("its stories take seconds together")
	}
	for name, fault := range map[string]string{
		"it is cut off":          "cut north-2 from all",
		"it dies":                "crash north-2",
		"it hears nothing":       "drop everything from all to north-2",
		"its disk is full":       "exhaust north-2",
		"a bystander is cut off": "cut south-2 from all",
		"a bystander is full":    "exhaust south-2",
	} {
		t.Run(name, func(t *testing.T) {
			s := withAGuestsLogLeft(t, "add south-2", "drain south-2", "run 3s")
			s.play(`wipe witness
				start witness
				abandon all
				run 4s`)
			s.recoverAsEarlier(s.advisedPlan())
			s.play("run 60ms \n" + fault + "\n run 4s \n deliver \n heal all \n enlarge all \n run 5s")
			if len(s.survey().Waiting()) > 0 {
				s.recoverAsAdvised()
			}
			s.requireKept("south-1")
		})
	}
}

// A node that runs is named for the data that it has lost of any one shard. Its other logs still count.
func TestARecoveryWaitsForANamedNodeWhoseLogItHasCounted(t *testing.T) {
	s := withAGuestsLogLeft(t)
	s.play(`wipe witness
		start witness
		abandon all
		run 4s`)
	s.permitNamingAll()
	s.play(`run 60ms
		cut north-2 from all
		run 4s
		mend all`)
	s.requireKept("south-1")
}

// The empty voters get the permission first. They must not use it before they have asked who has more.
func TestARecoveryWaitsForTheNodeWithTheLogToBePermitted(t *testing.T) {
	s := withOnlyALeaverLeft(t)
	permission := lease.Permission{Without: ids(s.nodes("all")), AcceptLoss: true}
	for _, names := range []string{"north-2,south-1,witness", "north-1"} {
		for _, n := range s.nodes(names) {
			n.process.host.Do(func(core *node.Node) { s.must(core.Recover(permission)) })
		}
		s.play("run 2s")
	}
	s.requireKept("south-1")
}

// South-2 voted beside north-1, which was then replaced while it was down. South-2 has left too, and is back on a disk
// from before it joined. If the witness's disk went back now, north-1 would tell it of its rollback, and the three could elect an owner.
func TestAnEmptyReplicaMayBeOldUntilItsNodeHasMetTheOwner(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		add south-2
		run 100ms
		backup south-2
		drain south-1
		run 4s
		crash north-1
		swap north-1
		run 4s
		remove north-1
		add south-1
		drain south-2
		run 5s
		cut south-2 from all
		restore south-2
		start south-2
		run 4s`)
	hasEveryCopy := func() bool { return s.c.operator.survey(s.c.members()).Shards[0].Redundant }
	if hasEveryCopy() {
		t.Fatal("status lets the next site's disks go bad")
	}
	if s.play("mend south-2 \n run 4s"); !hasEveryCopy() {
		t.Fatal("status still counts a replica that has retired")
	}
}

// As above, but south-2 meets the owner while its disk has stalled, so a power cut would undo all that it learns.
// It does so whether or not any member is left that can prove the rollback.
func TestAReplicaMayBeOldUntilItsNodeHasSavedWhatTheOwnerToldIt(t *testing.T) {
	for name, erased := range map[string][]string{"proved": nil, "unproved": {"south-2", "south-1", "north-2", "witness"}} {
		t.Run(name, func(t *testing.T) {
			s := &story{T: t}
			s.play(`cluster 1+1+1
				add south-2
				run 100ms
				backup south-2
				drain south-1
				run 4s
				backup witness
				crash north-1
				swap north-1
				run 4s
				remove north-1
				add south-1
				drain south-2
				run 5s`)
			for _, n := range erased {
				s.play("wipe " + n + "\n start " + n + "\n run 6s")
			}
			s.play(`bet kept at north-2
				run 370ms
				cut south-2 from all
				restore south-2
				start south-2
				run 4s
				stall south-2
				mend south-2
				run 4s`)
			hasEveryCopy := func() bool { return s.c.operator.survey(s.c.members()).Shards[0].Redundant }
			if hasEveryCopy() {
				t.Error("status lets the next site's disks go bad") // What follows then starts a second ledger, unless the power cut spares the writes.
			} else if s.play("heal south-2 \n run 4s"); !hasEveryCopy() {
				t.Fatal("status still counts a disk that has saved everything")
			}
			s.play(`crash south-2
				heal south-2
				cut north-2,south-1 from north-1,south-2,witness
				restore witness
				start witness,north-1
				run 15s`)
		})
	}
}

// The candidate has chosen new voters, and dies before anybody has heard of them. When it returns, it alone can go on.
func TestAReseatingThatIsCutShortCanBeFinished(t *testing.T) {
	s := withOnlyALeaverLeft(t)
	s.play(`recover without north-2,south-1 accepting loss
		until north-1 members changed
		drop everything from north-1 to all
		run 100ms
		crash north-1
		stop holding
		start north-1
		run 4s`)
	s.recoverAsAdvised()
	s.requireKept("south-1")
	s.play("rest")
}

// North-2 and the witness are only away, and are most of the true voters. Those that are left could fill two seats of three too.
func TestNoShardIsReseatedWhileThoseAwayCouldBeItsVoters(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		swap north-1
		run 5s
		bet kept at north-2
		cut north-2,witness from all
		wipe south-1
		start south-1
		run 4s
		drop everything from all to north-2,witness
		recover without north-2,witness,south-1 accepting loss
		run 10s`)
	for _, n := range s.nodes("north-1") {
		if members := statusOf(n).Members; members.IsVoter(n.id) {
			t.Errorf("%v has made %v the voters", n.id, members.Voters)
		}
	}
}

// North-1 hears nothing of the reseating, and keeps its permission. South-1 has voted, and forgets that it has.
func TestAVoterThatRestartsDoesNotHelpTheOldVotersToRecover(t *testing.T) {
	for _, fault := range []string{"crash", "wipe"} {
		t.Run(fault, func(t *testing.T) {
			s := withAGuestsLogLeft(t)
			s.play(`wipe witness
				start witness
				abandon all
				run 4s
				cut north-1 from all
				run 1s`)
			s.permitNamingAll()
			s.play(`until north-2 members changed
				cut north-2,witness from south-1
				` + fault + ` south-1
				start south-1`)
			s.c.network.mend(s.nodes("north-1"), s.nodes("south-1"))
			s.c.network.mend(s.nodes("south-1"), s.nodes("north-1"))
			if said := s.play("run 8s \n leaders"); strings.Count(said, "leads") != 1 {
				t.Fatal(said)
			}
			s.play("mend all")
			s.requireKept("south-1")
		})
	}
}

// splitInAReseating has the links fail just as north-2 has won the votes of all three founders.
func splitInAReseating(t *testing.T) *story {
	s := withAGuestsLogLeft(t)
	s.play(`wipe witness
		start witness
		abandon all
		run 4s`)
	s.permitNamingAll()
	s.play(`until north-2 members changed
		cut north-2,witness from north-1,south-1
		run 3s`)
	return s
}

// The command repeats its permission every few seconds, for as long as any shard waits.
func TestARepeatedPermissionDoesNotRecoverTheOldVoters(t *testing.T) {
	s := splitInAReseating(t)
	s.permitNamingAll()
	if said := s.play("run 6s \n leaders"); strings.Count(said, "leads") != 1 {
		t.Fatal(said)
	}
	s.play("mend all")
	s.requireKept("south-1")
}

func TestRecoverAcceptsNoLossAcrossASplit(t *testing.T) {
	s := withAGuestsLogLeft(t)
	s.play("cut north-2,witness from north-1,south-1 \n run 3s")
	if _, err := s.survey().PlanRecovery([]string{"north-1", "south-1"}); err == nil || !strings.Contains(err.Error(), "each side") {
		t.Errorf("recover says %v", err)
	}
}

func TestAPermissionToLoseIsNotRepeatedForLongNorAfterARestart(t *testing.T) {
	s := withAGuestsLogLeft(t)
	plan, err := s.survey().PlanRecovery([]string{"north-1", "south-1"})
	s.must(err)
	if seen := s.survey(); !seen.MayRepeat(plan, 0) || seen.MayRepeat(plan, protocol.LossRepeatedFor) {
		t.Error("it should be repeated at first, and only then")
	}
	for _, fault := range []string{"crash south-1", "start south-1"} {
		if s.play(fault + "\n run 1s"); s.survey().MayRepeat(plan, 0) {
			t.Errorf("it is repeated after %s", fault)
		}
	}
}

func TestStatusSaysToRestoreABackupWhenNoLogIsLeft(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		bet a at north-1
		abandon all
		wipe all
		start all
		run 4s`)
	if do := s.survey().Diagnose(false).Do.String(); !strings.Contains(do, "restore a backup") || strings.Contains(do, "homeward recover") {
		t.Errorf("it says %q", do)
	}
}

// The restart cost south-1 its permission, so north-2 stands in vain. The promises that it collects are not to an owner.
func TestStatusAsksForTheCommandAgainAfterARestartInAReseating(t *testing.T) {
	s := withAGuestsLogLeft(t)
	s.recoverAsAdvised()
	s.play(`run 60ms
		crash south-1
		start south-1
		run 6s`)
	s.recoverAsAdvised()
	s.requireKept("south-1")
}

// recoverAmong runs the command for an operator who reaches only some of the nodes.
func (s *story) recoverAmong(reached string, without ...string) {
	s.c.operator.runRecover(s.c.operator.survey(s.nodes(reached)), without)
}

// North-2 and the witness take bets, out of the reach of the operator and of the other two, which are most of the founders.
// North-1 has a log from before it was replaced.
func TestALaterCommandDoesNotRecoverTheOldVotersBesideSilentNewOnes(t *testing.T) {
	const replaced = `cluster 1+1+1
		add north-2
		run 1s
		backup north-1
		drain north-1
		run 4s
		bet kept at north-2
		`
	for name, split := range map[string]string{
		"after a swap": `cut north-2,witness from north-1,south-1
			restore north-1
			wipe south-1
			abandon north-1,south-1
			start north-1,south-1`,
		"after a reseating": `add north-1
			drain north-2
			run 5s
			restore north-1
			wipe south-1,witness
			abandon all
			start north-1,south-1,witness
			run 4s
			recover without north-1,south-1,witness accepting loss
			until north-2 members changed
			cut north-2,witness from north-1,south-1`,
	} {
		t.Run(name, func(t *testing.T) {
			s := &story{T: t}
			s.play(replaced + split + "\n run 46s")
			without := []string{"north-2", "south-1", "witness-1"}
			if s.survey().Node("north-1").LostData {
				without = append(without, "north-1")
			}
			s.recoverAmong("north-1,south-1", without...)
			if said := s.play("run 6s \n leaders"); strings.Count(said, "leads") != 1 {
				t.Fatal(said)
			}
			s.play("mend all")
			s.requireKept("south-1")
		})
	}
}

// This time they are dead. Once one of them is back with an empty disk, the other could be no majority.
func TestTheOldVotersAreRecoveredOnceASilentNodeIsBackEmpty(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		add north-2
		run 4s
		crash north-2,witness
		wipe south-1,witness
		abandon all
		start south-1
		run 6s`)
	if do := s.survey().Diagnose(false).Do.String(); !strings.Contains(do, "start one of them with an empty disk") {
		t.Fatalf("status says %q", do)
	}
	s.play("start witness \n run 6s")
	s.recoverAsAdvised()
	if s.play("run 6s"); len(s.survey().Waiting()) > 0 {
		t.Errorf("these still wait: %+v", s.survey().Waiting())
	}
}

// The command counts north-2's log as kept, but the empty voters would go on without it.
func TestRecoverAcceptsNoLossWhileOneNodeIsCutOff(t *testing.T) {
	s := withAGuestsLogLeft(t)
	s.play("cut north-2 from all \n run 4s")
	if _, err := s.survey().PlanRecovery([]string{"north-1", "south-1"}); err == nil || !strings.Contains(err.Error(), "cut off from north-2") {
		t.Errorf("recover says %v", err)
	}
	s.recoverAmong("all", "north-1", "south-1")
	s.play("run 6s \n mend all \n run 4s")
	if len(s.survey().Waiting()) > 0 {
		s.recoverAsAdvised()
	}
	s.requireKept("south-1")
}

// The command has seen north-2 and counted its log. It is lost before the permission arrives.
func TestARecoveryWaitsForANodeThatWentSilentAfterTheCommandSawIt(t *testing.T) {
	for _, fault := range []string{"cut north-2 from all", "drop everything from all to north-2", "crash north-2"} {
		t.Run(fault, func(t *testing.T) {
			s := withAGuestsLogLeft(t)
			plan, err := s.survey().PlanRecovery([]string{"north-1", "south-1"})
			s.must(err)
			s.play(fault + "\n run 1s")
			s.recoverAsEarlier(plan)
			if s.play("run 10s \n stop holding \n heal all \n run 4s"); len(s.survey().Waiting()) > 0 {
				s.recoverAsAdvised()
			}
			s.requireKept("south-1")
		})
	}
}

// North is dead, the witness is empty, and south-3 answers only the operator. Each refusal leads to the next step.
func TestStatusLeadsPastBothRefusalsWhenARegionIsDead(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 2+2+1
		add south-3
		run 6s
		crash north
		wipe witness
		abandon all
		start witness
		cut south-3 from all
		run 6s`)
	s.requireAdvice("cut off from south-3")
	s.play("crash south-3 \n run 4s")
	s.requireAdvice("start one of them with an empty disk")
	s.play("wipe south-3 \n heal south-3 \n run 4s")
	s.recoverAsAdvised()
	if s.play("run 8s"); len(s.survey().Waiting()) > 0 {
		t.Errorf("these still wait: %+v", s.survey().Waiting())
	}
}

// North-2 has the only log. Its link to South has long been down, and North's other node has never heard it either.
func TestARecoveryWaitsForANodeThatWasHeardOnlyThroughTheWitness(t *testing.T) {
	s := withAGuestsLogLeft(t, "cut north-2 from north-1,south-1 \n run 2s")
	seen := s.survey()
	s.play("crash north-2 \n run 1s")
	s.c.operator.runRecover(seen, []string{"north-1", "south-1"})
	if s.play("run 10s \n heal all \n mend all \n run 4s"); len(s.survey().Waiting()) > 0 {
		s.recoverAsAdvised()
	}
	s.requireKept("south-1")
}

// The command has said how much of the log remains. The node that had it then loses it, or is out of touch
// before the permission arrives, and is named for the data that it has lost of another shard.
func TestARecoveryKeepsAsMuchAsTheCommandSaid(t *testing.T) {
	if testing.Short() {
		t.Skip("its stories take seconds together")
	}
	for name, c := range map[string]struct{ before, after string }{
		"it starts without its disk":  {after: "backup north-2 \n wipe north-2 \n start north-2"},
		"it lost its disk just then":  {before: "backup north-2 \n wipe north-2 \n start north-2 \n run 1s"},
		"it is named, and is cut off": {before: "cut north-2 from all \n run 1s \n backup north-2"},
		"it is named, and dies":       {before: "backup north-2 \n crash north-2 \n run 1s"},
	} {
		t.Run(name, func(t *testing.T) {
			s := withAGuestsLogLeft(t)
			s.play("wipe witness \n start witness \n abandon all \n run 4s")
			seen := s.survey()
			plan, err := seen.PlanRecovery([]string{"north-1", "south-1", "witness"})
			s.must(err)
			if strings.Contains(name, "named") {
				plan.Without = append(plan.Without, "north-2")
			}
			s.play(c.before)
			s.c.operator.carryOut(plan)
			if said := s.play("run 60ms \n" + c.after + "\n run 8s \n leaders"); !strings.Contains(said, "nobody leads") {
				t.Fatal(said)
			}
			s.play("restore north-2 \n heal all \n run 5s")
			if len(s.survey().Waiting()) > 0 {
				s.recoverAsAdvised()
			}
			s.requireKept("south-1")
		})
	}
}

// South-2 is no voter, but new voters cannot be chosen without it.
func TestStatusSaysToMakeRoomOnABystanderThatARecoveryWaitsFor(t *testing.T) {
	s := withAGuestsLogLeft(t, "add south-2", "drain south-2", "run 3s")
	s.recoverAsAdvised()
	s.play("run 60ms \n exhaust south-2 \n run 4s")
	s.requireAdvice("Make room on south-2")
}

// Only the witness has the last bet, and only south-1 what comes before the witness's entries.
func TestAWitnessKeepsItsLogForAVoterThatTheCommandCounted(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		bets 20 at north-1
		run 1s
		crash south-1
		run 3s
		bet kept at north-1
		wipe north-1
		abandon north-1,south-1
		start north-1,south-1
		run 4s`)
	plan, err := s.survey().PlanRecovery([]string{"north-1"})
	s.must(err)
	plan.Without, plan.Unchecked = append(plan.Without, "south-1"), true
	s.play("cut south-1 from all \n run 1s")
	s.c.operator.carryOut(plan)
	s.play("run 5s \n mend all")
	s.requireKept("south-1")
}

// The witness was not told what would remain, as if it ran an earlier release. With its vote either empty region could win.
func TestNoReplicaStandsForARecoveryThatKeepsLessThanWasSaid(t *testing.T) {
	s := withAGuestsLogLeft(t)
	s.play("wipe witness \n start witness \n abandon all \n run 4s")
	plan, err := s.survey().PlanRecovery([]string{"north-1", "south-1", "witness"})
	s.must(err)
	s.play("wipe north-2 \n start north-2 \n run 1s")
	regions, witness := plan, plan
	regions.Told, witness.Told = nil, nil
	for _, n := range plan.Told {
		if n.Site == "witness" {
			witness.Told = append(witness.Told, n)
		} else {
			regions.Told = append(regions.Told, n)
		}
	}
	s.c.operator.carryOut(regions)
	s.recoverAsEarlier(witness)
	if said := s.play("run 8s \n leaders"); !strings.Contains(said, "nobody leads") {
		t.Error(said)
	}
}

// A new owner takes bets before its grant is committed, so the nodes that outlive it may hold an answered bet and know of no such epoch.
// South-2's old disk has that grant and not the bet. Its log is no later owner's than the witness's is.
func TestARecoveryKeepsAsMuchAsWasSaidOfAnEpochThatHadJustBegun(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 2+2+1 \n run 1s \n crash north")
	follower := s.nodes("south-2")[0]
	for follower.replicas[0].synced.end().Epoch < 2 && s.c.now < time.Minute {
		s.play("run 1ms")
	}
	s.play(`backup south-2
		bet kept at south-1
		crash south,witness
		wipe north,south-1
		restore south-2
		abandon all
		start all
		run 5s`)
	plan := s.advisedPlan()
	if seat := statusOf(s.nodes("witness")[0]); seat.Grant.Epoch != 1 || plan.Risks[0].Kept != seat.Last {
		t.Fatalf("the witness has %+v, and recover says %v", seat, plan.Risks)
	}
	plan.Without = append(plan.Without, "witness-1") // As if for the data that it has lost of another shard.
	s.play("crash witness \n run 1s")
	s.c.operator.carryOut(plan)
	if said := s.play("run 8s \n leaders"); !strings.Contains(said, "nobody leads") {
		t.Fatal(said)
	}
	s.play("start witness \n run 5s")
	if len(s.survey().Waiting()) > 0 {
		s.recoverAsAdvised()
	}
	s.requireKept("south-1")
}

// As above, but a deposed owner has survived too, with a long tail that nobody else saw. No grant that is known tells that from
// the later owner's log. An operator who has no cluster file must accept loss, although the witness has the bet.
func TestADeposedOwnersTailDoesNotLetARecoveryKeepLess(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 2+2+1 \n run 1s \n cut north from south,witness")
	s.offer(100*ms, "north-1")
	s.play("crash north")
	follower := s.nodes("south-2")[0]
	for follower.replicas[0].synced.end().Epoch < 2 && s.c.now < time.Minute {
		s.play("run 1ms")
	}
	s.play(`backup south-2
		bet kept at south-1
		crash south,witness
		mend all
		wipe north-2,south-1
		restore south-2
		abandon all
		start all
		run 5s`)
	plan := s.advisedPlan()
	plan.Without, plan.Unchecked = append(plan.Without, "witness-1"), true
	s.play("crash witness \n run 1s")
	s.c.operator.carryOut(plan)
	s.play("run 8s \n start witness \n run 5s")
	if len(s.survey().Waiting()) > 0 {
		s.recoverAsAdvised()
	}
	s.requireKept("south-1")
}

// As above, but the deposed owner's log is the only other one left. It is longer than the witness's, and lacks the bet.
func TestADeposedOwnersTailDoesNotPassForTheLogThatWasCounted(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 2+2+1 \n run 1s \n cut north from south,witness")
	s.offer(100*ms, "north-1")
	s.play(`crash north
		until south-1 elected
		bet kept at south-1
		crash south,witness
		mend all
		wipe north-2,south
		abandon all
		start all
		run 5s`)
	plan := s.advisedPlan()
	plan.Without = append(plan.Without, "witness-1") // As if for the data that it has lost of another shard.
	s.play("crash witness \n run 1s")
	s.c.operator.carryOut(plan)
	s.play("run 8s \n start witness \n run 5s")
	if len(s.survey().Waiting()) > 0 {
		s.recoverAsAdvised()
	}
	s.requireKept("south-1")
}
