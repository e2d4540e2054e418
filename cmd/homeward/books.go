package main

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/ops/backup"
	"github.com/kestrel-odds/homeward/internal/ops/books"
)

func newBooks() *cobra.Command {
	cmd := newNoun("books", "Check the funded money, and put it right after a loss", `  homeward books check`)
	cmd.AddCommand(newBooksCheck(), newBooksResend())
	return cmd
}

// cannotTell is the exit status of a check that has found nothing against the books, and has not done all of its job.
const cannotTell = 2

func newBooksCheck() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check [FOLDER_OR_URL]",
		Short: "Balance the books of a running cluster, a backup or a store",
		Long: `Check that deposits less withdrawals equal the balances and the funded escrows, and that
what each shard has sent to another has arrived. It exits 1 if money was made or lost,
and names each account with a debt, and each pair of shards that disagree. It also names
each account whose bets or payouts a salvage or a restore could not keep.
Until homeward books resend has been run after such a loss, it exits 1 and names each request.
It exits 2 if it cannot tell, because it cannot read every shard or money is still on its way.

A running cluster is checked under any load, without reading its history. That needs a
token with the role read. A backup or a store is read whole, and needs no cluster.`,
		Example: `  homeward books check
  homeward books check /mnt/backups/homeward --json`,
		Args: wantArgs(0, 1),
	}
	target := addClusterFlags(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print the findings as JSON")
	// --keys is off because it reads the whole history (journal/reconciling.md).
	keys := cmd.Flags().Bool("keys", false, "name each request that was undone or rebuilt, or has only one half, from the cluster's history")
	check := func(args []string) (*books.Report, error) {
		if len(args) > 0 && *keys {
			return nil, errors.New("--keys is for a running cluster: leave it out")
		} else if len(args) > 0 {
			return checkCopy(cmd, args[0])
		}
		sdk, err := target.connect("")
		if err != nil {
			return nil, err
		}
		defer sdk.Close()
		report, err := books.Check(cmd.Context(), sdk, printInterruption(cmd))
		if err != nil || !*keys && !report.OnHold {
			return report, err
		}
		if err = report.NameUndone(cmd.Context(), sdk); err == nil && *keys {
			err = report.NameFromFeed(cmd.Context(), sdk, printInterruption(cmd))
		}
		if err != nil {
			err = fmt.Errorf("cannot name every request: %w", err)
		}
		return report, err
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		report, err := check(args)
		switch {
		case report == nil:
			return exitStatus{cannotTell, fmt.Errorf("%w: %w", books.ErrCannotTell, err)}
		case *asJSON:
			err = errors.Join(json.NewEncoder(cmd.OutOrStdout()).Encode(report), report.Err(), err)
		default:
			err = errors.Join(report.Print(cmd.OutOrStdout()), report.Err(), err)
		}
		if err != nil && report.Verdict != books.NotBalanced {
			return exitStatus{cannotTell, err}
		}
		return err
	}
	return cmd
}

func checkCopy(cmd *cobra.Command, place string) (*books.Report, error) {
	source, err := backup.At(place)
	if err != nil {
		return nil, err
	}
	source, stop := watch(cmd, source)
	defer stop()
	cut, err := backup.CutOf(cmd.Context(), source)
	if err != nil {
		return nil, err
	}
	if cut.LeftOut > 0 {
		cmd.PrintErrf("The %s has some shards up to a later moment than others, so this leaves out the last %d of their logs' entries.\n", source.Noun(), cut.LeftOut)
	}
	return books.CheckLogs(cmd.Context(), cut)
}
