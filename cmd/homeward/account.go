package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
)

func newAccount() *cobra.Command {
	cmd := newNoun("account", "Fund, read, freeze and unfreeze the accounts whose money Homeward holds", `  homeward account deposit north.ana 5000
  homeward account read north.ana`)
	f := addRequestFlags(cmd)
	f.needsFunds = true
	cmd.AddCommand(
		newAccountDeposit(f),
		newAccountWithdraw(f),
		newAccountRead(f),
		newAccountChange(f, client.AccountFrozen, "Stop an account's bets and withdrawals; money still comes in"),
		newAccountChange(f, client.AccountOpen, "Let a frozen account bet and withdraw again"),
		newAccountResolve(f),
	)
	return cmd
}

func newAccountDeposit(f *requestFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deposit ACCOUNT AMOUNT",
		Short: "Add to an account, and open it if need be",
		Long: `Add to an account, and open it if need be. A funded account is north.NAME or south.NAME,
after the region that owns it whenever it can. The amount is in minor units, such as pence.

The same account and request id are paid once, however often you run this, so use the
payment's own reference. With no request id a new one is drawn, and each run is a new deposit.

` + transferFileHelp,
		Example: `  homeward account deposit north.ana 5000 --request-id card-8841
  homeward account deposit --file balances.csv`,
		Args: wantArgs(2, 2),
	}
	requestID := addRequestIDFlag(cmd)
	cmd.RunE = f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
		amount, err := parseAmount(args[1])
		if err != nil {
			return err
		}
		receipt, err := c.Deposit(ctx, client.Deposit{Account: args[0], RequestID: *requestID, Amount: amount})
		return f.finishEntry(w, receipt, err)
	})
	addFileFlag(cmd, 0, f.depositFile)
	return cmd
}

func newAccountWithdraw(f *requestFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "withdraw ACCOUNT AMOUNT",
		Short: "Take from an account, if it has that much",
		Long: `Take from an account, if it has that much and is not frozen. Hand the money over only if the
exit code is 0. The same account and request id are paid once, however often you run this.`,
		Example: "  homeward account withdraw north.ana 2000 --request-id bank-207",
		Args:    wantArgs(2, 2),
	}
	requestID := addRequestIDFlag(cmd)
	cmd.RunE = f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
		amount, err := parseAmount(args[1])
		if err != nil {
			return err
		}
		receipt, err := c.Withdraw(ctx, client.Withdrawal{Account: args[0], RequestID: *requestID, Amount: amount})
		return f.finishEntry(w, receipt, err)
	})
	return cmd
}

func newAccountRead(f *requestFlags) *cobra.Command {
	var read client.AccountRead
	cmd := &cobra.Command{
		Use:     "read ACCOUNT",
		Aliases: []string{"show"},
		Short:   "Show an account and a page of its statement",
		Example: `  homeward account read north.ana
  homeward account read north.ana --after 1000 --limit 100 --local --via south`,
		Args: wantArgs(1, 1),
		RunE: f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
			read.Account = args[0]
			account, err := c.ReadAccount(ctx, read)
			switch {
			case errors.Is(err, client.ErrNotFound):
				return noSuchAccount(read.Account)
			case err != nil:
				return err
			case f.json:
				return printAsJSON(w, account)
			}
			return printAccount(w, read.Account, account)
		}),
	}
	addPageFlags(cmd, &read.After, &read.Limit, &read.Local)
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
	requestID := addRequestIDFlag(cmd)
	version := cmd.Flags().Uint64("account-version", 0, "change the account only if it is still at this `version`")
	cmd.RunE = f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
		change := client.AccountChange{Account: args[0], RequestID: *requestID, Status: status, AccountVersion: *version}
		if status == client.AccountOpen && change.RequestID != "" && change.AccountVersion == 0 {
			return errors.New("an unfreeze with --request-id needs --account-version too, or a repeat could undo a later freeze: " +
				"give the version that the first attempt named, or leave out both to unfreeze the account as it is now")
		}
		receipt, err := c.SetAccountStatus(ctx, change)
		if errors.Is(err, client.ErrNotFound) {
			return noSuchAccount(change.Account)
		}
		if err == nil && receipt.Position == 1 && !f.json {
			// A misspelt name must not pass for the freezing of a customer.
			fmt.Fprintf(w, "%s did not exist until this request: check its name\n", change.Account)
		}
		return f.finishEntry(w, receipt, err)
	})
	return cmd
}

func newAccountResolve(f *requestFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "resolve ACCOUNT REQUEST_ID",
		Short: "End the doubt about a deposit, withdrawal or freeze: find its entry, or abort it for good",
		Long: `End the doubt about a deposit, withdrawal, freeze or unfreeze. If it was decided, print its
entry. If not, record its key as aborted, so that it cannot get in even if it is still on its way.`,
		Example: "  homeward account resolve north.ana bank-207",
		Args:    wantArgs(2, 2),
		RunE: f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
			receipt, err := c.ResolveEntry(ctx, client.Key{Account: args[0], RequestID: args[1], Kind: client.EntryKey})
			if err != nil {
				return err
			}
			return f.printEntry(w, receipt)
		}),
	}
}

func addRequestIDFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("request-id", "", "an `id` of your own, which makes the command safe to repeat (default a new one)")
}

func parseAmount(text string) (int64, error) {
	amount, err := strconv.ParseInt(text, 10, 64)
	if err != nil || amount <= 0 {
		return 0, fmt.Errorf("the amount %.40q is not valid: give a positive whole number of minor units, such as 1250 for 12.50", text)
	}
	return amount, nil
}

// finishEntry prints the answer to a write, and fails unless that was accepted. Otherwise
// a script would hand over the money of a withdrawal that was rejected.
func (f *requestFlags) finishEntry(w io.Writer, receipt client.EntryReceipt, err error) error {
	if err != nil {
		return explainWrite(err)
	}
	if err := f.printEntry(w, receipt); err != nil {
		return err
	}
	if receipt.Outcome != client.Accepted {
		return fmt.Errorf("nothing changed, and that is final for this request id: homeward account read %s shows its balance and status", receipt.Account)
	}
	return nil
}

// explainWrite adds the next step to the error of a write that moves money or freezes it.
func explainWrite(err error) error {
	doubt, inDoubt := errors.AsType[*client.InDoubtError](err)
	switch {
	case inDoubt:
		flags := "--request-id " + doubt.Key.RequestID
		if doubt.AccountVersion != 0 {
			flags += fmt.Sprintf(" --account-version %d", doubt.AccountVersion)
		}
		return fmt.Errorf("it is in doubt, and may still take effect (%v): to learn its fate, run the same command with %s", doubt.Cause, flags)
	case errors.Is(err, client.ErrConflict):
		return explainConflict(err)
	case errors.Is(err, client.ErrDenied):
		return needsFundsRole(err)
	}
	return err
}

func explainConflict(err error) error {
	return fmt.Errorf("%w\nthe first request under that id stands: repeat its terms to see its answer, or give a new request a new id", err)
}

func needsFundsRole(err error) error {
	return fmt.Errorf("%w\nuse a token of the role funds: homeward token create cashier --role funds", err)
}

func noSuchAccount(name string) error {
	return fmt.Errorf("there is no account %s: check its name, or open it with homeward account deposit %[1]s AMOUNT", name)
}
