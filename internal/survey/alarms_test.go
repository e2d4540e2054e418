package survey

import (
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

func TestEveryAlarmPages(t *testing.T) {
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	for _, alert := range Alarms {
		found := regexp.MustCompile(`(?s)alert: ` + alert + `\n.*?severity: (\w+)`).FindSubmatch(rules)
		if found == nil || string(found[1]) != "page" {
			t.Errorf("%s pages nobody", alert)
		}
	}
	for _, c := range diagnoses {
		d := diagnose(c.trouble)
		for _, trouble := range d.Troubles {
			if trouble.Level == Alarm && !slices.Contains(Alarms, trouble.Alert) {
				t.Errorf("%q names %s, which has no metric", trouble.Happened.Short, trouble.Alert)
			}
		}
		if d.Safe != Safe && !slices.ContainsFunc(Alarms, d.Raises) {
			t.Errorf("%q raises no alarm", d.Bets)
		}
	}
}

func TestFundsThatWaitForAnOperatorFailTheStatus(t *testing.T) {
	if err := diagnose(func(w *world) { w.Reconciling = true }).Err(); err != nil {
		t.Errorf("while they are being reconciled: %v", err)
	}
	if diagnose(func(w *world) { w.Reconciling, w.ReconcilingInVain = true, true }).Err() == nil {
		t.Error("it passes while they cannot be reconciled")
	}
	if diagnose(func(w *world) { w.FundsOnHold = true }).Err() == nil {
		t.Error("it passes while they are on hold")
	}
}

func TestOneSiteAloneCannotTellThatBetsAreSafe(t *testing.T) {
	d := diagnose(stop, func(w *world) { w.Kill("south") }, func(w *world) { w.Kill("witness") })
	if d.Safe != CannotTell {
		t.Errorf("it says %v", d.Bets)
	}
}

func TestAnEmptyRegionDoesNotMakeUpForALostVolume(t *testing.T) {
	north := &pb.Archive{Trouble: "no store has it", Shards: []*pb.ArchivedShard{listed(500, time.Second)}}
	south := &pb.Archive{Shards: []*pb.ArchivedShard{{Shard: "north/0", ListedAgo: listed(0, time.Second).ListedAgo}}}
	s := withStores(surveytest.New(), north, south)
	for _, r := range s.replicas("north/0") {
		if r.node.Site == "south" {
			r.Last, r.Evicted = 20, 0
		}
	}
	if d := s.Diagnose(false); d.Err() == nil || !d.Raises("HomewardArchiveLost") {
		t.Errorf("it says %v", d.Bets)
	}
}

func TestEvictedBetsAreNotCalledSafeUntilSomeNodeHasListedItsStore(t *testing.T) {
	unlisted := &pb.Archive{Shards: []*pb.ArchivedShard{{Shard: "north/0"}}}
	if d := withStores(surveytest.New(), unlisted, unlisted).Diagnose(false); d.Safe != CannotTell || !d.Raises("HomewardBetsInDoubt") {
		t.Errorf("before any listing, it says %v", d.Bets)
	}
	seen := &pb.Archive{Shards: []*pb.ArchivedShard{listed(0, 5*time.Minute)}}
	if d := withStores(surveytest.New(), unlisted, seen).Diagnose(false); d.Safe != Safe {
		t.Errorf("after one, it says %v", d.Bets)
	}
}

func TestNoRestoreIsAdvisedWhileTheWitnessHasEntries(t *testing.T) {
	statuses := statusesOf(stop)
	for _, s := range statuses[:4] {
		s.Generation, s.Replicas = nil, nil
	}
	statuses[4].Replicas[0].Base, statuses[4].Replicas[0].Last = 5, 9
	if d := Of(statuses...).Diagnose(false); d.Remedy.Action != Salvage || !strings.HasSuffix(d.Remedy.Command(), " --from BACKUP") {
		t.Errorf("it says %q", d.Do)
	}
}

func TestNoRecoveryIsAdvisedThatTheStoresRuleOut(t *testing.T) {
	s := Of(statusesOf(loseNorth, stop, func(w *world) { w.Restarted = []string{"south-1"} })...)
	if got := s.Remedy(); got.Action != Recover {
		t.Fatalf("at first it advises %+v", got)
	}
	s.RuleOutRecovery(errors.New("a store has more"))
	if d := s.Diagnose(false); d.Remedy.Action != BringBack || d.IfLost.Action != Salvage || d.Safe == Safe {
		t.Errorf("it says %v %v", d.Bets, d.Do)
	}
}
