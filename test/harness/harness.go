// Package harness is what the tests of real processes share: the program, built
// once, a cluster that lasts for one test, and a way to wait without sleeping.
//
// Nothing here asserts speed. A test waits for a condition, for as long as a very
// busy machine might need.
package harness

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
)

// buildDir holds the program while a package's tests run.
var buildDir string

// Main is a package's TestMain.
func Main(m *testing.M) {
	var err error
	if buildDir, err = os.MkdirTemp("", "homeward-test-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(buildDir)
	m.Run()
}

// Path returns a path within the repository.
func Path(elem ...string) string {
	_, here, _, _ := runtime.Caller(0)
	return filepath.Join(here, "../../..", filepath.Join(elem...))
}

// Binary returns the homeward program. The first test to ask builds it.
func Binary(t *testing.T) string {
	t.Helper()
	binary, err := build()
	Must(t, err)
	return binary
}

// OlderBinary returns a homeward program that neither writes nor reads any protocol after newest.
// It stands for an earlier release, so that every commit can try an upgrade.
func OlderBinary(t *testing.T, newest protocol.Version) string {
	t.Helper()
	dir := t.TempDir()
	source, overlay := filepath.Join(dir, "current.go"), filepath.Join(dir, "overlay.json")
	replace, err := json.Marshal(map[string]map[string]string{"Replace": {Path("internal/base/protocol/current.go"): source}})
	Must(t, err)
	Must(t, os.WriteFile(overlay, replace, 0o600))
	Must(t, os.WriteFile(source, fmt.Appendf(nil, "package protocol\n\nconst withheld = %d\n", protocol.Newest-newest), 0o600))
	binary, err := buildAs(fmt.Sprint("homeward-", newest), "-overlay", overlay)
	Must(t, err)
	return binary
}

var build = sync.OnceValues(func() (string, error) { return buildAs("homeward") })

func buildAs(name string, flags ...string) (string, error) {
	if buildDir == "" {
		return "", errors.New("this package needs a TestMain that calls harness.Main")
	}
	binary := filepath.Join(buildDir, name)
	args := slices.Concat([]string{"build", "-C", Path(), "-o", binary}, flags, []string{"./cmd/homeward"})
	if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("cannot build homeward: %w\n%s", err, out)
	}
	return binary, dependOnSource()
}

// dependOnSource looks at the server's source from inside a test. Otherwise go test
// would not know that the binary has changed, and would repeat a cached pass.
func dependOnSource() error {
	list := func(string, fs.DirEntry, error) error { return nil }
	return errors.Join(filepath.WalkDir(Path("cmd"), list), filepath.WalkDir(Path("internal"), list))
}

// Homeward runs a command to its end, and returns all that it printed.
func Homeward(t *testing.T, args ...string) (string, error) {
	t.Helper()
	binary := Binary(t)
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, binary, args...).CombinedOutput()
	if ctx.Err() != nil {
		t.Fatalf("homeward %v did not end:\n%s", args, out)
	}
	return string(out), err
}
