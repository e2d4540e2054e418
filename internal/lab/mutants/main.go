// Mutants plants bugs, one at a time, and requires each to be caught: by the simulator's
// seeds, or by the tests that the bug names. A bug is a small replacement of text, given to
// the compiler as an overlay: no file changes, and the shipped binary has no switch for it.
//
// Run it from the root of the repository, as "make mutants".
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

var (
	seeds  = flag.String("seeds", "100000", "how many seeds a bug may survive")
	only   = flag.String("only", "", "plant only the bugs whose names match this regular expression")
	search = flag.Bool("search", false, "hunt every bug with seeds, even if it names tests")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func run() error {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "homeward-mutants-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	clean := filepath.Join(dir, "clean")
	if err := build(clean); err != nil {
		return err
	}

	const row = "| %-60s | %-60s | %6s | %6s |\n"
	fmt.Printf(row, "Planted bug", "Caught by", "Seed", "Time")
	fmt.Printf(row, "---", "---", "---:", "---:")
	var problems []error
	for _, b := range bugs {
		if !wanted.MatchString(b.name) {
			continue
		}
		c, err := hunt(b, dir, clean)
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", b.name, err))
			c.check = "NOT CAUGHT"
		}
		fmt.Printf(row, b.name, c.check, c.seed, fmt.Sprintf("%.1f s", c.took.Seconds()))
	}
	return errors.Join(problems...)
}

type catch struct {
	seed, check string
	took        time.Duration // To search, not to build.
}

var violation = regexp.MustCompile(`(?m)^seed (\d+): "([^"]+)" failed`)

// hunt builds a binary with the bug in it, and looks for the first seed that fails.
func hunt(b bug, dir, clean string) (catch, error) {
	overlay, err := b.plant(dir)
	if err != nil {
		return catch{}, err
	}
	if tests, ok := caughtBy[b.name]; ok && !*search {
		return runTests(tests, overlay)
	}
	mutant := filepath.Join(dir, "mutant")
	if err := build(mutant, "-overlay", overlay); err != nil {
		return catch{}, err
	}
	began := time.Now()
	out, err := exec.Command(mutant, "sim", "--seeds", *seeds).CombinedOutput()
	c, found := catch{took: time.Since(began)}, violation.FindStringSubmatch(string(out))
	switch {
	case err == nil:
		return c, fmt.Errorf("it survived %s seeds: strengthen the simulator", *seeds)
	case found == nil:
		return c, fmt.Errorf("the simulator stopped without a verdict: %w\n%s", err, out)
	}
	c.seed, c.check = found[1], found[2]
	if exec.Command(clean, "sim", "--seed", c.seed).Run() != nil {
		return c, fmt.Errorf("seed %s fails without the bug too: fix that first", c.seed)
	}
	return c, nil
}

var failedTest = regexp.MustCompile(`--- FAIL: (\S+)`)

// runTests requires some tests to fail with the bug, and to pass without.
func runTests(tests tests, overlay string) (catch, error) {
	run := func(flags ...string) ([]byte, error) {
		return exec.Command("go", append([]string{"test", "./internal/" + tests.pkg, "-run", tests.pattern}, flags...)...).CombinedOutput()
	}
	began := time.Now()
	out, _ := run("-overlay", overlay)
	c, failed := catch{took: time.Since(began)}, failedTest.FindAllSubmatch(out, -1)
	if failed == nil {
		return c, fmt.Errorf("no test failed:\n%s", out)
	}
	c.check = string(failed[len(failed)-1][1])
	if out, err := run(); err != nil {
		return c, fmt.Errorf("the tests fail without the bug too:\n%s", out)
	}
	return c, nil
}

// plant writes the changed file, and returns the path of an overlay that names it.
func (b bug) plant(dir string) (string, error) {
	original := filepath.Join("internal", b.file)
	source, err := os.ReadFile(original)
	if err != nil {
		return "", err
	}
	if n := strings.Count(string(source), b.old); n != 1 {
		return "", fmt.Errorf("%s has %q in %d places, not one: bring the bug up to date", original, b.old, n)
	}
	changed, overlay := filepath.Join(dir, "changed.go"), filepath.Join(dir, "overlay.json")
	replace, err := json.Marshal(map[string]map[string]string{"Replace": {original: changed}})
	return overlay, errors.Join(err,
		os.WriteFile(changed, []byte(strings.Replace(string(source), b.old, b.new, 1)), 0o600),
		os.WriteFile(overlay, replace, 0o600))
}

func build(binary string, flags ...string) error {
	args := append(append([]string{"build", "-o", binary}, flags...), "./cmd/homeward")
	if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, out)
	}
	return nil
}
