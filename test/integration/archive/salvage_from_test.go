package archive

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestASalvageCallsNothingGoneThatItsBackupHas(t *testing.T) {
	t.Parallel()
	if knownissue.StillFails(t, "a-salvage-calls-gone-what-its-backup-has", "the plan gives up what the backup has") {
		return
	}
	stores, backup := []string{t.TempDir(), t.TempDir()}, t.TempDir()
	c, _ := evicting(t, stores[0], stores[1])
	succeeds(t, "backup", backup, "--dir", c.Dir)
	c.Fault("wipe", "north")
	c.Fault("wipe", "witness")
	c.Fault("start", "witness")
	for _, store := range stores {
		pieces, _ := filepath.Glob(filepath.Join(store, "*", "pieces", "north-0"))
		for _, folder := range pieces {
			harness.Must(t, os.Rename(folder, filepath.Join(t.TempDir(), "aside")))
		}
		volumes, _ := filepath.Glob(filepath.Join(store, "*", "volumes", "north-0", "*.volume"))
		harness.Must(t, os.Truncate(volumes[1], 0))
	}
	var plan string
	args := []string{"salvage", "--without", "north,witness", "--from", backup, "--dir", c.Dir}
	harness.Await(t, "a plan", func() error {
		plan, _ = harness.Homeward(t, args...)
		for _, name := range regexp.MustCompile(`--give-up '(.*?)'`).FindAllStringSubmatch(plan, -1) {
			args = append(args, "--give-up", name[1])
		}
		return harness.Mentions(plan, "Type yes")
	})
	if strings.Contains(plan, "(evicted)") {
		t.Errorf("the plan gives up what the backup has:\n%s", plan)
	}
}
