package drill

import (
	"context"
	"math"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

// What the scenarios with funds add to the peak, at scale 1.
const (
	hotAccountRate = 20_000
	// A million payouts come due in payoutsFor, and should all be made within payoutsLimit of the first.
	payoutRate   = 100_000
	payoutsFor   = 10 * time.Second
	payoutsLimit = 20 * time.Second
)

func hotAccount(p Plan, w load.Workload) Scenario {
	w.Funded = true
	w.HotAccountRate = min(hotAccountRate*p.Scale, w.Rate-w.HotRate)
	return Scenario{Source: w, HotAccount: w.HotAccount()}
}

func overdraft(p Plan, w load.Workload) Scenario {
	sprees := load.Sprees{Of: w}
	return Scenario{Beside: sprees, Check: sprees.Check, Faults: func(Layout) []Step { return p.outage("kill", p.Region) }}
}

// payout kills the market's region, which is also that of half its winners, when half of the payouts have come due.
func payout(p Plan, w load.Workload) Scenario {
	s := p.settlement(w, p.Duration-p.FaultAt)
	return Scenario{Source: s.Of, Beside: s, Check: s.Check, Faults: func(Layout) []Step { return p.outage("kill", p.Region) }}
}

// resettle kills that region when half of the reversals have come due. It returns during the new payouts.
func resettle(p Plan, w load.Workload) Scenario {
	s := load.Resettlement{Settlement: p.settlement(w, (p.Duration-p.FaultAt)/3)}
	return Scenario{Source: s.Of, Beside: s, Check: s.Check, Faults: func(Layout) []Step { return p.outage("kill", p.Region) }}
}

// settlement has half of its bets come due before the fault, and the rest within room of it.
func (p Plan) settlement(w load.Workload, room time.Duration) load.Settlement {
	w.Funded = true
	half := min(payoutsFor/2, p.FaultAt, room)
	s := load.Settlement{Of: w, At: p.FaultAt - half, Rate: payoutRate * p.Scale}
	s.Bets = int(math.Round(s.Rate * 2 * half.Seconds()))
	return s
}

// funded reports whether the scenario funds its accounts before the clock starts.
func (s *Scenario) funded() bool {
	if day, ok := s.Source.(*load.BigDay); ok {
		return day.Calm().Funded
	}
	w, _ := s.Source.(load.Workload)
	return w.Funded
}

// layGroundwork funds the accounts, and does whatever else the scenario needs before the clock starts.
func (r *run) layGroundwork(ctx context.Context, options load.Options) (err error) {
	if err := r.openIdleAccounts(ctx, options); err != nil {
		return err
	}
	r.preloaded, err = load.LayGroundwork(ctx, options, func(done string) { r.say("%s", done) })
	return err
}

// PayoutReport says how fast the payouts of a load went, or its reversals.
type PayoutReport struct {
	Latency
	// From when the first was due to the last answer, through any fault.
	Took float64 `json:"took_s"`
	PerS float64 `json:"per_s"`
}

// payoutMeter gathers a PayoutReport.
type payoutMeter struct {
	took        histogram
	answered    int64
	first, last time.Duration
}

func (m *payoutMeter) add(e *history.Entry, final time.Duration) {
	if m.took.counts == nil || e.Due < m.first {
		m.first = e.Due
	}
	m.last = max(m.last, final)
	m.took.add(final - e.Due)
	if e.Result == history.OK {
		m.answered++
	}
}

// report returns nil if there was no payout.
func (m *payoutMeter) report() *PayoutReport {
	if m.last <= m.first {
		return nil
	}
	seconds := (m.last - m.first).Seconds()
	return &PayoutReport{Latency: *m.took.summary(), Took: hundredths(seconds), PerS: math.Round(float64(m.answered) / seconds)}
}

// mayMixAccounts reports whether the scenario may have plain accounts bet beside funded ones. A trace can do anything.
func (s *Scenario) mayMixAccounts() bool {
	w, _ := s.Source.(load.Workload)
	_, traced := s.Source.(*load.Trace)
	_, sprees := s.Beside.(load.Sprees)
	return traced || sprees || w.Poor > 0
}
