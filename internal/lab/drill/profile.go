package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/internal/base/pause"
)

// profile writes a CPU profile of each node, and one of this process, which is the load.
// They end before the first step, since a node that is killed takes its profile with it.
func (r *run) profile(ctx context.Context) error {
	end := r.Scenario.Source.Length()
	const timeToSend = 2 * time.Second
	if len(r.steps) > 0 {
		end = min(end, r.steps[0].At-timeToSend)
	} else if s := r.Scenario.season; s != nil {
		end = retriesUntil * s.beat
	}
	length := max(end, time.Second).Truncate(time.Second)
	if err := os.MkdirAll(r.Profiles, 0o755); err != nil {
		return fmt.Errorf("make the folder for --profiles: %w", err)
	}
	var group errgroup.Group
	for _, n := range r.rig.Cluster().Nodes {
		group.Go(func() error {
			url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", n.URL, length.Seconds())
			profile, err := get(ctx, r.rig.Cluster().HTTPClient(), url, length+scrapeTimeout)
			if err != nil {
				r.say("%s gave no profile: %v", n.Name, err) // The drill is worth finishing without it.
				return nil
			}
			return os.WriteFile(filepath.Join(r.Profiles, n.Name+".pprof"), profile, 0o644)
		})
	}
	group.Go(func() error {
		f, err := os.Create(filepath.Join(r.Profiles, "load.pprof"))
		if err != nil {
			return err
		}
		if err = pprof.StartCPUProfile(f); err == nil {
			err = pause.For(ctx, length)
			pprof.StopCPUProfile()
		}
		return errors.Join(err, f.Close())
	})
	return group.Wait()
}
