package main

import (
	"context"
	"errors"
	"iter"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/export"
)

// exportFlags say where an export goes.
type exportFlags struct {
	format, out, after string
	postgres, schema   string
}

func newExport() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Write every record as JSON lines or CSV, or into PostgreSQL",
		Long: `Export every record that has been acknowledged, each market's in order, and stop;
or with --follow, go on as more are made, through the loss of any node or region.

With --out or --postgres it carries on where it last stopped, even if it was
killed, so each record arrives exactly once. Otherwise it writes to standard
output, and ends by printing the cursor to give to --after next time.`,
		Example: `  homeward export | jq .liability
  homeward export --format csv --out records.csv
  homeward export --follow --postgres postgres://ledger@db.example/reports`,
		Args: cobra.NoArgs,
	}
	target, flags := addClusterFlags(cmd), cmd.Flags()
	var f exportFlags
	flags.StringVar(&f.format, "format", string(export.JSON), "json or csv")
	flags.StringVar(&f.out, "out", "", "add to this `file`, and keep the cursor beside it")
	flags.StringVar(&f.after, "after", "", "for standard output: the `cursor` to start after")
	flags.StringVar(&f.postgres, "postgres", "", "the `URL` of a database; the password may be in $PGPASSWORD or ~/.pgpass")
	flags.StringVar(&f.schema, "schema", "homeward", "the `name` of the schema to use there")
	follow := flags.Bool("follow", false, "go on until interrupted")
	region := flags.String("via", "", "the `region` to read from first (default north)")
	cmd.MarkFlagsMutuallyExclusive("out", "after", "postgres")
	cmd.MarkFlagsMutuallyExclusive("format", "postgres")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		sdk, err := target.connect(*region)
		if err != nil {
			return err
		}
		defer sdk.Close()
		sink, err := f.open(cmd)
		if err != nil {
			return err
		}
		feed := client.Feed{After: sink.Cursor(), Follow: *follow, Interrupted: printInterruption(cmd)}
		written, err := export.Run(cmd.Context(), func(ctx context.Context) iter.Seq2[*client.FeedPage, error] { return sdk.ReadFeed(ctx, feed) }, sink)
		if *follow && errors.Is(err, context.Canceled) {
			err = nil // That is how following ends.
		}
		if err == nil || written > 0 {
			f.printEnd(cmd, written, sink.Cursor())
		}
		return errors.Join(err, sink.Close())
	}
	return cmd
}

func printInterruption(cmd *cobra.Command) func(error) {
	return func(err error) { cmd.PrintErrln("Trying another node, after", err) }
}

func (f *exportFlags) open(cmd *cobra.Command) (export.Sink, error) {
	switch format, err := export.ParseFormat(f.format); {
	case err != nil:
		return nil, err
	case f.postgres != "":
		return export.ToPostgres(cmd.Context(), f.postgres, f.schema)
	case f.out != "":
		return export.ToFile(f.out, format)
	default:
		return export.ToPipe(cmd.Context(), cmd.OutOrStdout(), format, f.after), nil
	}
}

func (f *exportFlags) printEnd(cmd *cobra.Command, written int64, cursor string) {
	if records := words.Count(int(written), "record"); f.out == "" && f.postgres == "" {
		cmd.PrintErrf("Exported %s. Carry on with --after %s\n", records, cursor)
	} else {
		cmd.PrintErrf("Exported %s.\n", records)
	}
}
