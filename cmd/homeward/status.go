package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// statusSettle is longer than a shard needs to change its owner.
const statusSettle = 800 * time.Millisecond

func newStatus() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, who owns what, and what waits for whom",
		Long: `Show the nodes, who owns what, and what waits for whom. Then each trouble with its cure,
and what one more failure would stop. It exits 0 only if every shard takes bets, and
it can say that bets are safe.`,
		Example: `  homeward status
  homeward status --url https://10.0.1.1:7401 --ca ca.crt --json`,
		Args: wantArgs(0, 0),
	}
	f := addSurveyFlags(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		s, err := takeSettled(cmd, f)
		if err != nil && *asJSON {
			return errors.Join(err, printAsJSON(cmd.OutOrStdout(), statusJSON{Diagnosis: survey.Unreachable(err)}))
		} else if err != nil {
			return err
		}
		diagnosis := s.Diagnose(false)
		if *asJSON {
			err = printAsJSON(cmd.OutOrStdout(), statusJSON{s, diagnosis})
		} else {
			printSurvey(cmd.OutOrStdout(), s)
		}
		if stopped := len(s.Waiting()); err == nil && stopped > 0 {
			return fmt.Errorf("%d of %d shards take no bets", stopped, len(s.Shards))
		}
		if unconfirmed := len(s.Unconfirmed()); err == nil && unconfirmed > 0 {
			return fmt.Errorf("%d of %d shards may take no bets, since their owner does not answer", unconfirmed, len(s.Shards))
		}
		if halted := s.Halted(); err == nil && halted > 0 {
			return fmt.Errorf("%d of %d shards are halted, and reject every bet", halted, len(s.Shards))
		}
		if lost := s.ShardsWithLostVolumes(); err == nil && lost > 0 {
			return fmt.Errorf("%d of %d shards have lost volumes", lost, len(s.Shards))
		}
		if err == nil && diagnosis.Safe != survey.Safe {
			return fmt.Errorf("bets are not known to be safe. %s", diagnosis.Bets.Detail)
		}
		return err
	}
	return cmd
}

type statusJSON struct {
	*survey.Survey
	Diagnosis survey.Diagnosis `json:"diagnosis"`
}

// takeSettled looks again if shards wait, so that a change of owner is not taken for an outage.
// It does so under a halt too, since what a node reports may be from just before the halt ended.
func takeSettled(cmd *cobra.Command, f *surveyFlags) (*survey.Survey, error) {
	settled := func(s *survey.Survey) bool { return s.Tally().TakingBets-s.Halted() == len(s.Shards) }
	s, err := f.take(cmd)
	if err != nil || settled(s) {
		return s, err
	}
	surveyor, err := f.surveyor()
	if err != nil {
		return nil, err
	}
	return surveyor.Await(cmd.Context(), statusSettle, settled)
}

func printSurvey(w io.Writer, s *survey.Survey) {
	fmt.Fprintf(w, "%s\n\n", s.Summary())
	for _, line := range s.Generation.History() {
		fmt.Fprintf(w, "%s\n\n", line)
	}
	if s.Origin != nil {
		fmt.Fprintf(w, "It was restored from a backup: %s.\n\n", describeOrigin(s.Origin.Origin))
	}
	t := newColumns(w)
	fmt.Fprintln(t, "NODE\tURL\tOWNS\tREPLICAS\tLOG\tSTATE")
	for _, n := range s.Nodes {
		if n.Answered() {
			fmt.Fprintf(t, "%s\t%s\t%d\t%d\t%s\t%s\n", n.Name, n.URL, n.Owns, n.Replicas, describeLog(&n), describeNode(&n))
		} else if n.Foreign {
			fmt.Fprintf(t, "%s\t%s\t0\t-\t-\tapart: %s\n", n.Name, n.URL, n.Problem)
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
	fmt.Fprintf(w, "\n%s\n", strings.Join(s.Keeping(), "\n"))
	printDiagnosis(w, s.Diagnose(false))
}

// printDiagnosis gives each trouble with its cure, and then what one more failure would stop.
func printDiagnosis(w io.Writer, d survey.Diagnosis) {
	fmt.Fprintln(w)
	if len(d.Troubles) == 0 {
		fmt.Fprintf(w, "%v\n\n", d.Happened)
	}
	for _, t := range d.Troubles {
		fmt.Fprintf(w, "%s: %v\n  To do: %v\n", strings.ToUpper(string(t.Level)), t.Happened, t.Do)
		if t.Level != survey.Mending {
			fmt.Fprintf(w, "  Runbook: %s\n", t.Alert)
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "Are bets safe? %v\n", d.Bets)
	if d.Slack.Summary != "" {
		fmt.Fprintf(w, "One more failure? %s\n", d.Slack.Summary)
	}
}

func describeNode(n *survey.Node) string {
	notes := []string{"ready"}
	if !n.Ready {
		notes[0] = "not ready: " + n.NotReady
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
		return words.Bytes(n.LogBytes)
	}
	return words.Bytes(n.LogBytes) + " of " + words.Bytes(n.BudgetBytes)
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
		numbers[l], epochs[l] = append(numbers[l], number), append(epochs[l], uint64(shard.Epoch))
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
