package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/survey"
)

func newStatus() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, who owns what, and what waits for whom",
		Example: `  homeward status
  homeward status --url https://10.0.1.1:7401 --ca ca.crt --json`,
		Args: cobra.NoArgs,
	}
	f := addSurveyFlags(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		s, err := f.take(cmd)
		if err != nil {
			return err
		}
		if *asJSON {
			return printAsJSON(cmd.OutOrStdout(), s)
		}
		printSurvey(cmd.OutOrStdout(), s)
		return nil
	}
	return cmd
}

func printSurvey(w io.Writer, s *survey.Survey) {
	fmt.Fprintf(w, "%s\n\n", s.Summary())
	if s.Origin != nil {
		fmt.Fprintf(w, "It was restored from a backup: %s.\n\n", describeOrigin(s.Origin.Origin))
	}
	t := newColumns(w)
	fmt.Fprintln(t, "NODE\tURL\tOWNS\tREPLICAS\tLOG\tSTATE")
	for _, n := range s.Nodes {
		if n.Answered() {
			fmt.Fprintf(t, "%s\t%s\t%d\t%d\t%s\t%s\n", n.Name, n.URL, n.Owns, n.Replicas, describeLog(&n), describeNode(&n))
		} else {
			fmt.Fprintf(t, "%s\t%s\t%d\t-\t-\tsilent: %s\n", n.Name, n.URL, n.Owns, n.Problem)
		}
	}
	t.Flush()
	fmt.Fprintln(w)
	printShards(w, s.Shards)
	if line := s.DescribeProtocol(); line != "" {
		fmt.Fprintf(w, "\n%s\n", line)
	}
	if owners := s.DisputedClocks(); len(owners) > 0 {
		fmt.Fprintf(w, "\nWarning: no majority agrees with the wall clock of %s, so bets with notAfter are left undecided there. Check the time on every node, the witness too.\n",
			words.List(owners))
	}
	for _, takeover := range s.LongTakeovers() {
		fmt.Fprintf(w, "\n%v Stop nothing in %v meanwhile.\n", takeover, takeover.From)
	}
	for _, n := range s.Nodes {
		if n.DiskSlow {
			fmt.Fprintf(w, "\nWarning: the disk of %s is much slower than its peers', so it gives up its shards and its calls. It gets them back once the disk is well.\n", n.Name)
		}
		if n.DiskFull && n.BudgetBytes == 0 {
			fmt.Fprintf(w, "\nWarning: the disk of %s is full, with %s free, and bets that need it are refused. Make room on it.\n", n.Name, describeBytes(n.FreeBytes))
		} else if n.FillingUp() {
			fmt.Fprintf(w, "\nWarning: %s has spent %d%% of its disk budget, and bets stop when it is gone. Bring the missing replicas back.\n",
				n.Name, 100*n.LogBytes/n.BudgetBytes)
		}
	}
}

func describeNode(n *survey.Node) string {
	notes := []string{"not ready"}
	if n.Ready {
		notes[0] = "ready"
	}
	if n.Draining && n.Replicas == 0 {
		notes[0] = "drained"
	} else if n.Draining {
		notes[0] = "draining"
	}
	notes = append(notes, n.Notes()...)
	if len(n.CannotHear) > 0 {
		notes = append(notes, "cannot hear "+strings.Join(n.CannotHear, ", "))
	}
	return strings.Join(notes, "; ")
}

func describeLog(n *survey.Node) string {
	if n.BudgetBytes == 0 {
		return describeBytes(n.LogBytes)
	}
	return describeBytes(n.LogBytes) + " of " + describeBytes(n.BudgetBytes)
}

// printShards gives one line to all the shards of a home that are in the same state.
func printShards(w io.Writer, shards []survey.Shard) {
	type line struct{ home, owner, state string }
	var lines []line
	numbers, epochs := make(map[line][]string), make(map[line][]uint64)
	for _, shard := range shards {
		home, number, _ := strings.Cut(shard.Name, "/")
		l := line{home, cmp.Or(shard.Owner, "-"), shard.State()}
		if numbers[l] == nil {
			lines = append(lines, l)
		}
		numbers[l], epochs[l] = append(numbers[l], number), append(epochs[l], shard.Epoch)
	}
	t := newColumns(w)
	fmt.Fprintln(t, "SHARDS\tOWNER\tEPOCH\tSTATE")
	for _, l := range lines {
		oldest, newest := slices.Min(epochs[l]), slices.Max(epochs[l])
		epoch := fmt.Sprint(oldest)
		if newest != oldest {
			epoch += fmt.Sprint("-", newest)
		}
		fmt.Fprintf(t, "%s/%s\t%s\t%s\t%s\n", l.home, strings.Join(numbers[l], ","), l.owner, epoch, l.state)
	}
	t.Flush()
}
