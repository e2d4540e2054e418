package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
)

// requestFlags are shared by the commands that make one request of a cluster.
type requestFlags struct {
	*clusterFlags
	region  string
	timeout time.Duration
	json    bool
}

func addRequestFlags(cmd *cobra.Command) *requestFlags {
	f := &requestFlags{clusterFlags: addClusterFlags(cmd)}
	flags := cmd.PersistentFlags()
	flags.StringVar(&f.region, "via", "", "the `region` to try first, north or south (default the home of the market or the funded account)")
	flags.DurationVar(&f.timeout, "timeout", 15*time.Second, "how long to keep trying")
	flags.BoolVar(&f.json, "json", false, "print the API's answer as JSON")
	return f
}

// run makes a command's RunE, which connects and then calls do.
func (f *requestFlags) run(do func(ctx context.Context, c *client.Client, w io.Writer, args []string) error) func(*cobra.Command, []string) error {
	return f.runAtOnce(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
		// A cluster that is not there is found out now, while nothing is in doubt.
		// A token is not: a node that is cut off refuses its status to one that it has yet to hear of.
		status, err := c.Status(ctx)
		if err != nil && !errors.Is(err, client.ErrDenied) {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		err = do(ctx, c, w, args)
		// One empty node is no reason not to try, since it may be a replacement in a cluster that is well.
		if empty := status != nil && status.Generation == nil; empty && err != nil && ctx.Err() != nil {
			return fmt.Errorf("%w\n%s has no ledger. A new cluster needs homeward found: see homeward status", err, status.Node)
		}
		return err
	})
}

// runAtOnce is run for a command that must not wait for the cluster before it calls do.
func (f *requestFlags) runAtOnce(do func(ctx context.Context, c *client.Client, w io.Writer, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := f.connect(f.region)
		if err != nil {
			return err
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), f.timeout)
		defer cancel()
		return do(ctx, c, cmd.OutOrStdout(), args)
	}
}

// runLong connects and calls do, which makes many requests. The timeout applies to each, and not to the whole.
func (f *requestFlags) runLong(cmd *cobra.Command, do func(*client.Client, *progress) error) error {
	cluster, err := f.cluster()
	if err != nil {
		return err
	}
	c, err := client.New(cluster, client.Options{Region: f.region, Patience: f.timeout})
	if err != nil {
		return err
	}
	defer c.Close()
	p := startProgress(cmd.ErrOrStderr())
	defer p.stop()
	return do(c, p)
}
