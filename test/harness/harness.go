// Package harness is what the tests of real processes share: the program, built
// once, a cluster that lasts for one test, and a way to wait without sleeping.
//
// Nothing here asserts speed. A test waits for a condition, for as long as a very
// busy machine might need.
package harness

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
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

var build = sync.OnceValues(func() (string, error) {
	if buildDir == "" {
		return "", errors.New("this package needs a TestMain that calls harness.Main")
	}
	binary := filepath.Join(buildDir, "homeward")
	if out, err := exec.Command("go", "build", "-C", Path(), "-o", binary, "./cmd/homeward").CombinedOutput(); err != nil {
		return "", fmt.Errorf("cannot build homeward: %w\n%s", err, out)
	}
	return binary, dependOnSource()
})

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
