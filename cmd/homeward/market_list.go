package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// allTimeout replaces the default --timeout of the commands that go through every market.
const allTimeout = 2 * time.Minute

func (f *requestFlags) allowTimeForAll(cmd *cobra.Command) {
	if !cmd.Flags().Changed("timeout") {
		f.timeout = allTimeout
	}
}

func newMarketList(f *requestFlags) *cobra.Command {
	var prefix, status string
	cmd := &cobra.Command{
		Use:   "list",
		Short: "Show the markets that are open or suspended",
		Long: `Show the markets that are open or suspended, as their owners have them. A suspension is
"halt" if the market will open when the halts end, and "blanket" if it was one of many,
made market by market. It keeps trying for two minutes, unless --timeout says otherwise.`,
		Example: `  homeward market list
  homeward market list --status suspended --prefix north.tennis-`,
		Args: wantArgs(0, 0),
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			f.allowTimeForAll(cmd)
			if status != "" && status != "open" && status != "suspended" {
				return fmt.Errorf("--status is %q: give open or suspended, or leave it out for both", status)
			}
			return nil
		},
		RunE: f.run(func(ctx context.Context, c *client.Client, w io.Writer, _ []string) error {
			var markets []*client.Market
			for m, err := range c.ListMarkets(ctx, prefix) {
				if err != nil {
					return fmt.Errorf("cannot list every market (%w): homeward status shows which shards have no owner", err)
				}
				if status == "" || status == enumWords(m.Status, "MARKET_STATUS_") {
					markets = append(markets, m)
				}
			}
			if f.json {
				return printAsJSON(w, &pb.ListMarketsResponse{Markets: markets})
			}
			return printMarkets(w, markets)
		}),
	}
	cmd.Flags().StringVar(&prefix, "prefix", "", "show only the markets whose ids start with this `text`")
	cmd.Flags().StringVar(&status, "status", "", "show only those with this `status`: open or suspended")
	return cmd
}

func printMarkets(w io.Writer, markets []*client.Market) error {
	var open, halted int
	buffered := bufio.NewWriter(w) // The columns are written a cell at a time.
	t := newColumns(buffered)
	fmt.Fprintln(t, "MARKET\tSTATUS\tVERSION\tRULES")
	for _, m := range markets {
		status := enumWords(m.Status, "MARKET_STATUS_")
		if m.Status == client.Open {
			open++
		}
		if m.Halted {
			halted++
			status += " (halt)"
		}
		if hasBlanket(m) && !slices.ContainsFunc(m.Suspensions, func(s *client.Suspension) bool { return !s.Blanket }) {
			status += " (blanket)"
		}
		if n := len(m.Suspensions); n > 1 {
			status += fmt.Sprintf(" %d times", n)
		}
		rules := &pb.Rules{Selections: m.Selections, MinStake: m.MinStake, MaxStake: m.MaxStake, MaxLiability: m.MaxLiability, RemovedSelections: m.RemovedSelections, FundedOnly: m.FundedOnly}
		fmt.Fprintf(t, "%s\t%s\t%d\t%s\n", m.Id, status, m.Version, describeRules(rules))
	}
	fmt.Fprintf(t, "\n%d open, %d suspended", open, len(markets)-open)
	if halted > 0 {
		fmt.Fprintf(t, "; %d only by a halt: see homeward market reopen --all", halted)
	}
	fmt.Fprintln(t)
	return errors.Join(t.Flush(), buffered.Flush())
}

func hasBlanket(m *client.Market) bool {
	return m.Blanket || slices.ContainsFunc(m.Suspensions, (*client.Suspension).GetBlanket)
}
