package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
)

func newAccount() *cobra.Command {
	cmd := newNoun("account", "Fund, read, limit, exclude and freeze the accounts whose money Homeward holds", `  homeward account deposit north.ana 5000 --request-id card-8841
  homeward account read north.ana`)
	f := addRequestFlags(cmd)
	cmd.AddCommand(
		newAccountDeposit(f),
		newAccountWithdraw(f),
		newAccountRead(f),
		newAccountChange(f, client.AccountExcluded, "Stop an account's bets and deposits; its customer may still withdraw"),
		newAccountChange(f, client.AccountFrozen, "Stop an account's bets and withdrawals"),
		newAccountChange(f, client.AccountOpen, "End an exclusion or a freeze"),
		newAccountLimit(f),
		newAccountResolve(f),
	)
	return cmd
}

func newAccountDeposit(f *requestFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deposit (ACCOUNT AMOUNT | --file FILE --batch NAME --total SUM)",
		Short: "Add to an account, or to all those in a file",
		Long: `Add to an account, in minor units, and open it if need be. A funded account is north.NAME or
south.NAME, after the region that owns it whenever it can. It needs the role cashier.

The same account and request id are paid once, however often you run this, so use the
payment's own reference.

A file is CSV, with a header that names the columns ` + payments.Header + `. Nothing
is sent unless every line is valid, and the amounts add up to --total. Write # before an id
that a spreadsheet would respell, as in #007 or #2027-03-12. Give every copy of a file the same
--batch, even if it was edited, and each other file its own: that shows a changed id.
It is safe to stop, and to run again. --timeout then applies to each deposit. If an exclusion
or a limit rejects a line, it makes the others, names that one, and exits 1.`,
		Example: `  homeward account deposit north.ana 5000 --request-id card-8841
  homeward account deposit --file balances.csv --batch old-wallet --total 1250000`,
	}
	requestID := addPaymentIDFlag(cmd, "deposit")
	cmd.RunE = f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
		amount, err := payments.ParseAmount(args[1])
		if err != nil {
			return err
		}
		receipt, err := c.Deposit(ctx, client.Deposit{Account: args[0], RequestID: *requestID, Amount: amount})
		if err != nil {
			return explainDoubt(err)
		}
		return f.printAcceptedEntry(w, receipt, "nothing was deposited, and that is final for this request id")
	})
	batch := cmd.Flags().String("batch", "", "the `name` that the file's maker gave it, which every copy keeps; --file needs it")
	cmd.MarkFlagsMutuallyExclusive("batch", "request-id")
	addPaymentsFile(cmd, "deposits", 0, func(cmd *cobra.Command, _ []string, path string, source io.Reader, options payments.Options) error {
		return f.depositFile(cmd, *batch, path, source, options)
	})
	return cmd
}

func (f *requestFlags) depositFile(cmd *cobra.Command, batch, path string, source io.Reader, options payments.Options) error {
	if strings.TrimSpace(batch) == "" {
		return errors.New("nothing was sent: give --batch, with a name for these deposits, such as the maker's number for the file. " +
			"Keep that name if the file is edited, saved again or renamed: it shows that a copy has changed a request id, and would pay that line twice")
	}
	file, err := payments.ReadDeposits(source, batch, options)
	if err != nil {
		return fmt.Errorf("nothing was sent: %s: %w", path, err)
	}
	return f.runLong(cmd, func(c *client.Client, p *progress) error {
		made, err := file.Make(cmd.Context(), c, func(now payments.Progress) {
			format := "made %d of %d deposits"
			if now.Checking {
				format = "checked %d of %d request ids"
			}
			p.set(format, int64(now.Done), int64(now.Total))
		})
		p.stop()
		if err != nil {
			return err
		}
		if err := f.printDeposited(cmd.OutOrStdout(), made); err != nil || len(made.Rejected) == 0 {
			return err
		}
		return fmt.Errorf("the ledger has rejected %s, which is final: give that money back, or list it under new request ids once its accounts can take it",
			words.Count(len(made.Rejected), "line"))
	})
}

func (f *requestFlags) printDeposited(w io.Writer, made payments.Deposited) error {
	if f.json {
		return printAsJSON(w, made)
	}
	which := "every line"
	for _, r := range made.Rejected {
		which = "every other line"
		fmt.Fprintf(w, "line %d: the deposit %s of %d to %s was rejected with %s\n", r.Line, r.RequestID, r.Amount, r.Account, r.Reason)
	}
	_, err := fmt.Fprintf(w, "%s is deposited, by this run or an earlier one: %d in %s, which opened %s\n",
		which, made.Amount, words.Count(made.Deposits, "deposit"), words.Count(made.Opened, "account"))
	return err
}

func newAccountWithdraw(f *requestFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "withdraw ACCOUNT AMOUNT",
		Short: "Take from an account, if it has that much",
		Long: `Take from an account, in minor units, if it has that much and is not frozen. Hand the money
over only if the exit code is 0. The same account and request id are paid once, however often
you run this. It needs the role cashier, and waits while a halt is in force.`,
		Example: "  homeward account withdraw north.ana 2000 --request-id bank-207",
		Args:    wantArgs(2, 2),
	}
	requestID := addPaymentIDFlag(cmd, "withdrawal")
	cmd.RunE = f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
		amount, err := payments.ParseAmount(args[1])
		if err != nil {
			return err
		}
		receipt, err := c.Withdraw(ctx, client.Withdrawal{Account: args[0], RequestID: *requestID, Amount: amount})
		if err != nil {
			return explainDoubt(err)
		}
		return f.printAcceptedEntry(w, receipt, "nothing was withdrawn, and that is final for this request id")
	})
	return cmd
}

