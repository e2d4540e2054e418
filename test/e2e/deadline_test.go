package e2e

import (
	"cmp"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/audit"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// The load is dense, so that most records share their time with the one before, and the
// owner's region dies, so that some bets wait out their deadline for a new owner.
func TestDeadlinesAreKeptThroughAFailover(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, rig.Options{Nodes: 1})
	wait := c.Load(load.Workload{
		Duration: 3 * time.Second, Accounts: 100, Markets: 4,
		Rate: 1000, HotRate: 800, HotHome: "north", Away: 0.5, Deadlines: 0.5,
	})
	sdk := c.Client()
	await(t, "some bets to be decided", func() error {
		reading, err := sdk.ReadMarket(t.Context(), client.Read{Market: "north.hot"})
		return cmp.Or(err, expect(reading.GetPosition() > 300, "there are %d records", reading.GetPosition()))
	})
	c.Fault("kill", "north")
	h := wait()

	report, err := audit.Run(t.Context(), audit.Options{Cluster: c.Cluster, Histories: []*history.History{h}, Without: "north"})
	must(t, err)
	report.Print(t.Output())
	must(t, report.Err())
	tooLate := 0
	for e := range h.All() {
		if e.Record.Reason == history.Reason(pb.Reason_REASON_TOO_LATE) {
			tooLate++
		}
	}
	if checks := report.Findings[audit.Deadlines].Checks; checks == 0 || tooLate == 0 {
		t.Errorf("the audit judged %d deadlines, and %d bets were too late", checks, tooLate)
	}
}
