package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/survey"
)

func newDev() *cobra.Command {
	var opts rig.Options
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on this machine",
		Long: `Run two regions and a witness on this machine, as separate processes with
the real delays between them, until Ctrl-C. The data in --dir is reused.`,
		Example: `  homeward dev
  homeward dev --dir /tmp/small --nodes 1 --port 0`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if opts.Nodes < 1 || opts.Copies < 1 || opts.Witnesses < 1 || opts.Shards < 1 {
				return errors.New("--nodes, --copies, --witnesses and --shards must each be 1 or more")
			}
			return rig.Supervise(cmd.Context(), givenRigOptions(cmd, opts), rig.Events{
				Waiting: explainWait(cmd),
				Ready:   func(s rig.Summary) { printDevSummary(cmd.OutOrStdout(), s, opts) },
				Exited:  func(e rig.Exit) { cmd.PrintErrln(e) },
			})
		},
	}
	addRigFlags(cmd, &opts)
	return cmd
}

// explainWait tells why the cluster is not ready, and again if the reasons change.
func explainWait(cmd *cobra.Command) func(rig.Summary) {
	var told string
	return func(s rig.Summary) {
		if why := describeWait(cmd.Context(), s); why != told && cmd.Context().Err() == nil {
			cmd.PrintErrln(why)
			told = why
		}
	}
}

func describeWait(ctx context.Context, s rig.Summary) string {
	starting := fmt.Sprintf("The nodes are still starting. Their logs are in %s.\n", s.Logs)
	cluster, err := client.LoadCluster(devdir.ClusterFile(s.Dir))
	if err != nil {
		return starting
	}
	found, err := survey.Surveyor{Cluster: cluster, Timeout: surveyTimeout}.Take(ctx)
	if err != nil || !s.Reused || len(found.Waiting()) == 0 {
		return starting
	}
	var why strings.Builder
	fmt.Fprintf(&why, "Homeward is running, but is not ready. %s\n\n", found.Summary())
	printShards(&why, found.Waiting())
	fmt.Fprintf(&why, `
To do: %[3]v
Give each command the folder, as in: homeward status --dir %[1]s

The logs are in %[2]s. cluster.json appears once every shard has an owner.
`, s.Dir, s.Logs, found.Diagnose(false).Do)
	return why.String()
}

// addRigFlags adds the flags that shape a cluster on this machine.
func addRigFlags(cmd *cobra.Command, o *rig.Options) {
	flags, defaults := cmd.Flags(), rig.Defaults()
	flags.StringVar(&o.Dir, "dir", defaultDir(defaults.Dir), "folder for the cluster's data and logs")
	flags.IntVar(&o.Nodes, "nodes", defaults.Nodes, "nodes in each region")
	flags.IntVar(&o.Spares, "spares", 0, "further nodes in each region, which run but wait for homeward node add")
	flags.IntVar(&o.Copies, "copies", defaults.Copies, "full replicas of a shard in each region: 1 or 2")
	flags.IntVar(&o.Witnesses, "witnesses", defaults.Witnesses, "nodes at the witness; with 3, a region and one more node may fail")
	flags.IntVar(&o.Shards, "shards", defaults.Shards, "shards for each home region; beyond three nodes, two a node")
	flags.DurationVar(&o.RTT, "rtt", defaults.RTT, "round trip between the regions")
	flags.DurationVar(&o.WitnessRTT, "witness-rtt", defaults.WitnessRTT, "round trip from a region to the witness")
	flags.IntVar(&o.Port, "port", defaults.Port, "first client port; 0 picks free ones")
	// --tls keeps tokens and bets from being read on the way, and runs what a real cluster runs. That gain was not measured. Its
	// cost in CPU was smaller than the noise (journal/security.md). It is off because these ports are on loopback, and with it each
	// client needs the cluster's ca.crt. Turn it on to try a client's TLS, or to time a cluster with it.
	flags.BoolVar(&o.TLS, "tls", false, "serve TLS on the client ports, as a real cluster does")
	flags.DurationVar(&o.Lease, "lease", defaults.Lease, "how long a silent owner keeps its shards")
	flags.StringVar(&o.StandInAfter, "stand-in-after", defaults.StandInAfter, `lag at which the witness stands in for a region, or "never"`)
	addAccountFlags(flags, &o.PlainAccounts, &o.CoolingOff)
	addHistoryFlags(flags, &o.VolumeBytes, &o.Archive, &o.KeepLocal)
}

// givenRigOptions keeps what was typed, and leaves the rest to the rig. A flag's
// default must not contradict a stored cluster, or another flag.
func givenRigOptions(cmd *cobra.Command, o rig.Options) rig.Options {
	given := cmd.Flags().Changed
	for flag, value := range map[string]*int{"nodes": &o.Nodes, "copies": &o.Copies, "witnesses": &o.Witnesses, "shards": &o.Shards} {
		if !given(flag) {
			*value = 0
		}
	}
	if !given("lease") {
		o.Lease = 0
	}
	if !given("stand-in-after") {
		o.StandInAfter = ""
	}
	if !given("port") && devdir.Exists(o.Dir) {
		o.Port = 0
	}
	return o
}

func printDevSummary(w io.Writer, s rig.Summary, o rig.Options) {
	c := s.Config
	fmt.Fprintf(w, "Homeward is ready: %d+%d+%d nodes, %v between the regions, %v to the witness.\n\n",
		c.Count(topology.North), c.Count(topology.South), c.Count(topology.Witness), o.RTT, o.WitnessRTT)
	table := newColumns(w)
	for _, n := range c.Nodes {
		fmt.Fprintf(table, "  %s\t%s\n", n.ID, n.URL)
	}
	age := "new"
	if s.Reused {
		age = "kept from an earlier run"
	}
	fmt.Fprintf(table, "\t\n  console\t%s\n", rig.ConsoleAddress(s.Cluster, w))
	fmt.Fprintf(table, "  token\t%s\n  logs\t%s\n  data\t%s (%s)\n", s.ClusterFile, s.Logs, s.Dir, age)
	table.Flush()
	printSeatsNote(w, c)
	fmt.Fprintln(w, "\nTry `homeward status` or `homeward fault kill north`. Ctrl-C stops the cluster.")
}
