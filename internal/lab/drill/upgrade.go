package drill

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// rollingUpgrade changes markets throughout, so that records of every kind are written before,
// during and after it.
func rollingUpgrade(p Plan, w load.Workload) Scenario {
	w.Suspensions = 20
	w.Resolves = 0.001
	return Scenario{Source: w, OldProgram: p.From, Faults: func(Layout) []Step {
		return append([]Step{{At: changesAt, Action: "install", Target: "this program"}}, restartAll(changesAt)...)
	}}
}

// leaseChange goes both ways. The way down is the delicate one: a node then starts with a
// shorter lease than the promises that it has forgotten.
func leaseChange(Plan, load.Workload) Scenario {
	return Scenario{Faults: func(Layout) []Step {
		return slices.Concat(
			[]Step{{At: changesAt, Action: "lease", Target: "3s"}},
			restartAll(changesAt),
			[]Step{{At: changesAt, Action: "lease", Target: config.DefaultLease.String()}},
			restartAll(changesAt),
		)
	}}
}

// useOldProgram has the cluster made and run by a copy of the scenario's older program, which
// install can later replace.
func (r *run) useOldProgram() error {
	if r.Scenario.OldProgram == "" {
		return nil
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	r.newProgram = cmp.Or(r.Rig.Binary, self)
	r.Rig.Binary = filepath.Join(r.Rig.Dir, "homeward")
	return rig.Install(r.Scenario.OldProgram, r.Rig.Binary)
}

func (r *run) install(context.Context, operate.Operator, string) error {
	return rig.Install(r.newProgram, r.Rig.Binary)
}

// setLease edits the configuration, which nodes read when they next start.
func (r *run) setLease(_ context.Context, _ operate.Operator, length string) error {
	c, err := config.Load(filepath.Join(r.Rig.Dir, bootstrap.ConfigFile))
	if err != nil {
		return err
	}
	if c.Lease, err = time.ParseDuration(length); err != nil {
		return err
	}
	return bootstrap.SaveConfig(r.Rig.Dir, c)
}
