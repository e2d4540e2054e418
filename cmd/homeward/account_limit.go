package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
)

func newAccountLimit(f *requestFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limit ACCOUNT KIND PERIOD AMOUNT",
		Short: "Set, change or lift a limit on an account's deposits, stakes or net losses",
		Long: `Set, change or lift a limit. KIND is deposit, stake or loss. PERIOD is day, week or month, by the
calendar, in UTC. AMOUNT is in minor units, or none to lift the limit.

A new limit or a cut applies at once. A rise or a lifting applies after the cluster's
cooling-off, which is 24 hours by default. It needs the role compliance.`,
		Example: `  homeward account limit north.ana deposit week 10000
  homeward account limit north.ana loss month none`,
		Args: wantArgs(4, 4),
	}
	requestID := addRequestIDFlag(cmd, "change")
	cmd.RunE = f.run(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
		change, err := payments.ParseLimit(args[1], args[2], args[3])
		if err != nil {
			return err
		}
		change.Account, change.RequestID = args[0], requestID()
		receipt, err := c.SetAccountLimit(ctx, change)
		if err != nil {
			return explainChangeInDoubt(err, change.RequestID)
		}
		warnIfNew(cmd, receipt)
		return f.printAcceptedEntry(w, receipt, "the limit did not change, and that is final for this request id")
	})
	return cmd
}

func explainChangeInDoubt(err error, requestID string) error {
	if doubt, ok := errors.AsType[*client.InDoubtError](err); ok {
		return fmt.Errorf("the change is in doubt, and may still take effect (%v): to learn its fate, run the same command with --request-id %s", doubt.Cause, requestID)
	}
	return err
}

// warnIfNew keeps a misspelt name from passing for a customer's exclusion or limit.
func warnIfNew(cmd *cobra.Command, receipt client.EntryReceipt) {
	if receipt.Position == 1 && receipt.Outcome == client.Accepted {
		cmd.PrintErrf("%s did not exist until this request: check its name\n", receipt.Account)
	}
}

func nameLimit(kind client.LimitKind, period client.LimitPeriod) string {
	return fmt.Sprintf("%s limit for a %s", enumWords(kind, "LIMIT_KIND_"), enumWords(period, "LIMIT_PERIOD_"))
}

func describeLimitChange(c *pb.LimitChange) string {
	text := "lift the " + nameLimit(c.Kind, c.Period)
	if c.Amount != nil {
		text = fmt.Sprintf("set the %s to %d", nameLimit(c.Kind, c.Period), *c.Amount)
	}
	if c.AppliesAt != nil {
		text += " from " + c.AppliesAt.AsTime().Format(time.RFC3339)
	}
	return text
}

func printLimits(w io.Writer, limits []*client.Limit) {
	for _, l := range limits {
		fmt.Fprintf(w, "  %s: %d of %d left until %s", nameLimit(l.Kind, l.Period), l.Remaining, l.Amount, l.ResetsAt.AsTime().Format(time.RFC3339))
		if p := l.Pending; p != nil && p.Amount == nil {
			fmt.Fprintf(w, "; it is lifted at %s", p.AppliesAt.AsTime().Format(time.RFC3339))
		} else if p != nil {
			fmt.Fprintf(w, "; it rises to %d at %s", *p.Amount, p.AppliesAt.AsTime().Format(time.RFC3339))
		}
		fmt.Fprintln(w)
	}
}

// timeFlag is a pflag.Value for a time that may be left out.
type timeFlag struct{ *time.Time }

func (timeFlag) Type() string { return "time" }

func (f timeFlag) String() string {
	if f.IsZero() {
		return ""
	}
	return f.Format(time.RFC3339Nano)
}

func (f timeFlag) Set(text string) (err error) {
	*f.Time, err = payments.ParseTime(strings.TrimSpace(text))
	return err
}
