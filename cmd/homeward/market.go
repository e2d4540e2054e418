package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func newMarket() *cobra.Command {
	cmd := newNoun("market", "Create, list, read, change and settle markets", `  homeward market create north.final --selections 3
  homeward market read north.final`)
	f := addRequestFlags(cmd)
	cmd.AddCommand(
		newMarketCreate(f),
		newMarketName(f),
		newMarketList(f),
		newMarketRead(f),
		newMarketChange(f, client.Suspended, "Stop a market's bets until it is reopened"),
		newMarketChange(f, client.Open, "Let a suspended market take bets again"),
		newMarketChange(f, client.Closed, "Stop a market's bets for good"),
		newMarketAmend(f),
		newMarketPayout(f),
		newMarketVoid(f),
		newMarketReverse(f),
		newMarketResettle(f),
	)
	return cmd
}

func newMarketCreate(f *requestFlags) *cobra.Command {
	var rules pb.Rules
	var suspended bool
	cmd := &cobra.Command{
		Use:   "create MARKET...",
		Short: "Create markets; safe to repeat",
		Long: `Create markets. An id is north.NAME or south.NAME, after the region that owns it
whenever it can. A repeat with the same rules does nothing: it prints the market as it
was created, and neither reopens it nor undoes an amendment.`,
		Example: `  homeward market create north.final --selections 3
  homeward market create south.race-1 south.race-2 --selections 12 --max-stake 50000`,
		Args: wantArgs(1, math.MaxInt),
		RunE: f.run(func(ctx context.Context, c *client.Client, w io.Writer, ids []string) error {
			var markets []*client.Market
			status := client.Open
			if suspended {
				status = client.Suspended
			}
			for i, id := range ids {
				// A node checks only its own batch, by when those before it have been created.
				if err := (&schema.Request{Op: schema.Read, Key: schema.Key{Market: id}}).Validate(); err != nil {
					return fmt.Errorf("nothing was sent: %w: id %d of %d: %w", client.ErrInvalid, i+1, len(ids), err)
				}
				markets = append(markets, &client.Market{
					Id: id, Selections: rules.Selections, MinStake: rules.MinStake, MaxStake: rules.MaxStake, MaxLiability: rules.MaxLiability,
					Status: status, FundedOnly: rules.FundedOnly,
				})
			}
			if err := c.CreateMarkets(ctx, markets...); err != nil {
				return err
			}
			if f.json {
				return printAsJSON(w, &pb.CreateMarketsResponse{Markets: markets})
			}
			for _, id := range ids {
				fmt.Fprintf(w, "created %s: %s\n", id, describeRules(&rules))
			}
			return nil
		}),
	}
	flags := cmd.Flags()
	flags.Uint32Var(&rules.Selections, "selections", 2, "how many selections there are to bet on")
	flags.Int64Var(&rules.MinStake, "min-stake", 0, "the smallest stake, in minor units")
	flags.Int64Var(&rules.MaxStake, "max-stake", 0, "the largest stake, in minor units")
	flags.Int64Var(&rules.MaxLiability, "max-liability", 0, "the cap on the sum of one account's liabilities")
	flags.BoolVar(&rules.FundedOnly, "funded-only", false, "reject bets from plain accounts")
	flags.BoolVar(&suspended, "suspended", false, "take no bets until the market is reopened")
	return cmd
}

func newMarketRead(f *requestFlags) *cobra.Command {
	read := client.Read{AllKinds: true}
	cmd := &cobra.Command{
		Use:   "read MARKET",
		Short: "Show a market and a page of its records",
		Example: `  homeward market read north.final
  homeward market read north.final --after 1000 --limit 100 --local --via south`,
		Args: wantArgs(1, 1),
		RunE: f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
			read.Market = args[0]
			reading, err := c.ReadMarket(ctx, read)
			switch {
			case errors.Is(err, client.ErrNotFound):
				return noSuchMarket(read.Market)
			case err != nil:
				return err
			case f.json:
				return printAsJSON(w, reading)
			}
			return printReading(w, read.Market, reading)
		}),
	}
	addPageFlags(cmd, "records", &read.After, &read.Limit, &read.Local)
	return cmd
}

