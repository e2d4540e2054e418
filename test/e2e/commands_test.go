package e2e

import (
	"cmp"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/test/harness"
)

// succeeds runs a command, which must print all of the phrases, and returns what it printed.
func succeeds(t *testing.T, args []string, phrases ...string) string {
	t.Helper()
	out, err := harness.Homeward(t, args...)
	must(t, cmp.Or(expect(err == nil, "homeward %v: %v\n%s", args, err, out), mentions(out, phrases...)))
	return out
}

// fails runs a command, which must refuse with all of the phrases.
func fails(t *testing.T, args []string, phrases ...string) {
	t.Helper()
	out, err := harness.Homeward(t, args...)
	must(t, cmp.Or(expect(err != nil, "homeward %v went ahead: %s", args, out), mentions(out, phrases...)))
}

// on aims a command line at the cluster in dir.
func on(dir, line string) []string { return append(strings.Fields(line), "--dir", dir) }

func (c *cluster) operate(line string, phrases ...string) string {
	c.t.Helper()
	return succeeds(c.t, on(c.options.Dir, line), phrases...)
}

func (c *cluster) mustRefuse(line string, phrases ...string) {
	c.t.Helper()
	fails(c.t, on(c.options.Dir, line), phrases...)
}
