package load

import (
	"fmt"
	"iter"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// A spree is a hundred bets of 100 at once, by an account that holds 1,000.
const (
	spreeBets  = 100
	spreeStake = 100
	spreeFunds = 1000
	spreeEvery = 50 * time.Millisecond // Less than one takes, so any fault strikes in the middle of some.
	// spreeMarkets is how many of the busiest markets they are spread over.
	spreeMarkets = 20
)

// Sprees is a source that goes beside a workload, and tries to overdraw one new account after
// another. Each sends its bets through both regions, to the workload's markets in both homes.
type Sprees struct{ Of Workload }

// MarketIDs lists none: the workload has them all.
func (s Sprees) MarketIDs() []string { return nil }

// Length returns the workload's.
func (s Sprees) Length() time.Duration { return s.Of.Duration }

// Count returns the number of sprees.
func (s Sprees) Count() int { return max(int(s.Of.Duration/spreeEvery), 1) }

func (s Sprees) validate() error { return s.Of.validate() }

func (s Sprees) rates() (writes, reads float64) { return spreeBets / spreeEvery.Seconds(), 0 }

func (s Sprees) account(n int) string {
	s.Of.Funded = true
	return s.Of.account(spender, n)
}

func (s Sprees) groundwork() []backlog {
	return []backlog{{what: "deposits for sprees", count: s.Count(), row: func(i int) row { return opening(s.account(i), spreeFunds) }}}
}

func (s Sprees) rows(part, parts int) iter.Seq[row] {
	markets := s.Of.MarketIDs()[:min(spreeMarkets, s.Of.Markets)]
	return backlog{count: s.Count() * spreeBets, row: func(i int) row {
		spree := i / spreeBets
		return row{
			Key: history.Key{Market: markets[i%len(markets)], Account: s.account(spree), RequestID: newRequestID()},
			bet: history.Bet{Selection: 1, Side: history.Back, Price: 200, Stake: spreeStake},
			due: time.Duration(spree) * spreeEvery,
			op:  history.Place,
			via: history.North << (i / 2 % 2),
		}
	}}.rows(part, parts)
}

// Check returns an error unless each account had exactly as many bets accepted as it could pay for.
func (s Sprees) Check(h *history.History) error {
	accepted := map[string]int{}
	for n := range s.Count() {
		accepted[s.account(n)] = 0
	}
	for e := range h.All() {
		if _, spent := accepted[e.Account]; spent && !e.Echo && !e.Retry && e.Record.Outcome == history.Accepted {
			accepted[e.Account]++
		}
	}
	for n := range s.Count() {
		if got := accepted[s.account(n)]; got != spreeFunds/spreeStake {
			return fmt.Errorf("%s held %d, and had %d bets of %d accepted", s.account(n), spreeFunds, got, spreeStake)
		}
	}
	return nil
}
