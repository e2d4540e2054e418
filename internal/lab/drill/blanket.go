package drill

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
)

// sweepLimit is how long it may take to list, suspend or reopen every market.
const sweepLimit = 10 * time.Second

// suspendAll checks each sweep with a list.
func suspendAll(p Plan, _ load.Workload) Scenario {
	return Scenario{Faults: func(Layout) []Step {
		return []Step{
			{At: p.FaultAt, Action: "list", Target: "open"},
			{At: p.FaultAt, Action: "sweep", Target: "suspended"},
			{At: p.FaultAt, Action: "list", Target: "suspended"},
			{At: p.FaultAt + p.Outage, Action: "sweep", Target: "open"},
			{At: p.FaultAt + p.Outage, Action: "list", Target: "open"},
		}
	}}
}

var statusNamed = map[string]client.MarketStatus{"open": client.Open, "suspended": client.Suspended}

// list fails unless every one of the load's markets is listed with a status.
func (r *run) list(ctx context.Context, _ operate.Operator, status string) error {
	return r.trade("listed as "+status, func(c *client.Client) (listed int, err error) {
		for m, err := range c.ListMarkets(ctx, "") {
			if err != nil {
				return listed, err
			}
			if m.Status == statusNamed[status] {
				listed++
			}
		}
		return listed, nil
	})
}

// sweep gives every market a status. Its changes go into the history, so the audit holds the bets to them.
func (r *run) sweep(ctx context.Context, _ operate.Operator, status string) error {
	op, changeAll := history.Suspend, (*client.Client).SuspendAll
	if statusNamed[status] == client.Open {
		op, changeAll = history.Reopen, (*client.Client).ReopenAll
	}
	began := r.history.Now()
	note := func(p client.Progress) {
		for _, receipt := range p.Receipts {
			record := history.RecordOf(receipt.Record)
			r.history.Add(&history.Entry{
				Op: op, Key: record.Key, MarketVersion: record.MarketVersion,
				Blanket: op == history.Suspend, // Every market is open, so it renews no trader's suspension.
				Due:     began, Sent: began, Answered: r.history.Now(),
				Result: history.OK, Record: record, DurableIn: history.SitesOf(receipt.DurableIn),
			})
		}
	}
	return r.trade("made "+status, func(c *client.Client) (int, error) {
		p, err := changeAll(c, ctx, note)
		return p.Changed, err
	})
}

// trade times what a new client does to the markets, which must be done to them all.
func (r *run) trade(what string, do func(*client.Client) (markets int, err error)) error {
	began := r.history.Now()
	c, err := client.New(r.rig.Cluster(), client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	markets, err := do(c)
	if err != nil {
		return err
	}
	if all := len(r.Scenario.Source.MarketIDs()); markets != all {
		return fmt.Errorf("%d markets were %s, of %d", markets, what, all)
	}
	took := r.history.Now() - began
	result := fmt.Sprintf("%d markets were %s in %.1f s", markets, what, took.Seconds())
	r.say("%6.1f s    %s", r.history.Now().Seconds(), result)
	if took > sweepLimit {
		r.report.Failures = append(r.report.Failures, fmt.Sprintf("%s, and the limit is %v", result, sweepLimit))
	}
	return nil
}
