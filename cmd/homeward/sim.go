package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/lab/sim"
)

func newSim() *cobra.Command {
	var (
		seed    uint64
		search  sim.Search
		matrix  matrixFlags
		verbose bool
	)
	cmd := &cobra.Command{
		Use:   "sim (--seed N | --seeds COUNT | --matrix)",
		Short: "Run whole nodes under simulated faults, and check every promise at every step",
		Example: `  homeward sim --seeds 1000
  homeward sim --seed 42 --verbose
  homeward sim --matrix --layout 2+2+3 --singles
  homeward sim --matrix --cell 2+2+1/cut@north:south/restarted@witness-1 --verbose`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if matrix.wanted {
				matrix.Seed = seed
				matrix.Workers = search.Workers
				return matrix.run(cmd.Context(), cmd.OutOrStdout(), verbose)
			}
			if cmd.Flags().Changed("seed") {
				out := bufio.NewWriter(cmd.OutOrStdout())
				defer out.Flush()
				return simOne(out, seed, verbose)
			}
			if search.Count < 1 || search.Workers < 1 || search.MaxFailures < 1 {
				return errors.New("--seeds, --workers and --max-failures must each be at least 1")
			}
			return simMany(cmd.Context(), cmd.OutOrStdout(), search)
		},
	}
	f := cmd.Flags()
	f.Uint64Var(&seed, "seed", 0, "play this one seed, and print a hash of the whole run; with --matrix, draw other timings")
	f.Uint64Var(&search.Count, "seeds", 0, "play this many seeds")
	f.Uint64Var(&search.From, "from", 1, "the first of those seeds")
	f.IntVar(&search.Workers, "workers", runtime.GOMAXPROCS(0), "seeds or cells to play at once")
	f.IntVar(&search.MaxFailures, "max-failures", 1, "stop after this many seeds have failed")
	f.BoolVar(&verbose, "verbose", false, "with --seed or --cell, print every fault, message, write and answer")
	matrix.register(f)
	cmd.MarkFlagsOneRequired("seed", "seeds", "matrix")
	cmd.MarkFlagsMutuallyExclusive("matrix", "seeds")
	cmd.MarkFlagsMutuallyExclusive("seed", "seeds")
	return cmd
}

func simOne(out io.Writer, seed uint64, verbose bool) error {
	var trace io.Writer
	if verbose {
		trace = out
	}
	r := sim.Run(seed, trace)
	fmt.Fprintf(out, "seed %d: %s\n", seed, r.Shape)
	fmt.Fprintf(out, "%v simulated, %d calls, %d elections\n", r.Simulated.Round(time.Millisecond), r.Calls, r.Elections)
	for _, state := range slices.Concat(sim.States, sim.Limits) {
		if r.Reached[state] > 0 {
			fmt.Fprintf(out, "  %s\n", state)
		}
	}
	if r.Violation != nil {
		fmt.Fprintf(out, "seed %d: %v\n", seed, r.Violation)
	}
	fmt.Fprintf(out, "%016x\n", r.Hash)
	if r.Violation != nil {
		return simFailed(seed)
	}
	return nil
}

func simMany(ctx context.Context, out io.Writer, search sim.Search) error {
	debug.SetGCPercent(1000) // A run keeps a few megabytes, so the collector would hardly ever rest.
	began := time.Now()
	search.OnFailure = func(r sim.Result) { fmt.Fprintf(out, "seed %d: %v\n", r.Seed, r.Violation) }
	sum := search.Run(ctx)
	fmt.Fprintln(out, "Seeds in which")
	for _, state := range slices.Concat(sim.States, sim.Limits) {
		fmt.Fprintf(out, "  %-42s %7d\n", state, sum.Reached[state])
	}
	fmt.Fprintf(out, "%d seeds from %d in %v: %v simulated, %d calls, %d elections, %d violations\n",
		sum.Seeds, search.From, time.Since(began).Round(100*time.Millisecond), sum.Simulated.Round(time.Second), sum.Calls, sum.Elections, len(sum.Failures))
	if len(sum.Failures) > 0 {
		return simFailed(sum.Failures[0].Seed)
	}
	return ctx.Err()
}

func simFailed(seed uint64) error {
	return fmt.Errorf("a promise was broken; to replay it: homeward sim --seed %d --verbose", seed)
}
