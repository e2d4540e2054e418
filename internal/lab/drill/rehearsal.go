package drill

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const (
	// connectAhead is how long before its start a rehearsal connects, so that no connection is closed for being idle.
	connectAhead = 30 * time.Second
	// copyPatience bounds the wait for another machine's history, which may be gigabytes long.
	copyPatience = 30 * time.Minute
)

// Rehearsal aims a drill at a cluster that it did not start. The drill makes no fault
// there: it takes each of the scenario's steps to be made by somebody else, on time.
type Rehearsal struct {
	Cluster client.Cluster
	// Start is when the clock starts, on every machine. If it is zero, that is as soon as the load is ready.
	Start time.Time
	// Others names a file for each further machine that sends a part of the load, to which
	// somebody will copy that machine's history once it has ended. The drill sends the first part.
	Others []string
	// Skew bounds the difference between the machines' clocks.
	Skew time.Duration
}

func (r Rehearsal) isSet() bool { return len(r.Cluster.Nodes) > 0 }

// Rehearsed returns the scenario with the steps of a faults.csv in place of its own, or with none if no file is named.
func (s Scenario) Rehearsed(faults string) (_ Scenario, err error) {
	if s.day() == nil {
		return s, errors.New("only big-day can be played on a cluster that the drill did not start: for other traffic, use homeward load and homeward audit")
	}
	var steps []Step
	if faults != "" {
		steps, err = loadFaults(faults)
	}
	s.Faults = func(Layout) []Step { return steps }
	s.LoadThreads = 0 // No node shares this machine.
	return s, err
}

// awaitSettling waits for a new cluster to be redundant, but not beyond an agreed start, when the other machines begin without this one.
func (r *run) awaitSettling(ctx context.Context, w *watcher) error {
	start := r.Rehearsal.Start
	if time.Until(start) <= 0 { // None was agreed, or load.Begin will say by how much it was missed.
		return w.awaitRedundancy(ctx)
	}
	timely, cancel := context.WithDeadline(ctx, start)
	defer cancel()
	if err := w.awaitRedundancy(timely); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return fmt.Errorf("the cluster was not whole by --start, since %s: homeward status says why", w.lacks())
}

// gatherOthers waits for the histories of the load's other parts.
func (r *run) gatherOthers(ctx context.Context) error {
	for _, path := range r.Rehearsal.Others {
		h, err := r.awaitHistory(ctx, path)
		if err != nil {
			return err
		}
		if !h.Start().Equal(r.Rehearsal.Start) {
			return fmt.Errorf("%s is of a load that started at %s, and not of this one", path, h.Start().UTC().Format(time.RFC3339))
		}
		r.others = append(r.others, h)
	}
	return nil
}

func (r *run) awaitHistory(ctx context.Context, path string) (*history.History, error) {
	r.say("Reading %s, once it has been copied here.", path)
	for deadline := time.Now().Add(copyPatience); ; {
		h, err := history.Load(path)
		stillComing := errors.Is(err, fs.ErrNotExist) || errors.Is(err, history.ErrDamaged)
		if !stillComing || time.Now().After(deadline) {
			return h, err
		}
		if err := pause.For(ctx, time.Second); err != nil {
			return nil, err
		}
	}
}
