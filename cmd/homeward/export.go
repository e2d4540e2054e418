package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/export"
)

// exportFlags say where an export goes.
type exportFlags struct {
	format, only     string
	out, after       string
	postgres, schema string
}

func newExport() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Write every record and entry as JSON lines or CSV, or into PostgreSQL",
		Long: `Export every market's records and every funded account's entries, each in order, as far as
they have been acknowledged, and stop; or with --follow, go on as more are made, through
the loss of any node or region. CSV is one table: the records, or with --only the entries.

With --out or --postgres it carries on where it last stopped, even if it was
killed, so each arrives exactly once. Otherwise it writes to standard
output, and ends by printing the cursor to give to --after next time.`,
		Example: `  homeward export --only records | jq .liability
  homeward export --format csv --out records.csv
  homeward export --format csv --only entries --out entries.csv
  homeward export --follow --postgres postgres://ledger@db.example/reports`,
		Args: cobra.NoArgs,
	}
	target, flags := addClusterFlags(cmd), cmd.Flags()
	var f exportFlags
	flags.StringVar(&f.format, "format", string(export.JSON), "json or csv")
	flags.StringVar(&f.only, "only", "", "export one `part`: records or entries")
	flags.StringVar(&f.out, "out", "", "add to this `file`, and keep the cursor beside it")
	flags.StringVar(&f.after, "after", "", "for standard output: the `cursor` to start after")
	flags.StringVar(&f.postgres, "postgres", "", "the `URL` of a database; the password may be in $PGPASSWORD or ~/.pgpass")
	flags.StringVar(&f.schema, "schema", "homeward", "the `name` of the schema to use there")
	follow := flags.Bool("follow", false, "go on until interrupted")
	region := flags.String("via", "", "the `region` to read from first (default north)")
	cmd.MarkFlagsMutuallyExclusive("out", "after", "postgres")
	cmd.MarkFlagsMutuallyExclusive("format", "postgres")
	cmd.MarkFlagsMutuallyExclusive("only", "postgres")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		layout, err := export.ParseLayout(f.format, f.only)
		if err != nil {
			return err
		}
		sdk, err := target.connect(*region)
		if err != nil {
			return err
		}
		defer sdk.Close()
		sink, err := f.open(cmd, layout)
		if err != nil {
			return err
		}
		feed := client.Feed{Follow: *follow, Interrupted: printInterruption(cmd)}
		written, err := export.Run(cmd.Context(), sdk, feed, layout.Only, sink)
		if *follow && errors.Is(err, context.Canceled) {
			err = nil // That is how following ends.
		}
		if err == nil || written != (export.Written{}) {
			f.printEnd(cmd, written, sink.Cursor())
		}
		return errors.Join(err, sink.Close())
	}
	return cmd
}

func printInterruption(cmd *cobra.Command) func(error) {
	return func(err error) { cmd.PrintErrln("Trying another node, after", err) }
}

func (f *exportFlags) open(cmd *cobra.Command, layout export.Layout) (export.Sink, error) {
	switch {
	case f.postgres != "":
		return export.ToPostgres(cmd.Context(), f.postgres, f.schema)
	case f.out != "":
		return export.ToFile(f.out, layout)
	default:
		return export.ToPipe(cmd.Context(), cmd.OutOrStdout(), layout, f.after), nil
	}
}

func (f *exportFlags) printEnd(cmd *cobra.Command, written export.Written, cursor string) {
	what := words.Count(written.Records, "record")
	if written.Entries > 0 {
		what += " and " + words.Count(written.Entries, "entry")
	}
	if f.out == "" && f.postgres == "" {
		cmd.PrintErrf("Exported %s. Carry on with --after %s\n", what, cursor)
	} else {
		cmd.PrintErrf("Exported %s.\n", what)
	}
}
