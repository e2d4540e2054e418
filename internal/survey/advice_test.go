package survey

import (
	"slices"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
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

func TestConsentCoversOnlyTheRisksThatWereShown(t *testing.T) {
	plan := func(targets []string, lostData ...string) Recovery {
		plan, _ := Of(statusesOf(stop, func(w *world) { w.Kill("north"); w.LostData = lostData })...).PlanRecovery(targets)
		return plan
	}
	north := []string{"north"}
	worsening := []Recovery{plan(north), plan(north, "south-1"), plan(north, "south-1", "witness-1")}
	for i, shown := range worsening {
		for j, now := range worsening {
			if got := now.RisksNoMoreThan(shown); got != (j <= i) {
				t.Errorf("consent to %v covers %v: %v", shown.Risks, now.Risks, got)
			}
		}
	}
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

// An old disk shows as lost data, but counts in an election by everyone.
func TestWithEveryNodeUpRecoveryIsAdvisedOnlyIfAReplicaAsks(t *testing.T) {
	for _, asks := range []bool{false, true} {
		d := diagnose(stop, func(w *world) {
			w.LostData = []string{"south-1"}
			w.Restarted = w.Names
			if asks {
				w.Waiting = "run homeward recover --without south-1"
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

func TestLossIsNotAcceptedWhileTheNewestRegistryIsCutOff(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		statuses := statusesOf(stop, func(w *world) {
			w.Kill("north")
			w.LostData = []string{"south-1"}
			if cutOff {
				w.Cut("witness", "south")
			}
		})
		for _, s := range statuses {
			if s.Node == "witness-1" {
				s.RegistryPosition = 7
			}
		}
		plan, err := Of(statuses...).PlanRecovery([]string{"north", "south-1"})
		if !plan.MayLose() || (err != nil) != cutOff {
			t.Errorf("the witness is cut off: %v; the risks are %v, and the objection is %v", cutOff, plan.Risks, err)
		}
	}
}

func TestStatusNamesANodeThatIsAheadOfTheVoters(t *testing.T) {
	for want, southOwner := range map[string]string{"stop south-2 and name it too": "", "Do not stop it": "south-1"} {
		statuses := statusesOf(stop, func(w *world) { w.Kill("north"); w.Owners["south/0"] = southOwner })
		for _, s := range statuses {
			r := s.Replicas[0]
			r.Voters = []string{"north-1", "south-1", "witness-1"}
			r.Role = pb.Role_ROLE_UNVOUCHED
			if s.Node == "south-2" {
				r.Last = 9
				r.Committed = 9
			}
		}
		if got := Of(statuses...).Diagnose(false).Do.String(); !strings.Contains(got, "Copy the data folder of south-2") || !strings.Contains(got, want) {
			t.Errorf("it says %q, and not %q", got, want)
		}
	}
}

// Every node in the regions counts as having lost its data, south-2 because it has retired. It still has all that the witness trimmed.
func TestStatusOffersARecoveryFromANodeThatHasLeft(t *testing.T) {
	statuses := statusesOf(stop, func(w *world) { w.Trimmed = 9; w.LostData = w.Names[:4]; w.Waiting = "run homeward recover" })
	for _, s := range statuses {
		s.Protocol = &pb.Protocol{InForce: uint32(protocol.Reseating)}
		for _, r := range s.Replicas {
			r.Voters = []string{"north-1", "south-1", "witness-1"}
			if s.Node == "south-2" {
				r.Last, r.Committed = 12, 12
			}
		}
	}
	if got := Of(statuses...).Diagnose(false).Do.String(); !strings.Contains(got, "recover --accept-loss") {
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
	if got := Of(statuses...).Diagnose(false).Do.String(); !strings.Contains(got, "recover --accept-loss") {
		t.Errorf("it says %q", got)
	}
}

func TestStatusSaysWhyARecoveryThatIsNeededWouldBeRefused(t *testing.T) {
	statuses := statusesOf(stop, func(w *world) { w.LostData = w.Names[:4]; w.Waiting = "run homeward recover" })
	if got := Of(statuses...).Diagnose(false).Do.String(); !strings.Contains(got, "neither region would remain") {
		t.Errorf("it says %q", got)
	}
}

// South-1 still has the entries that an earlier recovery gave up, or that a deposed owner never committed. No winner could keep those.
func TestARecoveryIsNotHeldToEntriesThatWereGivenUp(t *testing.T) {
	const laterEra = 61734502000001
	for name, c := range map[string]struct{ committed, epoch uint64 }{"given up": {100, laterEra}, "never committed": {20, 5}} {
		statuses := statusesOf(stop, func(w *world) { w.Kill("north") })
		for _, status := range statuses {
			for _, r := range status.Replicas {
				r.Grant, r.Committed, r.Last = &pb.Grant{Epoch: c.epoch}, 30, 30
				if status.Node == "south-1" {
					r.Grant, r.Committed, r.Last = &pb.Grant{Epoch: 4}, c.committed, 100
				}
			}
		}
		plan, _ := Of(statuses...).PlanRecovery([]string{"north"})
		plan.Unchecked = true
		if kept := plan.Request(true).Kept; len(kept) == 0 || kept[0].Last != 30 || kept[0].Epoch != c.epoch {
			t.Errorf("%s: it must keep %v", name, kept)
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

// Even with loss, most voters must vote. An empty disk will do.
func TestNoRecoveryIsAdvisedWhileTooFewVotersAnswerToElectAnOwner(t *testing.T) {
	s := Of(statusesOf(stop, func(w *world) {
		w.Kill("north")
		w.Kill("south-2")
	})...)
	if do := s.Diagnose(false).Do.String(); strings.Contains(do, "homeward recover") || !strings.Contains(do, "empty disk") {
		t.Errorf("it advises: %v", do)
	}
	if _, err := s.PlanRecovery([]string{"north", "south-2"}); err == nil {
		t.Error("recover would go ahead")
	}
}
