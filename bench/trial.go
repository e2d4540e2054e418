package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/bench/peers"
	"github.com/kestrel-odds/homeward/internal/lab/drill"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

// bench holds the flags.
type bench struct {
	binary, commit, out, data string
	scale                     float64
	quick                     bool
	rungs                     []float64
}

// trial is one experiment in progress.
type trial struct {
	*bench
	ctx        context.Context
	experiment string
	began      time.Time
	runs       int
}

func (b *bench) begin(ctx context.Context, experiment string) *trial {
	return &trial{bench: b, ctx: ctx, experiment: experiment, began: time.Now().UTC()}
}

// either picks a duration or a count for a full run or a quick one.
func (t *trial) either(full, quick int) int {
	if t.quick {
		return quick
	}
	return full
}

func (t *trial) history(bets int) int { return int(float64(t.either(bets, bets/10)) * t.scale) }

// drill runs `homeward drill` with these arguments, and records the result.
func (t *trial) drill(format string, values ...any) (*result, error) {
	return t.drillAt(0, format, values...)
}

// drillAt also notes the load that was offered. A --scale among the arguments overrides the benchmark's.
func (t *trial) drillAt(offered float64, format string, values ...any) (*result, error) {
	args := fmt.Sprintf(format, values...)
	if t.scale != 1 && !strings.Contains(args, "--scale") {
		args += fmt.Sprint(" --scale ", t.scale)
	}
	return t.record("homeward drill "+args, offered, func(into *report) error {
		name := filepath.Join(t.out, logsDir, fmt.Sprintf("%s-%s-%d", t.experiment, t.began.Format("20060102T150405"), t.runs))
		if err := t.execute(name, strings.Fields(args), into); err != nil {
			return fmt.Errorf("%w; see %s.log", err, filepath.Join(logsDir, filepath.Base(name)))
		}
		return nil
	})
}

// execute reads the report of a drill that failed too, if there is one.
func (t *trial) execute(name string, args []string, into *report) error {
	log, err := os.Create(name + ".log")
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.CommandContext(t.ctx, t.binary, append([]string{"drill", "--report", name + ".json"}, args...)...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "TMPDIR="+t.data), log, log
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // So that it removes its data.
	failure := cmd.Run()
	text, err := os.ReadFile(name + ".json")
	if err != nil {
		return cmp.Or(failure, err)
	}
	return errors.Join(failure, json.Unmarshal(text, into), os.Remove(name+".json"))
}

// peer gives a workload to a fresh peer, and records the result.
func (t *trial) peer(find func() (peers.System, error), w load.Workload) (*result, error) {
	system, err := find()
	if err != nil {
		return nil, err
	}
	return t.record(fmt.Sprintf("%.0f bets/s on %d markets for %s", w.Rate, w.Markets, w.Duration), w.Rate, func(into *report) error {
		o, err := peers.Run(t.ctx, system, w, t.data)
		if err != nil {
			return err
		}
		into.Bets, into.Unanswered, into.BetsPerS = o.Answered, o.Unanswered, float64(o.Answered)/o.Elapsed.Seconds()
		into.All, into.Near = summary(o.All), summary(o.Near)
		into.ServerCPU, into.CPUPerMillion = o.CPUSeconds, new(o.CPUSeconds*1e6/float64(max(o.Answered, 1)))
		return nil
	})
}

func summary(l peers.Latencies) *drill.Latency {
	at := func(percentile float64) float64 { return float64(l.ValueAtPercentile(percentile)) / 1000 }
	return &drill.Latency{Count: l.TotalCount(), P50: at(50), P99: at(99), P999: at(99.9), Max: at(100)}
}

// record keeps a run that failed too, but not one that was interrupted.
func (t *trial) record(command string, offered float64, run func(into *report) error) (*result, error) {
	t.runs++
	fmt.Printf("%s %s: %s\n", time.Now().Format(time.TimeOnly), t.experiment, command)
	r := &result{Experiment: t.experiment, Began: t.began, Setting: t.setting(), Command: command, Offered: offered}
	err := run(&r.report)
	if t.ctx.Err() != nil {
		return r, t.ctx.Err()
	}
	if l := r.All; l != nil {
		fmt.Printf("         %.0f bets/s, p50 %.1f ms, p99.9 %.1f ms\n", r.BetsPerS, l.P50, l.P999)
	}
	if err != nil {
		r.Failure = err.Error()
		fmt.Println("         FAILED:", err)
	}
	return r, errors.Join(err, appendResult(t.out, r))
}

// setting says what was measured, and where.
func (t *trial) setting() string {
	text := fmt.Sprintf("%d cores, commit %s", runtime.NumCPU(), cmp.Or(t.commit, "unknown"))
	if t.scale != 1 {
		text += fmt.Sprint(", **at scale ", t.scale, "**")
	}
	if t.quick {
		text += ", **quick runs**"
	}
	return text
}
