package drill

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

const (
	// oldRetryRate is too low to count as load, and high enough for a p99.
	oldRetryRate = 200
	// preloadLineEvery is how often a preload says how far it has got.
	preloadLineEvery = 10 * time.Second
)

// preload stores the scenario's history.
func (r *run) preload(ctx context.Context) error {
	s := &r.Scenario
	if s.History == 0 || s.past != nil {
		return nil
	}
	r.say("Placing %d bets of history.", s.History)
	w, generated := s.Source.(load.Workload)
	if !generated {
		return errors.New("a history goes with a scenario, not with a trace")
	}
	if s.season != nil {
		return r.placeSeason(ctx)
	}
	options, clock := load.Options{Cluster: r.rig.Cluster(), Protocol: load.Stream}, history.New()
	place := r.placeOnOpenMarkets
	if s.Cold {
		place = r.placeArchive
	}
	err := place(ctx, options, w)
	r.report.History, r.report.HistoryPerS = int64(s.History), new(math.Round(float64(s.History)/clock.Now().Seconds()))
	return err
}

// placeOnOpenMarkets aims retries at the oldest bets, unless the scenario has a storm of its own.
func (r *run) placeOnOpenMarkets(ctx context.Context, options load.Options, w load.Workload) error {
	s, placed := &r.Scenario, 0
	options.Progress = func(p load.Progress) {
		if placed += p.Bets; p.Elapsed%preloadLineEvery == 0 {
			r.say("%6.0f s %9d", p.Elapsed.Seconds(), placed)
		}
	}
	h := history.New()
	r.preloaded = append(r.preloaded, h)
	oldest, err := load.Preload(ctx, options, w, s.History, h)
	if s.Storm.Rate == 0 {
		s.Storm = load.Storm{Rate: oldRetryRate, For: w.Duration, Of: oldest}
	}
	return err
}

// histories returns what the audit covers.
func (r *run) histories() []*history.History {
	return slices.Concat([]*history.History{r.history}, r.others, r.preloaded)
}
