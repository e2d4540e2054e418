package survey

import (
	"slices"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

// statusesOf returns what the nodes of a troubled cluster say, for a test to change further.
func statusesOf(troubles ...func(*world)) []*pb.GetStatusResponse {
	w := surveytest.New()
	for _, trouble := range troubles {
		trouble(w)
	}
	return w.Statuses()
}

func TestDamageIsARiskUnlessARemainingNodeHasACopy(t *testing.T) {
	for name, c := range map[string]struct {
		neighbourHas, witnessTrimmed uint64
		atRisk                       bool
	}{
		"its neighbour has every entry":       {9, 9, false},
		"the witness has those that it lacks": {5, 5, false},
		"neither has entry 5":                 {4, 5, true},
	} {
		statuses := statusesOf(stop, func(w *world) { w.Kill("north") })
		for _, s := range statuses {
			for _, r := range s.Replicas {
				r.Last = 9
				r.Committed = 9
				switch s.Node {
				case "south-1":
					s.Disk.DamagedEntries = 1
				case "south-2":
					r.Last = c.neighbourHas
					r.Committed = c.neighbourHas
				default:
					r.Base = c.witnessTrimmed
				}
			}
		}
		s := Of(statuses...)
		plan, _ := s.PlanRecovery([]string{"north"})
		if d := s.Diagnose(false); plan.MayLose() != c.atRisk || (d.Bets.Short == "Not certain") != c.atRisk {
			t.Errorf("%s: the risks are %v. Are bets safe? %v", name, plan.Risks, d.Bets)
		}
	}
}

// The witness has stood in for North, so beside South's it has the only copy of the newest entries.
func TestDamageAtTheWitnessIsARiskUnlessTheRegionHasCaughtUp(t *testing.T) {
	for northHas, atRisk := range map[uint64]bool{5: true, 9: false} {
		statuses := statusesOf(stop, func(w *world) { w.Kill("south") })
		for _, s := range statuses {
			for _, r := range s.Replicas {
				r.Last = northHas
				r.Committed = 5
				if s.Node == "witness-1" {
					s.Disk.DamagedEntries = 1
					r.Base = 5
					r.Last = 9
				}
			}
		}
		if plan, _ := Of(statuses...).PlanRecovery([]string{"south"}); plan.MayLose() != atRisk {
			t.Errorf("North has %d of 9 entries, and the risks are %v", northHas, plan.Risks)
		}
	}
}

// North was cut off as the owner, and logged bets that never committed. South then gave those indexes to others.
func TestADeposedOwnersTailIsNoCopyOfDamagedEntries(t *testing.T) {
	statuses := statusesOf(stop, func(w *world) { w.Kill("south") })
	for _, s := range statuses {
		for _, r := range s.Replicas {
			r.Grant = &pb.Grant{Epoch: 1}
			r.Last = 45
			r.Committed = 5
			if s.Node == "witness-1" {
				s.Disk.DamagedEntries = 1
				r.Grant.Epoch = 2
				r.Base = 5
				r.Last = 19
				r.Committed = 19
			}
		}
	}
	if plan, _ := Of(statuses...).PlanRecovery([]string{"south"}); !plan.MayLose() {
		t.Error("the recovery is said to be safe")
	}
}

// A node that answers does not speak for its silent neighbour, which may hold the last copy of a bet.
func TestBetsAreInDoubtBesideLostDataAndOneSilentNode(t *testing.T) {
	d := diagnose(stop, func(w *world) {
		w.LostData = []string{"north-1", "north-2"}
		w.Kill("south-1")
	})
	if d.Bets.Short != "Not certain" || !slices.ContainsFunc(d.Troubles, func(t Trouble) bool { return t.Do.Short == "Erase no disk" }) {
		t.Errorf("Are bets safe? %v\n%v", d.Bets, d.Troubles)
	}
}

func TestBetsAreInDoubtWheneverTheLastResortMayGiveSomeUp(t *testing.T) {
	d := diagnose(stop, func(w *world) {
		w.Kill("north")
		w.Restarted = []string{"south-1", "south-2"}
		w.Trimmed = 9
	})
	if d.LastResort().Action != Salvage || d.Bets.Short != "Not certain" {
		t.Errorf("Are bets safe? %v\nTo do: %v", d.Bets, d.Do)
	}
}

func TestRecoveryIsNeitherAdvisedNorRunWhileBetsWaitForBothRegions(t *testing.T) {
	s := Of(statusesOf(stop, func(w *world) {
		w.NeverStandsIn = true
		w.Kill("north")
	})...)
	if do := s.Diagnose(false).Do.String(); !strings.HasPrefix(do, "Bring North back now. Recovery cannot help") {
		t.Errorf("it advises: %v", do)
	}
	if _, err := s.PlanRecovery([]string{"north"}); err == nil {
		t.Error("recover would go ahead")
	}
}

func TestAnEmptyRegionNeedsNoRecoveryEvenIfBetsWaitForBoth(t *testing.T) {
	statuses := statusesOf(stop, func(w *world) {
		w.NeverStandsIn = true
		w.LostData = []string{"south-1", "south-2"}
	})
	for _, st := range statuses {
		if strings.HasPrefix(st.Node, "south") {
			st.Generation = nil
		}
	}
	if d := Of(statuses...).Diagnose(false); d.LastResort().Action != "" {
		t.Errorf("North and the witness can elect an owner, and it advises: %v", d.Do)
	}
}

// An old disk shows as lost data, but counts in an election by everyone.
func TestWithEveryNodeUpRecoveryIsAdvisedOnlyIfAReplicaAsks(t *testing.T) {
	for _, asks := range []bool{false, true} {
		d := diagnose(stop, func(w *world) {
			w.LostData = []string{"south-1"}
			w.Restarted = w.Names
			if asks {
				w.Cure = pb.Cure_CURE_RECOVER
			}
		})
		if strings.Contains(d.Do.String(), "homeward recover") != asks {
			t.Errorf("a replica asks: %v. The advice is: %v", asks, d.Do)
		}
	}
}

func TestAShardLacksACopyUntilAFormerVoterHasRetired(t *testing.T) {
	statuses := statusesOf(func(w *world) { w.Names = append(w.Names, "south-3") })
	former := statuses[len(statuses)-1]
	former.Replicas = nil // They are dormant.
	former.MayBeOld = []string{"south/0"}
	if s := Of(statuses...); !s.Shards[0].Redundant || s.Shards[1].Redundant {
		t.Errorf("the shards are %+v", s.Shards)
	}
}

// Every node in the regions counts as having lost its data, south-2 because it has retired. It still has all that the witness trimmed.
func TestStatusOffersASalvageFromANodeThatHasLeft(t *testing.T) {
	statuses := statusesOf(stop, func(w *world) { w.Trimmed = 9; w.LostData = w.Names[:4]; w.Cure = pb.Cure_CURE_SALVAGE })
	for _, s := range statuses {
		for _, r := range s.Replicas {
			r.Voters = []string{"north-1", "south-1", "witness-1"}
			if s.Node == "south-2" {
				r.Last, r.Committed = 12, 12
			}
		}
	}
	if got := Of(statuses...).Diagnose(false).Do.String(); !strings.Contains(got, "run homeward salvage.") {
		t.Errorf("it says %q", got)
	}
}

func TestStatusDoesNotWaitForARemovedVoterToSayThatEntriesAreGone(t *testing.T) {
	statuses := statusesOf(stop, func(w *world) { w.Trimmed = 9; w.Restarted = w.Names })
	for _, s := range statuses {
		for _, r := range s.Replicas {
			r.Voters = []string{"north-1", "north-2", "south-1", "south-3", "witness-1"}
		}
	}
	if got := Of(statuses...).Diagnose(false).Do.String(); !strings.Contains(got, "run homeward salvage.") {
		t.Errorf("it says %q", got)
	}
}

func TestWithNoLedgerInEitherRegionOnlyABackupIsLeft(t *testing.T) {
	statuses := statusesOf(stop)
	for _, s := range statuses[:4] {
		s.Generation, s.Replicas = nil, nil
	}
	if d := Of(statuses...).Diagnose(false); d.Remedy.Action != Restore || !strings.Contains(d.Do.String(), "neither region has a ledger") {
		t.Errorf("it says %q", d.Do)
	}
}

// South-2 has left the shard, or has yet to join it. An election among the voters would give up what only it holds.
func TestEntriesThatNoVoterHasNeedASalvage(t *testing.T) {
	statuses := statusesOf(stop, func(w *world) { w.Kill("north") })
	for _, s := range statuses {
		r := s.Replicas[0]
		r.Voters, r.Role = []string{"north-1", "south-1", "witness-1"}, pb.Role_ROLE_UNVOUCHED
		if s.Node == "south-2" {
			r.Last, r.Committed = 9, 9
		}
	}
	if remedy := Of(statuses...).Remedy(); remedy.Command() != "homeward salvage --without north" {
		t.Errorf("it advises %v", remedy)
	}
	// North may only be silent, so a script that obeys the remedy must not give it up.
	if d := Of(statuses...).Diagnose(false); d.Remedy.Action != BringBack || d.IfLost.Action != Salvage {
		t.Errorf("its remedy is %v, and if that fails %v", d.Remedy, d.IfLost)
	}
}

// North-1's disk is damaged, and the witness's has been put back. An election would keep South's log, which lacks what north-1 knows to be committed.
func TestTheLogOfAVoterThatHasLostItsDataMakesNoRecoverySafe(t *testing.T) {
	for name, c := range map[string]struct {
		southHas, southsEpoch uint64
		want                  Action
	}{
		"South has it all":                 {31, 2, Recover},
		"South is behind":                  {28, 2, Salvage},
		"South has a deposed owner's tail": {50, 1, Salvage},
	} {
		statuses := statusesOf(stop, func(w *world) {
			w.Names = []string{"north-1", "south-1", "witness-1"}
			w.LostData, w.Restarted, w.Cure = w.Names[:1], w.Names, pb.Cure_CURE_RECOVER
		})
		north, south := statuses[0].Replicas[0], statuses[1].Replicas[0]
		north.Last, north.Committed, north.Grant = 41, 31, &pb.Grant{Epoch: 2}
		south.Last, south.LastEpoch = c.southHas, c.southsEpoch
		s := Of(statuses...)
		if plan, _ := s.PlanRecovery([]string{"north-1"}); s.Remedy().Action != c.want || plan.MayLose() != (c.want == Salvage) {
			t.Errorf("%s: it advises %v, and the risks are %v", name, s.Remedy(), plan.Risks)
		}
	}
}

// South-1 was rebuilding when North died. It counts as a voter, but only for a log that has all which it was promised.
func TestARecoveryNeedsALogThatReachesEveryFloor(t *testing.T) {
	for floor, mayLose := range map[uint64]bool{9: false, 10: true} {
		statuses := statusesOf(stop, func(w *world) { w.Kill("north") })
		statuses[0].Replicas[0].Floor = &pb.LogEnd{Last: floor}
		statuses[1].Replicas[0].Last = 9
		if plan, err := Of(statuses...).PlanRecovery([]string{"north"}); err != nil || plan.MayLose() != mayLose {
			t.Errorf("with a floor at %d and a log of 9, the risks are %v, and the error is %v", floor, plan.Risks, err)
		}
	}
}

// A former voter forgets its log on purpose, and shows it again whenever others that are out of date ask for its vote.
func TestAVoterThatHasRetiredIsNotSaidToHaveLostData(t *testing.T) {
	for name, c := range map[string]struct {
		disk       string
		unassigned bool
		last       uint64
		lostData   []string
		want       bool
	}{
		"it has retired":                      {"intact", true, 5, nil, false},
		"its disk was found damaged":          {"damaged", true, 5, nil, true},
		"it was erased before this boot":      {"intact", true, 0, nil, true},
		"it joined after the others had gone": {"intact", false, 5, nil, true},
		"all who say so have lost their own":  {"intact", true, 5, []string{"south-1", "south-2", "witness-1"}, true},
	} {
		statuses := statusesOf(stop, func(w *world) {
			w.Names = append(w.Names, "south-3")
			w.LostData = append(c.lostData, "south-3")
			w.Kill("north")
		})
		for _, status := range statuses {
			for _, r := range status.Replicas {
				if status.Node == "south-3" {
					status.Disk.Found, r.Unassigned, r.Last = c.disk, c.unassigned, c.last
				} else {
					r.Voters, r.Committed = []string{"north-1", "north-2", "south-1", "south-2", "witness-1"}, 10
				}
			}
		}
		s := Of(statuses...)
		if d := s.Diagnose(false); s.Node("south-3").LostData != c.want || !c.want && strings.Contains(d.Do.String(), "south-3") {
			t.Errorf("%s: it has lost data: %v. The advice is: %v", name, s.Node("south-3").LostData, d.Do)
		}
		if err := s.checkLost(s.Node("south-3")); (err == nil) != c.want {
			t.Errorf("%s: to give it up gets %v", name, err)
		}
	}
}

// Only an owner knows whether it refuses bets, as it does for a full disk.
func TestAShardWhoseOwnerDoesNotAnswerIsNotSaidToTakeBets(t *testing.T) {
	s := Of(statusesOf()[1:]...) // The others still hear north-1.
	if bets := s.Diagnose(false).Bets; s.Tally().TakingBets != 1 || strings.Contains(bets.Short, "betting goes on") {
		t.Errorf("%s %v", s.Summary(), bets)
	}
	if len(s.Waiting()) > 0 {
		t.Errorf("a recovery would take %v for stopped", s.Waiting())
	}
}

// Even after a salvage, most voters must vote. An empty disk will do.
func TestNoRecoveryIsAdvisedWhileTooFewVotersAnswerToElectAnOwner(t *testing.T) {
	s := Of(statusesOf(stop, func(w *world) {
		w.Kill("north")
		w.Kill("south-2")
	})...)
	if do := s.Diagnose(false).Do.String(); strings.Contains(do, "homeward recover") || !strings.Contains(do, "empty disk") {
		t.Errorf("it advises: %v", do)
	}
	if plan, _ := s.PlanRecovery([]string{"north", "south-2"}); !plan.MayLose() {
		t.Error("recover would go ahead")
	}
}
