package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
)

func newNode() *cobra.Command {
	cmd := newNoun("node", "Add, drain, remove or restart nodes, while bets go on", `  homeward node add north-4 --host 10.0.1.4
  homeward node remove north-1
  homeward node restart --all`)
	cmd.AddCommand(newNodeAdd(), newNodeDrain(), newNodeRemove(), newNodeRestart())
	return cmd
}

// operates makes cmd run a change, with its progress on the way.
func operates(cmd *cobra.Command, change func(context.Context, operate.Operator, []string) (done string, err error)) *surveyFlags {
	f := addSurveyFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		surveyor, err := f.surveyor()
		if err != nil {
			return err
		}
		began := time.Now()
		report := func(line string) { fmt.Fprintf(cmd.OutOrStdout(), "%5.0f s  %s\n", time.Since(began).Seconds(), line) }
		done, err := change(cmd.Context(), operate.Operator{Surveyor: surveyor, Report: report}, args)
		if cmd.Context().Err() != nil {
			return errors.New("interrupted; any move that had begun goes on, and the same command takes it up again")
		} else if err == nil {
			report(done)
		}
		return err
	}
	return f
}

func newNodeAdd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME [--host HOST]",
		Short: "Add a node, or end its drain, and wait until it has its share",
		Long: `Add a node, or end its drain, and wait until it has its share of its site's replicas.

Run it on the folder that init made. For a new node it issues credentials, lists the
node in homeward.toml and cluster.json, and waits for you to start it. The other
nodes need no new file and no restart.`,
		Example: "  homeward node add north-4 --host 10.0.1.4",
		Args:    wantArgs(1, 1),
	}
	var plan bootstrap.Plan
	host := cmd.Flags().String("host", "", "where the new node will run")
	cmd.Flags().IntVar(&plan.APIPort, "port", 0, "its port for clients (default that of most nodes)")
	cmd.Flags().IntVar(&plan.PeerPort, "peer-port", 0, "its port for other nodes (default that of most nodes)")
	var f *surveyFlags
	f = operates(cmd, func(ctx context.Context, o operate.Operator, args []string) (string, error) {
		n, err := configureNode(ctx, o, f.clusterFlags, plan, args[0], bootstrap.ParseHost(*host))
		if err == nil {
			err = o.Add(ctx, args[0], n.URL, n.PeerAddress)
		}
		if errors.Is(err, operate.ErrNameTaken) && *host != "" { // Or a node that is added from this folder would take the loser for the member.
			err = errors.Join(err, unconfigureNode(ctx, o, f.clusterFlags, n.ID, func() error { return nil }))
		}
		if err == nil {
			err = listMember(ctx, o, f.clusterFlags, n)
		}
		return args[0] + " has its share.", err
	})
	return cmd
}

func newNodeDrain() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NAME",
		Short: "Move a node's replicas to its neighbours, and wait until it keeps none",
		Long: `Move a node's replicas to its neighbours, and wait until it keeps none. The node may
be dead. Each replica is copied before the old one is given up, so no shard is ever
short of a copy for it. "homeward node add" undoes a drain.`,
		Example: "  homeward node drain north-2",
		Args:    wantArgs(1, 1),
	}
	operates(cmd, func(ctx context.Context, o operate.Operator, args []string) (string, error) {
		return args[0] + " keeps nothing, and may be stopped.", o.Drain(ctx, args[0])
	})
	return cmd
}

func newNodeRemove() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "remove NAME",
		Short:   "Drain a node, and then take it out of the cluster",
		Example: "  homeward node remove north-1",
		Args:    wantArgs(1, 1),
	}
	var f *surveyFlags
	f = operates(cmd, func(ctx context.Context, o operate.Operator, args []string) (string, error) {
		id, err := topology.ParseNode(args[0])
		if err == nil {
			err = o.Remove(ctx, args[0])
		}
		if err == nil || errors.Is(err, operate.ErrNoMember) && listed(ctx, o, f.clusterFlags, id) {
			err = unconfigureNode(ctx, o, f.clusterFlags, id, func() error { return o.CheckNotAddedAgain(ctx, args[0]) })
		}
		return args[0] + " has been removed. Stop it, and erase its folder once homeward status shows that every shard has every copy.", err
	})
	return cmd
}

func newNodeRestart() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restart NODE|SITE... | --all",
		Short: "Restart or upgrade nodes, one at a time",
		Long: `Restart or upgrade nodes, one at a time. Each hands over its shards, and starts again
from the program and the configuration that are then at their paths. So to upgrade,
first put the new program in place on every host. The next node waits until every
shard has every copy again.

Before it touches any node, it has each one try its new program and configuration,
and refuses if the restart could not finish.`,
		Example: `  homeward node restart --all
  homeward node restart north-2 witness`,
	}
	all := cmd.Flags().Bool("all", false, "restart every node")
	var f *surveyFlags
	f = operates(cmd, func(ctx context.Context, o operate.Operator, args []string) (string, error) {
		if *all == (len(args) > 0) {
			return "", errors.New("either name the nodes or sites to restart, or give --all")
		}
		if keys, err := f.keyring(); err == nil && len(f.urls) == 0 { // Two runs would each find the other's next node sound.
			unlock, err := bootstrap.Lock(ctx, cmp.Or(f.file, devdir.ClusterFile(filepath.Dir(keys.File))), o.Report)
			if err != nil {
				return "", err
			}
			defer unlock()
		}
		if err := o.Restart(ctx, args); err != nil {
			return "", err
		}
		s, err := o.Take(ctx)
		if err == nil && s.MissesVolumes() {
			return "Every node is back. Some evicted volumes are still lost: see homeward status.", nil
		}
		return "Every shard has every copy.", err
	})
	return cmd
}
