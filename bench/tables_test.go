package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/drill"
)

func rendered(t *testing.T, results ...*result) string {
	t.Helper()
	dir := t.TempDir()
	for _, r := range results {
		if err := appendResult(dir, r); err != nil {
			t.Fatal(err)
		}
	}
	if err := render(dir); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(filepath.Join(dir, tablesFile))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestATableShowsTheWorstRunOfTheLastAttempt(t *testing.T) {
	loss := func(attempt int64, recovery float64) *result {
		return &result{Experiment: "node-loss", Began: time.Unix(attempt, 0), report: report{Report: drill.Report{Recovery: &recovery}}}
	}
	text := rendered(t, loss(1, 9), loss(2, 1.75), loss(2, 0.5))
	if want := "| Recovery, s | 1.75 | at most 1.5 | **missed** |"; !strings.Contains(text, want) {
		t.Errorf("want %q in:\n%s", want, text)
	}
}

func TestARunThatBrokeDownMeetsNoGoal(t *testing.T) {
	for _, e := range experiments {
		if e.figures == nil {
			continue
		}
		text := rendered(t, &result{Experiment: e.name, Failure: "no cluster"})
		if strings.Contains(text, "| met |") || !strings.Contains(text, "no cluster") {
			t.Errorf("%s hides its failure:\n%s", e.name, text)
		}
	}
}

// The steady figures would leave out the seconds after a region is switched off.
func TestAChangeIsJudgedByEveryBet(t *testing.T) {
	for _, name := range []string{"rolling-restart", "resize", "region-empty"} {
		slow := drill.Report{Steady: &drill.Latency{P999: 50}, All: &drill.Latency{P999: 900}}
		if text := rendered(t, &result{Experiment: name, report: report{Report: slow}}); !strings.Contains(text, "| 900.0 | at most 400 | **missed** |") {
			t.Errorf("%s is flattered:\n%s", name, text)
		}
	}
}

func TestNumber(t *testing.T) {
	for want, got := range map[string]string{"999": number(999, 0), "1,234,567.9": number(1234567.89, 1), "-100": number(-100, 0), "0.8": number(0.8, -1)} {
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
