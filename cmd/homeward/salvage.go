package main

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/ops/backup"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
	"github.com/kestrel-odds/homeward/internal/survey"
)

func newSalvage() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "salvage [--without SITE|NODE...]",
		Short: "Start a new generation from the disks that remain, although bets may be lost",
		Long: `Start a new generation from the disks that remain, although bets may be lost.
It is for when homeward recover refuses, and the lost disks will not come back.

It first mends damaged entries from the regions' stores and the backups named with --from.
It then stops every shard, and adds to each log what only those, or a rebuilding node,
still hold. If a store cannot be read, a copy has entries that cannot be kept, or a log has
entries that nothing can supply, it refuses until --give-up names them.

It shows where each log will end, and asks. The new generation
starts halted, and with a new token, which goes in cluster.json. Every other token is
refused from then on, but for the operator's. Whatever it cuts off a log is saved in
cut-off/, beside cluster.json.

Stop the nodes that you name, for good. If they are only cut off they may go on taking
bets until they hear of this. Each may return once its disk has been emptied.
Every other node must answer. If it is interrupted, run it again.`,
		Example: `  homeward salvage --without north --without witness
  homeward salvage --without north --without witness --from /mnt/backups/homeward
  homeward salvage     # Every node runs, but on old disks.`,
	}
	f := addLostFlags(cmd)
	from := cmd.Flags().StringArray("from", nil, "also take entries from this backup's `folder, or store's URL`; may be repeated")
	giveUp := addGiveUpFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		sources, err := backup.Open(cmd.Context(), *from)
		if err != nil {
			return err
		}
		w := cmd.OutOrStdout()
		id, keys, err := f.begin(cmd, func(o operate.Operator, keys devdir.Keyring) (string, error) {
			cutOff := operate.CutOffFolder(filepath.Join(filepath.Dir(keys.File), "cut-off"))
			return o.Salvage(cmd.Context(), keys, operate.Salvage{
				Without: f.without,
				From:    sources,
				GiveUp:  *giveUp,
				Keep:    cutOff.Keep,
				Agree: func(plan *generation.Plan, found generation.Survey, before *survey.Survey) error {
					printPlan(w, plan, found, before, cutOff.Of(plan))
					printOutside(w, *from, *giveUp)
					return f.confirm(cmd)
				},
			})
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(w, afterSalvage, id, keys.File, generation.HaltOf(generation.KindSalvaged, id))
		defer f.printSurvivingTokens(cmd) // Even if some shard stays stopped.
		return f.awaitGeneration(cmd, id, keys)
	}
	return cmd
}

const afterSalvage = `
Generation %s has begun, halted. Its token is in %s.
Give each client a new token, and check the ledger against your own records.
Funded accounts, even new ones, are on hold until you run homeward books resend with
--loss %[1]s, which ends the halt too: see docs/after-a-loss.md. To end only the halt:

  homeward market reopen --all --halt %[3]s

Waiting for owners.
`

