package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/words"
)

// addFileFlag lets a command that makes one transfer make those of a file instead.
// The file takes the place of all but the first few arguments.
func addFileFlag(cmd *cobra.Command, keptArgs int, runFile func(cmd *cobra.Command, args []string, file string) error) {
	file := cmd.Flags().String("file", "", "take them from this CSV `file`, or from standard input if it is -")
	cmd.MarkFlagsMutuallyExclusive("file", "request-id")
	argsOfOne, runOne := cmd.Args, cmd.RunE
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *file == "" {
			return argsOfOne(cmd, args)
		}
		return wantArgs(keptArgs, keptArgs)(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *file == "" {
			return runOne(cmd, args)
		}
		return runFile(cmd, args, *file)
	}
}

func (f *requestFlags) depositFile(cmd *cobra.Command, _ []string, file string) error {
	deposits, err := loadTransfers(cmd, file, transfer.deposit)
	if err != nil {
		return err
	}
	err = f.transfer(cmd, "deposit", func(c *client.Client, report func(client.Tally)) (client.Tally, error) {
		return c.DepositAll(cmd.Context(), deposits, report)
	})
	return explainWrite(err)
}

func (f *requestFlags) payOutFile(cmd *cobra.Command, args []string, file string) error {
	market := args[0]
	payouts, err := loadTransfers(cmd, file, func(t transfer) (client.Payout, error) { return t.payout(market) })
	if err != nil {
		return err
	}
	err = f.transfer(cmd, "payout", func(c *client.Client, report func(client.Tally)) (client.Tally, error) {
		return c.PayOutAll(cmd.Context(), market, payouts, report)
	})
	switch {
	case errors.Is(err, client.ErrNotFound):
		return noSuchMarket(market)
	case errors.Is(err, client.ErrEscrowShort):
		return fmt.Errorf("nothing was sent, because %w\ncorrect the file, and run this again", err)
	}
	return explainWrite(err)
}

// transfer makes many deposits or payouts, and prints how that goes. It has no
// time limit of its own: --timeout is how long any one of them may go unanswered.
func (f *requestFlags) transfer(cmd *cobra.Command, noun string, run func(*client.Client, func(client.Tally)) (client.Tally, error)) error {
	c, err := f.reach(cmd.Context())
	if err != nil {
		return err
	}
	defer c.Close()
	began := time.Now()
	tally, err := run(c, tallyPrinter(cmd.ErrOrStderr(), noun))
	if doubt, ok := errors.AsType[*client.InDoubtError](err); ok {
		err = fmt.Errorf("%v has no answer (%v)%s", doubt.Key, doubt.Cause, runAgain)
	} else if cmd.Context().Err() != nil {
		err = errors.New("interrupted" + runAgain)
	}
	if err != nil && tally.Accepted+len(tally.Failures) == 0 {
		return err
	}
	if printErr := f.printTally(cmd.OutOrStdout(), noun, tally, time.Since(began)); err != nil || printErr != nil {
		return errors.Join(err, printErr)
	}
	if failed := len(tally.Failures); failed > 0 {
		return fmt.Errorf("%s failed, and will again: check each against the ledger before you give it a new request id, which is a new payment", words.Count(failed, noun))
	}
	return nil
}

const runAgain = "\nrun the same command again, which pays nothing twice; homeward status shows whether the cluster is well"

func tallyPrinter(w io.Writer, noun string) func(client.Tally) {
	printed := time.Now()
	return func(t client.Tally) {
		if time.Since(printed) < progressEvery {
			return
		}
		printed = time.Now()
		if answered := t.Accepted + len(t.Failures); answered > 0 {
			fmt.Fprintf(w, "%d of %s answered\n", answered, words.Count(t.Total, noun))
		} else {
			fmt.Fprintf(w, "read %d of the market's %d records\n", t.Read, t.Records)
		}
	}
}

// maxFailuresShown keeps a file that is wrong throughout from flooding a terminal.
const maxFailuresShown = 20

func (f *requestFlags) printTally(w io.Writer, noun string, t client.Tally, took time.Duration) error {
	if f.json {
		failures := []map[string]string{}
		for _, failure := range t.Failures {
			failures = append(failures, map[string]string{"account": failure.Key.Account, "requestId": failure.Key.RequestID, "error": failure.Err.Error()})
		}
		// The amount is a string, as 64-bit numbers are in the API.
		return printAsJSON(w, map[string]any{"total": t.Total, "accepted": t.Accepted, "amount": fmt.Sprint(t.Amount), "failures": failures})
	}
	fmt.Fprintf(w, "%d of %s accepted, for %d in all, in %.1f s\n", t.Accepted, words.Count(t.Total, noun), t.Amount, took.Seconds())
	shown := t.Failures[:min(len(t.Failures), maxFailuresShown)]
	for _, failure := range shown {
		fmt.Fprintf(w, "  %s,%s: %v\n", failure.Key.Account, failure.Key.RequestID, failure.Err)
	}
	if more := len(t.Failures) - len(shown); more > 0 {
		fmt.Fprintf(w, "  and %d more: add --json to list them all\n", more)
	}
	return nil
}
