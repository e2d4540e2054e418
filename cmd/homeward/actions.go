package main

import (
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/survey"
)

func newActions() *cobra.Command {
	cmd := &cobra.Command{Use: "actions", Short: "Show every admin action, and who took it", Example: "  homeward actions", Args: wantArgs(0, 0)}
	cmd.RunE = addSurveyFlags(cmd).withAccess(func(cmd *cobra.Command, access *survey.Access, _ []string) error {
		table := newColumns(cmd.OutOrStdout())
		fmt.Fprintln(table, "WHEN\tBY\tWHAT\tDETAIL")
		for after := uint64(0); ; {
			page, err := access.ListActions(cmd.Context(), connect.NewRequest(&pb.ListActionsRequest{After: after}))
			if err != nil {
				return err
			}
			if len(page.Msg.Actions) == 0 {
				return table.Flush()
			}
			for _, a := range page.Msg.Actions {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", a.At.AsTime().Format(time.RFC3339), a.By, a.Kind, a.Detail)
				after = a.Position
			}
		}
	})
	return cmd
}
