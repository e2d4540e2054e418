package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

const (
	cancelsUsage  = "the `share` of bets that are cancelled half a second later, and then released"
	notAfterUsage = "give every bet a notAfter that is this long after it is due, such as 5s"
	protocolUsage = "stream, or one call per bet: grpc or json from a lean client, json-stock or json-http1 from net/http"
	fundedUsage   = "have the accounts pay for their bets, and fund them all before the clock starts"
	startUsage    = "start the clock at this `time`: RFC 3339, or seconds since 1970 (default when ready)"
	limitsUsage   = "with --funded: give every account this many limits, which it will not reach"
	atHomeUsage   = "have each funded bet enter in its account's home region"

	traceFundsItself = "In a trace a funded account has only what the trace deposits, so --funded changes nothing."
)

type loadFlags struct {
	options                             load.Options
	workload                            load.Workload
	bigDay                              bool
	scale                               float64
	trace, protocol, part, start, saved string
}

func newLoad() *cobra.Command {
	var f loadFlags
	cmd := &cobra.Command{
		Use:   "load",
		Short: "Send open-loop traffic to a running cluster, and keep its history for an audit",
		Long: `Send generated traffic, or a trace, to a running cluster. Each request is sent when it is due,
however slow the answers are, and is retried until its answer is final. Latency runs from when
it was due. With no flags the traffic is that of a big match, so use --scale on a small machine.

The bets are real and stay in the ledger: never aim this at a cluster that handles money.`,
		Example: `  homeward load --scale 0.1 --duration 30s
  homeward load --trace trace.csv --history run.history

  # From two machines, whose clocks agree:
  homeward load --cluster cluster.json --part 1/2 --start 2030-06-01T12:00:00Z --history 1.history
  homeward load --cluster cluster.json --part 2/2 --start 2030-06-01T12:00:00Z --history 2.history --skip-create`,
		Args: wantArgs(0, 0),
	}
	cluster := addClusterFlags(cmd)
	f.addTrafficFlags(cmd)
	f.addRunFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if f.options.Cluster, err = cluster.cluster(); err != nil {
			return err
		}
		return f.run(cmd.Context(), cmd.OutOrStdout())
	}
	return cmd
}

