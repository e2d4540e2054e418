package drill

import (
	"context"
	"math"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

// newPast returns the season that comes before a big day, or nil if the plan has no history.
// Whether that leaves for an archive before the day begins is up to the cluster's own settings.
func newPast(p Plan, w load.Workload) *season {
	if p.History == 0 {
		return nil
	}
	return &season{Season: load.NewSeason(w, p.History), plan: p}
}

func (r *run) placePast(ctx context.Context, s *season) (err error) {
	clock, bets, saidAt := history.New(), r.Scenario.History, time.Duration(0)
	r.say("Placing %d bets of history.", bets)
	s.stored, err = s.Place(ctx, r.rig.Cluster(), bets, func(placed int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if clock.Now()-saidAt >= preloadLineEvery || placed == bets {
			saidAt = clock.Now()
			r.say("%6.0f s %10d bets", saidAt.Seconds(), placed)
		}
	})
	r.report.History, r.report.HistoryPerS = int64(bets), new(math.Round(float64(bets)/clock.Now().Seconds()))
	return err
}

// retryPast sends bets of the history again, all day, at the rate that the season has for those in the stores.
func (r *run) retryPast(ctx context.Context, s *season) error {
	storm := load.Storm{Rate: storedRetryRate * s.plan.Scale, For: r.Scenario.Source.Length()}
	unanswered, err := s.Retry(ctx, r.rig.Cluster(), s.stored, storm, r.history, func(_, wait time.Duration) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.storedRetries.add(wait)
	})
	s.unanswered.Add(unanswered)
	return err
}
