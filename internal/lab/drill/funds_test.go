package drill

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// No row's outcome depends on another's being answered first, so a slow machine changes none.
func TestATraceWithFundsHasAnOutcomeForEachRow(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs real processes")
	}
	rows := [][2]string{
		{"0,deposit,south,,d1,north.ana,,,,1000", "accepted"},
		{"0,deposit,north,,d1,north.ana,,,,1000", "accepted"},
		{"0,withdraw,north,,w1,north.ana,,,,1001", "rejected REASON_INSUFFICIENT_FUNDS"},
		{"0,deposit,north,,d2,north.ana,,,,0", "invalid_argument"},
		{"0,deposit,north,,d3,ana,,,,5", "invalid_argument"},
		{"0,place,south,south.cup,b1,south.bo,1,back,200,10", "rejected REASON_INSUFFICIENT_FUNDS"},
		{"0,place,south,south.cup,b2,cy,1,back,200,10", "accepted"},
		{"0,payout,north,south.cup,p1,cy,,,,11", "rejected REASON_INSUFFICIENT_ESCROW"},
		{"0,payout,north,south.cup,p2,south.bo,,,,10", "rejected REASON_UNKNOWN_ACCOUNT"},
	}
	var trace, want strings.Builder
	for _, row := range rows {
		trace.WriteString(row[0] + "\n")
		want.WriteString(row[1] + "\n")
	}
	dir := t.TempDir()
	harness.Must(t, os.WriteFile(filepath.Join(dir, "trace.csv"), []byte(trace.String()), 0o600))
	scenario, err := Replay(filepath.Join(dir, "trace.csv"), "")
	harness.Must(t, err)
	for _, protocol := range []load.Protocol{load.Stream, load.JSON} {
		cluster := rig.Defaults()
		cluster.Binary, cluster.Dir, cluster.Port = harness.Binary(t), filepath.Join(dir, "cluster"), 0
		cluster.Nodes, cluster.Copies, cluster.Shards = 1, 1, 2
		outcomes := filepath.Join(dir, "outcomes.txt")
		report, err := Run(t.Context(), Options{Rig: cluster, Scenario: scenario, Protocol: protocol, Outcomes: outcomes, Out: t.Output()})
		harness.Must(t, err)
		harness.Must(t, report.Err())
		if got, _ := os.ReadFile(outcomes); string(got) != want.String() || report.Bets != 2 || report.Audit.Funds.Balances != 1000 {
			t.Errorf("%s: %d bets, %s, and the outcomes\n%s", protocol, report.Bets, report.Audit.Funds, got)
		}
	}
}
