package main

import (
	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/lab/drill"
)

func newDemo() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Watch a cluster lose a region and keep every bet, in under a minute",
		Long: `Start a cluster on this machine, with the load scaled down to fit it. Take bets, kill North,
watch South take over, retry a bet there, bring North back, and audit both regions.`,
		Example: "  homeward demo",
		Args:    wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			report, err := drill.Demo(cmd.Context(), cmd.OutOrStdout())
			if err != nil {
				return err
			}
			report.Print(cmd.OutOrStdout())
			return report.Err()
		},
	}
}
