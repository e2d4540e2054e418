package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/export"
)

// syncedLinger is for a file or a database, where each write costs a sync.
const syncedLinger = 250 * time.Millisecond

// forEver is the patience of an export that follows. It may begin with a read that does not, and must outlast an outage there too.
const forEver = 100 * 365 * 24 * time.Hour

// exportFlags say where an export goes.
type exportFlags struct {
	format, out, after string
	postgres, schema   string
	entries, cursors   bool
}

func newExport() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Write every record as JSON lines or CSV, or into PostgreSQL",
		Long: `Export every record that has been acknowledged, each market's in order, and stop;
or with --follow, go on as more are made, through the loss of any node or region.

With --out or --postgres it carries on where it last stopped, even if it was
killed, so each record arrives exactly once. Otherwise it writes to standard
output. With --cursors, each line has the cursor that follows it: a program that
reads them keeps that of the last line it has finished with, and gives it to
--after next time. If the output is a file or the terminal, the cursor is also
printed on standard error, twice a second and at the end.

Look at each record's kind: cancels, releases, payouts and reversals have an account too.
The statements of funded accounts go into a table of their own, or FILE.entries.`,
		Example: `  homeward export | jq .liability
  homeward export --follow --cursors | publisher
  homeward export --format csv --out records.csv
  homeward export --follow --postgres postgres://ledger@db.example/reports`,
		Args: wantArgs(0, 0),
	}
	target, flags := addClusterFlags(cmd), cmd.Flags()
	var f exportFlags
	flags.StringVar(&f.format, "format", string(export.JSON), "json or csv")
	flags.StringVar(&f.out, "out", "", "add to this `file`, and keep the cursor beside it")
	flags.StringVar(&f.after, "after", "", "for standard output or a new file: the `cursor` to start after")
	flags.StringVar(&f.postgres, "postgres", "", "the `URL` of a database; the password may be in $PGPASSWORD or ~/.pgpass")
	flags.StringVar(&f.schema, "schema", "homeward", "the `name` of the schema to use there")
	flags.BoolVar(&f.entries, "entries", false, "for standard output: write the entries of statements, in place of the records")
	flags.BoolVar(&f.cursors, "cursors", false, "for standard output: end each line with the cursor that follows it")
	wanted := client.Feed{AllKinds: true, Interrupted: printInterruption(cmd)}
	flags.BoolVar(&wanted.Follow, "follow", false, "go on until interrupted")
	flags.BoolVar(&wanted.FromNow, "from-now", false, "with no cursor, leave out what has been acknowledged so far")
	flags.StringVar(&wanted.Prefix, "prefix", "", "only the markets and statements whose ids begin with this `text`, such as north.final")
	flags.Uint32Var(&wanted.Part, "part", 0, "only this one of --parts, counting from 0")
	flags.Uint32Var(&wanted.Parts, "parts", 0, "how many parts to split the markets into")
	region := flags.String("via", "", "the `region` to read from first (default north)")
	refuseEmpty(cmd, "out", "postgres", "after", "schema")
	cmd.MarkFlagsMutuallyExclusive("out", "postgres", "entries")
	cmd.MarkFlagsMutuallyExclusive("out", "postgres", "cursors")
	cmd.MarkFlagsMutuallyExclusive("after", "postgres")
	cmd.MarkFlagsMutuallyExclusive("from-now", "postgres") // Its trial balance needs each market whole.
	cmd.MarkFlagsMutuallyExclusive("format", "postgres")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, err := target.cluster()
		if err != nil {
			return err
		}
		options := client.Options{Region: *region}
		if wanted.Follow {
			options.Patience = forEver
		}
		sdk, err := client.New(cluster, options)
		if err != nil {
			return err
		}
		defer sdk.Close()
		sink, err := f.open(cmd)
		if err != nil {
			return err
		}
		wanted.Entries = f.entries || !f.toPipe()
		if !f.toPipe() {
			wanted.Linger = syncedLinger
		}
		written, err := export.Run(cmd.Context(), sdk.ReadFeed, wanted, sink)
		if wanted.Follow && errors.Is(err, context.Canceled) {
			err = nil // That is how following ends.
		}
		if err = errors.Join(err, sink.Close()); err == nil || written != (export.Written{}) {
			f.printEnd(cmd, written, sink)
		}
		return err
	}
	return cmd
}

func (f *exportFlags) toPipe() bool { return f.out == "" && f.postgres == "" }

func (f *exportFlags) open(cmd *cobra.Command) (export.Sink, error) {
	switch format, err := export.ParseFormat(f.format); {
	case err != nil:
		return nil, err
	case f.postgres != "":
		return export.ToPostgres(cmd.Context(), f.postgres, f.schema)
	case f.out != "":
		if err := export.CheckCursor(f.after); err != nil {
			return nil, fmt.Errorf("--after: %w", err)
		}
		return export.ToFile(f.out, format, f.after)
	default:
		pipe, err := export.ToPipe(cmd.Context(), cmd.OutOrStdout(), export.PipeOptions{
			Format: format, After: f.after, Entries: f.entries, Cursors: f.cursors,
			Tell: func(cursor string) { cmd.PrintErrf("Carry on with --after %s\n", cursor) }, TellsOn: cmd.ErrOrStderr(),
		})
		if err != nil {
			return nil, fmt.Errorf("--after: %w", err)
		}
		return pipe, nil
	}
}

func (f *exportFlags) printEnd(cmd *cobra.Command, written export.Written, sink export.Sink) {
	what, lines := words.Count(written.Records, "record"), words.Count(written.Entries, "line")+" of statements"
	if f.entries {
		what = lines
	} else if written.Entries > 0 {
		what += " and " + lines
	}
	advice := ""
	if pipe, ok := sink.(*export.Pipe); ok && pipe.SafeCursor() != "" {
		advice = " Carry on with --after " + pipe.SafeCursor()
	} else if ok && !f.cursors {
		advice = " To carry on from where a pipe's reader stops, export with --cursors."
	}
	cmd.PrintErrf("Exported %s.%s\n", what, advice)
}
