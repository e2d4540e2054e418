package examples

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestTheMatchersAgreeAndTheEscrowEndsAtZeroThoughTheirMarketsRegionDies(t *testing.T) {
	program := filepath.Join(t.TempDir(), "matchday")
	harness.Run(t, exec.Command("go", "build", "-C", harness.Path(), "-o", program, "./examples/matchday"))
	c := harness.Start(t, rig.Options{})
	c.AwaitEveryCopy()
	tokens := t.TempDir()
	for _, role := range []string{"bets", "trading", "settling", "cashier", "compliance"} {
		harness.Run(t, exec.Command(harness.Binary(t), "token", "create", role, "--role", role, "--out", filepath.Join(tokens, role+".json"), "--dir", c.Dir))
	}
	day := exec.CommandContext(t.Context(), program, "-rate", "300", "-for", "6s", tokens)
	day.Stderr = t.Output()
	output, err := day.StdoutPipe()
	harness.Must(t, err)
	harness.Must(t, day.Start())
	var last string
	for lines := bufio.NewScanner(output); lines.Scan(); t.Log(last) {
		if last = lines.Text(); strings.Contains(last, "A goal") {
			c.Fault("kill", "north")
		}
	}
	harness.Must(t, day.Wait())
	if want := `^Of 1800 orders and 600 cancels, both matchers made the same [1-9]\d* matches. Every escrow is 0.$`; !regexp.MustCompile(want).MatchString(last) {
		t.Errorf("it ended with %q", last)
	}
	harness.Run(t, exec.Command(harness.Binary(t), "books", "check", "--dir", c.Dir))
}
