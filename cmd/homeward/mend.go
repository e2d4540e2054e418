package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/ops/backup"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
)

func newMend() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mend FOLDER_OR_URL...",
		Short: "Give running nodes, from a backup, the entries that have rotted on every disk",
		Long: `Give running nodes, from a backup, the entries that have rotted on every disk.

Nodes mend damage by themselves, from their peers and from the regions' stores. This is
for when homeward status goes on showing damaged entries. It stops nothing and gives up
nothing, and a node takes only entries that fit its own hash chain. It takes each from
whichever backup or store has it, and exits 1 if any is left.`,
		Example: `  homeward mend /mnt/backups/homeward`,
		Args:    wantArgs(1, math.MaxInt),
	}
	f := addSurveyFlags(cmd)
	giveUp := addGiveUpFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		surveyor, err := f.surveyor()
		if err != nil {
			return err
		}
		source, err := backup.Gather(args, *giveUp)
		if err != nil {
			return err
		}
		lender, err := backup.Lend(cmd.Context(), source)
		if err != nil {
			return err
		}
		o := operate.Operator{Surveyor: surveyor, Report: func(line string) { cmd.PrintErrln(line) }}
		patches, err := o.Mend(cmd.Context(), lender)
		if err != nil {
			return err
		}
		w := cmd.OutOrStdout()
		if len(patches) == 0 {
			fmt.Fprintln(w, "No node that answers has found a damaged entry. Nothing was changed.")
		}
		for _, p := range patches {
			if errors.Is(p.Err, operate.ErrUnlisted) {
				err = cmp.Or(err, p.Err)
			} else if p.Err != nil {
				err = errors.New("some entries are still damaged: try another backup")
			}
			fmt.Fprintln(w, operate.DescribePatch(p))
		}
		if err != nil {
			return err
		}
		return o.AwaitMended(cmd.Context())
	}
	return cmd
}
