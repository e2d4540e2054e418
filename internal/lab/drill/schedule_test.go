package drill

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

func TestParseFaults(t *testing.T) {
	got, err := parseFaults(strings.NewReader("at_ms,action,target\n9000,heal,\n1500,cut,north>south\n9000,heal\n"))
	want := []Step{{At: 1500 * time.Millisecond, Action: "cut", Target: "north>south"}, {At: 9 * time.Second, Action: "heal"}, {At: 9 * time.Second, Action: "heal"}}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
	for text, problem := range map[string]string{
		"1,kill,north\n-1,kill,north": "line 2: at_ms",
		"1,explode,north":             "unknown action",
		"1,kill,":                     "no target",
		"1":                           "1 fields",
	} {
		if _, err := parseFaults(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), problem) {
			t.Errorf("%q: got %v, want an error about %q", text, err, problem)
		}
	}
}

func FuzzParseFaults(f *testing.F) {
	f.Add("at_ms,action,target\n10000,kill,north\n20000,start,north\n5,heal,\n")
	f.Fuzz(func(t *testing.T, text string) {
		steps, _ := parseFaults(strings.NewReader(text))
		for i, step := range steps {
			if step.At < 0 || i > 0 && step.At < steps[i-1].At {
				t.Fatalf("steps out of order: %v", steps)
			}
		}
	})
}

func TestChaosKeepsToTheFaultModel(t *testing.T) {
	const duration = 10 * time.Minute
	nodes := []string{"north-1", "north-2", "south-1", "south-2", "witness-1"}
	drawn := map[string]bool{}
	for seed := range uint64(50) {
		steps := chaos(seed, nodes, duration)
		if !slices.Equal(steps, chaos(seed, nodes, duration)) {
			t.Fatalf("seed %d gave two schedules", seed)
		}
		owed := map[[2]string]time.Duration{} // Mends, and since when.
		disksGood := false
		for i, step := range steps {
			drawn[step.Action] = true
			step.Target, _, _ = strings.Cut(step.Target, "@") // A heal names no rate.
			if step.WhenRedundant {
				if disksGood = true; len(owed) > 0 {
					t.Fatalf("seed %d waits for redundancy at %s while %v are owed", seed, step.At, owed)
				}
			}
			if step.Action == "wipe" || step.Action == "rollback" || step.Action == "damage" {
				if !disksGood {
					t.Fatalf("seed %d: %v may meet an earlier bad disk", seed, step)
				}
				disksGood = false
			}
			for mend, since := range owed {
				if step.At-since > 10*time.Second || step.At > duration {
					t.Fatalf("seed %d: %v is still owed at %s", seed, mend, step.At)
				}
			}
			delete(owed, [2]string{step.Action, step.Target})
			if mend, breaks := cures[step.Action]; breaks {
				owed[[2]string{mend, step.Target}] = step.At
			}
			if step.MustServe { // Its faults last for exactly the promised time more. A mend any sooner would hide a stall.
				if steps[i+1].At != step.At+10*time.Second {
					t.Fatalf("seed %d: %v is followed by %v", seed, step, steps[i+1])
				}
				for mend := range owed {
					owed[mend] = step.At
				}
			}
		}
		if len(owed) > 0 {
			t.Fatalf("seed %d ends with %v owed", seed, owed)
		}
	}
	for action := range cures {
		if !drawn[action] {
			t.Errorf("%s was never drawn", action)
		}
	}
}

func TestWhatIsLeftBroken(t *testing.T) {
	for story, want := range map[string]bool{
		"kill north, start north-1":                false,
		"kill south, start south-1":                true,
		"wipe south-2, start south":                false,
		"pause north, start north":                 true,
		"pause north, kill north, start north":     false,
		"snapshot north":                           false,
		"cut north:south, heal north>south":        true,
		"cut north, heal north:south":              true,
		"cut south-1, cut north>south, heal south": false,
		"cut witness, heal":                        false,
		"thin north@5":                             true,
		"thin north>south@5, heal north:south":     false,
	} {
		var actions []history.Fault
		for step := range strings.SplitSeq(story, ", ") {
			action, target, _ := strings.Cut(step, " ")
			actions = append(actions, history.Fault{Action: action, Target: target})
		}
		if got := broken(actions, []string{"north-1", "south-1", "south-2", "witness-1"}); got != want {
			t.Errorf("after %s, broken is %t", story, got)
		}
	}
}

func TestEveryBuiltinScenarioFitsItsCluster(t *testing.T) {
	layout := Layout{Nodes: []string{"north-1", "south-1", "witness-1"}, Owner: func(string) string { return "south-1" }}
	for _, kind := range Kinds {
		plan := Plan{Scale: 0.01, Region: "south", Rate: new(1000.0)}
		if kind.Name == "rolling-upgrade" {
			plan.From = "homeward-old"
		}
		if kind.Name == bigDayName || kind.Name == oneBurstName {
			plan.Rate = nil
		}
		s, err := Builtin(kind.Name, plan)
		if err != nil {
			t.Fatal(err)
		}
		if s.Faults == nil {
			continue
		}
		steps := s.Faults(layout)
		if err := checkTargets(steps, layout.Nodes); err != nil || steps[len(steps)-1].At > s.Source.Length() {
			t.Errorf("%s: %v, with steps %v", kind.Name, err, steps)
		}
	}
	if err := checkTargets([]Step{{Action: "thin", Target: "north:south@50"}}, layout.Nodes); err != nil {
		t.Error(err)
	}
	if checkTargets([]Step{{Action: "cut", Target: "north>south-2"}}, layout.Nodes) == nil {
		t.Error("a node that does not exist was accepted as a target")
	}
}

func TestADrillDeletesOnlyItsOwnFiles(t *testing.T) {
	given := t.TempDir()
	for _, others := range []int{0, 1} {
		dir, remove, err := freshDir(given)
		if err != nil || (dir == given) != (others == 0) {
			t.Fatalf("with %d other files, got %s, %v", others, dir, err)
		}
		if err := errors.Join(os.Mkdir(filepath.Join(dir, "data"), 0o700), remove()); err != nil {
			t.Fatal(err)
		}
		if left, err := os.ReadDir(given); err != nil || len(left) != others {
			t.Fatalf("%v is left (%v), want %d files", left, err, others)
		}
		if err := os.WriteFile(filepath.Join(given, "trace.csv"), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
