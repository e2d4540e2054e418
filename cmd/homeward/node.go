package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
	"github.com/kestrel-odds/homeward/internal/server/config"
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

var errFolderInDoubt = errors.New("cannot tell whether the folder is this cluster's, so it is unchanged: run this again")

// configuration loads the file that lies beside the cluster.json in use. With --url, the folder
// that happens to be at hand may be another cluster's, and is then refused.
func (f *clusterFlags) configuration(ctx context.Context, o operate.Operator) (dir string, c *config.Config, err error) {
	if f.file != "" {
		dir = filepath.Dir(f.file)
	} else if dir, err = f.folder(); err != nil {
		return "", nil, err
	}
	if dir, err = filepath.Abs(dir); err == nil {
		c, err = config.Load(filepath.Join(dir, bootstrap.ConfigFile))
	}
	if err != nil || len(f.urls) == 0 {
		return dir, c, err
	}
	s, err := o.Take(ctx)
	if err != nil {
		err = fmt.Errorf("%w (%s): %w", errFolderInDoubt, dir, err)
	} else if !s.IsOf(c.Cluster) {
		err = fmt.Errorf("%s belongs to another cluster than --url names: give that one's folder with --dir instead", dir)
	}
	return dir, c, err
}

// edit loads the configuration in dir, and keeps other commands from changing that folder until unlock is called.
func edit(ctx context.Context, dir string, report func(string)) (c *config.Config, unlock func(), err error) {
	if unlock, err = bootstrap.Lock(ctx, dir, report); err != nil {
		return nil, nil, err
	}
	if c, err = config.Load(filepath.Join(dir, bootstrap.ConfigFile)); err != nil {
		unlock()
		return nil, nil, err
	}
	return c, unlock, nil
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

// configureNode returns a node's configuration, which it makes if there is none. It goes by the
// cluster as well as by the folder, since another copy of the folder may have been used meanwhile.
func configureNode(ctx context.Context, o operate.Operator, f *clusterFlags, plan bootstrap.Plan, name, host string) (config.Node, error) {
	id, err := topology.ParseNode(name)
	if err != nil {
		return config.Node{}, err
	}
	dir, _, err := f.configuration(ctx, o)
	if err != nil {
		return config.Node{}, err
	}
	c, unlock, err := edit(ctx, dir, o.Report)
	if err != nil {
		return config.Node{}, err
	}
	defer unlock()
	n, listed := c.Node(id)
	switch {
	case listed && host != "" && host != n.Host():
		return n, fmt.Errorf("%s is already on %s: choose another name", name, n.Host())
	case listed && devdir.Exists(dir):
		// A spare gets a new certificate as any new node does, since its name may have been removed.
		// It is listed now, since the add goes on if the command does not.
		return n, errors.Join(bootstrap.Issue(dir, c, n, bootstrap.DefaultLifetime), devdir.SetMember(dir, n, true))
	case devdir.Exists(dir):
		return n, fmt.Errorf("this cluster has no machine for %s: make it with `homeward dev --spares 1`", name)
	case !listed && host == "":
		return n, fmt.Errorf("%s is new: say where it will run, with --host", name)
	}
	s, err := o.Take(ctx)
	if err != nil {
		return n, err
	}
	switch member := s.Node(name); {
	case member != nil && !listed:
		// It gets no credentials, which alone would let a second machine speak in its name. If this folder gave it
		// some, a removal took it out of the files while its add waited, and that add was then interrupted.
		n, err = plan.Node(c, id, host)
		if err == nil && n.URL == member.URL && bootstrap.HasCredentials(dir, id) {
			return n, bootstrap.ListNode(dir, c, n)
		}
		return n, fmt.Errorf("%s is already a member, at %s: choose another name, or use the folder from which it was added", name, member.URL)
	case member != nil:
		return n, nil
	case !listed:
		if n, err = plan.Node(c, id, host); err == nil {
			err = bootstrap.AddNode(dir, c, n)
		}
	case !bootstrap.HasCredentials(dir, id): // Otherwise an add was interrupted, and they may be on the host already.
		err = bootstrap.AddNode(dir, c, n)
	}
	if err == nil {
		o.Report(fmt.Sprintf("Copy %s and %s/ from %s to %s, and there run:\n           homeward serve --config %[1]s --node %[2]s", bootstrap.ConfigFile, name, dir, n.Host()))
	}
	return n, err
}

// listMember is for a node that has joined. A `node remove` may have taken it out of the files while its add waited.
func listMember(ctx context.Context, o operate.Operator, f *clusterFlags, n config.Node) error {
	dir, _, err := f.configuration(ctx, o)
	if err != nil {
		return err
	}
	c, unlock, err := edit(ctx, dir, o.Report)
	if err != nil {
		return err
	}
	defer unlock()
	if devdir.Exists(dir) {
		return devdir.SetMember(dir, n, true)
	}
	return bootstrap.ListNode(dir, c, n)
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

// listed reports whether the cluster's files have a node, as they do once its add has begun.
func listed(ctx context.Context, o operate.Operator, f *clusterFlags, id topology.NodeID) bool {
	_, c, missing := f.configuration(ctx, o)
	return missing == nil && slices.Contains(c.NodeIDs(), id)
}

// unconfigureNode takes a node out of the cluster's files, if they are at hand, and if check passes once they are locked.
func unconfigureNode(ctx context.Context, o operate.Operator, f *clusterFlags, id topology.NodeID, check func() error) error {
	dir, _, missing := f.configuration(ctx, o)
	if errors.Is(missing, errFolderInDoubt) {
		return missing
	} else if missing != nil {
		return nil
	}
	c, unlock, err := edit(ctx, dir, o.Report)
	if err != nil {
		return err
	}
	defer unlock()
	if err := check(); err != nil {
		return err
	}
	if devdir.Exists(dir) { // A dev cluster keeps the machine, as a spare.
		return devdir.SetMember(dir, config.Node{ID: id}, false)
	}
	return bootstrap.RemoveNode(dir, c, id)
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
	operates(cmd, func(ctx context.Context, o operate.Operator, args []string) (string, error) {
		if *all == (len(args) > 0) {
			return "", errors.New("either name the nodes or sites to restart, or give --all")
		}
		return "Every shard has every copy.", o.Restart(ctx, args)
	})
	return cmd
}
