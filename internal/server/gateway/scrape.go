package gateway

import (
	"bytes"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
	"golang.org/x/sync/singleflight"
)

// scrapeGap is the least time between two renderings of the metrics.
const scrapeGap = 50 * time.Millisecond

// scraper serves /metrics. Rendering them takes milliseconds and megabytes, and needs no
// token, so scrapes that overlap share one rendering, and renderings are spaced out.
type scraper struct {
	gatherer prometheus.Gatherer
	flights  singleflight.Group
	last     time.Time // Only the one rendering in flight uses it.
}

var textFormat = expfmt.NewFormat(expfmt.TypeTextPlain)

func (s *scraper) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	text, err, _ := s.flights.Do("", func() (any, error) { return s.render() })
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", string(textFormat))
	_, _ = w.Write(text.([]byte)) // This fails only if the client was cut off.
}

func (s *scraper) render() ([]byte, error) {
	time.Sleep(scrapeGap - time.Since(s.last))
	defer func() { s.last = time.Now() }()
	families, err := s.gatherer.Gather()
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	encoder := expfmt.NewEncoder(&text, textFormat)
	for _, family := range families {
		if err := encoder.Encode(family); err != nil {
			return nil, err
		}
	}
	return text.Bytes(), nil
}
