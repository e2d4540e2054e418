package main

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/lab/audit"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const (
	defaultSkew = 250 * time.Millisecond
	skewUsage   = "the most by which the clocks of the nodes and the loads may differ"
)

func newAudit() *cobra.Command {
	o := audit.Options{MayRefusePlain: true}
	var reportFile string
	cmd := &cobra.Command{
		Use:   "audit HISTORY...",
		Short: "Hold what clients sent and got back against the ledger of both regions",
		Long: `Audit reads the final ledger of both regions, and holds it against the histories
that homeward load saved, promise by promise. It reads the statement of every funded
account too, and holds that against the markets. Give it the history of every load
that wrote to those markets and accounts, once they have all ended.

It exits 1 if a promise was broken, a request has no final answer, or a region
could not be read.`,
		Example: `  homeward load --scale 0.1 && homeward audit load.history
  homeward audit --cluster cluster.json --skew 20ms --resolve a.history b.history`,
		Args: wantArgs(1, math.MaxInt),
	}
	target := addClusterFlags(cmd)
	flags := cmd.Flags()
	flags.DurationVar(&o.Skew, "skew", defaultSkew, skewUsage)
	// --partial gains an audit of markets that the histories do not wholly explain. It is off because it leaves checks out. Turn it
	// on if others wrote to them, or after a restore, as in journal/feed-and-backup.md. It has no entry of its own, and no gain was
	// measured.
	flags.BoolVar(&o.Partial, "partial", false, "other clients wrote to these markets or accounts too, so leave out the checks that need every request")
	// --resolve gains a final outcome to check for each bet in doubt. It is off because it writes to the ledger. Turn it on once no
	// client will send those bets again. It has no journal entry, and no gain was measured.
	flags.BoolVar(&o.Resolve, "resolve", false, "first resolve each bet that got no final answer, which aborts it unless it was decided")
	flags.StringVar(&o.Without, "without", "", "a `region` that is known to be down, and is not to be audited")
	flags.DurationVar(&o.Patience, "patience", audit.DefaultPatience, "how long to wait for a region that is behind")
	flags.StringVar(&reportFile, "report", "", "also write the findings to this `file`, as JSON")

	cmd.RunE = func(cmd *cobra.Command, files []string) (err error) {
		if o.Without != "" && o.Without != "north" && o.Without != "south" {
			return fmt.Errorf("--without %s is not a region: use north or south", o.Without)
		}
		if o.Cluster, err = target.cluster(); err != nil {
			return err
		}
		for _, file := range files {
			h, err := history.Load(file)
			if err != nil {
				return err
			}
			o.Histories = append(o.Histories, h)
		}
		o.Progress = cmd.ErrOrStderr()
		report, err := audit.Run(cmd.Context(), o)
		if err != nil {
			return err
		}
		report.Print(cmd.OutOrStdout())
		if report.Findings[audit.Asked].Violations > 0 {
			cmd.PrintErrln("If another load wrote to these markets, give its history too, or pass --partial.")
		}
		return errors.Join(report.Err(), saveReport(reportFile, report))
	}
	return cmd
}
