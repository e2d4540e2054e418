// Package drill starts a fresh cluster, puts it through load and faults, audits
// it, and reports what the faults cost.
//
// Every figure is worked out afterwards from the history of the load and from
// the statuses that the nodes gave, and every figure comes with an audit of the
// same run. A drill passes only if every answer was right, nothing waited over 10 s
// while a safe majority existed, no node exited by itself, and the mended cluster
// became redundant. Its report names every limit on time that was missed.
package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
)

// Options describe a drill.
type Options struct {
	// Rig shapes the cluster. If its Dir holds anything, the drill works in a new
	// folder inside it. If Dir is not set, in a new one among the temporary files.
	Rig rig.Options
	// Rehearsal, if it names a cluster, takes the place of all of Rig but its Dir.
	Rehearsal Rehearsal
	Scenario  Scenario
	Protocol  load.Protocol
	Cores     int       // If set, the nodes share this many until the load is over.
	Readers   uint32    // In each region, so many follow a part of the feed each.
	Strict    bool      // Missing a limit of under 10 s fails the drill too.
	Outcomes  string    // If set, this file gets a line for each row of the load.
	Profiles  string    // If set, this folder gets a CPU profile of each node and of the load.
	Out       io.Writer // Gets live progress.
}

// Run carries out a drill. An error means that it could not be finished, and
// the report's Err says whether it passed. Unless it passed or was interrupted,
// its data, logs and history are kept, and the error or the report says where.
func Run(ctx context.Context, o Options) (*Report, error) {
	fmt.Fprintf(o.Out, "Drill %s.\n", o.Scenario.Title)
	if o.Scenario.season != nil {
		return conduct(ctx, o, (*run).playSeason)
	}
	return conduct(ctx, o, (*run).play)
}

// conduct runs a drill in a folder of its own. The script acts while the load runs.
func conduct(ctx context.Context, o Options, script func(*run, context.Context) error) (*Report, error) {
	dir, remove, err := freshDir(o.Rig.Dir)
	if err != nil {
		return nil, fmt.Errorf("make a folder for the cluster: %w; name another with --dir", err)
	}
	o.Rig.Dir = dir
	r := &run{Options: o, script: script, report: &Report{tail: o.Scenario.tail, Strict: o.Strict}}
	err = r.all(ctx)
	switch {
	case ctx.Err() != nil:
		return nil, errors.Join(errors.New("the drill was interrupted"), remove())
	case err == nil && r.report.Err() == nil:
		return r.report, remove()
	case err != nil && r.history == nil && !devdir.Exists(dir):
		return nil, errors.Join(err, remove())
	}
	for i, h := range r.preloaded {
		err = errors.Join(err, h.Save(filepath.Join(dir, fmt.Sprintf("preload-%d.history", i+1))))
	}
	if r.history != nil {
		err = errors.Join(err, r.history.Save(filepath.Join(dir, "load.history")))
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nthe drill's data and logs are in %s", err, dir)
	}
	r.report.KeptIn = dir
	return r.report, nil
}

// freshDir returns an empty folder, and a way to remove what the drill puts in
// it. A drill never reuses, or deletes, anything that was there before.
func freshDir(given string) (dir string, remove func() error, err error) {
	if given != "" {
		if err := os.MkdirAll(given, 0o700); err != nil {
			return "", nil, err
		}
		if entries, err := os.ReadDir(given); err == nil && len(entries) == 0 {
			return given, func() error { return empty(given) }, nil
		}
	}
	dir, err = os.MkdirTemp(given, "homeward-drill-")
	return dir, func() error { return os.RemoveAll(dir) }, err
}

func empty(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
	}
	return err
}