// printPlan shows all that the operator agrees to.
func printPlan(w io.Writer, plan *generation.Plan, found generation.Survey, before *survey.Survey, cutOffFolder string) {
	fmt.Fprintf(w, "The remaining nodes are stopped. Generation %v would keep this of %v:\n\n", plan.Generation, plan.Parent)
	table := newColumns(w)
	fmt.Fprintln(table, "SHARD\tENTRIES\tVERIFIED THROUGH\tKNOWN TO BE GONE")
	for _, s := range plan.Shards {
		fmt.Fprintf(table, "%v\t%d\t%s\t%s\n", s.Shard, s.End.Index, describeThrough(s.Through), describeGone(s, found))
	}
	table.Flush()
	fmt.Fprintln(w, "\nEach shard is verified through its newest record. Any bet, suspension or close that was answered\nlater may be given up, and its key can be used again. So may be all that a shard with no record ever took.")
	fmt.Fprint(w, byOwnersClocks)
	fmt.Fprint(w, describeEarlierLosses(before))
	if len(found.CutOff) > 0 {
		fmt.Fprintf(w, "\nThese entries are cut off, and will be saved in %s:\n", cutOffFolder)
	}
	for _, cut := range found.CutOff {
		why := "a later owner replaced them, and no remaining disk knows that any was answered"
		if cut.BeyondGap {
			why = "they follow entries that are gone, and may hold bets that were answered"
		}
		fmt.Fprintf(w, "  %v: %d to %d on %v; %s\n", cut.Shard, cut.First, cut.Last, cut.Node, why)
	}
	for _, h := range found.Unreadable {
		fmt.Fprintf(w, "\nEntries %d to %d of %v have rotted on every remaining disk. Calls that need them stay undecided, and\nthat shard may stay stopped. After this salvage, no disk that it gives up can mend them.\nFirst bring back a node that has them, or run homeward mend on a backup.\n", h.First, h.Last, h.Shard)
	}
	if len(found.Unstored) > 0 {
		fmt.Fprintln(w, "\nThose evicted entries have left the disks, and the nodes can get them from no store. Calls that need them stay undecided\nuntil a store is back, or homeward mend has been given a backup.")
	}
	for _, h := range found.Unchecked {
		fmt.Fprintf(w, "\nEntries %d to %d of %v were not checked. They are evicted, and no node found them, but a store could not be listed in time,\nor showed no volume of that shard. It may well have them: homeward verify reads a store whole.\nIf it lacks them, calls that need them stay undecided: first bring back a node that has them, or run homeward mend on a backup.\n", h.First, h.Last, h.Shard)
	}
	var givenUp []string
	for _, id := range plan.Without {
		if n := before.Node(id.String()); n == nil || !n.Answered() {
			givenUp = append(givenUp, id.String())
		}
	}
	if len(givenUp) > 0 {
		fmt.Fprintf(w, "\nYou must stop %s for good. Nothing here can, and a node that stays cut off may go on taking bets.\n", words.List(givenUp))
	}
	if found.Behind {
		fmt.Fprintln(w, "\nA store or a backup shows that these disks lack answered records.")
	} else if len(before.Waiting()) == 0 && before.Remedy().Action != survey.Salvage {
		fmt.Fprintln(w, "\nEvery shard had an owner, so this salvage is not needed.")
	} else if remedy := before.Remedy(); remedy.Action == survey.Recover {
		fmt.Fprintf(w, "\nThis salvage is not needed: %s would do, with no halt and no new tokens.\n", remedy.Command())
	}
}

// printOutside says what a plan was not given.
func printOutside(w io.Writer, from, givenUp []string) {
	if len(from) == 0 {
		fmt.Fprintln(w, "\nNo backup was read. If you have one, refuse this plan, and name its folder with --from.")
	}
	printGivenUp(w, givenUp)
}

func printGivenUp(w io.Writer, names []string) {
	if len(names) > 0 {
		fmt.Fprintf(w, "You have given up whatever cannot be kept of %s.\n", words.List(names))
	}
}

// describeGone gives the entries that a shard is known to lack.
func describeGone(s generation.ShardPlan, found generation.Survey) string {
	var gone []string
	for _, h := range found.Unstored {
		if h.Shard == s.Shard {
			gone = append(gone, fmt.Sprintf("%d to %d (evicted)", h.First, h.Last))
		}
	}
	for _, h := range found.Unreadable {
		if h.Shard == s.Shard {
			gone = append(gone, fmt.Sprintf("%d to %d (rotted)", h.First, h.Last))
		}
	}
	if s.Missing > 0 {
		gone = append(gone, fmt.Sprintf("the next %d", s.Missing))
	}
	return cmp.Or(strings.Join(gone, ", "), "-")
}

// printSurvivingTokens says what has become of the operator's tokens.
func (f *lostFlags) printSurvivingTokens(cmd *cobra.Command) {
	var names []string
	o, err := f.operator(cmd)
	if err == nil {
		names, err = o.ConfiguredTokens(cmd.Context())
	}
	if err != nil {
		names = append(names, "any that homeward token list shows with the role operator-in-doubt")
	}
	if len(names) > 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "\nThese operator's tokens may have been revoked, so they can now only see the status: %s.\n"+
			"Keep cluster.operator-token, since an empty node knows no other.\n", words.List(names))
	}
}
