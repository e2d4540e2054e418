// Package prometheus holds the metrics, and the files in deploy/ that name them,
// against the real Prometheus.
package prometheus

import (
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestPromtoolAcceptsEveryNodesMetrics(t *testing.T) {
	t.Parallel()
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

func TestEveryMetricThatIsNamedExistsAndEveryPanelHasData(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, rig.Options{TLS: true})
	s := watch(t, c)
	c.Load(load.Peak(time.Second).Scaled(0.002))()

	text := read(t, "docs/monitoring.md") + read(t, "docs/runbooks.md")
	for _, r := range rules(t) {
		text += " " + r.Expr
		if slices.Contains(mayBePending, r.Alert) { // No other test sees whether it could fire.
			s.awaitValue(regexp.MustCompile(` [<>] `).ReplaceAllString(r.Expr, "${0}bool "))
		}
	}
	for _, query := range panelQueries(t) {
		s.awaitValue(query)
		text += " " + query
	}
	for _, name := range regexp.MustCompile(`\b(homeward|go|process)_\w+`).FindAllString(text, -1) {
		s.awaitValue(name + " or " + name + "_count") // The documents name a histogram as a whole.
	}
}

func TestAlertsFollowARegionsLossAndReturn(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, rig.Options{TLS: true})
	s := watch(t, c)
	s.awaitValue(`sum(up) == 5 and sum(peer_site:homeward_peer_heard:max) == 3`)
	s.awaitAlerts()

	c.Fault("kill", "north")
	s.awaitValue(`ALERTS{alertname="HomewardRegionLost", peer_site="north", alertstate="firing"}`)
	s.awaitValue(`sum(homeward_shards_away) > 0 and sum(homeward_shards_owned) == max(homeward_shards)`)
	s.awaitAlerts("HomewardRegionLost", "HomewardShortOfACopy")

	c.Fault("kill", "witness")
	s.awaitValue(`ALERTS{alertname="HomewardShardsStopped"}`)

	c.Fault("start", "north")
	c.Fault("start", "witness")
	s.awaitValue(`sum(homeward_shards_away) == 0 and sum(homeward_ready) == 5`)
	s.awaitAlerts()
}

// North, being cut off, sees no owner, and must not be believed.
func TestAHaltPagesAndARegionThatIsCutOffStopsNoShard(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, rig.Options{TLS: true})
	s := watch(t, c)
	if out, err := harness.Homeward(t, "market", "suspend", "--all", "--dir", c.Dir); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	s.awaitValue(`ALERTS{alertname="HomewardHalted", severity="page"}`)

	c.Fault("cut", "north")
	s.awaitValue(`homeward_alarm{site="north", runbook="HomewardShardsStopped"} == 1 and on (runbook) runbook:homeward_alarm:max == 0`)
}
