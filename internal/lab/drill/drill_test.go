package drill

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// TestADrillOnRealProcesses replays a trace in which North dies for good, so
// the drill has to bring it back before it can audit both regions.
func TestADrillOnRealProcesses(t *testing.T) {
	dir := t.TempDir()
	const keys = 200
	var trace strings.Builder
	for i := range keys {
		at, market := i*10_000, []string{"north.final", "south.derby"}[i%2]
		fmt.Fprintf(&trace, "%d,place,north,%s,b%d,ana,1,lay,250,%d\n", at, market, i, 1+i)
		fmt.Fprintf(&trace, "%d,place,south,%s,b%d,ana,1,lay,250,%d\n", at, market, i, 1+i+i%3) // A retry, or a conflict.
		fmt.Fprintf(&trace, "%d,read,south,%s,,,,,,\n", at, market)
	}
	for name, text := range map[string]string{"trace.csv": trace.String(), "faults.csv": "500,kill,north\n"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	scenario, err := Replay(filepath.Join(dir, "trace.csv"), filepath.Join(dir, "faults.csv"))
	if err != nil {
		t.Fatal(err)
	}
	cluster := rig.Defaults()
	cluster.Binary, cluster.Dir, cluster.Port = harness.Binary(t), filepath.Join(dir, "cluster"), 0
	cluster.Nodes, cluster.Copies, cluster.Shards = 1, 1, 2
	outcomes := filepath.Join(dir, "outcomes.txt")
	report, err := Run(t.Context(), Options{Rig: cluster, Scenario: scenario, Protocol: load.Stream, Outcomes: outcomes, Readers: 2, Out: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	report.Print(t.Output())
	if report.Err() != nil || report.Bets != keys || len(report.Audit.Audited) != 2 {
		t.Errorf("want %d bets audited in both regions, and no failure", keys)
	}
	if report.Recovery == nil || report.Redundancy != nil {
		t.Error("a fault that was never mended has a recovery, and no redundancy")
	}
	if report.LongestWait < 0.1 {
		t.Errorf("the longest wait with a safe majority was %g s, though bets had to wait for a lease to run out", report.LongestWait)
	}
	if timed := report.Feed.ThroughFaults; timed == nil || timed.Count < 2*keys {
		t.Errorf("the readers of two regions were timed on %+v", timed)
	}
	text, _ := os.ReadFile(outcomes)
	lines := strings.Fields(string(text))
	if len(lines) != 3*keys {
		t.Fatalf("there are %d outcomes for %d rows", len(lines), 3*keys)
	}
	for i := range keys {
		want := []string{"accepted accepted -"}
		if i%3 != 0 {
			want = []string{"accepted already_exists -", "already_exists accepted -"}
		}
		if got := strings.Join(lines[3*i:][:3], " "); !slices.Contains(want, got) {
			t.Errorf("the rows of key %d ended as %q, want one of %q", i, got, want)
		}
	}
	if left, _ := os.ReadDir(cluster.Dir); len(left) > 0 {
		t.Errorf("a drill that passed left %v", left)
	}
}

func TestAnEmptyReportHasEveryKey(t *testing.T) {
	text, err := json.Marshal(newStory().report())
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		`"violations":0`, `"unanswered":0`, `"bets":0`, `"bets_per_s":0`, `"steady_p50_ms":null`, `"steady_p99_ms":null`,
		`"steady_p999_ms":null`, `"bystander_p99_ms":null`, `"recovery_s":null`, `"redundancy_s":null`,
		`"stand_in_share":null`, `"server_cpu_s":0`, `"max_rss_mb":0`, `"disk_bytes_per_bet":null`,
		`"missed":[]`, `"accepted":0`, `"rejected":0`, `"aborted":0`, `"fault_p999_ms":null`, `"handovers":0`,
		`"worst_10s_p999_ms":null`, `"vote_s":null`,
	} {
		if !strings.Contains(string(text), want) {
			t.Errorf("%s is missing from %s", want, text)
		}
	}
}
