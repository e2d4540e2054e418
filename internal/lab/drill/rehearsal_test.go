package drill

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// The test is the operator: it runs the cluster, makes the fault, and sends the second part of the load.
func TestABigDayOnAClusterThatTheDrillDidNotStart(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for an agreed time")
	}
	t.Parallel()
	dir := t.TempDir()
	faults, second := filepath.Join(dir, "faults.csv"), filepath.Join(dir, "2.history")
	harness.Must(t, os.WriteFile(faults, []byte("2000,wipe,south-2\n3000,start,south-2\n"), 0o600))
	options := rig.Defaults()
	options.Binary, options.Dir, options.Port, options.Nodes, options.Shards = harness.Binary(t), t.TempDir(), 0, 2, 2
	cluster, err := rig.Start(t.Context(), options)
	harness.Must(t, err)
	defer cluster.Close()

	const length, scale = 8 * time.Second, 0.004
	scenario, err := Builtin(bigDayName, Plan{Scale: scale, Region: "north", Duration: length, History: 2000})
	harness.Must(t, err)
	scenario, err = scenario.Rehearsed(faults)
	harness.Must(t, err)
	start := time.Now().Add(30 * time.Second).Round(0)
	operator, ctx := errgroup.WithContext(t.Context())
	operator.Go(func() error {
		for _, step := range scenario.Faults(Layout{}) {
			if err := load.AwaitTime(ctx, start.Add(step.At)); err != nil {
				return err
			} else if err := cluster.Fault(step.Action, step.Target); err != nil {
				return err
			}
		}
		return nil
	})
	var sent load.Progress
	_, day := newBigDay(t, length, scale)
	part, err := load.Prepare(ctx, load.Options{Cluster: cluster.Cluster(), Source: day, Part: 1, Parts: 2, SkipCreate: true})
	harness.Must(t, err)
	defer part.Close()
	operator.Go(func() error {
		h, err := load.Begin(ctx, start)
		if err == nil {
			sent, err = part.Run(ctx, h)
		}
		if err != nil {
			return err
		}
		return h.Save(second)
	})

	rehearsal := Rehearsal{Cluster: cluster.Cluster(), Start: start, Others: []string{second}, Skew: 10 * ms}
	r, err := Run(ctx, Options{Rig: rig.Options{Dir: t.TempDir()}, Rehearsal: rehearsal, Scenario: scenario, Out: t.Output()})
	harness.Must(t, err)
	harness.Must(t, operator.Wait())
	r.Print(t.Output())
	harness.Must(t, r.Err())
	if share := float64(sent.Bets) / float64(r.All.Count); share < 0.4 || share > 0.6 {
		t.Errorf("the second part sent %d of the %d bets that were timed, want about half", sent.Bets, r.All.Count)
	}
	if said := r.Overhead.punctuality(); !strings.Contains(said, "this machine's part") {
		t.Errorf("the drill speaks for the other machine too: %s", said)
	}
	// Were the parts to disagree on request ids, their retries of each other's bets would be new ones.
	if r.Audit.Bets != r.Bets {
		t.Errorf("the ledger has %d bets, and the day had %d", r.Audit.Bets, r.Bets)
	}
	if len(r.Faults) != 1 || len(r.Day.Rebuilds) != 1 || r.Day.HistoryRetries == nil || r.ServerCPU == 0 {
		t.Error("want a fault, a rebuild, retries of the history, and the nodes' CPU time")
	}
}

func TestAnotherMachinesHistoryIsAwaitedUntilItIsWhole(t *testing.T) {
	t.Parallel()
	path, start := filepath.Join(t.TempDir(), "2.history"), time.Now().Round(0)
	harness.Must(t, os.WriteFile(path, []byte("homeward his"), 0o600))
	copied := time.AfterFunc(50*ms, func() { _ = history.NewAt(start).Save(path) })
	defer copied.Stop()
	r := &run{Options: Options{Out: t.Output(), Rehearsal: Rehearsal{Start: start, Others: []string{path}}}}
	harness.Must(t, r.gatherOthers(t.Context()))

	r.Rehearsal.Start = start.Add(time.Hour)
	if err := r.gatherOthers(t.Context()); err == nil || !strings.Contains(err.Error(), "not of this one") {
		t.Errorf("the history of an earlier run gave %v", err)
	}
}

func TestAClusterThatIsNotWholeByTheStartIsNamedThen(t *testing.T) {
	t.Parallel()
	r := &run{Options: Options{Rehearsal: Rehearsal{Start: time.Now().Add(2 * time.Second)}}}
	err := r.awaitSettling(t.Context(), newWatcher(history.New().Now, []string{"witness-1"}))
	if err == nil || !strings.Contains(err.Error(), "by --start, since witness-1 does not answer") {
		t.Errorf("got %v", err)
	}
}
