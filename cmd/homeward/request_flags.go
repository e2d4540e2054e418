package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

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
	flags.StringVar(&f.region, "via", "", "the `region` to try first, north or south (default the market's home)")
	flags.DurationVar(&f.timeout, "timeout", 15*time.Second, "how long to keep trying")
	flags.BoolVar(&f.json, "json", false, "print the API's answer as JSON")
	return f
}

// run makes a command's RunE, which connects and then calls do.
func (f *requestFlags) run(do func(ctx context.Context, c *client.Client, w io.Writer, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := f.connect(f.region)
		if err != nil {
			return err
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), f.timeout)
		defer cancel()
		// A cluster that is not there is found out now, while nothing is in doubt.
		if _, err := c.Status(ctx); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		return do(ctx, c, cmd.OutOrStdout(), args)
	}
}

// newNoun returns a command that only holds verbs, and refuses one it lacks.
func newNoun(name, short, example string) *cobra.Command {
	return &cobra.Command{
		Use:     name,
		Short:   short,
		Example: example,
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
}

// wantArgs is cobra.RangeArgs with an error that shows what to type.
func wantArgs(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("usage: %s\nfor example:\n%s", cmd.UseLine(), cmd.Example)
		}
		return nil
	}
}

// printAsJSON prints an API message under the API's names, and anything else under its tags.
func printAsJSON(w io.Writer, value any) error {
	if message, ok := value.(proto.Message); ok {
		b, err := protojson.Marshal(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(b) // Indenting it again removes protojson's random spaces.
	}
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
