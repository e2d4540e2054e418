// Homeward accepts bets exactly once, in two regions, through the loss of either.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/base/version"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	cmd, err := newRoot().ExecuteContextC(ctx)
	err = explainInterrupt(ctx, err)
	stop()
	if err != nil {
		fail(cmd, err)
	}
}

// explainInterrupt keeps the error, which may say what is in doubt.
func explainInterrupt(ctx context.Context, err error) error {
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return fmt.Errorf("interrupted before it had finished: %w", err)
	}
	return err
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:           "homeward",
		Short:         "Accept bets exactly once, in two regions, through the loss of either",
		Version:       version.String() + ", built with " + runtime.Version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddGroup(
		&cobra.Group{ID: "use", Title: "Use a cluster:"},
		&cobra.Group{ID: "run", Title: "Run a cluster:"},
		&cobra.Group{ID: "lab", Title: "Put it to the test:"},
	)
	add := func(group string, commands ...*cobra.Command) {
		for _, c := range commands {
			c.GroupID = group
			root.AddCommand(c)
		}
	}
	add("use", newMarket(), newBet(), newAccount(), newStatus(), newGrants(), asService(newExport()))
	add("run", asService(newDev()), newInit(), newFound(), newNode(), newRegion(), newShard(), newRecover(), newSalvage(), asService(newBackup()), newRestore(), newMend(), newHeads(), newVerify(), newBooks(), newToken(), newCertificate(), newActions(), asService(newServe(), notForANode...))
	add("lab", newDemo(), newDrill(), newLoad(), newAudit(), newFault(), newSim())
	root.AddCommand(newVersion())
	root.SetFlagErrorFunc(withExample)
	useDecimals(root)
	refuseRepeats(root)
	return root
}

func newVersion() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's version",
		Args:  wantArgs(0, 0),
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintln(cmd.OutOrStdout(), "homeward version", cmd.Root().Version)
		},
	}
}
