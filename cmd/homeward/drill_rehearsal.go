package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/lab/drill"
)

// rehearsalFlags aim a drill at a cluster that it did not start.
type rehearsalFlags struct {
	drill.Rehearsal
	target clusterFlags
	start  string
}

func (f *rehearsalFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.target.file, "cluster", "", "play big-day on the new, running cluster in this cluster.json `file`, where you make the --faults")
	flags.StringVar(&f.start, "start", "", "with --cluster: "+startUsage)
	flags.StringSliceVar(&f.Others, "others", nil, "with --start: share the load with other machines, whose histories you will copy to these `files`")
	flags.DurationVar(&f.Skew, "skew", defaultSkew, "with --cluster: "+skewUsage)
}

// rehearsal returns the zero value if the drill is to start its own cluster.
func (f *rehearsalFlags) rehearsal(cmd *cobra.Command) (_ drill.Rehearsal, err error) {
	if f.target.file == "" {
		for _, name := range []string{"start", "others", "skew"} {
			if cmd.Flags().Changed(name) {
				err = fmt.Errorf("--%s goes with --cluster", name)
			}
		}
		return drill.Rehearsal{}, err
	}
	if f.Start, err = parseStartTime(f.start); err != nil {
		return f.Rehearsal, err
	}
	switch {
	case f.Start.IsZero() && len(f.Others) > 0:
		return f.Rehearsal, errors.New("--others needs --start, so that all the machines begin together")
	case !f.Start.IsZero() && time.Until(f.Start) <= 0:
		return f.Rehearsal, fmt.Errorf("--start %s has passed: choose a later time", f.start)
	}
	f.Cluster, err = f.target.cluster()
	return f.Rehearsal, err
}

// instructOthers prints the command for each further machine of the load.
func (f *drillFlags) instructOthers(cmd *cobra.Command, length time.Duration) {
	others := f.rehearsal.Others
	accounts := fmt.Sprint("--accounts ", f.plan.DayAccounts())
	if f.plan.Funded {
		accounts += " --funded"
	}
	for i, file := range others {
		fmt.Fprintf(cmd.OutOrStdout(), "Run this on another machine, and when it ends, copy its load.history to %s here:\n"+
			"  homeward load --cluster cluster.json --big-day %s --scale %g --duration %v --seed %d --hot-home %s --not-after %v --protocol %s --start %s --part %d/%d --skip-create\n",
			file, accounts, f.plan.Scale, length, f.plan.Seed, f.plan.FirstHotHome(), f.plan.NotAfter, f.protocol, f.rehearsal.start, i+2, len(others)+1)
	}
}
