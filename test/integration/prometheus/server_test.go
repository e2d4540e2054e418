package prometheus

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/test/harness"
)

// server is a real Prometheus.
type server struct {
	t       *testing.T
	address string
}

// watch runs Prometheus on the files in deploy/, changing only the nodes and the pace.
// The cluster must serve TLS, as a real one does.
func watch(t *testing.T, c *harness.Cluster) server {
	var nodes strings.Builder
	for _, n := range c.Nodes {
		fmt.Fprintf(&nodes, "- {targets: [%q], labels: {node: %s}}\n", strings.TrimPrefix(n.URL, "https://"), n.Name)
	}
	dir := t.TempDir()
	for name, text := range map[string]string{
		"prometheus.yml": strings.ReplaceAll(read(t, "deploy/prometheus/prometheus.yml"), "_interval: 5s", "_interval: 1s"),
		"alerts.yml":     read(t, "deploy/prometheus/alerts.yml"),
		"nodes.yml":      nodes.String(),
		"ca.crt":         c.CA,
	} {
		harness.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	s := server{t, harness.FreeAddress(t)}
	harness.Serve(t, exec.Command(harness.Need(t, "prometheus", "prometheus"), "--web.listen-address", s.address,
		"--config.file", filepath.Join(dir, "prometheus.yml"), "--storage.tsdb.path", filepath.Join(dir, "data")))
	return s
}

// query returns the labels of each series in an expression's value.
func (s server) query(expr string) (series []map[string]string, err error) {
	response, err := http.PostForm("http://"+s.address+"/api/v1/query", url.Values{"query": {expr}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var body struct {
		Error string
		Data  struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&body); err != nil || body.Error != "" {
		return nil, fmt.Errorf("%s: %s %s (%v)", expr, response.Status, body.Error, err)
	}
	for _, result := range body.Data.Result {
		series = append(series, result.Metric)
	}
	return series, nil
}

func (s server) awaitValue(expr string) {
	s.t.Helper()
	harness.Await(s.t, "a value of "+expr, func() error {
		series, err := s.query(expr)
		return harness.Expect(len(series) > 0, "there is none (%v)", err)
	})
}

// mayBePending lists the alerts whose expressions can be true in a sound test, though
// never for long enough to fire. The disk is the test machine's, and may really be slow or
// nearly full. Moves are remembered for ten minutes, and it takes thirty to call them flapping. No test takes a backup.
var mayBePending = []string{"HomewardDiskSlow", "HomewardDiskFillingUp", "HomewardDiskRunsOut", "HomewardOwnersFlapping", "HomewardNoBackup"}

// pendingIfBusy lists those that are true, and rightly, while the test machine's cores are crowded.
var pendingIfBusy = []string{"HomewardNodeStarved", "HomewardNodeSidelined", "HomewardLinkThin"}

// awaitAlerts waits until just these alerts' expressions are true. Give them in alphabetical order.
func (s server) awaitAlerts(want ...string) {
	s.t.Helper()
	harness.Await(s.t, fmt.Sprint("the alerts to be ", want), func() error {
		series, err := s.query(fmt.Sprintf(`count by (alertname) (ALERTS unless ALERTS{alertstate="pending", alertname=~%q})`, strings.Join(slices.Concat(mayBePending, pendingIfBusy), "|")))
		var got []string
		for _, labels := range series {
			got = append(got, labels["alertname"])
		}
		slices.Sort(got)
		return harness.Expect(err == nil && slices.Equal(got, want), "they are %v (%v)", got, err)
	})
	for _, r := range rules(s.t) {
		if slices.Contains(pendingIfBusy, r.Alert) {
			s.awaitLull(r)
		}
	}
}

var averaged = regexp.MustCompile(`avg_over_time\((\w+)\[\w+\]\)`)

// awaitLull waits until each series of an alert has been false, if not all at once. It takes the gauges as they are, because
// their averages remember a busy spell for minutes. So a crowded machine passes, and a gauge that is stuck high does not.
func (s server) awaitLull(r rule) {
	s.t.Helper()
	expr := averaged.ReplaceAllString(r.Expr, "$1")
	stuck, err := s.query(expr)
	harness.Must(s.t, err)
	harness.Await(s.t, "a lull in "+r.Alert, func() error {
		high, err := s.query(expr)
		if err != nil {
			return err
		}
		stuck = slices.DeleteFunc(stuck, func(labels map[string]string) bool {
			return !slices.ContainsFunc(high, func(other map[string]string) bool { return maps.Equal(labels, other) })
		})
		return harness.Expect(len(stuck) == 0, "it has been true all along of %v", stuck)
	})
}
