package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
)

func newMarketAmend(f *requestFlags) *cobra.Command {
	var a client.Amendment
	cmd := &cobra.Command{
		Use:   "amend MARKET",
		Short: "Add or remove selections, or change a market's limits",
		Long: `Add or remove selections, or change a market's limits, and raise its version. Bets that were
accepted stand, even on a removed selection: to void those, release them. A removed selection
never comes back. The exit code is 0 only if the amendment was accepted.`,
		Example: `  homeward market amend north.final --remove-selections 3
  homeward market amend north.final --max-stake 20000 --market-version 2`,
		Args: wantArgs(1, 1),
	}
	requestID, flags := addRequestIDFlag(cmd, "amendment"), cmd.Flags()
	flags.Uint64Var(&a.MarketVersion, "market-version", 0, "amend the market only if it is still at this `version` (default the one that it has now)")
	flags.Uint32Var(&a.Selections, "selections", 0, "how many selections there are from now on; only more")
	flags.Func("remove-selections", "the `selections` that take no more bets, such as 3,7", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			selection, err := strconv.ParseUint(strings.TrimSpace(text), 10, 32)
			if err != nil {
				return errors.New("give their numbers, with commas between them")
			}
			a.RemovedSelections = append(a.RemovedSelections, uint32(selection))
		}
		return nil
	})
	flags.Lookup("remove-selections").Annotations = map[string][]string{keepsEveryValue: nil}
	addAmountFlag(cmd, &a.MinStake, "min-stake", "the smallest stake, in minor `units`; 0 for no limit")
	addAmountFlag(cmd, &a.MaxStake, "max-stake", "the largest stake, in minor `units`; 0 for no limit")
	addAmountFlag(cmd, &a.MaxLiability, "max-liability", "the cap for one account, in minor `units`, if the market has one")
	cmd.MarkFlagsOneRequired("selections", "remove-selections", "min-stake", "max-stake", "max-liability")
	cmd.RunE = f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
		a.Market, a.RequestID = args[0], requestID()
		anyVersion := a.MarketVersion == 0
		if anyVersion {
			now, err := c.ReadMarket(ctx, client.Read{Market: a.Market})
			if errors.Is(err, client.ErrNotFound) || err == nil && now.Rules == nil {
				return noSuchMarket(a.Market)
			} else if err != nil {
				return err
			}
			a.MarketVersion = now.Version
		}
		receipt, err := c.AmendMarket(ctx, a)
		if errors.Is(err, client.ErrConflict) && anyVersion {
			// The version is a term, and an earlier run has raised it. The key has a record, so the resolve aborts nothing.
			if receipt, err = c.ResolveBet(ctx, client.Key{Market: a.Market, RequestID: a.RequestID, Kind: client.KindChange}); err != nil {
				return fmt.Errorf("read the earlier change with the request id %s: %w", a.RequestID, err)
			}
			a.MarketVersion = cmp.Or(receipt.MarketVersion, a.MarketVersion)
			receipt, err = c.AmendMarket(ctx, a)
		}
		if doubt, ok := errors.AsType[*client.InDoubtError](err); ok {
			return fmt.Errorf("the amendment is in doubt, and may still take effect (%v): to learn its fate, run it again with --request-id %s --market-version %d",
				doubt.Cause, a.RequestID, a.MarketVersion)
		} else if errors.Is(err, client.ErrConflict) {
			return fmt.Errorf("%w: repeat the first attempt exactly, or use a new --request-id", err)
		} else if err != nil {
			return err
		}
		return f.printAccepted(w, receipt, fmt.Sprintf("%s did not change: homeward market read %[1]s shows its rules", a.Market))
	})
	return cmd
}
