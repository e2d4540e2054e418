package prometheus

import (
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/kestrel-odds/homeward/test/harness"
)

func TestPromtoolAcceptsTheConfigurationAndPassesTheRuleTests(t *testing.T) {
	promtool := harness.Need(t, "promtool", "prometheus")
	harness.Run(t, exec.Command(promtool, "check", "config", "--syntax-only", harness.Path("deploy/prometheus/prometheus.yml")))
	harness.Run(t, exec.Command(promtool, "check", "rules", "--lint-fatal", harness.Path("deploy/prometheus/alerts.yml")))
	harness.Run(t, exec.Command(promtool, "test", "rules", harness.Path("deploy/prometheus/alerts_test.yml")))
}

func TestEachAlertHasARunbookAndARuleTest(t *testing.T) {
	var alerts, sections []string
	ruleTests := read(t, "deploy/prometheus/alerts_test.yml")
	for _, r := range rules(t) {
		if r.Alert == "" {
			continue
		}
		alerts = append(alerts, r.Alert)
		if link := r.Annotations["runbook_url"]; !strings.HasSuffix(link, "/docs/runbooks.md#"+strings.ToLower(r.Alert)) {
			t.Errorf("%s links to %q, which is not its runbook", r.Alert, link)
		}
		if !strings.Contains(ruleTests, `alertname="`+r.Alert+`"`) {
			t.Errorf("no story in alerts_test.yml makes %s fire", r.Alert)
		}
	}
	for _, heading := range regexp.MustCompile(`(?m)^## (.*)`).FindAllStringSubmatch(read(t, "docs/runbooks.md"), -1) {
		sections = append(sections, heading[1])
	}
	if !slices.Equal(alerts, sections) {
		t.Errorf("the alerts are\n%v\nbut the runbooks are\n%v", alerts, sections)
	}
}

type rule struct {
	Alert, Expr string
	Annotations map[string]string
}

func rules(t *testing.T) (all []rule) {
	var file struct{ Groups []struct{ Rules []rule } }
	harness.Must(t, yaml.Unmarshal([]byte(read(t, "deploy/prometheus/alerts.yml")), &file))
	for _, group := range file.Groups {
		all = append(all, group.Rules...)
	}
	return all
}

// panelQueries returns the dashboard's queries as Grafana would send them.
func panelQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	harness.Must(t, json.Unmarshal([]byte(read(t, "deploy/grafana/homeward.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	if queries == nil {
		t.Fatal("the dashboard has no queries")
	}
	return queries
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(harness.Path(path))
	harness.Must(t, err)
	return string(text)
}
