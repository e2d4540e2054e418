package load

import (
	"cmp"
	"iter"
	"time"
)

// OneMarket is nothing but bets on one market, on streams. Like a big day's, each has a marketVersion and a notAfter.
type OneMarket struct {
	bets   Workload
	capped bool // The market has the maxLiability of a big day's hot ones.
}

// NewOneMarket takes the Rate, Duration, Accounts, Seed, NotAfter, HotHome and Away from a workload.
func NewOneMarket(from Workload, capped bool) OneMarket {
	return OneMarket{capped: capped, bets: Workload{
		Rate: from.Rate, HotRate: from.Rate, Duration: from.Duration, Accounts: from.Accounts, Markets: minMarkets,
		Seed: from.Seed, NotAfter: cmp.Or(from.NotAfter, dayNotAfter), HotHome: from.HotHome, Away: from.Away,
	}}
}

// MarketIDs lists the one.
func (m OneMarket) MarketIDs() []string { return []string{m.bets.HotMarket()} }

// Length returns the duration.
func (m OneMarket) Length() time.Duration { return m.bets.Duration }

func (m OneMarket) validate() error { return m.bets.validate() }

func (m OneMarket) lanes(p Protocol) []lane {
	if !p.usesSDK() {
		return []lane{m.lane(1, p)}
	}
	return []lane{m.lane(1-sdkShare, leanBets), m.lane(sdkShare, Stream)}
}

func (m OneMarket) lane(share float64, p Protocol) lane {
	w := m.bets
	w.Rate, w.HotRate = w.Rate*share, w.HotRate*share
	if p.usesSDK() {
		w.Seed = ^w.Seed // Or both lanes would draw the same accounts and terms.
	}
	rows := func(part, parts int) iter.Seq[row] {
		return func(yield func(row) bool) {
			for r := range w.arrive(part, parts) {
				if r.version = 1; !yield(r) {
					return
				}
			}
		}
	}
	return lane{rows: rows, rate: w.Rate, protocol: p, linger: dayLinger}
}
