package main

import (
	"fmt"
	"io"
	"net"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// initDir is where init creates a cluster unless it is told otherwise.
const initDir = "homeward-cluster"

func newInit() *cobra.Command {
	var dir string
	var plan bootstrap.Plan
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Create a real cluster's configuration and credentials",
		Long: `Create a cluster, once: its configuration, a token, and for each node a folder
with its certificate. Nothing is ever overwritten. Start the nodes, and then
run homeward found.

Name a host for each node. A host that is named again runs one more node, on
the next ports up.

Give the witness three nodes. With one, a dead region leaves exactly a majority,
so that one more failure, restart or slow disk holds up the bets.`,
		Example: `  homeward init --north 10.0.1.1,10.0.1.2,10.0.1.3 \
    --south 10.0.2.1,10.0.2.2,10.0.2.3 \
    --witness 10.0.3.1,10.0.3.2,10.0.3.3`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := plan.Config()
			if err != nil {
				return err
			}
			if err := bootstrap.Create(dir, c, bootstrap.ClientFile); err != nil {
				return err
			}
			printNextSteps(cmd.OutOrStdout(), dir, c)
			printSeatsNote(cmd.OutOrStdout(), c)
			warnOfOneSeat(cmd.OutOrStdout(), c)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", defaultDir(initDir), "folder to create the cluster in")
	flags.StringSliceVar(&plan.North, "north", nil, "`hosts` of the North region")
	flags.StringSliceVar(&plan.South, "south", nil, "`hosts` of the South region")
	flags.StringSliceVar(&plan.Witness, "witness", nil, "`hosts` of the witness")
	flags.IntVar(&plan.APIPort, "port", bootstrap.DefaultAPIPort, "port for clients")
	flags.IntVar(&plan.PeerPort, "peer-port", bootstrap.DefaultPeerPort, "port for other nodes")
	flags.IntVar(&plan.Shards, "shards", 0, "shards for each home, and so the most nodes of a region that can own any (default two a host, and at least 6)")
	flags.IntVar(&plan.Copies, "copies", 0, "full replicas of a shard in each region: 1 or 2 (default 2, given two hosts a region)")
	flags.IntVar(&plan.Seats, "seats", 0, "voters of a shard at the witness: 1 or 3 (default 3, given three hosts and two copies)")
	flags.DurationVar(&plan.Lease, "lease", config.DefaultLease, "how long a silent owner keeps its shards")
	flags.StringVar(&plan.StandInAfter, "stand-in-after", config.FormatStandIn(config.DefaultStandInAfter), `lag at which the witness stands in for a region, or "never"`)
	addAccountFlags(flags, &plan.PlainAccounts, &plan.CoolingOff)
	addHistoryFlags(flags, &plan.VolumeBytes, &plan.Archive, &plan.KeepLocal)
	return cmd
}

func addAccountFlags(flags *pflag.FlagSet, plain, coolingOff *string) {
	flags.StringVar(coolingOff, "cooling-off", "", "how long the rise of an account's limit waits (default 24h)")
	flags.StringVar(plain, "plain-accounts", "", fmt.Sprintf("for how long plain accounts may bet on trust: %q (the default), or %q",
		config.PlainUntilFirstDeposit, config.PlainAlways))
}

func printNextSteps(w io.Writer, dir string, c *config.Config) {
	fmt.Fprintf(w, "Created cluster %s in %s. Each shard has %d+%[3]d+%d voters.\n\n", c.Cluster, dir, c.Copies, c.Seats)
	fmt.Fprintf(w, "1. Copy %s and the node's own folder to each host, side by side, and run:\n\n", bootstrap.ConfigFile)
	table := newColumns(w)
	for _, n := range c.Nodes {
		host, _, _ := net.SplitHostPort(n.PeerAddress)
		fmt.Fprintf(table, "   %s\t%s/\thomeward serve --config %s --node %[2]s\n", host, n.ID, bootstrap.ConfigFile)
	}
	table.Flush()
	fmt.Fprintf(w, `
2. Once they are all up, start the ledger:

   homeward found --dir %[3]s

3. Keep %[1]s, and cluster.operator-token beside it. Their tokens may do
   everything. Give each client a file of its own, from `+"`homeward token create --out`"+`.

4. Keep %[2]s somewhere safe. No node needs it, and it can sign for any.
   The nodes' certificates last two years: `+"`homeward certificate renew`"+` needs it then.
`, filepath.Join(dir, bootstrap.ClientFile), filepath.Join(dir, bootstrap.CAKeyFile), dir)
}

func warnOfOneSeat(w io.Writer, c *config.Config) {
	if c.Seats == 1 {
		fmt.Fprint(w, `
Warning: each shard has one voter at the witness, so a dead region leaves exactly a majority.
One more failure or restart then stops bets, and one slow disk slows them all. This cannot be
changed later. For slack, create the cluster with three witness nodes and two copies.
`)
	}
}

// printSeatsNote speaks of witness nodes that look like redundancy, and are not.
func printSeatsNote(w io.Writer, c *config.Config) {
	if n := c.Count(topology.Witness); n > 1 && c.Seats == 1 {
		fmt.Fprintf(w, `
Note: each shard has one seat at the witness, so it depends on just one of those %d nodes.
To bear a region and one more node, use three witness nodes and two copies.
`, n)
	}
}

func addHistoryFlags(flags *pflag.FlagSet, size, stores, keep *string) {
	flags.StringVar(keep, "keep-local", "", "the `time` for which a volume stays on the nodes' disks, once both regions have a store, or forever (default 30d)")
	flags.StringVar(stores, "archive", "", "each region's store, as `north=URL,south=URL`, with file:///FOLDER or s3://BUCKET/FOLDER")
	flags.StringVar(size, "volume-bytes", "", fmt.Sprintf("the `size` of a shard's entries at which a volume ends (default %dMiB)", volume.DefaultBytes>>20))
}
