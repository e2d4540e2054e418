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
		without := r.watcher.askedToGiveUp()
		if len(without) == 0 {
			continue
		}
		if node := unharmed(without, r.history.Faults()); node != "" {
			return fmt.Errorf("a shard asks for a recovery without %s, whose disk was not the last to go bad", node)
		}
		s, err := surveyor.Take(ctx)
		if err != nil || len(s.Waiting()) == 0 {
			continue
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

// askedToGiveUp returns the nodes that any shard says an operator should recover without.
func (w *watcher) askedToGiveUp() (nodes []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, status := range w.statuses {
		for _, r := range status.GetReplicas() {
			if r.GetCure() == pb.Cure_CURE_RECOVER {
				nodes = append(nodes, w.withoutTheirData(r.Shard, slices.Concat(r.Voters, r.OutgoingVoters))...)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// withoutTheirData returns those of a shard's voters that say that they have lost it.
func (w *watcher) withoutTheirData(shard string, voters []string) []string {
	return slices.DeleteFunc(voters, func(name string) bool {
		return !slices.ContainsFunc(w.statuses[name].GetReplicas(), func(r *pb.Replica) bool { return r.Shard == shard && r.LostData })
	})
}
