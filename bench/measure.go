package main

import (
	"math"

	"github.com/kestrel-odds/homeward/internal/lab/drill"
)

// figure is a row of an experiment's table.
type figure struct {
	name   string
	of     measure
	digits int // After the point.
	goal   goal
}

// measure works a figure out from an experiment's runs. It is NaN if they do not show it.
type measure func(runs []*result) float64

// goal is a bound on a figure. The zero goal is none.
type goal struct {
	relation string
	bound    float64
}

func atMost(bound float64) goal  { return goal{"at most", bound} }
func atLeast(bound float64) goal { return goal{"at least", bound} }

func (g goal) metBy(value float64) bool {
	return g.relation == "at most" && value <= g.bound || g.relation == "at least" && value >= g.bound
}

// returnedAt is when the outage ended, in seconds.
func (r *result) returnedAt() float64 { return value(r.MendedAt) }

// afterReturn finds the worst second once the outage is over.
func afterReturn(of func(drill.Second) float64) func(*result) float64 {
	return func(r *result) float64 {
		most := 0 * r.returnedAt() // NaN if nothing returned.
		for _, s := range r.Seconds {
			if float64(s.At+1) > r.returnedAt() {
				most = max(most, of(s))
			}
		}
		return most
	}
}

// storedAtReturn leaves out the bets placed during the catch-up, which it has to copy too.
func storedAtReturn(r *result) float64 {
	bets := r.History
	for _, s := range r.Seconds {
		if float64(s.At+1) <= r.returnedAt() {
			bets += s.Answered
		}
	}
	return float64(bets)
}

// worst is the largest over all runs, and NaN if any of them lacks the figure.
func worst(of func(*result) float64) measure {
	return func(runs []*result) float64 {
		most := math.Inf(-1)
		for _, r := range runs {
			most = max(most, of(r))
		}
		return most
	}
}

func first(of func(*result) float64) measure {
	return func(runs []*result) float64 { return of(runs[0]) }
}

func second(of func(*result) float64) measure {
	return func(runs []*result) float64 {
		if len(runs) < 2 {
			return math.NaN()
		}
		return of(runs[1])
	}
}

func ratio(a, b measure) measure {
	return func(runs []*result) float64 { return a(runs) / b(runs) }
}

func value(p *float64) float64 {
	if p == nil {
		return math.NaN()
	}
	return *p
}

func latency(l *drill.Latency) drill.Latency {
	if l == nil {
		return drill.Latency{P50: math.NaN(), P99: math.NaN(), P999: math.NaN(), Max: math.NaN()}
	}
	return *l
}