func (f *loadFlags) addTrafficFlags(cmd *cobra.Command) {
	flags, w, peak := pflag.NewFlagSet("generated", pflag.ContinueOnError), &f.workload, load.Peak(time.Minute)
	flags.SortFlags, cmd.Flags().SortFlags = false, false
	flags.DurationVar(&w.Duration, "duration", peak.Duration, "how long to send for")
	flags.Float64Var(&f.scale, "scale", 1, "multiply the rates, accounts and markets by this")
	flags.Float64Var(&w.Rate, "rate", peak.Rate, "bets a second, the hot market's included")
	flags.Float64Var(&w.HotRate, "hot-rate", peak.HotRate, "bets a second on the hot market; unless set, at most 5/12 of --rate")
	flags.StringVar(&w.HotHome, "hot-home", peak.HotHome, "the hot market's home `region`")
	flags.IntVar(&w.Accounts, "accounts", peak.Accounts, "how many accounts bet; --big-day has 100 million")
	flags.IntVar(&w.Markets, "markets", peak.Markets, "how many markets there are, half in each home")
	flags.StringVar(&w.Prefix, "prefix", "", "start the name of every market and funded account with this, to keep runs on one cluster apart")
	flags.Float64Var(&w.Away, "away", peak.Away, "the share of requests that enter away from their market's home")
	flags.Float64Var(&w.Reads, "reads", 0, "reads a second, every tenth from the owner")
	flags.Float64Var(&w.Suspensions, "suspensions", 0, "markets a second that are suspended and reopened")
	flags.Float64Var(&w.Resolves, "resolves", 0, "the share of bets that race a resolve")
	flags.Float64Var(&w.Conflicts, "conflicts", 0, "the share of bets whose key is also sent with other terms")
	flags.Float64Var(&w.Deadlines, "deadlines", 0, "the share of bets that have a notAfter, which many of them miss")
	flags.Float64Var(&w.Cancels, "cancels", 0, cancelsUsage)
	flags.Float64Var(&w.Payouts, "payouts", 0, "the `share` of bets whose stake is paid out half a second later")
	flags.DurationVar(&w.NotAfter, "not-after", 0, notAfterUsage)
	flags.IntVar(&w.Limits, "limits", 0, limitsUsage)
	flags.BoolVar(&w.AtHome, "at-home", false, atHomeUsage)
	flags.Float64Var(&w.HotAccountRate, "hot-account-rate", 0, "bets a second by one account, on markets other than the hot one")
	flags.Float64Var(&w.Poor, "poor", 0, "with --funded: the `share` of bets from a few accounts that keep running short")
	flags.Float64Var(&w.Transfers, "transfers", 0, "with --poor: deposits, withdrawals, payouts and changes of status a second, of those accounts")
	flags.Uint64Var(&w.Seed, "seed", 0, "fix the traffic, all but its request ids (default random, or 0 with --big-day)")
	cmd.Flags().AddFlagSet(flags)
	cmd.Flags().BoolVar(&w.Funded, "funded", false, fundedUsage)
	cmd.Flags().StringVar(&f.trace, "trace", "", "replay this trace.csv `file` instead of generating traffic")
	flags.VisitAll(func(flag *pflag.Flag) { cmd.MarkFlagsMutuallyExclusive("trace", flag.Name) })
	cmd.Flags().BoolVar(&f.bigDay, "big-day", false, "send the traffic of homeward drill big-day, or a --part of it")
	cmd.MarkFlagsMutuallyExclusive("big-day", "trace")
	flags.VisitAll(func(flag *pflag.Flag) {
		if !slices.Contains([]string{"duration", "scale", "hot-home", "not-after", "seed", "accounts", "limits"}, flag.Name) {
			cmd.MarkFlagsMutuallyExclusive("big-day", flag.Name)
		}
	})
	cmd.PreRun = func(*cobra.Command, []string) {
		if !flags.Changed("hot-rate") {
			w.HotRate = min(w.HotRate, w.Rate*peak.HotRate/peak.Rate)
		}
		if !flags.Changed("accounts") && f.bigDay {
			w.Accounts = load.DayAccounts
		}
		if !flags.Changed("seed") && !f.bigDay { // The parts of a day retry each other's bets, and so must agree.
			w.Seed = rand.Uint64()
		}
	}
}

func (f *loadFlags) addRunFlags(cmd *cobra.Command) {
	flags, o := cmd.Flags(), &f.options
	flags.Float64Var(&o.Storm.Rate, "storm-rate", 0, "extra retries a second of recent bets, those in doubt first")
	flags.DurationVar(&o.Storm.At, "storm-at", 0, "when the storm begins")
	flags.DurationVar(&o.Storm.For, "storm-for", 10*time.Second, "how long the storm lasts")
	flags.StringVar(&o.Storm.Via, "storm-via", "", "the `region` that the storm tries first (default either)")
	flags.StringVar(&f.protocol, "protocol", string(load.Stream), protocolUsage)
	// --no-resend keeps the offered load at its rate, with no retries of refused requests on top. Its gain was not measured, and it
	// has no journal entry. It is off because those requests then get no answer. Turn it on to see how an overload is shed.
	flags.BoolVar(&o.NoResend, "no-resend", false, "leave refused requests unanswered, for an overload test")
	flags.StringVar(&f.part, "part", "1/1", "send only part `I/N` of the traffic, as one of N machines")
	flags.StringVar(&f.start, "start", "", startUsage)
	flags.BoolVar(&o.SkipCreate, "skip-create", false, "assume that the markets exist, and that the accounts are funded")
	flags.StringVar(&f.saved, "history", "load.history", "write the history to this `file`, for homeward audit; empty for none")
}

