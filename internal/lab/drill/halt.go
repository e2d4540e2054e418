package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/audit"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
)

const (
	// tradeLimit is how long it may take to list, halt or reopen every market.
	tradeLimit = 10 * time.Second
	// A halt should be acknowledged within haltTarget, or within haltTargetInAFault if a region has just died.
	haltTarget         = 150 * time.Millisecond
	haltTargetInAFault = time.Second
)

// suspendAll checks the halt and its end with lists.
func suspendAll(p Plan, _ load.Workload) Scenario {
	return Scenario{Faults: func(Layout) []Step {
		return []Step{
			{At: p.FaultAt, Action: "list", Target: "open"},
			{At: p.FaultAt, Action: "halt", Target: "all"},
			{At: p.FaultAt, Action: "list", Target: "suspended"},
			{At: p.FaultAt + p.Outage, Action: "reopen", Target: "all"},
			{At: p.FaultAt + p.Outage, Action: "list", Target: "open"},
		}
	}}
}

// suspendAllInALoss sends the halt just as a region dies.
func suspendAllInALoss(p Plan, _ load.Workload) Scenario {
	return Scenario{Faults: func(Layout) []Step {
		return []Step{
			{At: p.FaultAt, Action: "kill", Target: p.Region},
			{At: p.FaultAt, Action: "halt", Target: "all"},
			{At: p.FaultAt, Action: "list", Target: "suspended"},
			{At: p.FaultAt + p.Outage, Action: "start", Target: p.Region},
			{At: p.FaultAt + p.Outage, Action: "reopen", Target: "all"},
			{At: p.FaultAt + p.Outage, Action: "list", Target: "open"},
		}
	}}
}

var statusNamed = map[string]client.MarketStatus{"open": client.Open, "suspended": client.Suspended}

// list fails unless every one of the load's markets is listed with a status.
func (r *run) list(ctx context.Context, _ operate.Operator, status string) error {
	_, err := r.trade("listed as "+status, func(c *client.Client) error {
		listed := 0
		for m, err := range c.ListMarkets(ctx, "") {
			if err != nil {
				return err
			}
			if m.Status == statusNamed[status] {
				listed++
			}
		}
		if all := len(r.Scenario.Source.MarketIDs()); listed != all {
			return fmt.Errorf("%d markets were listed as %s, of %d", listed, status, all)
		}
		return nil
	})
	return err
}

// halt notes when the halt was acknowledged, so that the audit holds the bets to it.
func (r *run) halt(ctx context.Context, _ operate.Operator, _ string) error {
	took, err := r.trade("halted", func(c *client.Client) error {
		p, err := c.SuspendAll(ctx, nil)
		if err == nil {
			r.halts = append(r.halts, audit.Halt{ID: p.Halt, Acknowledged: time.Now()})
		}
		return err
	})
	ms := float64(took.Microseconds()) / 1000
	r.report.HaltMS, r.report.haltTarget = &ms, haltTarget
	if broken(r.history.Faults(), r.nodes.Names()) {
		r.report.haltTarget = haltTargetInAFault
	}
	return err
}

// reopen ends the newest halt.
func (r *run) reopen(ctx context.Context, _ operate.Operator, _ string) error {
	if len(r.halts) == 0 {
		return errors.New("there has been no halt")
	}
	_, err := r.trade("reopened", func(c *client.Client) error {
		_, err := c.ReopenAll(ctx, r.halts[len(r.halts)-1].ID, nil)
		return err
	})
	return err
}

// trade times what a new client does to all the markets. As for a command, that includes its connecting.
func (r *run) trade(what string, do func(*client.Client) error) (time.Duration, error) {
	began := r.history.Now()
	c, err := client.New(r.rig.Cluster(), client.Options{})
	if err != nil {
		return 0, err
	}
	defer c.Close()
	if err := do(c); err != nil {
		return 0, err
	}
	took := r.history.Now() - began
	result := fmt.Sprintf("%d markets were %s in %.3f s", len(r.Scenario.Source.MarketIDs()), what, took.Seconds())
	r.say("%6.1f s    %s", r.history.Now().Seconds(), result)
	if took > tradeLimit {
		r.report.Failures = append(r.report.Failures, fmt.Sprintf("%s, and the limit is %v", result, tradeLimit))
	}
	return took, nil
}
