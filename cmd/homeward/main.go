// Homeward accepts bets exactly once, in two regions, through the loss of either.
package main

import (
	"context"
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
	stop()
	if err != nil {
		fail(cmd, err)
	}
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
	add("run", asService(newDev()), newInit(), newFound(), newNode(), newRegion(), newRecover(), newSalvage(), asService(newBackup()), newRestore(), newMend(), newHeads(), newVerify(), newBooks(), newToken(), newCertificate(), newActions(), asService(newServe(), notForANode...))
	add("lab", newDemo(), newDrill(), newLoad(), newAudit(), newFault(), newSim())
	return root
}

// newNoun returns a command that only holds verbs, and refuses one it lacks.
func newNoun(name, short, example string) *cobra.Command {
	return &cobra.Command{
		Use:     name,
		Short:   short,
		Example: example,
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
}

// wantArgs is cobra.RangeArgs with an error that shows what to type.
func wantArgs(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("usage: %s\nfor example:\n%s", cmd.UseLine(), cmd.Example)
		}
		return nil
	}
}
