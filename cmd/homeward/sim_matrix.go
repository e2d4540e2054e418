package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/pflag"

	"github.com/kestrel-odds/homeward/internal/lab/sim"
)

// matrixFlags are those of `homeward sim` that choose cells of the matrix.
type matrixFlags struct {
	sim.Matrix
	wanted bool
	only   string
	cell   string
	known  string
	update bool
	most   int
}

func (m *matrixFlags) register(f *pflag.FlagSet) {
	f.BoolVar(&m.wanted, "matrix", false, "play every lasting fault, alone and in pairs, and judge the waits and the changes of owner")
	f.StringVar(&m.Layout, "layout", "", "with --matrix, only this layout: 1+1+1, 2+2+1 or 2+2+3")
	f.StringVar((*string)(&m.Class), "class", "", "with --matrix, only the cells of this class: majority, slow or none")
	f.BoolVar(&m.Singles, "singles", false, "with --matrix, play no pairs")
	f.StringVar(&m.only, "only", "", "with --matrix, only the cells whose names match this regular expression")
	f.IntVar(&m.Sample, "sample", 1, "with --matrix, only one pair in so many")
	f.IntVar(&m.Parts, "parts", 0, "with --matrix, share the cells among so many machines")
	f.IntVar(&m.Part, "part", 1, "with --parts, the number of this machine, from 1")
	f.StringVar(&m.known, "known-misses", "", "with --matrix, a `file` that lists the misses to expect: any other fails the run, and so does one that has gone")
	f.BoolVar(&m.update, "update", false, "with --known-misses, rewrite the file's lines for the cells that are played")
	f.IntVar(&m.most, "max-misses", 100, "with --known-misses, fail if more cells than this miss")
	f.StringVar(&m.cell, "cell", "", "with --matrix, play this one cell")
}

func (m *matrixFlags) run(ctx context.Context, out io.Writer, verbose bool) error {
	if m.cell != "" {
		return m.runOne(out, verbose)
	}
	var err error
	if m.Only, err = regexp.Compile(m.only); err != nil {
		return fmt.Errorf("--only: %w", err)
	}
	if len(m.Cells()) == 0 {
		return errors.New("no cell matches; their names look like 2+2+1/cut@north:south/dead@witness-1")
	}
	known, err := m.knownMisses()
	if err != nil {
		return err
	}
	debug.SetGCPercent(400)
	began := time.Now()
	var results []sim.CellResult
	m.Run(ctx, func(r sim.CellResult) {
		printCell(out, r)
		results = append(results, r)
	})
	printMatrixSummary(out, results)
	failed := slices.DeleteFunc(slices.Clone(results), sim.CellResult.Passed)
	fmt.Fprintf(out, "%d cells in %v: %d failed\n", len(results), time.Since(began).Round(100*time.Millisecond), len(failed))
	if m.known != "" && len(failed) > m.most {
		return fmt.Errorf("%d cells failed, and --max-misses allows %d", len(failed), m.most)
	}
	if m.known != "" {
		return cmp.Or(m.compare(out, known, results), ctx.Err())
	}
	if len(failed) > 0 {
		return m.failed(failed[0].Cell)
	}
	return ctx.Err()
}

// compare fails unless every cell did just as the list says.
func (m *matrixFlags) compare(out io.Writer, known sim.KnownMisses, results []sim.CellResult) error {
	if m.update {
		for _, r := range results {
			known.Update(r)
		}
		if err := os.WriteFile(m.known, []byte(known.String()), 0o666); err != nil {
			return err
		}
	}
	surprises := slices.DeleteFunc(results, known.Expects)
	fmt.Fprintf(out, "%d cells differ from %s\n", len(surprises), m.known)
	for _, r := range surprises {
		printCell(out, r)
	}
	if i := slices.IndexFunc(surprises, func(r sim.CellResult) bool { return !r.Passed() }); i >= 0 {
		return m.failed(surprises[i].Cell)
	}
	if len(surprises) > 0 {
		return errors.New("cells that are listed now pass: take them out with --update")
	}
	return nil
}

func (m *matrixFlags) knownMisses() (sim.KnownMisses, error) {
	if m.known == "" {
		return nil, nil
	}
	text, err := os.ReadFile(m.known)
	if err != nil {
		return nil, err
	}
	return sim.ParseKnownMisses(string(text))
}

func (m *matrixFlags) runOne(out io.Writer, verbose bool) error {
	cell, ok := sim.FindCell(m.cell)
	if !ok {
		return fmt.Errorf("there is no cell %q; `homeward sim --matrix --singles` names the faults", m.cell)
	}
	var trace io.Writer
	if verbose {
		trace = out
	}
	r := cell.Play(m.Seed, trace)
	printCell(out, r)
	fmt.Fprintf(out, "%016x\n", r.Hash)
	if !r.Passed() {
		return m.failed(cell)
	}
	return nil
}

func (m *matrixFlags) failed(c sim.Cell) error {
	return fmt.Errorf("a cell failed; to replay it: homeward sim --matrix --cell %v --seed %d --verbose", c, m.Seed)
}

// printCell gives the verdict, the name, and then the figures after each fault.
func printCell(out io.Writer, r sim.CellResult) {
	verdict := "ok"
	if !r.Passed() {
		verdict = "FAIL"
	}
	line := fmt.Sprintf("%-4s %-57v", verdict, r.Cell)
	for _, p := range r.Phases {
		line += " | " + p.String()
		if len(p.Misses) > 0 {
			line += fmt.Sprintf(" MISSED %v", p.Misses)
		}
	}
	if r.Violation != nil {
		line += " | VIOLATION " + r.Violation.Error()
	}
	fmt.Fprintln(out, line)
}

// printMatrixSummary has a row for each layout and class, which counts the cells that missed each limit.
func printMatrixSummary(out io.Writer, results []sim.CellResult) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	header := []string{"layout", "class", "cells", "failed"}
	for _, miss := range sim.Misses {
		header = append(header, string(miss))
	}
	fmt.Fprintf(table, "\n%s\tviolations\t\n", strings.Join(header, "\t"))
	for _, layout := range sim.Layouts {
		for _, class := range sim.Classes {
			row := slices.DeleteFunc(slices.Clone(results), func(r sim.CellResult) bool { return r.Cell.Layout != layout || r.Cell.Class() != class })
			if len(row) == 0 {
				continue
			}
			fmt.Fprintf(table, "%v\t%s\t%d\t%d\t", layout, class, len(row), len(row)-countCells(row, sim.CellResult.Passed))
			for _, miss := range sim.Misses {
				fmt.Fprintf(table, "%d\t", countCells(row, func(r sim.CellResult) bool { return r.Missed(miss) }))
			}
			fmt.Fprintf(table, "%d\t\n", countCells(row, func(r sim.CellResult) bool { return r.Violation != nil }))
		}
	}
}

func countCells(results []sim.CellResult, pass func(sim.CellResult) bool) (count int) {
	for _, r := range results {
		if pass(r) {
			count++
		}
	}
	return count
}
