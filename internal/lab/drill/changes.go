package drill

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// changes are the steps that an operator takes on purpose. They are no faults, so
// the bets that wait for one count in the steady figures. Each holds back the
// steps after it until it is complete.
var changes = map[string]func(*run, context.Context, operate.Operator, string) error{
	"restart": func(_ *run, ctx context.Context, o operate.Operator, target string) error {
		return o.Restart(ctx, []string{target})
	},
	"install": (*run).install,
	"lease":   (*run).setLease,
	"list":    (*run).list,
	"halt":    (*run).halt,
	"reopen":  (*run).reopen,
	"add":     (*run).add,
	"remove":  func(_ *run, ctx context.Context, o operate.Operator, node string) error { return o.Remove(ctx, node) },
	"empty":   func(_ *run, ctx context.Context, o operate.Operator, site string) error { return o.Empty(ctx, site) },
	"return":  func(_ *run, ctx context.Context, o operate.Operator, site string) error { return o.Return(ctx, site) },
}

func (r *run) add(ctx context.Context, o operate.Operator, name string) error {
	c, err := config.Load(filepath.Join(r.Rig.Dir, bootstrap.ConfigFile))
	if err != nil {
		return err
	}
	id, _ := topology.ParseNode(name) // The scenario made the name.
	n, _ := c.Node(id)
	return o.Add(ctx, name, n.URL, n.PeerAddress)
}

// change fails the drill unless it is complete while the load still runs.
func (r *run) change(ctx context.Context, step Step) error {
	ctx, cancel := context.WithTimeout(ctx, r.Scenario.Source.Length()-r.history.Now())
	defer cancel()
	o := operate.Operator{
		Surveyor: survey.Surveyor{Cluster: r.rig.WithSpares(), Timeout: patience},
		Report:   func(line string) { r.say("%6.1f s    %s", r.history.Now().Seconds(), line) },
	}
	if err := changes[step.Action](r, ctx, o, step.Target); ctx.Err() != nil {
		return fmt.Errorf("%s %s was not complete when the load ended: give a longer --duration", step.Action, step.Target)
	} else if err != nil {
		return fmt.Errorf("%s %s: %w", step.Action, step.Target, err)
	}
	return nil
}

// changesAt is when the first change begins, whatever the duration: they need the rest.
const changesAt = 3 * time.Second

func rollingRestart(Plan, load.Workload) Scenario {
	return Scenario{Faults: func(Layout) []Step { return restartAll(changesAt) }}
}

func restartAll(at time.Duration) (steps []Step) {
	for _, site := range sites {
		steps = append(steps, Step{At: at, Action: "restart", Target: site})
	}
	return steps
}

// resize removes the nodes that it adds, because the watcher and the audit ask only
// the founders. The audit holds the newcomers' answers against the founders' ledgers.
func resize(p Plan, _ load.Workload) Scenario {
	return Scenario{Spares: 1, Faults: func(l Layout) []Step {
		members := slices.DeleteFunc(slices.Clone(l.Nodes), func(n string) bool { return history.SiteOf(n) != history.North })
		north, south := fmt.Sprint("north-", len(members)+1), fmt.Sprint("south-", len(members)+1)
		return []Step{
			{At: changesAt, Action: "add", Target: north}, {At: changesAt, Action: "add", Target: south},
			{At: p.Duration / 2, Action: "remove", Target: north}, {At: p.Duration / 2, Action: "remove", Target: south},
		}
	}}
}

// regionEmpty switches the region off with a kill. That is a fault, so the steady
// figures leave out the next 10 s: judge this drill by all of its bets.
func regionEmpty(p Plan, _ load.Workload) Scenario {
	return Scenario{Faults: func(Layout) []Step {
		return slices.Concat(
			[]Step{{At: changesAt, Action: "empty", Target: p.Region}},
			p.outage("kill", p.Region),
			[]Step{{At: p.FaultAt + p.Outage, Action: "return", Target: p.Region}},
		)
	}}
}
