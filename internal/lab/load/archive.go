package load

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const (
	// BetsPerClosedMarket is the mean in an archive: 300 million bets on 5 million markets.
	BetsPerClosedMarket = 60
	// closeWindow bounds the closes in flight. Each is a call of its own.
	closeWindow = 2048
)

// Archive is a history on markets that have all been closed. It is too long to keep in
// memory for an audit, so only its first wave is kept.
type Archive struct {
	Markets int
	// Histories hold what was sent to the first wave's markets.
	Histories []*history.History
	Oldest    Oldest // A sample of those bets.
}

// PlaceArchive places a number of bets in waves, as fast as the cluster takes them. Each
// wave creates half as many markets as w has, bets on them by Zipf's law, and closes them.
// placed is called after each wave, with the total so far.
func PlaceArchive(ctx context.Context, options Options, w Workload, bets int, placed func(bets int)) (a Archive, err error) {
	perWave := max(w.Markets/2, minMarkets) * BetsPerClosedMarket
	closing, ctx := errgroup.WithContext(ctx)
	closing.SetLimit(1) // One wave closes while the next is bet on.
	for done := 0; done < bets; done += perWave {
		wave := &preload{Workload: w, bets: min(perWave, bets-done)}
		wave.wave, wave.HotRate = fmt.Sprint("w", done/perWave, "-"), 0
		wave.Markets, wave.skip = max(wave.bets/BetsPerClosedMarket, minMarkets), wave.bets/(preloadSenders*maxOldest)
		betting, closes := history.New(), history.New()
		options.Source = wave
		if err = CreateMarkets(ctx, options); err != nil {
			break
		} else if err = sendAll(ctx, options, preloadWindow, betting); err != nil {
			break
		}
		if a.Markets += wave.Markets; done == 0 {
			a.Histories = []*history.History{betting, closes}
			a.Oldest = wave.oldest
		}
		closeOptions := options
		closeOptions.Source = closeAll{wave.Workload, wave.Length()}
		closing.Go(func() error { return sendAll(ctx, closeOptions, closeWindow, closes) })
		placed(done + wave.bets)
	}
	return a, cmp.Or(closing.Wait(), err)
}

// closeAll is a source that closes a workload's markets. Its rows are all due at once.
type closeAll struct {
	Workload
	length time.Duration
}

func (c closeAll) Length() time.Duration { return c.length }

func (c closeAll) rates() (writes, reads float64) { return 1, 0 }

func (c closeAll) rows(part, parts int) iter.Seq[row] {
	return func(yield func(row) bool) {
		for rank := part; rank < c.Markets; rank += parts {
			if !yield(closeOf(string(c.appendMarket(nil, rank)), 0)) {
				return
			}
		}
	}
}
