package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-odds/homeward/test/harness"
)

// South runs on meanwhile, so it has no cause to look at its store's oldest volumes.
func TestASalvageTellsOfEvictedEntriesThatNoNodeCanGet(t *testing.T) {
	t.Parallel()
	stores, backup := []string{t.TempDir(), t.TempDir()}, t.TempDir()
	c, _ := evicting(t, stores[0], stores[1])
	succeeds(t, "backup", backup, "--dir", c.Dir)
	c.Fault("wipe", "north")
	c.Fault("wipe", "witness")
	c.Fault("start", "witness")
	planMust := func(callGone, callUnchecked bool) {
		t.Helper()
		plan := planOfSalvage(t, c)
		gone := strings.Contains(plan, "(evicted)") || strings.Contains(plan, "(rotted)")
		harness.Must(t, harness.Expect(gone == callGone && strings.Contains(plan, "were not checked") == callUnchecked, "the plan is:\n%s", plan))
	}
	inEach := func(kind string, change func(folder string) error) {
		for _, store := range stores {
			folders, _ := filepath.Glob(filepath.Join(store, "*", kind, "north-0"))
			for _, folder := range folders {
				harness.Must(t, change(folder))
			}
		}
	}
	aside := func(folder string) error { return os.Rename(folder, filepath.Join(t.TempDir(), "aside")) }
	// A link to itself cannot be listed. It takes the folder's place in one step, or a node might find the volumes missing.
	swap := func(folder string) error {
		return unix.Renameat2(unix.AT_FDCWD, folder, unix.AT_FDCWD, filepath.Join(folder, "../../../link"), unix.RENAME_EXCHANGE)
	}
	inEach("volumes", func(folder string) error { return os.Symlink(folder, filepath.Join(folder, "../../../link")) })
	inEach("volumes", swap)
	planMust(false, true)
	inEach("volumes", swap)
	planMust(false, false)

	inEach("pieces", aside)
	inEach("volumes", func(folder string) error {
		volumes, _ := filepath.Glob(filepath.Join(folder, "*.volume"))
		return os.Truncate(volumes[1], 0)
	})
	planMust(true, false)

	// North's store might have what South's has lost, if it cannot be listed or is not mounted. That holds up no mend.
	stores = stores[:1]
	inEach("volumes", swap)
	planMust(false, true)
	inEach("volumes", aside)
	planMust(false, true)
	harness.Must(t, harness.Mentions(succeeds(t, "mend", backup, "--dir", c.Dir), ": mended"))
}
