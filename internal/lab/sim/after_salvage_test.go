package sim

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// The plan is saved in the log, and a repair that cannot pin its damage down takes the whole log back to before that.
func TestARepairKeepsItsNodeInItsGeneration(t *testing.T) {
	for _, name := range []string{"south-1", "north-1", "witness-1"} {
		t.Run(name, func(t *testing.T) {
			if err := repairToBefore(t, name, "salvage"); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestARepairToBeforeTwoSalvagesKeepsItsNodeInItsGeneration(t *testing.T) {
	known := knownissue.Open(t, "a-repair-forgets-two-salvages")
	if err := repairToBefore(t, "south-1", "salvage \n run 2s \n salvage"); err != nil {
		known.Miss(true, "%v", err)
	}
}

// repairToBefore returns an error if the node ends in another generation than its peers.
func repairToBefore(t *testing.T, name, salvages string) error {
	s := &story{T: t}
	s.play(fmt.Sprintf("cluster 2+2+1 \n bets 20 at north-1 \n crash %[1]s \n start %[1]s \n run 2s \n bets 20 at north-1 \n %s \n run 2s \n crash %[1]s", name, salvages))
	n := s.nodes(name)[0]
	for _, path := range slices.Sorted(slices.Values(n.disk.fs.Files(logDir)))[1:] {
		n.rotToTheEnd(path)
		n.rot(path, func(int64) int64 { return 0 }, true) // That may spare the manifest, which has a copy of the plan.
	}
	s.play("start " + name + "\n run 10s")
	if got := n.process.generation; got != s.c.plan.Generation {
		return fmt.Errorf("%s is of generation %v, and its peers of %v", name, got, s.c.plan.Generation)
	}
	if role, _ := n.replicas[0].core().Role(); !role.Current() {
		t.Errorf("it is %v", role)
	}
	s.play("rest")
	return nil
}

// copyingVolumes stops once south-1 has copied some. The only log with a start is south-2's, which ends in the middle of the first.
func copyingVolumes(t *testing.T) (s *story, copied []string) {
	s = &story{T: t}
	s.play(`cluster 2+2+1
		bets 10 at north-1
		run 2s
		bets 1 at north-1
		crash south-2
		bets 1050 at north-1
		wipe south-1
		drop Runs from all to south-1
		start south-1
		run 3s
		crash north
		wipe witness
		start witness,south-2
		run 100ms`)
	n := s.nodes("south-1")[0]
	copied = n.disk.fs.Files(path.Join(volumesDir, volume.Folder(s.c.shards[0])))
	if len(copied) == 0 {
		t.Fatal("south-1 has copied nothing")
	}
	return s, copied
}

func TestASalvageSetsAsideTheVolumeThatItCutsThrough(t *testing.T) {
	s, copied := copyingVolumes(t)
	n := s.nodes("south-1")[0]
	n.rot(copied[0], func(size int64) int64 { return size / 4 }, false)
	s.play("salvage among south,witness \n stop holding \n run 5s")
	first, _ := volume.ParseName(path.Base(copied[0]))
	if kept := s.c.plan.Shards[0].End.Index; kept <= first.After || kept >= first.Last || !strings.Contains(fmt.Sprint(s.c.operator.refusal), first.String()) {
		t.Fatalf("the salvage has kept %d entries beside %v, and said: %v", kept, first, s.c.operator.refusal)
	}
	for _, file := range copied {
		isIt := func(aside string) bool { return strings.HasSuffix(aside, path.Base(file)) }
		if !slices.ContainsFunc(n.disk.fs.Files(dataDir+"/set-aside"), isIt) {
			t.Errorf("%s is not set aside", file)
		}
	}
}

func TestASalvageKeepsTheVolumesThatARebuildHasCopied(t *testing.T) {
	s, copied := copyingVolumes(t)
	s.play("salvage among south,witness \n stop holding \n run 5s")
	for _, file := range copied {
		name, _ := volume.ParseName(path.Base(file))
		if kept := s.c.plan.Shards[0].End.Index; name.Last > kept {
			t.Errorf("the salvage has kept %d entries, and south-1 had %v", kept, name)
		}
	}
}

// Seed 11021634 found this. The witness is replaced while South is down, and North's disk then goes back to before that.
// Only the new witness can be elected, and its requests are lost for a while. No look at the status may call an operator meanwhile.
func TestStatusAdvisesNoSalvageWhileOnlyTheWitnessesKnowOfASwap(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		bets 5 at north-1
		backup north-1
		crash south
		swap witness-1
		run 4s
		bets 5 at north-1
		restore north-1
		drop VoteRequest from all to all
		start north,south
		run 2s`)
	if way := s.c.referees[0].wayOn(); way != "witness-2 could be elected by everyone" {
		t.Fatalf("the way on is %q", way)
	}
	for range 30 {
		s.play("run 200ms")
		if diagnosis := s.survey().Diagnose(false); diagnosis.LastResort().Action == survey.Salvage {
			t.Fatalf("at %v, status says: %v", s.c.now, diagnosis.Do)
		}
	}
	s.play("rest")
}

func TestNodesThatNeverHearOfASalvageTakeNoMoreBets(t *testing.T) {
	known := knownissue.Limit(t, "given-up-nodes-never-hear")
	s := &story{T: t}
	said := s.play(`cluster 1+1+1
		add witness-2
		drain witness-2
		run 8s
		cut north,witness-1 from south,witness-2
		run 2s
		salvage among south-1,witness-2
		bet late at north-1`)
	if strings.Contains(said, "accepted") {
		known.Miss(strings.Contains(said, "bet late: accepted"), "%s", said)
	}
}
