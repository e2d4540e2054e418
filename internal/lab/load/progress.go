package load

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// Progress describes the requests that ended in one second of a run, or in all of it.
type Progress struct {
	Elapsed time.Duration // The end of that time, by the history's clock.

	Bets       int // Bets that got a final answer, leaving out a storm's retries.
	Retries    int // A storm's retries that did.
	Reads      int // Reads that did.
	Unanswered int // Requests of any kind that were given up.
	InFlight   int // Requests of any kind that are due, and have not ended.

	// The latency of Bets, from when each was due. Zero if there were none.
	P50, P99, P999, Max time.Duration
	// StandInShare is the share of Bets whose second copy was the witness's.
	StandInShare float64
}

// maxLatency is the longest that a histogram can tell from any longer one.
const maxLatency = time.Hour

// tally counts what happened during some time.
type tally struct {
	begun, ended, retries, reads, unanswered, standIns int

	latency *hdrhistogram.Histogram // Of bets, in microseconds.
}

func newTally() *tally { return &tally{latency: hdrhistogram.New(1, maxLatency.Microseconds(), 3)} }

func (t *tally) count(e *history.Entry) {
	t.ended++
	switch {
	case e.Result == history.Unanswered:
		t.unanswered++
	case e.Retry:
		t.retries++
	case e.Op.Reads():
		t.reads++
	case e.Op == history.Place:
		_ = t.latency.RecordValue(min(e.Answered-e.Due, maxLatency).Microseconds()) // It is in range.
		if regions := history.North | history.South; e.Result == history.OK && e.DurableIn&regions != regions {
			t.standIns++
		}
	}
}

func (t *tally) add(other *tally) {
	t.begun += other.begun
	t.ended += other.ended
	t.retries += other.retries
	t.reads += other.reads
	t.unanswered += other.unanswered
	t.standIns += other.standIns
	t.latency.Merge(other.latency)
}

func (t *tally) reset() {
	t.latency.Reset()
	*t = tally{latency: t.latency}
}

func (t *tally) inFlight() int { return t.begun - t.ended }

func (t *tally) progress(elapsed time.Duration, inFlight int) Progress {
	p := Progress{
		Elapsed: elapsed, InFlight: inFlight,
		Bets: int(t.latency.TotalCount()), Retries: t.retries, Reads: t.reads, Unanswered: t.unanswered,
	}
	if p.Bets > 0 {
		at := func(percentile float64) time.Duration {
			return time.Duration(t.latency.ValueAtPercentile(percentile)) * time.Microsecond
		}
		p.P50, p.P99, p.P999, p.Max = at(50), at(99), at(99.9), at(100)
		p.StandInShare = float64(t.standIns) / float64(p.Bets)
	}
	return p
}

// meter is a tally that many goroutines add to.
type meter struct {
	begun atomic.Int64 // Outside the lock, or the schedule would wait behind the answers.
	mu    sync.Mutex
	tally *tally
}

func (m *meter) begin() { m.begun.Add(1) }

func (m *meter) end(e *history.Entry) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tally.count(e)
}

// drainInto moves everything counted so far to sum.
func (m *meter) drainInto(sum *tally) {
	fresh := newTally()
	m.mu.Lock()
	full := m.tally
	m.tally = fresh
	m.mu.Unlock()
	full.begun = int(m.begun.Swap(0))
	sum.add(full)
}
