// Bench reproduces Homeward's performance figures on one machine, beside those
// of PostgreSQL and etcd. `make bench` runs it, and README.md says how.
//
// Every figure for Homeward comes from an audited drill. Each run is appended
// to results.jsonl as soon as it ends, and the tables and plots are drawn from
// that file alone, so experiments may be run at different times.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
)

func main() {
	b := bench{rungs: allRungs}
	flag.StringVar(&b.binary, "homeward", "bin/homeward", "the homeward `program`")
	flag.StringVar(&b.commit, "commit", "", "the commit that it was built from, for the record")
	flag.StringVar(&b.out, "out", "bench/out", "the `folder` for results, logs, tables and plots")
	flag.StringVar(&b.data, "data", os.TempDir(), "the `folder` for the clusters' data, on the disk to be measured")
	flag.Float64Var(&b.scale, "scale", 1, "multiply rates, markets and histories by this")
	flag.BoolVar(&b.quick, "quick", false, "make runs shorter and fewer, and histories a tenth")
	flag.Func("rungs", "offer only these `rates` of a ladder, with commas between (default all)", func(text string) (err error) {
		b.rungs, err = parseRungs(text)
		return err
	})
	only := flag.String("only", "", "run only these `experiments`, with commas between; none only draws the results again")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := b.all(ctx, *only)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

// all goes on after an experiment fails, so that one failure does not cost an hour's figures.
func (b *bench) all(ctx context.Context, only string) error {
	chosen, err := choose(only)
	if err != nil {
		return err
	}
	if !(b.scale > 0) {
		return errors.New("the scale must be positive")
	}
	if err := os.MkdirAll(filepath.Join(b.out, logsDir), 0o755); err != nil {
		return err
	}
	var errs []error
	for _, e := range chosen {
		if ctx.Err() != nil {
			break
		}
		if err := e.run(b.begin(ctx, e.name)); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", e.name, err))
		}
	}
	return errors.Join(append(errs, render(b.out))...)
}
