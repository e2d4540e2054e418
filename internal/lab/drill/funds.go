package drill

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
)

// What the scenarios with funds add to the peak, at scale 1.
const (
	hotAccountRate = 10_000
	// The payouts come due a fifth faster than the promised 50,000 a second, from payoutsAt on.
	payoutRate = 60_000
	payoutsAt  = 2 * time.Second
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

// payout has as many bets as its time allows, which is 3 million in the scenario's own.
func payout(p Plan, w load.Workload) Scenario {
	w.Funded = true
	s := load.Settlement{Of: w, At: min(payoutsAt, p.Duration/4), Rate: payoutRate * p.Scale}
	s.Bets = int(s.Rate * (p.Duration - 2*s.At).Seconds())
	return Scenario{Source: w, Beside: s, Check: s.Check, Faults: func(Layout) []Step { return p.outage("kill", p.Region) }}
}

// layGroundwork funds the accounts, and does whatever else the scenario needs before the clock starts.
func (r *run) layGroundwork(ctx context.Context, options load.Options) (err error) {
	r.preloaded, err = load.LayGroundwork(ctx, options, func(what string, requests int, took time.Duration) {
		r.say("Sent the %s: %d in %.1f s.", what, requests, took.Seconds())
	})
	return err
}

// tryFunds funds an account, and spends all of it on a market. Both go into the history.
func (r *run) tryFunds(ctx context.Context, _ operate.Operator, account string) error {
	c, err := client.New(r.rig.Cluster(), client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	const amount = 1000
	deposit := client.Deposit{Account: account, RequestID: "first-deposit", Amount: amount}
	bet := client.Bet{
		Market: r.Scenario.Source.MarketIDs()[0], Account: account, RequestID: "first-bet",
		Selection: 1, Side: client.Back, Price: 200, Stake: amount,
	}
	entries := []history.Entry{
		{Op: history.Deposit, Key: history.Key{Account: account, RequestID: deposit.RequestID}, Amount: amount},
		{
			Op: history.Place, Key: history.Key{Market: bet.Market, Account: account, RequestID: bet.RequestID},
			Bet: history.Bet{Selection: bet.Selection, Side: history.Back, Price: bet.Price, Stake: amount},
		},
	}
	for i, request := range []client.Request{deposit, bet} {
		e := &entries[i]
		e.Due = r.history.Now()
		e.Sent = e.Due
		err := c.SendAll(ctx, slices.Values([]client.Request{request}), func(_ client.Request, result client.Result) error {
			if result.Err == nil {
				e.Take(result)
			}
			return result.Err
		})
		e.Answered = r.history.Now()
		r.history.Add(e)
		if err != nil || e.Record.Outcome != history.Accepted {
			return cmp.Or(err, fmt.Errorf("its %s was %s", e.Op, e.Record.Outcome))
		}
		r.say("%6.1f s    its %s was accepted in %.0f ms", e.Answered.Seconds(), e.Op, milliseconds(e.Answered-e.Sent))
	}
	return nil
}

// PayoutReport says how fast the payouts of a load went.
type PayoutReport struct {
	Latency
	// From when the first was due to the last answer, through any fault.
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
	return &PayoutReport{Latency: *m.took.summary(), PerS: math.Round(float64(m.answered) / (m.last - m.first).Seconds())}
}
