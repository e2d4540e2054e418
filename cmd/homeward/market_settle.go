package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
)

func newMarketPayout(f *requestFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "payout MARKET (ACCOUNT AMOUNT | --file FILE --total SUM)",
		Short: "Pay from a market's escrow to an account, or to all those in a file",
		Long: `Pay winnings or commission from a market's escrow, in minor units. The same market, account
and request id are paid once, however often you run this. A market cannot be voided while
it has a payout: see market resettle. It needs the role settling.

A file is CSV, with a header that names the columns ` + payments.Header + `. Nothing
is sent unless every line is valid, the amounts add up to --total, the market's payouts that
the file does not list add up to --others, and the escrow covers all that is still to be paid.
Write # before a name that a spreadsheet would respell, as in #007 or #2027-03-12.
It is safe to stop, and to run again. --timeout then applies to each payout.`,
		Example: `  homeward market payout north.final ana 2500 --request-id win-2
  homeward market payout north.final --file winners.csv --total 2631
  homeward market payout north.final --file late-winners.csv --total 400 --others 2631`,
	}
	requestID := addPaymentIDFlag(cmd, "payout")
	cmd.RunE = f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
		amount, err := payments.ParseAmount(args[2])
		if err != nil {
			return err
		}
		receipt, err := c.PayOut(ctx, client.Payout{Market: args[0], Account: args[1], RequestID: *requestID, Amount: amount})
		if err != nil {
			return explainDoubt(err)
		}
		if reversed, err := isReversed(ctx, c, receipt.Record); err != nil {
			return err
		} else if reversed {
			return fmt.Errorf("this payout, at position %d, has been reversed, which is final: to pay it again, give it a new request id", receipt.Position)
		}
		return f.printAccepted(w, receipt, "nothing was paid, and that is final for this request id")
	})
	addPaymentsFile(cmd, "payouts", 1, f.payFile)
	return cmd
}

// isReversed takes any record. That of a payout stays accepted for ever, even once the account no longer has the money.
func isReversed(ctx context.Context, c *client.Client, r *client.Record) (bool, error) {
	if r.Kind != client.KindPayout || r.Outcome != client.Accepted {
		return false, nil
	}
	_, left, err := c.GetRemaining(ctx, client.Key{Market: r.Market, Account: r.Account, RequestID: r.RequestId, Kind: r.Kind})
	if errors.Is(err, client.ErrInvalid) { // The key is valid, so the protocol in force has no reversals.
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("the payout was made, at position %d, but whether it has since been reversed is not known, and it is safe to run this again: %w", r.Position, err)
	}
	return left == 0, nil
}

// printFound is printReceipt for a record that may be old. JSON is the API's own, which has only the decision.
func (f *requestFlags) printFound(ctx context.Context, c *client.Client, w io.Writer, r client.Receipt) error {
	if f.json {
		return f.printReceipt(w, r)
	}
	reversed, err := isReversed(ctx, c, r.Record)
	if reversed {
		_, err = fmt.Fprintf(w, "reversed: %s, which was made at position %d\n", describeRequest(r.Record), r.Position)
	} else if err == nil {
		err = f.printReceipt(w, r)
	}
	return err
}

func (f *requestFlags) payFile(cmd *cobra.Command, args []string, path string, source io.Reader, options payments.Options) error {
	market := args[0]
	file, err := payments.ReadPayouts(source, market, options)
	if err != nil {
		return fmt.Errorf("nothing was sent: %s: %w", path, err)
	}
	return f.runLong(cmd, func(c *client.Client, p *progress) error {
		tally, err := file.Pay(cmd.Context(), c, showPayouts(p))
		p.stop()
		switch w := cmd.OutOrStdout(); {
		case errors.Is(err, client.ErrNotFound):
			return noSuchMarket(market)
		case err != nil:
			return err
		case f.json:
			return printAsJSON(w, tally)
		default:
			_, err = fmt.Fprintln(w, describeTally(market, tally))
			return err
		}
	})
}

func showPayouts(p *progress) func(payments.Progress) {
	return func(now payments.Progress) {
		format := "made %d of %d payouts"
		if now.Checking {
			format = "checked %d of the market's %d records"
		} else if now.Reversing {
			format = "reversed %d of %d payouts"
		}
		p.set(format, int64(now.Done), int64(now.Total))
	}
}

func describeTally(market string, t payments.Tally) string {
	return fmt.Sprintf("paid %d from %s in %s; %d had been made before", t.Amount, market, words.Count(t.Paid, "payout"), t.PaidBefore)
}

func showVoiding(p *progress) func(client.Voided) {
	return func(v client.Voided) { p.set("released %d of an escrow of %d", v.Amount, v.Escrow) }
}

func describeVoid(market string, v client.Voided) string {
	return fmt.Sprintf("released %d to %s\n%s is void: it is closed, and its escrow is 0", v.Amount, words.Count(v.Bets, "bet"), market)
}

func newMarketVoid(f *requestFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "void MARKET",
		Short: "Close a market, and give every bet back; safe to run again",
		Long: `Close a market for good, and release all that is left of every bet. It is safe to stop, and
to run again. It is refused if the market has a payout, and afterwards payouts are rejected.
At a terminal it asks first. --timeout is how long it waits while no release is answered.

It needs the role admin, or settling if a trader has closed the market already.`,
		Example: "  homeward market void north.final",
		Args:    wantArgs(1, 1),
	}
	// --yes spares a script that has a terminal the question. It is off because a void cannot be undone (journal/switches.md).
	yes := cmd.Flags().Bool("yes", false, "go ahead without asking")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		market := args[0]
		if !*yes && isTerminal(cmd.InOrStdin()) {
			cmd.PrintErrf("This closes %s for good, and gives every bet back. It cannot be undone.\n", market)
			if err := askToGoAhead(cmd, cmd.ErrOrStderr()); err != nil {
				return err
			}
		}
		return f.runLong(cmd, func(c *client.Client, p *progress) error {
			voided, err := c.VoidMarket(cmd.Context(), market, showVoiding(p))
			p.stop()
			if err != nil {
				return explainVoid(market, err)
			}
			if f.json {
				return printAsJSON(cmd.OutOrStdout(), map[string]any{"released": voided.Bets, "amount": fmt.Sprint(voided.Amount)})
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), describeVoid(market, voided))
			return err
		})
	}
	return cmd
}

func explainVoid(market string, err error) error {
	switch doubt, inDoubt := errors.AsType[*client.InDoubtError](err); {
	case inDoubt && errors.Is(doubt.Cause, client.ErrPaidOut):
		return fmt.Errorf("the market is now closed, but %w", explainVoid(market, doubt.Cause))
	case errors.Is(err, client.ErrNotFound):
		return noSuchMarket(market)
	case errors.Is(err, client.ErrInvalid):
		return err
	case errors.Is(err, client.ErrPaidOut):
		return fmt.Errorf("%s has been paid out, so its bets cannot all be given back, and none was: to take the payouts back first, use homeward market resettle --void", market)
	case errors.Is(err, client.ErrDenied):
		return fmt.Errorf("%w\nuse a token of the role admin, or have a trader run homeward market close %s and then use one of the role settling", err, market)
	}
	return fmt.Errorf("%s is not yet void, and it is safe to run this again: %w", market, err)
}
