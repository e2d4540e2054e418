package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/words"
)

var statusParticiples = map[client.MarketStatus]string{client.Open: "reopened", client.Suspended: "suspended", client.Closed: "closed"}

// addPrefix gives market suspend, reopen or close the flag --prefix.
func addPrefix(cmd *cobra.Command, f *requestFlags, status client.MarketStatus) {
	help := statusVerbs[status] + " every market whose id starts with this `text`, such as those of one match"
	var suspension string
	if status == client.Open {
		help = "end the suspension that --suspension names on the markets whose ids start with this `text`, or without that list theirs"
		cmd.Flags().StringVar(&suspension, "suspension", "", "with --prefix, the `id` of the suspension to end")
	}
	prefix := cmd.Flags().String("prefix", "", help+triesForAll)
	cmd.Example += "\n  homeward market " + statusVerbs[status] + " --prefix north.cup-final."
	if status == client.Open {
		cmd.Example += " --suspension ID"
	}
	if cmd.Flags().Lookup("all") != nil {
		cmd.MarkFlagsMutuallyExclusive("prefix", "all")
	}
	given := func() bool { return cmd.Flags().Changed("prefix") || cmd.Flags().Changed("suspension") }
	runInstead(cmd, f, "prefix", given, func(ctx context.Context, c *client.Client, w io.Writer) (err error) {
		var swept client.Swept
		switch {
		case status != client.Open:
			swept, err = c.SetStatusByPrefix(ctx, *prefix, status)
		case *prefix == "":
			return errors.New("give the --prefix that suspend --prefix printed")
		case !cmd.Flags().Changed("suspension"):
			return offerSuspensions(ctx, c, w, *prefix, f.json)
		default:
			swept, err = c.ReopenSuspension(ctx, *prefix, suspension)
		}
		doubt, inDoubt := errors.AsType[*client.InDoubtError](err)
		cause := err
		if inDoubt {
			cause = doubt.Cause
		}
		if errors.Is(cause, client.ErrMerged) { // To run it again would not help.
			return cmp.Or(f.printSwept(w, swept, *prefix, status), cause)
		}
		if inDoubt {
			next := "it is safe to run again"
			if status == client.Suspended {
				next = fmt.Sprintf("run it again, which adds a second suspension beside %s\nto list how to end each: %s", swept.Suspension, reopenPrefixCommand(*prefix))
			}
			return fmt.Errorf("%s %s, but did not finish, and others may yet change (%v): %s",
				statusParticiples[status], words.Count(len(changedTo(swept, status)), "market"), doubt.Cause, next)
		}
		if err != nil {
			if !f.json {
				printLeft(w, swept.Left)
			}
			return fmt.Errorf("no market changed: %w", err)
		}
		if err := f.printSwept(w, swept, *prefix, status); err != nil {
			return err
		}
		// A script that misspells the prefix must not believe that it stopped the bets.
		if len(swept.Changed) == 0 {
			return fmt.Errorf("no market changed: homeward market list --prefix %s shows those that are open or suspended", *prefix)
		}
		return nil
	})
}

// changedTo returns the changes that left their markets with a status, in the order of the markets.
func changedTo(swept client.Swept, status client.MarketStatus) []*client.Record {
	changed := slices.DeleteFunc(slices.Clone(swept.Changed), func(r *client.Record) bool { return r.Status != status })
	slices.SortFunc(changed, func(a, b *client.Record) int { return cmp.Compare(a.Market, b.Market) })
	return changed
}

func (f *requestFlags) printSwept(w io.Writer, swept client.Swept, prefix string, status client.MarketStatus) error {
	records := changedTo(swept, status)
	if f.json {
		changed, left := []string{}, []string{}
		for _, r := range records {
			changed = append(changed, r.Market)
		}
		for _, m := range swept.Left {
			left = append(left, m.Id)
		}
		shown := map[string]any{"changed": changed, "left": left}
		if status == client.Suspended {
			shown["suspension"] = swept.Suspension
		}
		return printAsJSON(w, shown)
	}
	for _, r := range records {
		fmt.Fprintf(w, "%s %s, at version %d\n", statusParticiples[status], r.Market, r.Version)
	}
	printLeft(w, swept.Left)
	if status == client.Suspended && len(records) > 0 {
		printHowToReopen(w, swept, prefix)
	}
	_, err := fmt.Fprintf(w, "%s %s\n", statusParticiples[status], words.Count(len(records), "market"))
	return err
}

func printHowToReopen(w io.Writer, swept client.Swept, prefix string) {
	fmt.Fprintf(w, "to end this suspension alone: %s --suspension %s\n", reopenPrefixCommand(prefix), swept.Suspension)
	if swept.Again {
		fmt.Fprintf(w, "this prefix had been suspended already, and each suspension must be ended: %s lists them\n", reopenPrefixCommand(prefix))
	}
}

func reopenPrefixCommand(prefix string) string { return "homeward market reopen --prefix " + prefix }

func printLeft(w io.Writer, left []*client.Market) {
	for _, m := range left {
		fmt.Fprintf(w, "left %s suspended:\n", m.Id)
		if len(m.Suspensions) == 0 {
			printSuspensions(w, m.Id, []*client.Suspension{{Version: m.Version, Blanket: m.Blanket}})
		}
		printSuspensions(w, m.Id, m.Suspensions)
	}
}
