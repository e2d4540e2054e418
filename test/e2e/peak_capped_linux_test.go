package e2e

import (
	"context"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// An owner that is short of CPU must keep up with a capped market, as it does with any other.
// The market with no cap shows whether the machine is fast enough to judge.
func TestAHotCappedMarketOnAStarvedOwnerAtThePeak(t *testing.T) {
	rate := float64(peakRate(t)) * 5 / 12
	for name, maxLiability := range map[string]int64{"no cap": 0, "capped": 1e15} {
		t.Run(name, func(t *testing.T) {
			c := harness.Start(t, rig.Options{Shards: 1, Lease: 200 * time.Millisecond, RTT: 35 * time.Millisecond, WitnessRTT: 50 * time.Millisecond})
			w := load.Workload{Accounts: 1_000_000, Markets: 2, Rate: rate, HotRate: rate, HotHome: "north", Away: 0.5, Duration: peakSeconds * time.Second}
			must(t, c.Client().CreateMarkets(t.Context(), &client.Market{Id: w.HotMarket(), Selections: 3, MaxLiability: maxLiability}))
			l, err := load.Prepare(t.Context(), load.Options{Cluster: c.Cluster, Source: w, SkipCreate: true})
			must(t, err)
			defer l.Close()

			owner, err := os.FindProcess(processOf(t, c.Dir, "north-1")) // Its number could pass to a stranger, if it ended.
			must(t, err)
			ctx, stop := context.WithTimeout(t.Context(), w.Duration)
			defer stop()
			go starve(ctx, owner, w.Duration/2)
			whole, err := l.Run(t.Context(), history.New())
			must(t, err)
			t.Logf("p50 %v, p99 %v", whole.P50, whole.P99)
			if whole.P99 >= 400*time.Millisecond {
				t.Errorf("p99 was %v", whole.P99)
			}
		})
	}
}

// starve waits, and then stops a process for 20 ms of every 28.
func starve(ctx context.Context, process *os.Process, after time.Duration) {
	for time.Sleep(after); ctx.Err() == nil; time.Sleep(8 * time.Millisecond) {
		_ = process.Signal(syscall.SIGSTOP) // If it has ended, the cluster's end reports that.
		time.Sleep(20 * time.Millisecond)
		_ = process.Signal(syscall.SIGCONT)
	}
}

func processOf(t *testing.T, dir, node string) int {
	all, err := procfs.AllProcs()
	must(t, err)
	for _, process := range all {
		args, _ := process.CmdLine() // It may have ended meanwhile.
		if line := strings.Join(args, " "); slices.Contains(args, "serve") && strings.Contains(line, dir) && strings.Contains(line, node) {
			return process.PID
		}
	}
	t.Fatalf("%s is not running", node)
	return 0
}
