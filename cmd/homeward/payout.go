package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
)

func newMarketPayOut(f *requestFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "payout MARKET ACCOUNT AMOUNT",
		Aliases: []string{"pay-out"},
		Short:   "Pay from a market's escrow to an account, or to all those in a file",
		Long: `Pay from a market's escrow to an account: winnings, commission, or the stake of a cancelled bet.
The same market, account and request id are paid once, however often you run this. With no
request id a new one is drawn, and each run is a new payout. A payout is never undone.

` + transferFileHelp + ` Nor is anything sent
unless the escrow covers all that is still to be paid.`,
		Example: `  homeward market payout north.final north.ana 2500 --request-id win-2
  homeward market payout north.final --file winners.csv`,
		Args:   wantArgs(3, 3),
		PreRun: func(*cobra.Command, []string) { f.needsFunds = true },
	}
	requestID := addRequestIDFlag(cmd)
	cmd.RunE = f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
		amount, err := parseAmount(args[2])
		if err != nil {
			return err
		}
		receipt, err := c.PayOut(ctx, client.Payout{Market: args[0], Account: args[1], RequestID: *requestID, Amount: amount})
		if err != nil {
			return explainWrite(err)
		}
		if err := f.printReceipt(w, receipt); err != nil {
			return err
		}
		if receipt.Outcome != client.Accepted {
			return fmt.Errorf("nothing was paid, and that is final for this request id: homeward market read %s shows its escrow", args[0])
		}
		return nil
	})
	addFileFlag(cmd, 1, f.payOutFile)
	return cmd
}

func newMarketVoid(f *requestFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "void MARKET",
		Short: "Close a market, and pay back every bet; safe to run again",
		Long: `Close a market for good, and pay every account back what it still has at stake there: its
accepted liabilities, less what it has been paid. It is safe to stop, and to run again.

Stop whatever else pays out on the market first. If an account has been paid more than it
staked, the others cannot all get their money back: this then closes it, and pays nobody.

It needs the role admin, or funds if a trader has closed the market already.`,
		Example: "  homeward market void north.final",
		Args:    wantArgs(1, 1),
		PreRun:  func(*cobra.Command, []string) { f.needsFunds = true },
	}
	yes := cmd.Flags().Bool("yes", false, "go ahead without asking")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		market := args[0]
		if !*yes {
			fmt.Fprintf(cmd.ErrOrStderr(), "This closes %s for good, and pays back every bet. It cannot be undone.\n", market)
			if err := askToGoAhead(cmd); err != nil {
				return err
			}
		}
		err := f.transfer(cmd, "payout", func(c *client.Client, report func(client.Tally)) (client.Tally, error) {
			return c.VoidMarket(cmd.Context(), market, report)
		})
		if err == nil && !f.json {
			fmt.Fprintf(cmd.OutOrStdout(), "%s is void: it is closed, and its escrow is empty\n", market)
		}
		return explainVoid(market, err)
	}
	return cmd
}

func explainVoid(market string, err error) error {
	switch {
	case errors.Is(err, client.ErrNotFound):
		return noSuchMarket(market)
	case errors.Is(err, client.ErrEscrowShort), errors.Is(err, client.ErrVoidIncomplete):
		return fmt.Errorf("%w\nthe market is closed: decide who gets what is left, and run homeward market payout %s --file FILE", err, market)
	case errors.Is(err, client.ErrDenied):
		return fmt.Errorf("%w\nuse a token of the role admin, or have a trader run homeward market close %s and then use one of the role funds", err, market)
	}
	return err
}
