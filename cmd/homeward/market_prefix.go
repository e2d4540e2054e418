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
	if status == client.Open {
		help = "reopen the markets that suspend --prefix suspended, if their ids start with this `text`"
	}
	prefix := cmd.Flags().String("prefix", "", help+triesForAll)
	cmd.Example += "\n  homeward market " + statusVerbs[status] + " --prefix north.cup-final."
	for _, other := range []string{"all", "blanket"} {
		if cmd.Flags().Lookup(other) != nil {
			cmd.MarkFlagsMutuallyExclusive("prefix", other)
		}
	}
	given := func() bool { return cmd.Flags().Changed("prefix") }
	runInstead(cmd, f, "prefix", given, func(ctx context.Context, c *client.Client, w io.Writer) error {
		swept, err := c.SetStatusByPrefix(ctx, *prefix, status)
		switch {
		case errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrInvalid):
			return err
		case err != nil:
			return fmt.Errorf("%s %s, but did not finish (%w): it is safe to run again", statusParticiples[status], words.Count(len(swept.Changed), "market"), err)
		}
		if err := f.printSwept(w, swept, status); err != nil {
			return err
		}
		// A script that misspells the prefix must not believe that it stopped the bets.
		if stoppedAlready := status == client.Suspended && len(swept.Left) > 0; len(swept.Changed) == 0 && !stoppedAlready {
			return fmt.Errorf("no market changed: homeward market list --prefix %s shows those that are open or suspended", *prefix)
		}
		return nil
	})
}

func (f *requestFlags) printSwept(w io.Writer, swept client.Swept, status client.MarketStatus) error {
	slices.SortFunc(swept.Changed, func(a, b *client.Record) int { return cmp.Compare(a.Market, b.Market) })
	if f.json {
		changed, left := []string{}, []string{}
		for _, r := range swept.Changed {
			changed = append(changed, r.Market)
		}
		for _, m := range swept.Left {
			left = append(left, m.Id)
		}
		return printAsJSON(w, map[string][]string{"changed": changed, "left": left})
	}
	for _, r := range swept.Changed {
		fmt.Fprintf(w, "%s %s, at version %d\n", statusParticiples[status], r.Market, r.Version)
	}
	for _, m := range swept.Left {
		fmt.Fprintf(w, "left %s, which has a suspension of its own: to end that, run homeward market reopen %[1]s --market-version %d\n", m.Id, m.Version)
	}
	_, err := fmt.Fprintf(w, "%s %s\n", statusParticiples[status], words.Count(len(swept.Changed), "market"))
	return err
}
