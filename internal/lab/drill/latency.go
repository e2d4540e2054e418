package drill

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Latency sums up how long a class of requests took, in milliseconds. A
// request that was never answered counts as answered when the load gave up.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// longest is the most that a histogram can tell apart from for ever.
const longest = time.Hour

// histogram holds durations to three digits. The zero value is empty and small.
type histogram struct{ counts *hdrhistogram.Histogram }

func newCounts() *hdrhistogram.Histogram { return hdrhistogram.New(8, longest.Microseconds(), 3) }

// merge adds everything that is in another histogram.
func (h *histogram) merge(other histogram) {
	if other.counts == nil {
		return
	}
	if h.counts == nil {
		h.counts = newCounts()
	}
	h.counts.Merge(other.counts)
}

func (h *histogram) add(d time.Duration) {
	if h.counts == nil {
		h.counts = newCounts()
	}
	_ = h.counts.RecordValue(min(max(d, 0), longest).Microseconds()) // It fails only out of range.
}

// summary returns nil if nothing was added.
func (h *histogram) summary() *Latency {
	if h.counts == nil {
		return nil
	}
	at := func(percentile float64) float64 { return float64(h.counts.ValueAtPercentile(percentile)) / 1000 }
	return &Latency{h.counts.TotalCount(), at(50), at(99), at(99.9), float64(h.counts.Max()) / 1000}
}
