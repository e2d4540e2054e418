// Package deploy checks the unit and the configuration in deploy/.
package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestSystemdAcceptsTheUnitAndFindsItConfined(t *testing.T) {
	analyze := harness.Need(t, "systemd-analyze", "systemd")
	text, err := os.ReadFile(harness.Path("deploy/homeward@.service"))
	harness.Must(t, err)
	// It insists that the program exists.
	unit := filepath.Join(t.TempDir(), "homeward@north-1.service")
	harness.Must(t, os.WriteFile(unit, []byte(strings.ReplaceAll(string(text), "/usr/local/bin/homeward", harness.Binary(t))), 0o644))

	// A setting that it does not know is only a warning.
	if out := harness.Run(t, exec.Command(analyze, "verify", "--man=no", unit)); strings.Contains(out, "homeward") {
		t.Error(out)
	}
	// Exposure runs from 0 to 100, and a unit with no confinement is in the nineties.
	harness.Run(t, exec.Command(analyze, "security", "--offline=yes", "--threshold=20", unit))
}

func TestTheExampleConfigurationLoadsAndMatchesPrometheus(t *testing.T) {
	c, err := config.Load(harness.Path("deploy/homeward.toml"))
	harness.Must(t, err)
	if n := c.Count(topology.Witness); n != c.Seats {
		t.Errorf("there are %d witness nodes for %d seats", n, c.Seats)
	}
	targets, err := os.ReadFile(harness.Path("deploy/prometheus/nodes.yml"))
	harness.Must(t, err)
	for _, n := range c.Nodes {
		address := strings.TrimPrefix(n.URL, "https://")
		harness.Must(t, harness.Mentions(string(targets), `["`+address+`"], labels: {node: `+n.ID.String()+`}`))
	}
}
