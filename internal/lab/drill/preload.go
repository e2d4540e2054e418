package drill

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

const (
	// oldRetryRate is too low to count as load, and high enough for a p99.
	oldRetryRate = 200
	// preloadLineEvery is how often a preload says how far it has got.
	preloadLineEvery = 10 * time.Second
)

// preload stores the scenario's history, and aims retries at its oldest bets
// unless the scenario has a storm of its own.
func (r *run) preload(ctx context.Context) error {
	s := &r.Scenario
	if s.History == 0 {
		return nil
	}
	w, generated := s.Source.(load.Workload)
	if !generated {
		return errors.New("a history goes with a scenario, not with a trace")
	}
	r.say("Placing %d bets of history.", s.History)
	placed := 0
	progress := func(p load.Progress) {
		if placed += p.Bets; p.Elapsed%preloadLineEvery == 0 {
			r.say("%6.0f s %9d", p.Elapsed.Seconds(), placed)
		}
	}
	r.preloaded = history.New()
	oldest, err := load.Preload(ctx, load.Options{Cluster: r.rig.Cluster(), Protocol: client.Stream, Progress: progress}, w, s.History, r.preloaded)
	r.report.History, r.report.HistoryPerS = int64(s.History), new(math.Round(float64(s.History)/r.preloaded.Now().Seconds()))
	if s.Storm.Rate == 0 {
		s.Storm = load.Storm{Rate: oldRetryRate, For: w.Duration, Of: oldest}
	}
	return err
}

// histories returns everything that was sent to the cluster.
func (r *run) histories() []*history.History {
	if r.preloaded == nil {
		return []*history.History{r.history}
	}
	return []*history.History{r.history, r.preloaded}
}