func printReading(w io.Writer, market string, r *client.Reading) error {
	if r.Rules == nil {
		fmt.Fprintf(w, "%s was never created\n", market)
	} else {
		fmt.Fprintf(w, "%s is %s, at version %d: %s\n", market, enumWords(r.Status, "MARKET_STATUS_"), r.Version, describeRules(r.Rules))
	}
	printSuspensions(w, market, r.Suspensions)
	if r.Halted {
		fmt.Fprintln(w, "only a halt suspends it: see homeward market reopen --all")
	}
	fmt.Fprintf(w, "escrow %d %s\n", r.Escrow, describeSource(r))
	if r.FundedEscrow != 0 {
		fmt.Fprintf(w, "%d of that is from funded accounts\n", r.FundedEscrow)
	}
	if r.PaidOut > 0 {
		fmt.Fprintf(w, "%d has been paid out\n", r.PaidOut)
	}
	if len(r.Records) == 0 {
		return nil
	}
	fmt.Fprintln(w)
	if err := printRecords(w, r.Records); err != nil {
		return err
	}
	printMore(w, r.Records[len(r.Records)-1].Position, r.Position)
	return nil
}

func newMarketChange(f *requestFlags, status client.MarketStatus, short string) *cobra.Command {
	change, verb := client.StatusChange{Status: status}, statusVerbs[status]
	cmd := &cobra.Command{
		Use:     verb + " MARKET",
		Short:   short,
		Example: "  homeward market " + verb + " north.final",
		Args:    wantArgs(1, 1),
		RunE: f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
			change.Market = args[0]
			if status == client.Open && change.MarketVersion == 0 {
				return fmt.Errorf("a reopen needs --market-version, or it could end a suspension that you have not seen: give the version "+
					"of the one to end, as homeward market read %s shows it, or for a repeat the one that the first attempt named", change.Market)
			}
			receipt, err := c.SetMarketStatus(ctx, change)
			if err != nil {
				return explainChange(verb, change.Market, err)
			}
			// A script that misspells the market must not believe that it stopped the bets.
			return f.printAccepted(w, receipt, fmt.Sprintf("%s did not change: homeward market read %[1]s shows its status", change.Market))
		}),
	}
	cmd.Flags().StringVar(&change.RequestID, "request-id", "", "repeat an earlier change's `id`, to learn its fate (default a new one)")
	refuseEmpty(cmd, "request-id")
	versionHelp := "change the market only if it is still at this `version` (default any)"
	if status == client.Open {
		versionHelp = "the `version` of the suspension to end; required, unless --all or --prefix is given"
		cmd.Example += " --market-version 2"
	}
	cmd.Flags().Uint64Var(&change.MarketVersion, "market-version", 0, versionHelp)
	switch status {
	case client.Suspended:
		addSuspendAll(cmd, f)
	case client.Open:
		addReopenAll(cmd, f)
	}
	addPrefix(cmd, f, status)
	return cmd
}

// explainChange adds the next step to the error of a change of status.
func explainChange(verb, market string, err error) error {
	doubt, ok := errors.AsType[*client.InDoubtError](err)
	if !ok {
		return err
	}
	repeat := fmt.Sprintf("homeward market %s %s --request-id %s", verb, market, doubt.Key.RequestID)
	if doubt.MarketVersion != 0 {
		repeat += fmt.Sprintf(" --market-version %d", doubt.MarketVersion)
	}
	return fmt.Errorf("the change is in doubt, and may still take effect (%v): to learn its fate, run %s", doubt.Cause, repeat)
}

func noSuchMarket(id string) error {
	return fmt.Errorf("there is no market %s: check its id, or run homeward market create %[1]s", id)
}
