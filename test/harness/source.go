package harness

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// CopySource returns a folder with those parts of the repository, as a fresh clone would have
// them once the work in progress was committed. A build there sees nothing that was built here.
func CopySource(t *testing.T, parts ...string) string {
	t.Helper()
	root := t.TempDir()
	list := exec.Command("git", append([]string{"-C", Path(), "ls-files", "-z", "--cached", "--others", "--exclude-standard", "--"}, parts...)...)
	for name := range strings.SplitSeq(strings.TrimSuffix(Run(t, list), "\x00"), "\x00") {
		content, err := os.ReadFile(Path(name))
		if errors.Is(err, fs.ErrNotExist) {
			continue // It has been deleted since the last commit.
		}
		Must(t, err)
		Must(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o755))
		Must(t, os.WriteFile(filepath.Join(root, name), content, 0o644))
	}
	return root
}