func newAccountRead(f *requestFlags) *cobra.Command {
	var read client.AccountRead
	cmd := &cobra.Command{
		Use:   "read ACCOUNT",
		Short: "Show an account and a page of its statement",
		Example: `  homeward account read north.ana
  homeward account read north.ana --after 1000 --limit 100 --local --via south
  homeward account read north.ana --newest-first --since 2027-03-01 --before 2027-04-01`,
		Args: wantArgs(1, 1),
		RunE: f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
			read.Account = args[0]
			account, err := c.ReadAccount(ctx, read)
			if errors.Is(err, client.ErrNotFound) {
				return fmt.Errorf("there is no account %s: check its name, or open it with homeward account deposit %[1]s AMOUNT", read.Account)
			}
			if err != nil {
				return err
			}
			return f.printAccount(w, read, account)
		}),
	}
	addPageFlags(cmd, "entries", &read.After, &read.Limit, &read.Local)
	cmd.Flags().BoolVar(&read.NewestFirst, "newest-first", false, "read backwards from the newest entry")
	cmd.Flags().Var(timeFlag{&read.Since}, "since", "show only entries from this time or date, in UTC")
	cmd.Flags().Var(timeFlag{&read.Before}, "before", "show only entries before this time or date, in UTC")
	return cmd
}

func newAccountChange(f *requestFlags, status client.AccountStatus, short string) *cobra.Command {
	verb := accountVerbs[status]
	cmd := &cobra.Command{
		Use:     verb + " ACCOUNT",
		Short:   short,
		Example: "  homeward account " + verb + " north.ana",
		Args:    wantArgs(1, 1),
	}
	requestID := addRequestIDFlag(cmd, "change")
	versionHelp := "change the account only if it is still at this `version` (default any)"
	if status == client.AccountOpen {
		versionHelp = "the `version` of the exclusion or the freeze to end (required)"
		cmd.Example += " --account-version 2"
	}
	version := cmd.Flags().Uint64("account-version", 0, versionHelp)
	var until time.Time
	if status == client.AccountExcluded {
		cmd.Flags().Var(timeFlag{&until}, "until", "nobody can end the exclusion before this time or date, in UTC")
		cmd.Example += "\n  homeward account exclude north.ana --until 2027-09-12"
	}
	cmd.RunE = f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
		change := client.AccountChange{Account: args[0], RequestID: requestID(), Status: status, AccountVersion: *version, Until: until}
		if status == client.AccountOpen && change.AccountVersion == 0 {
			return fmt.Errorf("a reopen needs --account-version, or it could end an exclusion that you have not seen: give the version "+
				"that homeward account read %s shows for the one to end, or for a repeat the one that the first attempt named", change.Account)
		}
		if err := checkUntil(ctx, c, change); err != nil {
			return err
		}
		receipt, err := c.SetAccountStatus(ctx, change)
		if err != nil {
			return explainChangeInDoubt(err, change.RequestID)
		}
		warnIfNew(cmd, receipt)
		if receipt.Reason == pb.Reason_REASON_ACCOUNT_FROZEN && status == client.AccountOpen {
			return f.printAcceptedEntry(w, receipt, fmt.Sprintf("that exclusion cannot be ended yet: homeward account read %s shows when it can", change.Account))
		}
		err = f.printAcceptedEntry(w, receipt, fmt.Sprintf("%s did not change: homeward account read %[1]s shows its status", change.Account))
		if err == nil && receipt.Status == client.AccountOpen && receipt.Debt > 0 {
			return fmt.Errorf("%s has no exclusion or freeze now, but it owes %d, and stays frozen until that is paid", change.Account, receipt.Debt)
		}
		return err
	})
	return cmd
}

// checkUntil refuses an end that has passed, and so would protect nobody, unless the command only repeats an earlier one.
func checkUntil(ctx context.Context, c *client.Client, change client.AccountChange) error {
	if change.Until.IsZero() || change.Until.After(time.Now()) {
		return nil
	}
	_, err := c.GetEntry(ctx, change.Key())
	if errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("--until %s has passed, so nothing was sent: give a later time, or leave it out", change.Until.Format(time.RFC3339))
	}
	return err
}

func newAccountResolve(f *requestFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "resolve ACCOUNT REQUEST_ID",
		Short: "End the doubt about a deposit or a withdrawal: find its entry, or abort it for good",
		Long: `End the doubt about a deposit, a withdrawal, or a change of status or limit. If it was decided,
print its entry. If not, record its key as aborted, so that it cannot get in even if it is on its way.`,
		Example: "  homeward account resolve north.ana bank-207",
		Args:    wantArgs(2, 2),
		RunE: f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
			receipt, err := c.ResolveEntry(ctx, client.Key{Account: args[0], RequestID: args[1], Kind: client.KindEntry})
			if err != nil {
				return err
			}
			return f.printEntry(w, receipt)
		}),
	}
}
