package drill

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// Ten accounts soon reach a cap, and nothing else can have a bet rejected.
func TestOneMarketOnRealProcesses(t *testing.T) {
	for _, capped := range []bool{true, false} {
		scenario, err := Builtin(oneMarketName, Plan{Scale: 1, Region: "south", Capped: capped, Duration: time.Second, NotAfter: time.Hour, Rate: new(2000.0), Accounts: new(10)})
		if err != nil {
			t.Fatal(err)
		}
		cluster := rig.Options{Binary: harness.Binary(t), Dir: t.TempDir(), TLS: capped}
		report, err := Run(t.Context(), Options{Rig: cluster, Scenario: scenario, Protocol: load.Stream, Out: t.Output()})
		if err != nil {
			t.Fatal(err)
		}
		if report.Err() != nil || report.Bets < 1800 || report.Bets > 2200 || report.HotMarket != "south.hot" || (report.Rejected > 0) != capped {
			report.Print(t.Output())
			t.Errorf("capped is %t: want about 2,000 audited bets on south.hot, with rejections only if it is capped", capped)
		}
	}
}

func TestARunThatTimedTheMachineSaysSo(t *testing.T) {
	before := parseMachineTime("cpu  100 0 100 900 0 0 0 7 0 0\ncpu0 1 2 3")
	for _, c := range []struct {
		late       int64
		stat, want string
	}{
		{1, "cpu  600 0 600 999 0 0 0 8 0 0", ""},
		{2, "cpu  600 0 600 999 0 0 0 8 0 0", "the load was late with 0.20%"},
		{0, "cpu  550 0 600 999 0 0 0 57 0 0", "the host stole 5.0%"},
	} {
		report := Report{Overhead: overheadOf(rig.Usage{}, rig.Usage{}, load.Punctuality{Rows: 1000, Late: c.late}, time.Second)}
		report.Overhead.noteStolen(parseMachineTime(c.stat).stolenSince(before))
		var out strings.Builder
		report.Print(&out)
		if void := c.want != ""; report.Overhead.Void != void || strings.Contains(out.String(), "VOID") != void || !strings.Contains(out.String(), c.want) {
			t.Errorf("want %q in:\n%s", c.want, &out)
		}
	}
}
