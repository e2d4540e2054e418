package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/export"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// syncedLinger is for a file or a database, where each write costs a sync.
const syncedLinger = 250 * time.Millisecond

// exportFlags say where an export goes.
type exportFlags struct {
	format, out, after string
	postgres, schema   string
	entries            bool
}

func newExport() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Write every record as JSON lines or CSV, or into PostgreSQL",
		Long: `Export every record that has been acknowledged, each market's in order, and stop;
or with --follow, go on as more are made, through the loss of any node or region.

With --out or --postgres it carries on where it last stopped, even if it was
killed, so each record arrives exactly once. Otherwise it writes to standard
output, and prints the cursor to give to --after next time on standard error,
twice a second and at the end.

Look at each record's kind: cancels, releases and payouts have an account too.
The statements of funded accounts go into a table of their own, or FILE.entries.`,
		Example: `  homeward export | jq .liability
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
	wanted := client.Feed{AllKinds: true, Interrupted: printInterruption(cmd)}
	flags.BoolVar(&wanted.Follow, "follow", false, "go on until interrupted")
	flags.BoolVar(&wanted.FromNow, "from-now", false, "with no cursor, leave out what has been acknowledged so far")
	flags.StringVar(&wanted.Prefix, "prefix", "", "only the markets and statements whose ids begin with this `text`, such as north.final")
	flags.Uint32Var(&wanted.Part, "part", 0, "only this one of --parts, counting from 0")
	flags.Uint32Var(&wanted.Parts, "parts", 0, "how many parts to split the markets into")
	region := flags.String("via", "", "the `region` to read from first (default north)")
	refuseEmpty(cmd, "out", "postgres", "after", "schema")
	cmd.MarkFlagsMutuallyExclusive("out", "postgres", "entries")
	cmd.MarkFlagsMutuallyExclusive("after", "postgres")
	cmd.MarkFlagsMutuallyExclusive("from-now", "postgres") // Its trial balance needs each market whole.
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
		wanted.Entries = f.entries || !f.toPipe()
		if wanted.After = sink.Cursor(); f.toPipe() {
			wanted.MaxJoined = export.MaxWrite(sink)
		} else {
			wanted.Linger = syncedLinger
		}
		written, err := export.Run(cmd.Context(), func(ctx context.Context) iter.Seq2[*client.FeedPage, error] { return sdk.ReadFeed(ctx, wanted) }, sink)
		if wanted.Follow && errors.Is(err, context.Canceled) {
			err = nil // That is how following ends.
		}
		if err == nil || written != (export.Written{}) {
			f.printEnd(cmd, written, sink.Cursor())
		}
		return errors.Join(err, sink.Close())
	}
	return cmd
}

func (f *exportFlags) toPipe() bool { return f.out == "" && f.postgres == "" }

func (f *exportFlags) open(cmd *cobra.Command) (export.Sink, error) {
	if _, err := feed.ParseCursor(f.after); f.after != "" && err != nil {
		return nil, fmt.Errorf("--after: %w", err)
	}
	switch format, err := export.ParseFormat(f.format); {
	case err != nil:
		return nil, err
	case f.postgres != "":
		return export.ToPostgres(cmd.Context(), f.postgres, f.schema)
	case f.out != "":
		return export.ToFile(f.out, format, f.after)
	default:
		tell := func(cursor string) { cmd.PrintErrf("Carry on with --after %s\n", cursor) }
		toPipe := export.ToPipe
		if f.entries {
			toPipe = export.EntriesToPipe
		}
		return toPipe(cmd.Context(), cmd.OutOrStdout(), format, f.after, tell), nil
	}
}

func (f *exportFlags) printEnd(cmd *cobra.Command, written export.Written, cursor string) {
	what, lines := words.Count(written.Records, "record"), words.Count(written.Entries, "line")+" of statements"
	if f.entries {
		what = lines
	} else if written.Entries > 0 {
		what += " and " + lines
	}
	if f.toPipe() {
		cmd.PrintErrf("Exported %s. Carry on with --after %s\n", what, cursor)
	} else {
		cmd.PrintErrf("Exported %s.\n", what)
	}
}
