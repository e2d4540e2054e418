// Package prometheus holds the metrics, and the files in deploy/ that name them,
// against the real Prometheus.
package prometheus

import (
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestPromtoolAcceptsEveryNodesMetrics(t *testing.T) {
	promtool := harness.Need(t, "promtool", "prometheus")
	c := harness.Start(t, rig.Options{})
	c.Load(load.Peak(time.Second).Scaled(0.002))()
	for _, n := range c.Nodes {
		response, err := http.Get(n.URL + "/metrics")
		harness.Must(t, err)
		check := exec.Command(promtool, "check", "metrics")
		check.Stdin = response.Body
		harness.Run(t, check)
		response.Body.Close()
	}
}