func (f *loadFlags) run(ctx context.Context, out io.Writer) error {
	start, err := parseStartTime(f.start)
	if err != nil {
		return err
	}
	if err := f.completeOptions(); err != nil {
		return err
	}
	f.options.Progress = func(p load.Progress) { printLoadProgress(out, p.Elapsed.String(), p) }
	fmt.Fprintln(out, "Connecting and preparing the markets.")
	if f.trace != "" && f.workload.Funded {
		fmt.Fprintln(out, traceFundsItself)
	}
	l, err := load.Prepare(ctx, f.options)
	if err != nil {
		return err
	}
	defer l.Close()
	say := func(done string) { fmt.Fprintln(out, done) }
	if _, err := load.OpenIdleAccounts(ctx, f.options, say); err != nil {
		return err
	}
	groundwork, err := load.LayGroundwork(ctx, f.options, say)
	if err != nil {
		return err
	}
	h, err := load.Begin(ctx, start)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%7s %10s %9s %9s %9s %10s %9s %9s %9s\n", "time", "bets", "p50 ms", "p99 ms", "p99.9 ms", "in flight", "stand-in", "retries", "reads")
	total, err := l.Run(ctx, h)
	printLoadProgress(out, "all", total)
	warnIfBehind(out, l.Punctuality())
	if err != nil {
		err = fmt.Errorf("stopped early, with %d requests unanswered: homeward audit --resolve settles them", total.Unanswered)
	} else if total.Unanswered > 0 && !f.options.NoResend {
		err = fmt.Errorf("%d requests got no final answer: homeward status says what the cluster waits for", total.Unanswered)
	}
	for _, earlier := range groundwork {
		h.Include(earlier)
	}
	return errors.Join(err, f.save(out, h))
}

func warnIfBehind(out io.Writer, p load.Punctuality) {
	if p.FellBehind() {
		fmt.Fprintf(out, "This machine fell behind: it sent %.2f%% of its requests over %v late, which counts in their waits. Give it a smaller --part.\n",
			100*p.LateShare(), load.LateAfter)
	}
}

// completeOptions fills in what the flags do not set directly.
func (f *loadFlags) completeOptions() (err error) {
	o := &f.options
	o.Protocol = load.Protocol(f.protocol)
	if _, err := fmt.Sscanf(f.part, "%d/%d\n", &o.Part, &o.Parts); err != nil || o.Part < 1 || o.Part > o.Parts {
		return fmt.Errorf("--part is %q: use 1/3, 2/3 and 3/3 on three machines, say", f.part)
	}
	o.Part--
	if f.saved != "" {
		// Better to learn now than after the run that the file cannot be written.
		file, err := os.OpenFile(f.saved, os.O_WRONLY|os.O_CREATE, 0o666)
		if err != nil {
			return fmt.Errorf("%w: name another file with --history", err)
		}
		defer file.Close()
	}
	if f.trace != "" {
		o.Source, err = load.ReadTrace(f.trace)
		return err
	}
	if !(f.scale > 0) {
		return errors.New("--scale must be positive")
	}
	if f.bigDay {
		if o.Parts > 1 && f.start == "" {
			return errors.New("the parts of a big day must share a clock: give each the same --start")
		}
		o.Source, err = load.NewBigDay(f.workload, f.scale)
		return err
	}
	o.Source = f.workload.Scaled(f.scale)
	return nil
}

func (f *loadFlags) save(out io.Writer, h *history.History) error {
	if f.saved == "" {
		return nil
	}
	if err := h.Save(f.saved); err != nil {
		return err
	}
	fmt.Fprintf(out, "To check every answer against the ledger: homeward audit %s\n", f.saved)
	return nil
}

func parseStartTime(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("--start is %q: use a time such as 2030-06-01T12:00:00Z, or seconds since 1970", text)
	}
	return start, nil
}

func printLoadProgress(out io.Writer, label string, p load.Progress) {
	ms := func(d time.Duration) float64 { return d.Seconds() * 1000 }
	fmt.Fprintf(out, "%7s %10d %9.1f %9.1f %9.1f %10d %8.1f%% %9d %9d\n",
		label, p.Bets, ms(p.P50), ms(p.P99), ms(p.P999), p.InFlight, 100*p.StandInShare, p.Retries, p.Reads)
}
