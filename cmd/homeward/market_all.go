package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/words"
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
"blanket" if a restore or homeward market suspend --all made it, and nothing has changed
the market since. It keeps trying for two minutes, unless --timeout says otherwise.`,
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
	var open, blanket int
	buffered := bufio.NewWriter(w) // The columns are written a cell at a time.
	t := newColumns(buffered)
	fmt.Fprintln(t, "MARKET\tSTATUS\tVERSION\tRULES")
	for _, m := range markets {
		status := enumWords(m.Status, "MARKET_STATUS_")
		if m.Status == client.Open {
			open++
		}
		if m.Blanket {
			blanket++
			status += " (blanket)"
		}
		rules := &pb.Rules{Selections: m.Selections, MinStake: m.MinStake, MaxStake: m.MaxStake, MaxLiability: m.MaxLiability}
		fmt.Fprintf(t, "%s\t%s\t%d\t%s\n", m.Id, status, m.Version, describeRules(rules))
	}
	fmt.Fprintf(t, "\n%d open, %d suspended", open, len(markets)-open)
	if blanket > 0 {
		fmt.Fprintf(t, ", of which homeward market reopen --all would reopen %d", blanket)
	}
	fmt.Fprintln(t)
	return errors.Join(t.Flush(), buffered.Flush())
}

// sweeps are the changes that can be made to all markets at once.
var sweeps = map[client.MarketStatus]struct {
	run        func(c *client.Client, ctx context.Context, began time.Time, report func(client.Progress)) (client.Progress, error)
	done, help string
}{
	client.Suspended: {suspendAll, "suspended", "suspend every open market, so that reopen --all can reopen just those"},
	client.Open:      {(*client.Client).ReopenAllSince, "reopened", "reopen the markets that a restore or suspend --all suspended, and that no trader has suspended since"},
}

func suspendAll(c *client.Client, ctx context.Context, _ time.Time, report func(client.Progress)) (client.Progress, error) {
	return c.SuspendAll(ctx, report)
}

// addAllFlag lets a command that changes one market change them all instead, if its status allows that.
func addAllFlag(cmd *cobra.Command, f *requestFlags, status client.MarketStatus) {
	sweep, ok := sweeps[status]
	if !ok {
		return
	}
	began := time.Now() // As the program starts, since it may stall on any file that it reads.
	all := cmd.Flags().Bool("all", false, sweep.help+" (tries for 2m, unless --timeout is given)")
	cmd.MarkFlagsMutuallyExclusive("all", "request-id")
	cmd.MarkFlagsMutuallyExclusive("all", "market-version")
	cmd.Example += "\n  homeward market " + statusVerbs[status] + " --all"

	argsOfOne, changeOne := cmd.Args, cmd.RunE
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if !*all {
			return argsOfOne(cmd, args)
		}
		if len(args) > 0 {
			return errors.New("give a market or --all, and not both")
		}
		return nil
	}
	run := f.run
	if status == client.Open {
		run = f.runAtOnce // ReopenAll cannot know of a suspend --all that came and went before it was called.
	}
	changeAll := run(func(ctx context.Context, c *client.Client, w io.Writer, _ []string) error {
		p, err := sweep.run(c, ctx, began, progressPrinter(cmd.ErrOrStderr(), sweep.done))
		if errors.Is(err, client.ErrSuspendedAgain) {
			return fmt.Errorf("%s %s, and then stopped (%w): ask them before you run it again", sweep.done, words.Count(p.Changed, "market"), err)
		}
		if errors.Is(err, client.ErrNotUpgraded) {
			return fmt.Errorf("nothing was changed (%w): finish the upgrade, reopen markets one by one, or use the program that the older nodes run", err)
		}
		if err != nil && status == client.Open {
			return fmt.Errorf("%s %s, but did not finish (%w): it is safe to run again, unless somebody has run suspend --all since", sweep.done, words.Count(p.Changed, "market"), err)
		}
		if err != nil {
			return fmt.Errorf("%s %s, but did not finish (%w): it is safe to run again", sweep.done, words.Count(p.Changed, "market"), err)
		}
		if p.Unordered && status == client.Suspended {
			fmt.Fprintln(cmd.ErrOrStderr(), "warning: until every node is upgraded, an older program's reopen --all that is still running can undo this: stop any, and then run this again")
		}
		if f.json {
			return printAsJSON(w, map[string]int{sweep.done: p.Changed, "renewed": p.Renewed, "skipped": p.Skipped})
		}
		fmt.Fprintf(w, "%s %s\n", sweep.done, words.Count(p.Changed, "market"))
		if p.Renewed > 0 {
			fmt.Fprintf(w, "renewed %s, so that no reopen which is on its way can get in\n", words.Count(p.Renewed, "earlier suspension"))
		}
		if p.Skipped > 0 {
			fmt.Fprintf(w, "left %s that somebody else changed meanwhile\n", words.Count(p.Skipped, "market"))
		}
		return nil
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*all {
			return changeOne(cmd, args)
		}
		f.allowTimeForAll(cmd)
		return changeAll(cmd, args)
	}
}

// progressPrinter returns a function that prints a sweep's progress, at most twice a second.
func progressPrinter(w io.Writer, done string) func(client.Progress) {
	var printed time.Time
	return func(p client.Progress) {
		if time.Since(printed) < time.Second/2 || p.Found == 0 && len(p.Unreachable) == 0 {
			return
		}
		printed = time.Now()
		fmt.Fprintf(w, "%s %d of %d found so far", done, p.Changed+p.Renewed, p.Found)
		if len(p.Unreachable) > 0 {
			fmt.Fprintf(w, "; waiting for %s, such as %s", words.Count(len(p.Unreachable), "shard"), p.Unreachable[0])
		}
		fmt.Fprintln(w)
	}
}
