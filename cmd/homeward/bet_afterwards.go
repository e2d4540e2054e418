package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
)

func newBetCancel(f *requestFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel MARKET ACCOUNT BET_REQUEST_ID",
		Short: "Put a customer's wish to withdraw a bet in the market's order",
		Long: `Put a customer's wish to withdraw a bet in the market's order. It moves no money: the
matcher reads it from the feed, and releases whatever was unmatched. If the bet has yet to
arrive, its key is aborted, so it cannot get in, and the cancel is rejected.

A rejection is a decision like any other: it is printed, and the exit code is 0.`,
		Example: "  homeward bet cancel north.final ana b7",
		Args:    wantArgs(3, 3),
	}
	requestID := addRequestIDFlag(cmd, "cancel")
	cmd.RunE = f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
		receipt, err := c.CancelBet(ctx, client.Cancel{Market: args[0], Account: args[1], RequestID: requestID(), BetRequestID: args[2]})
		if err != nil {
			return explainDoubt(err)
		}
		return f.printReceipt(w, receipt)
	})
	return cmd
}

func newBetRelease(f *requestFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release MARKET ACCOUNT BET_REQUEST_ID --cause CAUSE",
		Short: "Give back some or all of a bet's liability",
		Long: `Give back some or all of a bet's liability, whatever the market's status. A bet's releases
never add up to more than its liability. The same request id is released once, however often
you run this, and --amount needs one. The exit code is 0 only if the release was accepted.
It needs the role settling.`,
		Example: `  homeward bet release north.final ana b7 --cause void
  homeward bet release north.final ana b7 --cause lapsed --amount 1200 --request-id lapse-1`,
		Args: wantArgs(3, 3),
	}
	requestID := addRequestIDFlag(cmd, "release")
	cause := addChoiceFlag(cmd, "cause", "`why`: %s (required)", 0, "RELEASE_CAUSE_", client.Cancelled, client.Lapsed, client.Void)
	cobra.CheckErr(cmd.MarkFlagRequired("cause"))
	var amount *int64
	addAmountFlag(cmd, &amount, "amount", "how much, in minor `units` (default all that is left)")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		// A second release of all that is left finds nothing, so only that one may have its id drawn.
		if amount != nil && !cmd.Flags().Changed("request-id") {
			return errors.New("nothing was sent: --amount needs --request-id, so that it is released once however often you run this")
		}
		return nil
	}
	cmd.RunE = f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
		release := client.Release{Market: args[0], Account: args[1], RequestID: requestID(), BetRequestID: args[2], Cause: *cause, All: amount == nil}
		if amount != nil {
			if release.Amount = *amount; release.Amount == 0 {
				return errors.New("--amount is 0: give a positive one, or leave it out to release all that is left")
			}
		}
		receipt, err := c.ReleaseBet(ctx, release)
		if err != nil {
			return explainDoubt(err)
		}
		return f.printAccepted(w, receipt, "nothing was released")
	})
	return cmd
}

// addKindFlag is for a command that takes the key of any of an account's records.
func addKindFlag(cmd *cobra.Command) *client.Kind {
	return addChoiceFlag(cmd, "kind", "the key's `kind`: %s (default bet)", client.KindBet, "RECORD_KIND_",
		client.KindBet, client.KindCancel, client.KindRelease, client.KindPayout, client.KindReversal)
}

// explainDoubt adds the next step to an error that leaves an account's write in doubt.
func explainDoubt(err error) error {
	if doubt, ok := errors.AsType[*client.InDoubtError](err); ok {
		return fmt.Errorf("%w\nto settle it: %s", err, resolveCommand(doubt.Key))
	}
	return err
}

func resolveCommand(k client.Key) string {
	if k.Kind == client.KindEntry {
		return fmt.Sprintf("homeward account resolve %s %s", k.Account, k.RequestID)
	}
	command := fmt.Sprintf("homeward bet resolve %s %s %s", k.Market, k.Account, k.RequestID)
	if k.Kind > client.KindBet {
		command += " --kind " + enumWords(k.Kind, "RECORD_KIND_")
	}
	return command
}
