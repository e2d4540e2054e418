package archive

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestASalvageCallsNothingGoneThatItsBackupHas(t *testing.T) {
	t.Parallel()
	c, backup, bets := loseAVolumeAndTwoSites(t)
	said := succeeds(t, "salvage", "--without", "north,witness", "--from", backup, "--yes", "--dir", c.Dir)
	if strings.Contains(said, "(evicted)") || strings.Contains(said, "(rotted)") {
		t.Errorf("the plan gives up what the backup has:\n%s", said)
	}
	exported := strings.Count(succeeds(t, "export", "--dir", c.Dir), `"bet":`)
	harness.Must(t, harness.Expect(exported == bets, "the export has %d bets of %d", exported, bets))
}

func TestASalvageGivesUpEvictedEntriesOnlyByName(t *testing.T) {
	t.Parallel()
	c, _, _ := loseAVolumeAndTwoSites(t)
	mustBeNamed(t, c, "(evicted)")
}

func TestASalvageMendsRotFromItsBackupOrGivesItUpByName(t *testing.T) {
	t.Parallel()
	early, late := t.TempDir(), t.TempDir()
	c := startRotting(t, "", func(c *rotting) { succeeds(t, "backup", early, "--dir", c.Dir) })
	succeeds(t, "backup", late, "--dir", c.Dir)
	c.rot()
	loseTwoSites(t, c.Cluster)
	mustBeNamed(t, c.Cluster, "(rotted)", "--from", early)

	said := succeeds(t, "salvage", "--without", "north,witness", "--from", late, "--yes", "--dir", c.Dir)
	harness.Must(t, harness.Expect(!strings.Contains(said, "(rotted)"), "the plan gives up what the backup has:\n%s", said))
	c.Reload()
	again, err := c.Client().PlaceBet(t.Context(), bet(rottenID))
	harness.Must(t, harness.Expect(proto.Equal(again.Record, c.first.Record), "a retry got %v, and not %v: %v", again, c.first, err))
}

// mustBeNamed checks that --yes gives up no entries of North's first shard, and that with their name a plan lists them as gone.
func mustBeNamed(t *testing.T, c *harness.Cluster, gone string, flags ...string) {
	t.Helper()
	args := append([]string{"salvage", "--without", "north,witness", "--dir", c.Dir}, flags...)
	said, err := harness.Homeward(t, append(slices.Clip(args), "--yes")...)
	hole := regexp.MustCompile(`--give-up '(north/\d+:(\d+)-(\d+))'`).FindStringSubmatch(said)
	if err == nil || hole == nil || strings.Contains(said, "has begun") {
		t.Fatalf("--yes alone was not refused:\n%s", said)
	}
	said, _ = harness.Homeward(t, append(args, "--give-up", hole[1])...)
	harness.Must(t, harness.Mentions(said, hole[2]+" to "+hole[3]+" "+gone, "Type yes"))
}

// planOfSalvage gives up whatever a salvage of South asks it to, and refuses the plan.
func planOfSalvage(t *testing.T, c *harness.Cluster) (plan string) {
	args := []string{"salvage", "--without", "north,witness", "--dir", c.Dir}
	harness.Await(t, "a plan", func() error {
		plan, _ = harness.Homeward(t, args...)
		for _, name := range regexp.MustCompile(`--give-up '(.*?)'`).FindAllStringSubmatch(plan, -1) {
			args = append(args, "--give-up", name[1])
		}
		return harness.Mentions(plan, "Type yes")
	})
	return plan
}

// loseAVolumeAndTwoSites leaves one evicted volume only in a backup.
func loseAVolumeAndTwoSites(t *testing.T) (_ *harness.Cluster, backup string, bets int) {
	stores, backup := []string{t.TempDir(), t.TempDir()}, t.TempDir()
	c, bets := evicting(t, stores[0], stores[1])
	succeeds(t, "backup", backup, "--dir", c.Dir)
	loseTwoSites(t, c)
	for _, store := range stores {
		pieces, _ := filepath.Glob(filepath.Join(store, "*", "pieces", "north-0"))
		for _, folder := range pieces {
			harness.Must(t, os.Rename(folder, filepath.Join(t.TempDir(), "aside")))
		}
		volumes, _ := filepath.Glob(filepath.Join(store, "*", "volumes", "north-0", "*.volume"))
		harness.Must(t, os.Truncate(volumes[1], 0))
	}
	return c, backup, bets
}

// loseTwoSites waits for the empty witness, since a salvage does not wait for a node that it gives up.
func loseTwoSites(t *testing.T, c *harness.Cluster) {
	c.Fault("wipe", "north")
	c.Fault("wipe", "witness")
	c.Fault("start", "witness")
	harness.Await(t, "the witness to answer", func() error {
		s, err := survey.Surveyor{Cluster: c.Cluster, Timeout: time.Second}.Take(t.Context())
		return harness.Expect(err == nil && s.Node("witness-1").Answered(), "it is silent: %v", err)
	})
}
