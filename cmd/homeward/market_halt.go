package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/words"
)

// addSuspendAll gives market suspend the flag --all.
func addSuspendAll(cmd *cobra.Command, f *requestFlags) {
	halt := cmd.Flags().String("halt", "", "with --all, finish the halt with this `id` (default a new one)")
	refuseEmpty(cmd, "halt")
	cmd.Example += "\n  homeward market suspend --all"
	insteadOfOneMarket(cmd, f, "all", "halt every market, and print the halt's id", func(ctx context.Context, c *client.Client, w io.Writer) error {
		id := cmp.Or(*halt, client.NewRequestID())
		_, err := c.Halt(ctx, id, waitPrinter(cmd.ErrOrStderr()))
		switch doubt, inDoubt := errors.AsType[*client.InDoubtError](err); {
		case errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrInvalid), errors.Is(err, client.ErrConflict):
			return err
		case inDoubt && errors.Is(doubt.Cause, client.ErrTooManyHalts):
			return fmt.Errorf("%w, so no market takes bets: to add this one, end some that homeward market reopen --all lists, and run homeward market suspend --all --halt %s", doubt.Cause, id)
		case inDoubt && errors.Is(doubt.Cause, client.ErrConflict):
			return fmt.Errorf("%w\nit may first have halted some shards: to end it there too, run %s", doubt.Cause, reopenCommand(id))
		case err != nil:
			return fmt.Errorf("some markets may still take bets (%w): to finish, run homeward market suspend --all --halt %s", err, id)
		case f.json:
			return printAsJSON(w, map[string]string{"halt": id})
		}
		_, err = fmt.Fprintf(w, "suspended every market under halt %s\nto end it: %s\n", id, reopenCommand(id))
		return err
	})
	needsAll(cmd)
}

// addReopenAll gives market reopen the flag --all.
func addReopenAll(cmd *cobra.Command, f *requestFlags) {
	halt := cmd.Flags().String("halt", "", "with --all, the `id` of the halt to end")
	cmd.Example += "\n  homeward market reopen --all\n  " + reopenCommand("ID")
	insteadOfOneMarket(cmd, f, "all", "end the halt that --halt names, or without that list the halts", func(ctx context.Context, c *client.Client, w io.Writer) error {
		if *halt == "" {
			return offerHalts(ctx, c, w, f.json)
		}
		return endHalt(ctx, c, w, cmd.ErrOrStderr(), *halt, f.json)
	})
	needsAll(cmd)
}

func reopenCommand(halt string) string { return "homeward market reopen --all --halt " + halt }

func endHalt(ctx context.Context, c *client.Client, w, progress io.Writer, id string, asJSON bool) error {
	_, err := c.ReopenAll(ctx, id, waitPrinter(progress))
	switch {
	case errors.Is(err, client.ErrNotFound):
		return fmt.Errorf("no shard has had the halt %s: homeward market reopen --all lists those in force", id)
	case errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrInvalid):
		return err
	case err != nil:
		return fmt.Errorf("some markets may still be halted (%w): it is safe to run again", err)
	case asJSON:
		return printAsJSON(w, map[string]string{"ended": id})
	}
	fmt.Fprintf(w, "ended halt %s\n", id)
	others, _, err := c.ListHalts(ctx)
	if err != nil {
		fmt.Fprintf(progress, "cannot tell whether other halts are in force: %v\n", err)
	} else if len(others) > 0 {
		fmt.Fprintln(w, "markets stay suspended under these others:")
		return printHalts(w, others)
	}
	return nil
}

// offerHalts changes nothing. It fails if there is a halt, since a script must not believe that it has reopened the markets.
func offerHalts(ctx context.Context, c *client.Client, w io.Writer, asJSON bool) error {
	halts, unreachable, err := c.ListHalts(ctx)
	switch {
	case err != nil:
		return err
	case asJSON:
		err = printAsJSON(w, &pb.ListHaltsResponse{Halts: halts, Unreachable: unreachable})
	case len(halts) > 0:
		err = printHalts(w, halts)
	}
	switch {
	case err != nil:
		return err
	case len(unreachable) > 0:
		return fmt.Errorf("nothing was reopened, and %s could not be asked for halts, such as %s: see homeward status", words.Count(len(unreachable), "shard"), unreachable[0])
	case len(halts) > 0:
		return errors.New("nothing was reopened: name the halt to end, with --halt")
	}
	for m, err := range c.ListMarkets(ctx, "") {
		if err != nil {
			return err
		} else if hasBlanket(m) {
			home, _, _ := strings.Cut(m.Id, ".")
			return fmt.Errorf("no halt is in force, but some markets have blanket suspensions: %s. lists those of that home", reopenPrefixCommand(home))
		}
	}
	if !asJSON {
		fmt.Fprintln(w, "no halt is in force")
	}
	return nil
}

func printHalts(w io.Writer, halts []*client.Halt) error {
	t := newColumns(w)
	fmt.Fprintln(t, "SINCE\tASKED BY\tSHARDS\tTO END IT")
	for _, h := range halts {
		fmt.Fprintf(t, "%s\t%s\t%d\t%s\n", h.Since.AsTime().Format(time.RFC3339), cmp.Or(h.AskedBy, "-"), len(h.Shards), reopenCommand(h.Id))
	}
	return t.Flush()
}

// insteadOfOneMarket adds a flag with which a command that changes one market takes none, and runs another function.
func insteadOfOneMarket(cmd *cobra.Command, f *requestFlags, flag, help string, run func(context.Context, *client.Client, io.Writer) error) {
	given := cmd.Flags().Bool(flag, false, help+triesForAll)
	runInstead(cmd, f, flag, func() bool { return *given }, run)
}

const triesForAll = " (tries for 2m, unless --timeout is given)"

// runInstead is insteadOfOneMarket for a flag that the caller has added.
func runInstead(cmd *cobra.Command, f *requestFlags, flag string, given func() bool, run func(context.Context, *client.Client, io.Writer) error) {
	cmd.MarkFlagsMutuallyExclusive(flag, "request-id")
	cmd.MarkFlagsMutuallyExclusive(flag, "market-version")

	usualArgs, usualRun := cmd.Args, cmd.RunE
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if !given() {
			return usualArgs(cmd, args)
		}
		if len(args) > 0 {
			return fmt.Errorf("give a market or --%s, and not both", flag)
		}
		return nil
	}
	instead := f.runAtOnce(func(ctx context.Context, c *client.Client, w io.Writer, _ []string) error { return run(ctx, c, w) })
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !given() {
			return usualRun(cmd, args)
		}
		f.allowTimeForAll(cmd)
		return instead(cmd, args)
	}
}

// needsAll refuses --halt by itself.
func needsAll(cmd *cobra.Command) {
	usualArgs := cmd.Args
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if all, _ := cmd.Flags().GetBool("all"); !all && cmd.Flags().Changed("halt") {
			return errors.New("--halt goes with --all: a halt covers every market")
		}
		return usualArgs(cmd, args)
	}
}

// waitPrinter returns a function that says which shards have yet to answer, at most once a second.
func waitPrinter(w io.Writer) func(client.Progress) {
	var printed time.Time
	return func(p client.Progress) {
		if time.Since(printed) >= time.Second {
			printed = time.Now()
			fmt.Fprintf(w, "halt %s: waiting for %s, such as %s\n", p.Halt, words.Count(len(p.Unreachable), "shard"), p.Unreachable[0])
		}
	}
}
