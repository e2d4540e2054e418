package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/kestrel-odds/homeward/test/harness"
)

// A rename is durable only once its folder is synced. On btrfs, a power cut just after the switch brings the old key back.
func TestARollSwitchSyncsTheNewKeysName(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs strace, and the right to trace")
	}
	dir, trace := t.TempDir(), filepath.Join(t.TempDir(), "trace")
	succeeds(t, []string{"init", "--dir", dir, "--north", "127.0.0.1", "--south", "127.0.0.1", "--witness", "127.0.0.1"}, "Created")
	succeeds(t, []string{"certificate", "roll", "add", "--dir", dir}, "is now trusted")
	harness.Run(t, exec.Command(harness.Need(t, "strace", "strace"), "-f", "-y", "-o", trace, "-e", "trace=fsync,/^rename",
		harness.Binary(t), "certificate", "roll", "switch", "--dir", dir))
	calls, err := os.ReadFile(trace)
	must(t, err)
	if !regexp.MustCompile(`(?s)rename[^\n]*next-ca\.key.*fsync\(\d+<` + regexp.QuoteMeta(dir) + `>`).Match(calls) {
		t.Error("the command said that ca.key is now the new authority's key, and never synced the folder in which it was renamed")
	}
}
