package sim

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Search is a range of seeds to play.
type Search struct {
	From, Count uint64
	Workers     int
	// MaxFailures ends the search early. Seeds already begun are finished, so the
	// failures that it reports are always the range's first.
	MaxFailures int
	// OnFailure, unless it is nil, is told of each failure as it is found, one at a time.
	// A seed that was already begun when the search ended may be one more than the summary keeps.
	OnFailure func(Result)
}

// Summary adds up the runs of a search.
type Summary struct {
	Seeds, Calls, Elections int
	Simulated               time.Duration
	Reached                 Reached
	Failures                []Result // In order of seed.
}

// Run plays the seeds, until they are done or ctx is.
func (s Search) Run(ctx context.Context) Summary {
	return s.run(ctx, func(seed uint64) Result { return Run(seed, nil) })
}

func (s Search) run(ctx context.Context, play func(seed uint64) Result) Summary {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var (
		taken   atomic.Uint64
		workers sync.WaitGroup
		mu      sync.Mutex
		sum     = Summary{Reached: Reached{}}
	)
	for range s.Workers {
		workers.Go(func() {
			for ctx.Err() == nil {
				n := taken.Add(1)
				if n > s.Count {
					return
				}
				result := play(s.From + n - 1)
				mu.Lock()
				if result.Violation != nil && s.OnFailure != nil {
					s.OnFailure(result)
				}
				if sum.add(result); len(sum.Failures) >= s.MaxFailures {
					stop()
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(sum.Failures, func(a, b Result) int { return cmp.Compare(a.Seed, b.Seed) })
	sum.Failures = sum.Failures[:min(len(sum.Failures), s.MaxFailures)]
	return sum
}

func (sum *Summary) add(r Result) {
	sum.Seeds++
	sum.Calls += r.Calls
	sum.Elections += r.Elections
	sum.Simulated += r.Simulated
	for state := range r.Reached {
		sum.Reached[state]++
	}
	if r.Violation != nil {
		sum.Failures = append(sum.Failures, r)
	}
}
