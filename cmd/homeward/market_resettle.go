package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
)

func newMarketReverse(f *requestFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reverse MARKET ACCOUNT PAYOUT_REQUEST_ID",
		Short: "Return one payout to its market's escrow",
		Long: `Return one payout to its market's escrow, even from a frozen account. What a funded account
has already spent becomes its debt. A payout is reversed once, however often you run this. The
exit code is 0 only if the reversal was accepted. It needs the role settling.`,
		Example: "  homeward market reverse north.final ana win-2",
		Args:    wantArgs(3, 3),
	}
	requestID := cmd.Flags().String("request-id", "", "the reversal's `id` (default that of the payout)")
	refuseEmpty(cmd, "request-id")
	queueing := addStoppedFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		reversal := client.Reversal{Market: args[0], Account: args[1], RequestID: cmp.Or(*requestID, args[2]), PayoutRequestID: args[2]}
		return f.runLong(cmd, func(c *client.Client, p *progress) error {
			var receipt client.Receipt
			// The claim has no lines, so single reversals share one turn, and wait only for files.
			err := payments.InTurn(cmd.Context(), c, payments.Claim{Markets: args[:1]}, *queueing, func() error { return nil }, func(turn *payments.Turn) (err error) {
				receipt, err = c.ReversePayout(cmd.Context(), reversal)
				turn.Note(err)
				return explainDoubt(err)
			})
			if p.stop(); err != nil {
				return err
			}
			return f.printAccepted(cmd.OutOrStdout(), receipt, "nothing was taken back, and that is final for this request id")
		})
	}
	return cmd
}

func newMarketResettle(f *requestFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resettle MARKET --wrong SUM (--file FILE --total SUM | --void)",
		Short: "Correct a wrong result: reverse its payouts, and pay or void; safe to run again",
		Long: `Correct a market that was paid out on a wrong result. The file has all the payouts that the
market should have, as for market payout. Each payout that it does not list is reversed, and then
each of its new lines is paid. So list any cash-out that is to stand. With --void, every payout
is reversed, and every bet is given back.

Nothing is sent unless the payouts to reverse add up to --wrong, and the file could then be paid in
full. It is safe to stop, and to run again with the same flags. It needs the role settling.`,
		Example: `  homeward market resettle north.final --wrong 2631 --file right-winners.csv --total 2631
  homeward market resettle north.final --wrong 2631 --void`,
		Args: wantArgs(1, 1),
	}
	var wrong *int64
	addAmountFlag(cmd, &wrong, "wrong", "what the payouts to reverse add up to, in minor `units` (required)")
	cobra.CheckErr(cmd.MarkFlagRequired("wrong"))
	// --void chooses between two ends, and neither is a default.
	void := cmd.Flags().Bool("void", false, "give every bet back, in place of paying a file")
	queueing := addStoppedFlag(cmd)
	_, payFile := addFileFlags(cmd, "all the right payouts", queueing, func(cmd *cobra.Command, args []string, path string, source io.Reader, options payments.Options) error {
		file, err := payments.ReadPayouts(source, args[0], options)
		if err != nil {
			return fmt.Errorf("nothing was sent: %s: %w", path, err)
		}
		return f.runLong(cmd, func(c *client.Client, p *progress) error {
			done, err := file.Resettle(cmd.Context(), c, *wrong, showPayouts(p))
			p.stop()
			return f.printResettled(cmd.OutOrStdout(), args[0], done, done, describeTally(args[0], done.Tally), err)
		})
	})
	cmd.MarkFlagsOneRequired("file", "void")
	for _, flag := range []string{"file", "total", "others"} {
		cmd.MarkFlagsMutuallyExclusive(flag, "void")
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*void {
			return payFile(cmd, args)
		}
		return f.runLong(cmd, func(c *client.Client, p *progress) error {
			return f.reverseAndVoid(cmd, c, p, args[0], *wrong, *queueing)
		})
	}
	return cmd
}

func (f *requestFlags) reverseAndVoid(cmd *cobra.Command, c *client.Client, p *progress, market string, wrong int64, q payments.Queueing) error {
	var voided client.Voided
	done, err := payments.Void(cmd.Context(), c, market, wrong, q, showPayouts(p), func() (err error) {
		if voided, err = c.VoidMarket(cmd.Context(), market, showVoiding(p)); err != nil {
			err = fmt.Errorf("the wrong payouts are reversed, but %w", explainVoid(market, err))
		}
		return err
	})
	p.stop()
	asJSON := map[string]any{"reversed": done.Reversed, "reversedAmount": fmt.Sprint(done.ReversedAmount), "released": voided.Bets, "amount": fmt.Sprint(voided.Amount)}
	return f.printResettled(cmd.OutOrStdout(), market, done, asJSON, describeVoid(market, voided), err)
}

// printResettled takes what followed the reversals, in both forms.
func (f *requestFlags) printResettled(w io.Writer, market string, done payments.Resettled, asJSON any, then string, err error) error {
	switch {
	case errors.Is(err, client.ErrNotFound):
		return noSuchMarket(market)
	case err != nil:
		return err
	case f.json:
		return printAsJSON(w, asJSON)
	}
	_, err = fmt.Fprintf(w, "took back %d to %s from %s\n%s\n", done.ReversedAmount, market, words.Count(done.Reversed, "payout"), then)
	return err
}
