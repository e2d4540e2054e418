package drill

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestASmallSeason(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for two rounds of the archive")
	}
	t.Parallel()
	scenario, err := Builtin(seasonName, Plan{Scale: 0.005, Region: "north", Seed: 1, History: 50_000, Duration: 9 * time.Second})
	harness.Must(t, err)
	cluster := rig.Defaults()
	cluster.Binary, cluster.Dir, cluster.Port = harness.Binary(t), t.TempDir(), 0
	cluster.Nodes, cluster.Shards, cluster.VolumeBytes = 2, 2, "64KiB"
	report, err := Run(t.Context(), Options{Rig: cluster, Scenario: scenario, Protocol: load.Stream, Out: t.Output()})
	harness.Must(t, err)
	report.Print(t.Output())
	harness.Must(t, report.Err())
	if s := report.Season; s.StoredRetries == nil || s.Region.FarBytes == 0 || s.Alone.Takeover == 0 || *report.ArchiveBytesPerBet == 0 {
		t.Errorf("the stores have %.1f bytes a bet, and the season is %+v", *report.ArchiveBytesPerBet, s)
	}
}
