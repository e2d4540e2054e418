package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
)

// requestFlags are shared by the commands that make one request of a cluster.
type requestFlags struct {
	*clusterFlags
	region  string
	timeout time.Duration
	json    bool

	needsFunds bool // No flag: the command sets it, before it connects.
}

func addRequestFlags(cmd *cobra.Command) *requestFlags {
	f := &requestFlags{clusterFlags: addClusterFlags(cmd)}
	flags := cmd.PersistentFlags()
	flags.StringVar(&f.region, "via", "", "the `region` to try first, north or south (default the home of the market or account)")
	flags.DurationVar(&f.timeout, "timeout", 15*time.Second, "how long to keep trying")
	flags.BoolVar(&f.json, "json", false, "print the API's answer as JSON")
	return f
}

// run makes a command's RunE, which connects and then calls do.
func (f *requestFlags) run(do func(ctx context.Context, c *client.Client, w io.Writer, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), f.timeout)
		defer cancel()
		c, err := f.reach(ctx)
		if err != nil {
			return err
		}
		defer c.Close()
		return do(ctx, c, cmd.OutOrStdout(), args)
	}
}

// reach returns a client that tries each request for --timeout. The caller must close it.
func (f *requestFlags) reach(ctx context.Context) (*client.Client, error) {
	cluster, err := f.cluster()
	if err != nil {
		return nil, err
	}
	c, err := client.New(cluster, client.Options{Region: f.region, Patience: f.timeout})
	if err != nil {
		return nil, err
	}
	// A cluster that is not there is found out now, while nothing is in doubt.
	if err := f.checkCluster(ctx, c); err != nil {
		c.Close()
		return nil, fmt.Errorf("nothing was sent: %w", err)
	}
	return c, nil
}

// checkCluster asks for funds up front, because a node of an earlier release cannot refuse them
// properly: it leaves a deposit in doubt, and creates a funded-only market without that rule.
func (f *requestFlags) checkCluster(ctx context.Context, c *client.Client) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	if f.needsFunds && status.GetProtocol().GetInForce() < uint32(protocol.Funds) {
		return errors.New("this cluster has no funds until every node runs a release that has them: " +
			"install it on every host, and run homeward node restart --all")
	}
	return nil
}
