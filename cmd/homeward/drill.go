package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-odds/homeward/internal/lab/drill"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

type drillFlags struct {
	rig                      rig.Options
	rehearsal                rehearsalFlags
	plan                     drill.Plan
	rate, hotRate, reads     float64
	markets, accounts, cores int
	trace, faults, protocol  string
	report, outcomes         string
	profiles                 string
	readers                  uint32
	strict                   bool
}

func newDrill() *cobra.Command {
	var f drillFlags
	cmd := &cobra.Command{
		Use:   "drill SCENARIO | --trace FILE [--faults FILE]",
		Short: "Start a fresh cluster, run load and faults, and audit it",
		Long:  drillHelp(),
		Example: `  homeward drill region-loss --scale 0.1
  homeward drill peak --funded --not-after 5s --scale 0.1
  homeward drill chaos --scale 0.5 --duration 10m --seed 7
  homeward drill one-market --rate 400000 --capped --program path/to/homeward
  homeward drill --trace trace.csv --faults faults.csv --report report.json
  homeward drill big-day --cluster cluster.json --start 2030-06-01T12:00:00Z --faults faults.csv`,
		Args: cobra.MaximumNArgs(1),
		RunE: f.run,
	}
	f.addFlags(cmd)
	return cmd
}

func drillHelp() string {
	var b strings.Builder
	b.WriteString(`Start a fresh cluster on this machine, run load and faults, audit both regions and
print a verdict that names every limit on time that was missed.

The drill exits 1, and keeps its data, for a wrong answer, a wait of over 10 s while a safe
majority existed, or a node that exited by itself or never caught up. With --strict it also
does so if p99.9 of the steady bets is over 400 ms, or if after a fault the markets that did
not move have a p99 of 250 ms, or if big-day, one-market or payout misses one of its own limits.
At --scale 1 it needs a large machine.

With --cluster, big-day is played on your own machines, and the faults are yours to make.
Its bets stay in the ledger: never aim it at a cluster that handles money.

Scenarios:`)
	for _, kind := range drill.Kinds {
		fmt.Fprintf(&b, "\n  %-15s %s", kind.Name, kind.Help)
	}
	return b.String()
}

func (f *drillFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.Float64Var(&f.plan.Scale, "scale", 1, "multiply a scenario's rates, accounts and markets by this")
	flags.StringVar(&f.protocol, "protocol", string(load.Stream), protocolUsage)
	flags.StringVar(&f.report, "report", "", "also write the figures to this `file`, as JSON")
	flags.StringVar(&f.outcomes, "outcomes", "", "write how each row of the load ended to this `file`, a line for each")
	flags.StringVar(&f.profiles, "profiles", "", "write CPU profiles of each node and of the load, up to the first fault, to this `folder`")
	flags.Uint32Var(&f.readers, "readers", 0, "follow the feed in each region, split among this many readers, and time it")
	// --strict gains a verdict on the tail, and not only on answers and the 10 s. It changes nothing in the run, so no gain was
	// measured. It is off because on a small or busy machine it would time the machine. Turn it on on a quiet one, as before a
	// release (journal/checks-that-can-fail.md).
	flags.BoolVar(&f.strict, "strict", false, "also exit 1 for missing the 400 ms, the 250 ms or a scenario's own limit")
	flags.StringVar(&f.trace, "trace", "", "replay this trace.csv `file` instead of a scenario")
	flags.StringVar(&f.faults, "faults", "", "with --trace: apply the actions in this faults.csv `file`; with --cluster: expect them")

	flags.DurationVar(&f.plan.Duration, "duration", 0, "how long the load lasts (default 1m, 45s with one fault, 2m for big-day, or 10s for one-market)")
	flags.Float64Var(&f.rate, "rate", 60_000, "bets a second, the hot market's included")
	flags.Float64Var(&f.hotRate, "hot-rate", 25_000, "bets a second on the hot market; unless set, at most 5/12 of --rate")
	flags.BoolVar(&f.plan.Capped, "capped", false, "give the market of one-market a maxLiability")
	flags.IntVar(&f.markets, "markets", 200_000, "how many markets there are, half in each home")
	flags.IntVar(&f.accounts, "accounts", 3_000_000, "how many accounts bet; big-day has 100 million, or as many funded ones as fit")
	flags.BoolVar(&f.plan.Funded, "funded", false, fundedUsage)
	flags.IntVar(&f.plan.Limits, "limits", 0, limitsUsage+" (in big-day, 1 by default)")
	flags.BoolVar(&f.plan.AtHome, "at-home", false, atHomeUsage)
	flags.Float64Var(&f.reads, "reads", 0, "reads a second, every tenth from the owner (default none, or in chaos --rate/20)")
	flags.Float64Var(&f.plan.Cancels, "cancels", 0, cancelsUsage)
	flags.DurationVar(&f.plan.NotAfter, "not-after", 0, notAfterUsage)
	flags.Uint64Var(&f.plan.Seed, "seed", 0, "fix the faults and the traffic, all but its request ids (default random)")
	flags.StringVar(&f.plan.Region, "region", "north", "the hot market's home, and the `region` that fails")
	flags.DurationVar(&f.plan.FaultAt, "fault-at", 0, "when a scenario's one fault strikes (default 12s into 45s, and in proportion)")
	flags.DurationVar(&f.plan.Outage, "outage", 0, "how long it lasts (default a third of the load, up to 15s)")
	flags.IntVar(&f.plan.History, "history", 0, "place this many `bets` first, at full speed, and retry the oldest during the load")
	flags.StringVar(&f.plan.From, "from", "", "the older `program` that rolling-upgrade starts from")
	flags.BoolVar(&f.plan.Unruly, "unruly", false, "send a surge on streams that heed neither credits nor refusals")
	flags.Float64Var(&f.plan.Times, "times", 0, "make a surge this many times the capacity that is measured first (default by --rate)")
	flags.IntVar(&f.cores, "cores", 0, "make the nodes share this many cores, and the load keep to the rest if those are as many (default all)")
	for _, name := range []string{"history", "duration", "capped", "rate", "hot-rate", "markets", "accounts", "at-home", "reads", "not-after", "cancels", "seed", "region", "fault-at", "outage", "times", "unruly", "from"} {
		cmd.MarkFlagsMutuallyExclusive("trace", name)
	}

	f.rehearsal.add(cmd)
	suitsAnyCluster := map[string]bool{"dir": true}
	flags.VisitAll(func(flag *pflag.Flag) { suitsAnyCluster[flag.Name] = flag.Name != "cores" })

	// A drill must not meet the data or the ports of a cluster that is running, so not even HOMEWARD_DIR applies.
	addRigFlags(cmd, &f.rig)
	flags.StringVar(&f.rig.Binary, "program", "", "run the nodes from this other homeward `program`, to time two builds under one load (default this one)")
	f.rig.Dir, flags.Lookup("dir").DefValue = "", ""
	f.rig.Port, flags.Lookup("port").DefValue = 0, "0"
	flags.Lookup("dir").Usage += " (default a temporary one)"
	flags.VisitAll(func(flag *pflag.Flag) {
		if !suitsAnyCluster[flag.Name] {
			cmd.MarkFlagsMutuallyExclusive("cluster", flag.Name)
		}
	})
}

