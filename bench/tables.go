package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	tablesFile   = "results.md"
	loadPlot     = "latency-against-load.png"
	failoverPlot = "failover.png"
)

// page is Markdown being written.
type page struct{ strings.Builder }

func (p *page) line(format string, values ...any) { fmt.Fprintf(p, format+"\n", values...) }

func (p *page) row(cells ...string) { p.line("| %s |", strings.Join(cells, " | ")) }

// heading starts a table whose first column is text, and the others numbers.
func (p *page) heading(cells ...string) {
	p.line("")
	p.row(cells...)
	p.line("| --- |%s", strings.Repeat(" ---: |", len(cells)-1))
}

// ladder is one system's runs at rising loads.
type ladder struct {
	system string
	runs   []*result
}

// render draws the tables and the plots from the results in a folder.
func render(dir string) error {
	results, err := latestResults(dir)
	if err != nil {
		return err
	}
	var p page
	var ladders []ladder
	p.line("# Results\n\nEvery run of Homeward is audited. Where an experiment repeats a run, the worst is given.")
	for _, e := range experiments {
		switch runs := results[e.name]; {
		case runs == nil:
		case e.figures == nil:
			ladders = append(ladders, ladder{e.title, runs})
		default:
			p.experiment(e, runs)
		}
	}
	if r := slowestFailover(results["region-loss"]); r != nil {
		p.line("\n## The slowest failover, second by second\n\n![Latency through the loss of a region](%s)", failoverPlot)
		err = plotFailover(r, filepath.Join(dir, failoverPlot))
	}
	if ladders != nil {
		p.ladders(ladders)
		err = errors.Join(err, plotLoad(ladders, filepath.Join(dir, loadPlot)))
	}
	fmt.Println("The tables are in", filepath.Join(dir, tablesFile))
	return errors.Join(err, os.WriteFile(filepath.Join(dir, tablesFile), []byte(p.String()), 0o644))
}

func (p *page) experiment(e experiment, runs []*result) {
	p.line("\n## %s", e.title)
	p.heading("", "Measured", "Goal", "")
	passed := !slices.ContainsFunc(runs, func(r *result) bool { return r.Failure != "" })
	for _, f := range e.figures {
		measured, goal, verdict := f.of(runs), "", ""
		if f.goal.relation != "" {
			goal, verdict = f.goal.relation+" "+number(f.goal.bound, -1), "**missed**"
			if passed && f.goal.metBy(measured) {
				verdict = "met"
			}
		}
		p.row(f.name, number(measured, f.digits), goal, verdict)
	}
	var commands []string
	for _, r := range runs {
		if command := "`" + r.Command + "`"; !slices.Contains(commands, command) {
			commands = append(commands, command)
		}
	}
	p.line("\nFrom %s.", strings.Join(commands, " and "))
	p.provenance(e.name, runs)
}

func (p *page) provenance(name string, runs []*result) {
	failed := slices.DeleteFunc(slices.Clone(runs), func(r *result) bool { return r.Failure == "" })
	p.line("`%s`, %s, %s: %d of %d runs passed their checks.",
		name, runs[0].Began.Format(time.DateOnly), runs[0].Setting, len(runs)-len(failed), len(runs))
	for _, r := range failed {
		p.line("\n**Failed:** `%s`: %s\n", r.Command, r.Failure)
	}
}

func (p *page) ladders(ladders []ladder) {
	p.line("\n## Latency against load\n\n![Latency against load](%s)", loadPlot)
	p.heading("", fmt.Sprintf("Most bets/s with p99.9 under %d ms", latencyLimit), "CPU seconds per million bets there")
	for _, l := range ladders {
		most, cpu := math.NaN(), math.NaN()
		for _, r := range l.runs {
			if r.holds() {
				most, cpu = r.Offered, value(r.CPUPerMillion)
			}
		}
		p.row(l.system, number(most, 0), number(cpu, 1))
	}
	p.line("\nHalf of the bets enter in the other region. The peers take writes in one region only, so their\np99.9 is also given for the half that enter there.")
	p.heading("", "Offered/s", "Decided/s", "p50, ms", "p99, ms", "p99.9, ms", "p99.9 near, ms", "CPU s per million")
	for _, l := range ladders {
		for _, r := range l.runs {
			all := latency(r.All)
			p.row(l.system, number(r.Offered, 0), number(r.BetsPerS, 0), number(all.P50, 1), number(all.P99, 1), number(all.P999, 1),
				number(latency(r.Near).P999, 1), number(value(r.CPUPerMillion), 1))
		}
	}
	for _, l := range ladders {
		p.line("")
		p.provenance(l.runs[0].Experiment, l.runs)
	}
}

// number separates the thousands. With -1 digits it has as many as it needs.
func number(x float64, digits int) string {
	if math.IsNaN(x) || math.IsInf(x, 0) {
		return "-"
	}
	text := strconv.FormatFloat(math.Abs(x), 'f', digits, 64)
	whole, _, _ := strings.Cut(text, ".")
	for at := len(whole) - 3; at > 0; at -= 3 {
		text = text[:at] + "," + text[at:]
	}
	if x < 0 {
		return "-" + text
	}
	return text
}
