package drill

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// recoveryTime is how long the operator lets a recovery work before looking again.
const recoveryTime = 2 * time.Second

// attend plays an operator until stop is called. A bad disk, followed by so many restarts
// that nobody can vouch for it, stops shards until someone runs the recovery that they ask
// for. This operator does just that, and never accepts a loss, so the audit stays as strict.
func (r *run) attend(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	failure := make(chan error)
	go func() { failure <- r.recoverWhenAsked(ctx) }()
	return func() {
		cancel()
		if err := <-failure; err != nil {
			r.report.Failures = append(r.report.Failures, err.Error())
		}
	}
}

func (r *run) recoverWhenAsked(ctx context.Context) error {
	surveyor := survey.Surveyor{Cluster: r.rig.WithSpares(), Timeout: pollTimeout}
	for wait := pollEvery; pause.For(ctx, wait) == nil; {
		wait = pollEvery
		if !r.watcher.asksForRecovery() {
			continue
		}
		s, err := surveyor.Take(ctx) // Unlike the watcher, it has the one token that an empty node knows.
		if err != nil || len(s.Waiting()) == 0 {
			continue
		}
		var without []string
		for _, n := range s.Nodes {
			if n.LostData {
				without = append(without, n.Name)
			}
		}
		if len(without) == 0 {
			continue
		} else if node := unharmed(without, r.history.Faults()); node != "" {
			return fmt.Errorf("a shard asks for a recovery without %s, whose disk was not the last to go bad", node)
		}
		// Either step fails if the next fault has struck, and the shards will then ask again.
		plan, err := s.PlanRecovery(without)
		if err != nil || plan.MayLose() {
			continue
		}
		if _, err := surveyor.Permit(ctx, plan); err != nil {
			continue
		}
		r.say("%6.1f s  recover --without %s", r.history.Now().Seconds(), strings.Join(without, ","))
		r.report.Recoveries++
		wait = recoveryTime
	}
	return nil
}

// unharmed returns one of the nodes, if there is any, that the last fault of a disk spared.
func unharmed(nodes []string, faults []history.Fault) string {
	var target string
	for _, f := range faults {
		if slices.Contains(diskFaults, f.Action) {
			target = f.Target
		}
	}
	for _, node := range nodes {
		if node != target && !strings.HasPrefix(node, target+"-") {
			return node
		}
	}
	return ""
}

// asksForRecovery reports whether any shard says that an operator should run homeward recover.
func (w *watcher) asksForRecovery() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, status := range w.statuses {
		if slices.ContainsFunc(status.GetReplicas(), func(r *pb.Replica) bool { return r.GetCure() == pb.Cure_CURE_RECOVER }) {
			return true
		}
	}
	return false
}
