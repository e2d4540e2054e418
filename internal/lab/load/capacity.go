package load

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const (
	// A closed loop runs for capacityTime, and its best two seconds in a row count. The first ones go on growing the heaps.
	capacityTime = 6 * time.Second
	// One of single calls has the senders for singlesRate, each with singlesWindow calls open.
	singlesRate   = 150_000
	singlesWindow = 1500
)

// Capacity returns how many of a workload's bets a second are decided in a closed loop, on markets that exist.
func Capacity(ctx context.Context, options Options, w Workload, h *history.History) (perSecond float64, _ error) {
	source, window := &timedLoop{preload: preload{Workload: w}, rate: preloadRate}, preloadWindow
	if !options.Protocol.usesSDK() {
		source.rate, window = singlesRate, singlesWindow
	}
	var best, last int
	options.Source, options.NoResend = source, false
	options.Progress = func(p Progress) { best, last = max(best, last+p.Bets), p.Bets }
	if err := sendAll(ctx, options, window, h); err != nil {
		return 0, err
	}
	if best == 0 {
		return 0, errors.New("the cluster decided no bet while its capacity was measured")
	}
	return float64(best) / 2, nil
}

// timedLoop is a preload that ends after a time, and not after a number of bets.
type timedLoop struct {
	preload
	rate float64
}

func (*timedLoop) Length() time.Duration { return capacityTime }

func (l *timedLoop) rates() (writes, reads float64) { return l.rate, 0 }

func (l *timedLoop) rows(part, _ int) iter.Seq[row] {
	return func(yield func(row) bool) {
		g := newGenerator(l.Workload, part)
		var one []row
		for began := time.Now(); time.Since(began) < l.Length(); {
			if one = g.appendBet(one[:0], time.Since(began)); !yield(one[0]) {
				return
			}
		}
	}
}