func (f *drillFlags) run(cmd *cobra.Command, args []string) error {
	protocol := load.Protocol(f.protocol)
	if err := protocol.Validate(); err != nil {
		return err
	}
	if f.readers > drill.MaxReaders {
		return fmt.Errorf("--readers is %d: use at most %d", f.readers, drill.MaxReaders)
	}
	scenario, err := f.scenario(cmd, args)
	if err != nil {
		return err
	}
	rehearsal, err := f.rehearsal.rehearsal(cmd)
	if err != nil {
		return err
	}
	if f.rehearsal.target.file != "" {
		if scenario, err = scenario.Rehearsed(f.faults); err != nil {
			return err
		}
		f.instructOthers(cmd, scenario.Source.Length())
	}
	out := cmd.OutOrStdout()
	report, err := drill.Run(cmd.Context(), drill.Options{
		Rig:       givenRigOptions(cmd, f.rig),
		Rehearsal: rehearsal,
		Scenario:  scenario,
		Protocol:  protocol,
		Cores:     f.cores,
		Readers:   f.readers,
		Strict:    f.strict,
		Outcomes:  f.outcomes,
		Profiles:  f.profiles,
		Out:       out,
	})
	if err != nil {
		return err
	}
	report.Print(out)
	return errors.Join(report.Err(), saveReport(f.report, report))
}

func (f *drillFlags) scenario(cmd *cobra.Command, args []string) (drill.Scenario, error) {
	switch {
	case (f.trace == "") == (len(args) == 0):
		return drill.Scenario{}, errors.New("name either a scenario, such as peak or region-loss, or a --trace: `homeward drill --help` lists them")
	case f.faults != "" && f.trace == "" && f.rehearsal.target.file == "":
		return drill.Scenario{}, errors.New("--faults goes with --trace or --cluster: a scenario has its own")
	case f.trace != "":
		if f.plan.Scale != 1 {
			cmd.PrintErrln("A trace is replayed as it is written, so --scale changes nothing.")
		}
		if f.plan.Funded {
			cmd.PrintErrln(traceFundsItself)
		}
		return drill.Replay(f.trace, f.faults)
	}
	p := &f.plan
	p.Rate, p.HotRate = ifGiven(cmd, "rate", &f.rate), ifGiven(cmd, "hot-rate", &f.hotRate)
	p.Reads, p.Markets = ifGiven(cmd, "reads", &f.reads), ifGiven(cmd, "markets", &f.markets)
	p.Accounts = ifGiven(cmd, "accounts", &f.accounts)
	if f.rehearsal.target.file == "" {
		p.Room = drill.AccountsThatFit(f.rig.Dir)
	}
	if !cmd.Flags().Changed("seed") {
		p.Seed = uint64(rand.Uint32())
	}
	return drill.Builtin(args[0], *p)
}

// ifGiven returns a flag's value, or nil if it was not typed.
func ifGiven[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}
