package archive

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/storage/store"
	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestABackupBringsBackARunOfVolumesThatBothStoresHaveLost(t *testing.T) {
	t.Parallel()
	t.Run("before the nodes notice", lossOfVolumes{}.mend)
	t.Run("once status reports it", lossOfVolumes{statusSays: "have lost volumes"}.mend)
	t.Run("before a salvage", lossOfVolumes{statusSays: "The archive has lost volumes", onlySouthRemains: true}.mend)
	t.Run("before a salvage and any round", lossOfVolumes{onlySouthRemains: true, spared: 1}.mend)
}

var endInName = regexp.MustCompile(`^\d+\D0*(\d+)`)

type lossOfVolumes struct {
	statusSays       string // Before the mend begins.
	onlySouthRemains bool
	spared           int // So many of the oldest volumes are not lost.
}

const lostVolumes = 6

// evicting returns a cluster whose regions have each evicted more volumes than a test will lose, and how many bets it took.
func evicting(t *testing.T, north, south string) (*harness.Cluster, int) {
	c := harness.Start(t, rig.Options{Nodes: 1, Copies: 1, Shards: 1, VolumeBytes: "4KiB", KeepLocal: "0s", Archive: "north=file://" + north + ",south=file://" + south})
	sdk := c.Client()
	harness.Must(t, sdk.CreateMarkets(t.Context(), &client.Market{Id: market, Selections: 2}))
	bets := 0
	place := func() {
		_, err := sdk.PlaceBet(t.Context(), bet(client.NewRequestID()))
		harness.Must(t, err)
		bets++
	}
	for range 800 {
		place()
	}
	for _, n := range c.Nodes {
		harness.Await(t, n.Name+" to evict", func() error {
			place()
			stubs, _ := filepath.Glob(filepath.Join(store.VolumesDir(n.DataDir), "north-0", "*.stub"))
			return harness.Expect(len(stubs) > lostVolumes || n.Site == "witness", "it has %d stubs", len(stubs))
		})
	}
	return c, bets
}

func (l lossOfVolumes) mend(t *testing.T) {
	t.Parallel()
	north, south := t.TempDir(), t.TempDir()
	c, bets := evicting(t, north, south)
	backup := t.TempDir()
	succeeds(t, "backup", backup, "--dir", c.Dir)
	if l.onlySouthRemains {
		c.Fault("kill", "south")
		c.Fault("wipe", "north")
		c.Fault("wipe", "witness")
	}
	var lastLost string
	for _, folder := range []string{north, south} {
		pieces, _ := filepath.Glob(filepath.Join(folder, "*", "pieces", "north-0"))
		for _, name := range pieces { // They have expired, or the nodes would need no backup.
			harness.Must(t, os.Rename(name, filepath.Join(t.TempDir(), "expired")))
		}
		volumes, _ := filepath.Glob(filepath.Join(folder, "*", "volumes", "north-0", "*.volume"))
		for _, name := range volumes[l.spared:lostVolumes] {
			harness.Must(t, os.Remove(name))
			lastLost = endInName.FindStringSubmatch(filepath.Base(name))[1]
		}
	}
	if l.onlySouthRemains {
		c.Fault("start", "south")
	}
	if l.statusSays != "" {
		harness.Await(t, "the loss to be noticed", func() error {
			said, _ := harness.Homeward(t, "status", "--dir", c.Dir)
			return harness.Mentions(said, l.statusSays)
		})
	}
	if l.spared > 0 {
		c.Fault("start", "witness")
		harness.Must(t, harness.Mentions(planOfSalvage(t, c), " to "+lastLost+" ("))
		c.Fault("kill", "south")
		c.Fault("start", "south")
		harness.Await(t, "South to answer", func() error {
			_, err := survey.Surveyor{Cluster: c.Cluster, Timeout: time.Second}.Take(t.Context())
			return err
		})
	}

	harness.Must(t, harness.Mentions(succeeds(t, "mend", backup, "--dir", c.Dir), ": mended"))
	if l.onlySouthRemains { // A stopped shard exports nothing, but mend has waited for the volumes to be in a store again.
		return
	}
	exported := strings.Count(succeeds(t, "export", "--dir", c.Dir), `"bet":`)
	harness.Must(t, harness.Expect(exported == bets, "the export has %d bets of %d", exported, bets))
}
