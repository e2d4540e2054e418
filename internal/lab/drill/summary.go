package drill

import (
	"fmt"
	"io"
)

// Print writes the report for people.
func (r *Report) Print(out io.Writer) {
	if r.Audit != nil {
		r.Audit.Print(out)
	}
	r.printLatency(out)
	if r.Day != nil {
		r.Day.print(out)
	}
	if r.Season != nil {
		r.printSeason(out)
	}
	if r.Feed != nil {
		r.Feed.print(out)
	}
	r.printFaults(out)
	fmt.Fprintln(out)
	row := func(name, format string, args ...any) {
		fmt.Fprintf(out, "%-12s"+format+"\n", append([]any{name}, args...)...)
	}
	row("Bets", "%d decided, %.0f a second: %d accepted, %d rejected and %d aborted", r.Bets, r.BetsPerS, r.Accepted, r.Rejected, r.Aborted)
	for i, p := range []*PayoutReport{r.Reversals, r.Payouts} {
		if p != nil {
			row([]string{"Reversals", "Payouts"}[i], "%d in %.1f s, %.0f a second, with p50 of %.0f ms and p99 of %.0f ms", p.Count, p.Took, p.PerS, p.P50, p.P99)
		}
	}
	if r.Refused > 0 {
		row("Refused", "%d as undecided, of which the audit resolved all that had been sent", r.Refused)
	}
	row("Handovers", "%d, and the witness stood in for %s of the answers", r.Handovers, figure("%.3f%%", r.StandInShare, 100))
	if r.Recoveries > 0 {
		row("Recoveries", "%d, by an operator, because a bad disk met too many restarts", r.Recoveries)
	}
	if r.History > 0 {
		row("History", "%d bets before that, %.0f a second", r.History, *r.HistoryPerS)
	}
	if c := r.Cold; c != nil {
		row("Cold", "%d closed markets; during the load, %.0f MB in the largest node and %.0f MB read from disk", c.ClosedMarkets, c.LoadRSS, c.DiskRead)
	}
	if r.Surge != nil {
		r.Surge.print(row)
	}
	if r.Restart != nil {
		row("Restart", "every node was ready %.2f s after the last start", *r.Restart)
	}
	if r.Vote != nil {
		row("Vote", "every replica of the nodes that were last started could vote after %.2f s", *r.Vote)
	}
	if r.Redundancy != nil {
		row("Redundancy", "regained %.2f s after the last start or heal", *r.Redundancy)
	}
	row("Cost", "%.1f CPU seconds (%s per million bets), %.0f MB in the largest node, %s bytes a bet on each copy's disk",
		r.ServerCPU, figure("%.1f", r.CPUPerMillion, 1), r.MaxRSS, figure("%.0f", r.DiskBytesPerBet, 1))
	if o := r.Overhead; o != nil {
		row("Overhead", "%s", o.cost(r.ServerCPU))
		row("", "%s", o.punctuality())
		if o.Void {
			row("VOID", "compare this run's times with no other's, since %s; its audit stands", o.whyVoid())
		}
	}
	for _, missed := range r.Missed {
		row("MISSED", "%s", missed)
	}
	if err := r.Err(); err != nil {
		row("FAILED", "%v", err)
		row("", "The data, logs and history are in %s.", r.KeptIn)
	} else {
		row("Passed", "%s", r.verdict())
	}
}

func printLatencyHeading(out io.Writer, title string) {
	fmt.Fprintf(out, "\n%-38s %10s %8s %8s %8s %8s\n", title, "count", "p50", "p99", "p99.9", "max")
}

func (l *Latency) print(out io.Writer, name string) {
	fmt.Fprintf(out, "  %-36s %10d %8.1f %8.1f %8.1f %8.1f\n", name, l.Count, l.P50, l.P99, l.P999, l.Max)
}

type latencyRow struct {
	name string
	*Latency
}

func printLatencies(out io.Writer, title string, rows []latencyRow) {
	printLatencyHeading(out, title)
	for _, row := range rows {
		if row.Latency != nil {
			row.print(out, row.name)
		}
	}
}

func (r *Report) printLatency(out io.Writer) {
	printLatencies(out, "Latency in ms", []latencyRow{
		{"all bets", r.All},
		{"steady bets", r.Steady},
		{"  on the hot market", r.SteadyHot},
		{"  on the rest", r.SteadyRest},
		{"  entering away from their owner", r.SteadyAway},
		{"  from the hot account", r.SteadyHotAccount},
		{"deliberate retries", r.Retries},
		{"cancels", r.Cancels},
		{"releases", r.Releases},
		{"reads", r.Reads},
		{"the load's own lateness, included", r.Lateness},
	})
	if r.Worst10sP999 != nil {
		fmt.Fprintf(out, "In the worst 10 s of steady bets that met no fault, p99.9 was %.1f ms.\n", *r.Worst10sP999)
	}
	if t := r.Tail; t != nil && t.Worst != nil {
		fmt.Fprintf(out, "In the worst 10 s of all bets outside any burst, from %d s, it was %.1f ms.\n", t.Worst.From, t.Worst.P999)
	}
	if len(r.Faults) > 0 {
		fmt.Fprintln(out, "Steady bets leave out those due in the 10 s after a fault, but not those already in flight when it struck.")
	}
}

func (r *Report) printFaults(out io.Writer) {
	if len(r.Faults) == 0 {
		return
	}
	fmt.Fprintf(out, "\n%-38s %10s %8s %10s %13s %13s\n", "Faults", "in doubt", "moved", "recovery", "p99.9 of all", "others' p99")
	for _, f := range r.Faults {
		fmt.Fprintf(out, "  %6.1f s  %-26s %10d %8d %8.2f s %13s %13s\n",
			f.At, f.Action+" "+f.Target, f.InDoubt, f.MovedShards, f.Recovery, figure("%.1f ms", f.FaultP999, 1), figure("%.1f ms", f.BystanderP99, 1))
	}
}

func figure(format string, value *float64, times float64) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf(format, *value*times)
}
