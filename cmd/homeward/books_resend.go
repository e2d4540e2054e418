package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/books"
	"github.com/kestrel-odds/homeward/internal/ops/resend"
)

func newBooksResend() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resend (FILE --lines N | --nothing) [--loss GENERATION]",
		Short: "After a salvage or a restore, send again what was lost, and let money move",
		Long: `After a salvage or a restore, funded money stays where it is until this has succeeded. It
sends the file's requests in a safe order, and ends the halt and then the hold on funds.
None that survived is made twice, and it is safe to run again. It needs the role admin.

List all that your own records have as accepted, from a little before the loss, under its
first request ids. The file is CSV, with the columns ` + resend.Header + `.
A kind is ` + resend.Kinds + `.
A release needs the columns bet_request_id and cause, and no amount if it asked for all.
A reversal needs the column payout_request_id, and no amount. A line of the kind
refused names a bet that was rejected or aborted, so that no retry of it is accepted.
Take --lines from whatever made the file. A count of the file itself proves nothing.`,
		Example: `  homeward books resend since-noon.csv --lines 6 --loss 7c1f09aa52e4b3d0
  homeward books resend --nothing --loss 7c1f09aa52e4b3d0`,
		Args: wantArgs(0, 1),
	}
	target := addClusterFlags(cmd)
	nothing := cmd.Flags().Bool("nothing", false, "say that no such request was lost")
	loss := cmd.Flags().String("loss", "", "the generation that the salvage or the restore began (required, except after a first salvage)")
	others, queueing := addOthersFlag(cmd), addStoppedFlag(cmd)
	lines := cmd.Flags().Int("lines", 0, "how many requests the file's maker put in it, without the header (required with a file)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *nothing == (len(args) > 0) {
			return errors.New("give a file of the requests that may have been lost, or --nothing if there are none")
		}
		if *nothing && *lines != 0 {
			return errors.New("--lines counts the requests in a file: give the file, in place of --nothing")
		} else if !*nothing && *lines <= 0 {
			return errors.New("nothing was sent: give --lines, with the number of requests that the file's maker put in it, since nothing else can show that it has lost some")
		}
		file, err := readResent(args, *lines)
		if err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		file.Loss, file.Others, file.Queueing = *loss, others(), *queueing
		sdk, err := target.connect("")
		if err != nil {
			return err
		}
		defer sdk.Close()
		report, err := books.Check(cmd.Context(), sdk, printInterruption(cmd))
		switch {
		case err != nil:
			return fmt.Errorf("nothing was sent: %w", err)
		case report.Reconciling > 0:
			return errors.New("nothing was sent, because the shards have yet to reconcile: see homeward status")
		case len(report.Gaps)+len(report.Imbalances) > 0:
			return errors.New("nothing was sent, because the books are not known to balance: see homeward books check")
		}
		notes, err := file.Send(cmd.Context(), sdk, report.EveryShardOnHold())
		w, but := cmd.OutOrStdout(), ""
		for _, note := range notes {
			fmt.Fprintln(w, note)
			but = ", but for any that is named above"
		}
		if err != nil {
			return fmt.Errorf("%w\nthis has not finished, and it is safe to run again", err)
		}
		ended := "The loss's halt is over, and money can be staked and withdrawn."
		if !report.OnHold {
			ended = "Funds were not on hold, so money can be staked and withdrawn."
		}
		_, err = fmt.Fprintf(w, "The ledger has the %s that you listed%s. %s\n", words.Count(file.Lines(), "request"), but, ended)
		return err
	}
	return cmd
}

func readResent(args []string, lines int) (*resend.File, error) {
	if len(args) == 0 {
		return new(resend.File), nil
	}
	source, err := os.Open(args[0])
	if err != nil {
		return nil, err
	}
	defer source.Close()
	file, err := resend.Read(source, lines)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", args[0], err)
	}
	return file, nil
}
