package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/base/words"
)

func newGrants() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "grants",
		Short: "Show the witness's table of who was granted each shard",
		Long: `Show the witness's table of grants. A grant is the first record of an epoch: it
names the shard's owner, and the voters who elected it.`,
		Example: "  homeward grants",
		Args:    wantArgs(0, 0),
	}
	f := addSurveyFlags(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		s, err := f.take(cmd)
		if err != nil {
			return err
		}
		grants := s.Grants()
		if len(grants) == 0 {
			return errors.New("the witness does not answer, or holds no grant yet: homeward status says which")
		}
		if *asJSON {
			return printAsJSON(cmd.OutOrStdout(), grants)
		}
		t := newColumns(cmd.OutOrStdout())
		fmt.Fprintln(t, "SHARD\tEPOCH\tOWNER\tELECTED BY")
		for _, g := range grants {
			fmt.Fprintf(t, "%s\t%d\t%s\t%s\n", g.Shard, g.Epoch, g.Owner, strings.Join(g.Voters, ", "))
		}
		if missing := len(s.Shards) - len(grants); missing > 0 {
			fmt.Fprintf(t, "\nNo witness node that answers holds a grant for %s.\n", words.Count(missing, "other shard"))
		}
		return t.Flush()
	}
	return cmd
}
