package drill

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const (
	handoverMetric = "homeward_handover_messages_total"
	scrapeTimeout  = 10 * time.Second
)

// witnessMessages returns the handover messages that the witness's nodes have received since they started.
func (r *run) witnessMessages(ctx context.Context) (sum float64, err error) {
	for _, n := range r.rig.Cluster().Nodes {
		if history.SiteOf(n.Name) != history.Witness {
			continue
		}
		count, err := scrape(ctx, r.rig.Cluster().HTTPClient(), n.URL, handoverMetric)
		if err != nil {
			return 0, fmt.Errorf("read the metrics of %s: %w", n.Name, err)
		}
		sum += count
	}
	return sum, nil
}

// countWitnessMessages leaves the figure out if the witness may have restarted, and so lost count.
func (r *run) countWitnessMessages(ctx context.Context, before float64) {
	hit := func(f history.Fault) bool { return f.Disrupts() && history.SiteOf(f.Target) == history.Witness }
	restarts := func(s Step) bool { return s.Action == "restart" && history.SiteOf(s.Target) == history.Witness }
	if slices.ContainsFunc(r.history.Faults(), hit) || slices.ContainsFunc(r.steps, restarts) {
		return
	}
	if after, err := r.witnessMessages(ctx); err == nil {
		r.report.WitnessMessages = new(after - before)
	}
}

// scrape returns the value of a metric that has no labels.
func scrape(ctx context.Context, web *http.Client, url, metric string) (float64, error) {
	text, err := get(ctx, web, url+"/metrics", scrapeTimeout)
	if err != nil {
		return 0, err
	}
	return valueOf(text, metric)
}

func valueOf(page []byte, metric string) (float64, error) {
	for line := range strings.Lines(string(page)) {
		if value, ok := strings.CutPrefix(line, metric+" "); ok {
			return strconv.ParseFloat(strings.TrimSpace(value), 64)
		}
	}
	return 0, fmt.Errorf("there is no %s", metric)
}

// get returns one of a node's pages.
func get(ctx context.Context, web *http.Client, url string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s says %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}
