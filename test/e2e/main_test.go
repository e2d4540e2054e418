// Package e2e holds Homeward's promises against real processes, sockets and disks.
//
// Each test starts a small cluster of its own, steers it into one situation, and
// checks that it got there before it checks what followed. Requests go as plain
// JSON to one chosen node, so that no retry or hedge can hide what that node said.
// Every record that any answer shows is remembered, and an audit finds each of
// them again in the ledger.
//
// Nothing here asserts speed. A test waits for a condition, for as long as a very
// busy machine might need.
package e2e

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	patience  = time.Minute
	pollEvery = 25 * time.Millisecond
)

// binary is the homeward program, built once for all the tests.
var binary string

func TestMain(m *testing.M) {
	if err := buildAndRun(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildAndRun(m *testing.M) error {
	dir, err := os.MkdirTemp("", "homeward-e2e-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "homeward")
	if out, err := exec.Command("go", "build", "-o", binary, "../../cmd/homeward").CombinedOutput(); err != nil {
		return fmt.Errorf("cannot build homeward: %w\n%s", err, out)
	}
	m.Run()
	return nil
}

// dependOnSource looks at the server's source from inside a test. Otherwise go test
// would not know that the binary has changed, and would repeat a cached pass.
var dependOnSource = sync.OnceValue(func() error {
	list := func(string, fs.DirEntry, error) error { return nil }
	return errors.Join(filepath.WalkDir("../../cmd", list), filepath.WalkDir("../../internal", list))
})

// homeward runs a command to its end, and returns all that it printed.
func homeward(t *testing.T, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, args...)
	out, err := cmd.CombinedOutput()
	if ctx.Err() != nil {
		t.Fatalf("homeward %v did not end:\n%s", args, out)
	}
	return string(out), err
}

// await returns once check has nothing to object to.
func await(t *testing.T, what string, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(pollEvery) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s: %v", patience, what, err)
		}
	}
}

// expect turns a condition into what await takes.
func expect(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// mentions fails unless text holds every one of the phrases.
func mentions(text string, phrases ...string) error {
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			return fmt.Errorf("no mention of %q in: %s", phrase, text)
		}
	}
	return nil
}
