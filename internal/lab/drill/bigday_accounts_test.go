package drill

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/audit"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/books"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestAFundedBigDayHasTheAccountsThatFit(t *testing.T) {
	for _, c := range []struct {
		plan Plan
		want int
	}{
		{Plan{Scale: 1, Room: 5000}, load.DayAccounts},
		{Plan{Scale: 1, Room: 5000, Funded: true}, 5000},
		{Plan{Scale: 0.5, Room: 5000, Funded: true}, 5000},
		{Plan{Scale: 0.001, Room: 500_000, Funded: true}, 100_000},
		{Plan{Scale: 1, Room: 5000, Funded: true, Accounts: new(9000)}, 9000},
	} {
		c.plan.Region = "north"
		s, err := Builtin(bigDayName, c.plan)
		harness.Must(t, err)
		if got := s.day().Calm().Accounts; got != c.want {
			t.Errorf("%+v has %d accounts, want %d", c.plan, got, c.want)
		}
	}
}

func TestAFundedBetOfTheBigDayMayTake100MillisecondsMore(t *testing.T) {
	s, err := Builtin(bigDayName, Plan{Scale: 0.001, Region: "north", Funded: true})
	harness.Must(t, err)
	for p999, want := range map[float64]int{249: 0, 251: 1} {
		d := DayReport{day: s.day(), WorstCalm: &Window{}, WorstStrained: &Window{}}
		d.WorstCalm.P999, d.WorstStrained.P999 = p999, p999+100
		if got := d.misses(nil); len(got) != 2*want {
			t.Errorf("at %g ms it missed %q", p999, got)
		}
	}
}

func TestTheBooksMustHaveTheIdleAccountsAndTheirMoney(t *testing.T) {
	audited, idle := &audit.Report{Accounts: 2}, load.Idle{Accounts: 3, Deposited: 300}
	audited.Funds.Deposited, audited.Funds.Balances = 200, 150
	harness.Must(t, explains(&books.Report{Accounts: 5, Deposited: 500, Balances: 450}, audited, idle))
	for _, wrong := range []books.Report{
		{Accounts: 4, Deposited: 500, Balances: 450}, {Accounts: 5, Deposited: 400, Balances: 450}, {Accounts: 5, Deposited: 500, Balances: 451},
	} {
		if explains(&wrong, audited, idle) == nil {
			t.Errorf("%+v passed", wrong)
		}
	}
}

func TestIdleAccountsAreOpenedAndCountedOnRealProcesses(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs real processes")
	}
	scenario, err := Builtin(bigDayName, Plan{Scale: 0.001, Region: "north", Funded: true, Room: 5000, Duration: 2 * time.Second})
	harness.Must(t, err)
	scenario.Faults = nil
	cluster := rig.Defaults()
	cluster.Binary, cluster.Dir, cluster.Port = harness.Binary(t), t.TempDir(), 0
	cluster.Nodes, cluster.Witnesses, cluster.Copies, cluster.Shards = 1, 1, 1, 2
	var out strings.Builder
	r, err := Run(t.Context(), Options{Rig: cluster, Scenario: scenario, Out: &out})
	harness.Must(t, err)
	harness.Must(t, r.Err())
	if r.Accepted == 0 || r.Audit.Accounts > 1000 || !strings.Contains(out.String(), "have all 5000 accounts") {
		t.Errorf("%d bets were accepted, and %d accounts audited:\n%s", r.Accepted, r.Audit.Accounts, &out)
	}
}
