package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/backup"
	"github.com/kestrel-odds/homeward/internal/ops/books"
)

// findingsShown keeps a large loss from scrolling the totals away. The JSON has them all.
const findingsShown = 50

func newBooks() *cobra.Command {
	cmd := newNoun("books", "Prove that the funded money adds up", "  homeward books check")
	cmd.AddCommand(newBooksCheck())
	return cmd
}

type booksFlags struct {
	*clusterFlags
	backup, known, region string
	freeze, asJSON        bool
}

// booksReport is what --json prints.
type booksReport struct {
	Cluster        string    `json:"cluster"`
	CompleteBefore time.Time `json:"complete_before"`
	*books.Report
	Frozen []string `json:"frozen,omitempty"`
}

func newBooksCheck() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Match every debit, bet, refund, payout and credit, and name what does not add up",
		Long: `Prove that deposits less withdrawals are all in balances, in escrow or on their way between
the two, across every shard. It names each key that does not add up, and then exits 1.

It covers all that was acknowledged before it began, and bets may go on meanwhile. It needs
an admin token, and room in $TMPDIR for two copies of the ledger. With --backup it checks
what a restore of that folder would hold, and needs no cluster and half the room.

After homeward recover --accept-loss, run it with --freeze. Once you have made good what it
found, give that report to --known: a record is never undone, so the findings stay.`,
		Example: `  homeward books check
  homeward books check --backup /mnt/backups/homeward
  homeward books check --freeze --json > loss.json
  homeward books check --known loss.json`,
		Args: cobra.NoArgs,
	}
	f := &booksFlags{clusterFlags: addClusterFlags(cmd)}
	flags := cmd.Flags()
	flags.StringVar(&f.backup, "backup", "", "check the backup in this `folder`, and not the cluster")
	flags.BoolVar(&f.freeze, "freeze", false, "freeze every account that is named")
	flags.StringVar(&f.known, "known", "", "pass over the findings in this `file`, which --json printed earlier")
	flags.BoolVar(&f.asJSON, "json", false, "print the report as JSON, with every finding")
	flags.StringVar(&f.region, "via", "", "the `region` to read from first (default north)")
	cmd.MarkFlagsMutuallyExclusive("backup", "freeze")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return f.run(cmd) }
	return cmd
}

func (f *booksFlags) run(cmd *cobra.Command) error {
	known, err := readKnown(f.known)
	if err != nil {
		return err
	}
	var sdk *client.Client
	if f.backup == "" {
		if sdk, err = f.connect(f.region); err != nil {
			return err
		}
		defer sdk.Close()
	}
	report, err := f.check(cmd, sdk)
	if err != nil {
		return err
	}
	report.Excuse(known)

	var freezing error
	if f.freeze {
		if freezing = books.Freeze(cmd.Context(), sdk, report.Concerned()); freezing == nil {
			report.Frozen = report.Concerned()
		}
	}
	if f.asJSON {
		err = printAsJSON(cmd.OutOrStdout(), report)
	} else {
		printBooks(cmd.OutOrStdout(), report)
	}
	return errors.Join(err, f.verdict(report), freezing)
}

// check reads a running cluster by way of a backup, whose closed cut is what lets bets go on meanwhile.
func (f *booksFlags) check(cmd *cobra.Command, sdk *client.Client) (*booksReport, error) {
	scratch, err := os.MkdirTemp("", "homeward-books-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	folder := backup.In(f.backup)
	if f.backup == "" {
		folder = backup.In(filepath.Join(scratch, "ledger"))
		if _, _, err := folder.Take(cmd.Context(), sdk, printInterruption(cmd)); err != nil {
			return nil, fmt.Errorf("cannot copy the ledger, so nothing was checked: %w", err)
		}
	}
	contents, err := folder.Open(cmd.Context())
	if err != nil {
		return nil, err
	}
	report, err := books.Check(cmd.Context(), contents, scratch)
	return &booksReport{Cluster: contents.Cluster, CompleteBefore: contents.CompleteBefore, Report: report}, err
}

func readKnown(file string) (*books.Report, error) {
	known := new(books.Report)
	if file == "" {
		return known, nil
	}
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, known)
	}
	if err != nil {
		return nil, fmt.Errorf("--known needs what homeward books check --json printed: %w", err)
	}
	return known, nil
}

func (f *booksFlags) verdict(r *booksReport) error {
	if r.Balanced {
		return nil
	}
	found := fmt.Sprintf("the books do not balance: %s, in %s", words.Count(len(r.Findings), "finding"), words.Count(len(r.Concerned()), "funded account"))
	switch {
	case len(r.Frozen) > 0:
		return errors.New(found + ", now frozen")
	case f.backup == "" && !f.freeze:
		return errors.New(found + ": run this again with --freeze to stop their bets and withdrawals")
	}
	return errors.New(found)
}

func printBooks(w io.Writer, r *booksReport) {
	fmt.Fprintf(w, "Cluster %s has %s and %s, with all that it acknowledged before %s.\n\n",
		r.Cluster, words.Count(r.Accounts, "funded account"), words.Count(r.Entries, "entry"), r.CompleteBefore.Format(recordTime))
	t := newColumns(w)
	fmt.Fprintln(t, "DEPOSITS\tWITHDRAWALS\tBALANCES\tESCROW\tIN TRANSIT\tUNEXPLAINED")
	fmt.Fprintf(t, "%v\t%v\t%d\t%d\t%d\t%v\n\n", r.Deposits, r.Withdrawals, r.Balances, r.Escrow, r.InTransit, r.Unexplained)
	t.Flush()
	if len(r.Findings) > 0 {
		printFindings(w, r.Findings)
	}
	if len(r.Known) > 0 {
		fmt.Fprintf(w, "It passed over %s that you know of.\n", words.Count(len(r.Known), "finding"))
	}
	if r.Balanced && r.Open > 0 {
		fmt.Fprintf(w, "The books balance, with %s still open.\n", words.Count(r.Open, "transfer"))
	} else if r.Balanced {
		fmt.Fprintln(w, "The books balance, and nothing is open.")
	}
}

func printFindings(w io.Writer, findings []books.Finding) {
	t := newColumns(w)
	fmt.Fprintln(t, "ACCOUNT\tMARKET\tREQUEST ID\tOWED\tPROBLEM")
	for _, f := range findings[:min(len(findings), findingsShown)] {
		fmt.Fprintf(t, "%s\t%s\t%s\t%d\t%s\n", f.Account, f.Market, f.RequestID, f.Owed, f.Problem)
	}
	t.Flush()
	if more := len(findings) - findingsShown; more > 0 {
		fmt.Fprintf(w, "And %d more, which --json lists.\n", more)
	}
	fmt.Fprintln(w)
}
