package load

import (
	"context"
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const (
	// preloadRate is more than one machine reaches. It sets the number of senders.
	preloadRate    = 700_000
	preloadSenders = 1 + preloadRate/batchedPerSender
	// preloadWindow bounds the bets that each sender has in flight. Together they
	// fill the link between the regions, and stay short of an overload.
	preloadWindow = 16_000
	// slowestPreload is the rate below which a preload gives up.
	slowestPreload = 5_000
	// maxOldest bounds the bets that a preload remembers for later retries.
	maxOldest = 100_000
)

// Oldest holds the first bets of a preload, for a Storm to repeat.
type Oldest struct{ rows []row }

// Preload places a number of a workload's bets as fast as the cluster takes
// them, on markets that exist. Unlike a load it is closed loop, so its history
// is good for an audit and for a rate, and says nothing about latency.
func Preload(ctx context.Context, options Options, w Workload, bets int, h *history.History) (Oldest, error) {
	source := &preload{Workload: w, bets: bets}
	options.Source = source
	err := sendAll(ctx, options, preloadWindow, h)
	return source.oldest, err
}

// sendAll sends a source in a closed loop, and fails unless every row is answered.
func sendAll(ctx context.Context, options Options, window int, h *history.History) error {
	options.SkipCreate, options.window = true, window
	l, err := Prepare(ctx, options)
	if err != nil {
		return err
	}
	total, err := l.Run(ctx, h)
	if err == nil && total.Unanswered > 0 {
		err = fmt.Errorf("%d requests of the history got no answer in %s", total.Unanswered, total.Elapsed.Round(time.Second))
	}
	return err
}

// preload is a source whose rows are all due at once.
type preload struct {
	Workload
	bets   int
	oldest Oldest // Part 0 fills it.
	skip   int    // How many of its bets are left out between two that it remembers.
}

func (p *preload) Length() time.Duration {
	return time.Duration(p.bets/slowestPreload) * time.Second
}

func (p *preload) rates() (writes, reads float64) { return preloadRate, 0 }

func (p *preload) rows(part, parts int) iter.Seq[row] {
	w := p.Workload
	w.Resolves, w.Conflicts, w.Seed = 0, 0, math.MaxUint64-w.Seed
	w.NotAfter = 0 // These bets are all due at once, and wait their turn for minutes.
	return func(yield func(row) bool) {
		g := newGenerator(w, part)
		var one []row
		for n := part; n < p.bets; n += parts {
			one = g.appendBet(one[:0], 0)
			if part == 0 && n/parts%(p.skip+1) == 0 && len(p.oldest.rows) < maxOldest {
				p.oldest.rows = append(p.oldest.rows, one[0])
			}
			if !yield(one[0]) {
				return
			}
		}
	}
}
