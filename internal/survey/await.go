package survey

import (
	"context"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
)

const (
	// pollEvery is the pause between the surveys of Await.
	pollEvery = 200 * time.Millisecond
	// longestSilence is how long Await goes on once no node answers, as when the only one that it knows restarts.
	longestSilence = 10 * time.Second
	// leaseMargin covers the age of a node's status, and renewals still on their way.
	leaseMargin = 500 * time.Millisecond
)

// Await surveys until done is true or patience runs out, and returns the last survey.
func (s Surveyor) Await(ctx context.Context, patience time.Duration, done func(*Survey) bool) (*Survey, error) {
	var answeredAt time.Time
	for began := time.Now(); ; {
		survey, err := s.Take(ctx)
		switch {
		case err == nil && done(survey), time.Since(began) > patience:
			return survey, err
		case err == nil:
			answeredAt = time.Now()
		case answeredAt.IsZero() || time.Since(answeredAt) > longestSilence:
			return nil, err
		}
		if err := pause.For(ctx, pollEvery); err != nil {
			return nil, err
		}
	}
}

// Outlast surveys again once every lease in an earlier survey has run out. An
// owner that has lost its majority says that all is well until then, so one
// survey alone cannot show that a shard takes bets.
func (s Surveyor) Outlast(ctx context.Context, earlier *Survey) (*Survey, error) {
	if err := pause.For(ctx, earlier.longestLease()+leaseMargin); err != nil {
		return nil, err
	}
	return s.Take(ctx)
}

// AwaitBets surveys until every shard takes bets and still does a lease later, or
// until patience runs out. It returns the last survey.
func (s Surveyor) AwaitBets(ctx context.Context, patience time.Duration) (*Survey, error) {
	noneWaits := func(survey *Survey) bool { return len(survey.Waiting()) == 0 }
	for deadline := time.Now().Add(patience); ; {
		survey, err := s.Await(ctx, time.Until(deadline), noneWaits)
		if err != nil || !noneWaits(survey) {
			return survey, err
		}
		if survey, err = s.Outlast(ctx, survey); err != nil || noneWaits(survey) || time.Now().After(deadline) {
			return survey, err
		}
	}
}

func (s *Survey) longestLease() (longest time.Duration) {
	for _, n := range s.Nodes {
		for _, r := range n.status.GetReplicas() {
			longest = max(longest, r.Lease.AsDuration())
		}
	}
	return longest
}
