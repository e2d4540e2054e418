package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

func newBet() *cobra.Command {
	cmd := newNoun("bet", "Place, cancel, release, resolve and look up bets", `  homeward bet place north.final ana b7 --selection 1 --price 250 --stake 3000
  homeward bet get north.final ana b7`)
	f := addRequestFlags(cmd)
	cmd.AddCommand(newBetPlace(f), newBetCancel(f), newBetRelease(f), newBetResolve(f), newBetGet(f))
	return cmd
}

func newBetPlace(f *requestFlags) *cobra.Command {
	var (
		bet    client.Bet
		side   string
		within time.Duration
	)
	cmd := &cobra.Command{
		Use:   "place MARKET ACCOUNT [REQUEST_ID]",
		Short: "Place a bet, exactly once",
		Long: `Place a bet, exactly once. The same market, account and request id always get
the same record, in either region. With no request id, a new one is drawn.

A rejection is a decision like any other: it is printed, and the exit code is 0.`,
		Example: `  homeward bet place north.final ana b7 --selection 1 --price 250 --stake 3000
  homeward bet place north.final bo --selection 2 --side lay --price 410 --stake 500 --via south`,
		Args: wantArgs(2, 3),
		PreRunE: func(_ *cobra.Command, args []string) error {
			if len(args) == 3 && args[2] == "" { // A script's unset variable must not turn each retry into a new bet.
				return errors.New("nothing was sent: the request id is empty: give one, or leave the argument out")
			}
			sides := map[string]client.Side{"back": client.Back, "lay": client.Lay}
			if bet.Side = sides[side]; bet.Side == 0 {
				return fmt.Errorf("--side is %q: use back or lay", side)
			}
			return nil
		},
		RunE: f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
			bet.Market, bet.Account = args[0], args[1]
			if len(args) == 3 {
				bet.RequestID = args[2]
			}
			if within != 0 {
				bet.NotAfter = time.Now().Add(within)
			}
			receipt, err := c.PlaceBet(ctx, bet)
			if err != nil {
				return explainDoubt(err)
			}
			return f.printReceipt(w, receipt)
		}),
	}
	flags := cmd.Flags()
	flags.Uint32Var(&bet.Selection, "selection", 0, "what to bet on, from 1 (required)")
	flags.StringVar(&side, "side", "back", "back or lay")
	flags.Uint32Var(&bet.Price, "price", 0, "decimal odds in hundredths: 250 is 2.50 (required)")
	flags.Int64Var(&bet.Stake, "stake", 0, "the stake in minor units, such as pence (required)")
	flags.StringVar(&bet.Ref, "ref", "", "your own `reference`, which the record keeps")
	flags.Uint64Var(&bet.MarketVersion, "market-version", 0, "reject the bet unless the market is at this version")
	flags.DurationVar(&within, "within", 0, "reject the bet unless it is decided this soon")
	for _, name := range []string{"selection", "price", "stake"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}

func newBetResolve(f *requestFlags) *cobra.Command {
	var kind *client.Kind
	cmd := &cobra.Command{
		Use:   "resolve MARKET ACCOUNT REQUEST_ID",
		Short: "End the doubt about a bet: find its record, or abort it for good",
		Long: `End the doubt about a bet. If it was decided, print its record. If not, record
its key as aborted, so that the bet cannot get in even if it is still on its way.
With --kind, it does the same for a cancel, a release or a payout.`,
		Example: "  homeward bet resolve north.final ana b7",
		Args:    wantArgs(3, 3),
		RunE: f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
			receipt, err := c.ResolveBet(ctx, client.Key{Market: args[0], Account: args[1], RequestID: args[2], Kind: *kind})
			if err != nil {
				return err
			}
			return f.printFound(ctx, c, w, receipt)
		}),
	}
	kind = addKindFlag(cmd)
	return cmd
}

func newBetGet(f *requestFlags) *cobra.Command {
	var kind *client.Kind
	var withRemaining *bool
	cmd := &cobra.Command{
		Use:     "get MARKET ACCOUNT REQUEST_ID",
		Short:   "Look a bet up, and change nothing",
		Example: "  homeward bet get north.final ana b7 --json",
		Args:    wantArgs(3, 3),
		RunE: f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
			key := client.Key{Market: args[0], Account: args[1], RequestID: args[2], Kind: *kind}
			found := new(pb.GetBetResponse)
			var err error
			if *withRemaining {
				found.Record, found.Remaining, err = c.GetRemaining(ctx, key)
			} else {
				found.Record, err = c.GetBet(ctx, key)
			}
			if errors.Is(err, client.ErrNotFound) {
				return fmt.Errorf("no record yet, but the %s may still be on its way\nto settle it: %s", enumWords(*kind, "RECORD_KIND_"), resolveCommand(key))
			}
			if err != nil {
				return err
			}
			if f.json {
				return printAsJSON(w, found)
			}
			if err = f.printFound(ctx, c, w, client.Receipt{Record: found.Record}); err == nil && *withRemaining {
				_, err = fmt.Fprintf(w, "%d of it is left\n", found.Remaining)
			}
			return err
		}),
	}
	// --remaining is off because only the market's owner knows that, where any replica has the record (journal/switches.md).
	withRemaining = cmd.Flags().Bool("remaining", false, "also say what is left of a bet's liability, or of a payout")
	kind = addKindFlag(cmd)
	return cmd
}
