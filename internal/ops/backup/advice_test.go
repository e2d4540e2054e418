package backup

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The disaster may come at any moment of the copy that docs/backup.md describes.
func TestACopyThatStopsHalfWayLeavesTheLastOneGood(t *testing.T) {
	page, err := os.ReadFile("../../../docs/backup.md")
	must(t, err)
	_, script, _ := strings.Cut(string(page), "```sh\n")
	script, _, _ = strings.Cut(script, "homeward backup --verify")
	steps := strings.Split(strings.TrimSpace(script), "\n")

	cluster := withRecords(t, 8)
	for done := range len(steps) + 1 {
		source, offsite := t.TempDir(), t.TempDir()
		paths := strings.NewReplacer("/mnt/backups/homeward", source, "/mnt/offsite", offsite)
		run := func(steps []string) {
			if out, err := exec.Command("sh", "-ec", paths.Replace(strings.Join(steps, "\n"))).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
		}
		take(t, In(source), cluster[:4])
		run(steps)
		take(t, In(source), cluster)
		run(steps[:done])

		want := uint64(4)
		if done == len(steps) {
			want = 8
		}
		if got := bestCopyIn(t, offsite); got != want {
			t.Errorf("after %d steps, the best copy has %d records, want %d", done, got, want)
		}
	}
}

// bestCopyIn returns the most records that a good backup beneath a folder holds.
func bestCopyIn(t *testing.T, dir string) (records uint64) {
	copies, err := filepath.Glob(filepath.Join(dir, "*"))
	must(t, err)
	for _, path := range copies {
		if origin, err := In(path).Verify(t.Context()); err == nil {
			records = max(records, origin.Shards[0].Records)
		}
	}
	return records
}
