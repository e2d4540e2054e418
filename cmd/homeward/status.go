package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// statusSettle is longer than a shard needs to change its owner.
const statusSettle = 800 * time.Millisecond

// statusRehearsal bounds the wait for the stores.
const statusRehearsal = 3 * time.Second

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
		return cmp.Or(err, diagnosis.Err())
	}
	return cmd
}

type statusJSON struct {
	*survey.Survey
	Diagnosis survey.Diagnosis `json:"diagnosis"`
}

// takeSettled looks again before it gives bad news, so that a change of owner is not taken for an outage.
func takeSettled(cmd *cobra.Command, f *surveyFlags) (*survey.Survey, error) {
	s, err := f.take(cmd)
	if err != nil || passes(s) {
		return s, err
	}
	surveyor, err := f.surveyor()
	if err != nil {
		return nil, err
	}
	return lookAgain(cmd.Context(), surveyor)
}

func passes(s *survey.Survey) bool { return s.Diagnose(false).Err() == nil }

// lookAgain believes good news only if it still holds a lease later. A shard that keeps losing its owner is well for moments.
func lookAgain(ctx context.Context, surveyor survey.Surveyor) (*survey.Survey, error) {
	s, err := surveyor.Await(ctx, statusSettle, passes)
	if err != nil {
		return nil, err
	} else if passes(s) {
		return surveyor.Outlast(ctx, s)
	}
	if s.Remedy().Action == survey.Recover {
		rehearseRecovery(ctx, surveyor, s)
	}
	return s, nil
}

// rehearseRecovery makes the one check of homeward recover for which a survey is not enough. If that fails in any other way, recover will say so.
func rehearseRecovery(ctx context.Context, surveyor survey.Surveyor, s *survey.Survey) {
	ctx, cancel := context.WithTimeout(ctx, statusRehearsal)
	defer cancel()
	if _, err := (operate.Operator{Surveyor: surveyor}).CompareWithStores(ctx, s); errors.Is(err, operate.ErrBehindStores) {
		s.RuleOutRecovery(err)
	}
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
