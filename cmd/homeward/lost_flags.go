package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// lostSettle is how long a node that just died or started is given to show it.
const lostSettle = 3 * time.Second

// lostFlags are shared by the two commands that go on without some nodes.
type lostFlags struct {
	*surveyFlags
	without []string
	yes     bool
	wait    time.Duration
}

func addLostFlags(cmd *cobra.Command) *lostFlags {
	f := &lostFlags{surveyFlags: addSurveyFlags(cmd)}
	cmd.Flags().StringSliceVar(&f.without, "without", nil, "a lost `site or node`; may be repeated")
	// --yes lets a script go on with nobody at the keyboard. It is off so that the operator reads what will be kept
	// before anything changes. Give it only once the named nodes are known to be lost (journal/switches.md).
	cmd.Flags().BoolVar(&f.yes, "yes", false, "go ahead without asking")
	cmd.Flags().DurationVar(&f.wait, "wait", 30*time.Second, "how long to wait for the new owners")
	cmd.PreRun = func(_ *cobra.Command, args []string) {
		f.without = append(f.without, args...) // As in --without north witness.
		for i, name := range f.without {
			f.without[i] = input.Word(name)
		}
	}
	return f
}

// confirm asks, unless --yes was given.
func (f *lostFlags) confirm(cmd *cobra.Command) error {
	if f.yes {
		return nil
	}
	return askToGoAhead(cmd, cmd.OutOrStdout())
}

func askToGoAhead(cmd *cobra.Command, w io.Writer) error {
	fmt.Fprint(w, "\nType yes to go ahead: ")
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // No input is no.
		typed <- input.Word(line)
	}()
	var answer string
	select {
	case answer = <-typed:
	case <-cmd.Context().Done():
	}
	if answer != "yes" {
		return errors.New("not confirmed, and nothing was changed: type yes, or pass --yes")
	}
	return nil
}

// awaitOwners reports how the wait for owners ended. lost names the nodes that the shards may do without.
func (f *lostFlags) awaitOwners(cmd *cobra.Command, surveyor survey.Surveyor, lost func(*survey.Survey) []string, ignoredBy ...string) error {
	s, ignoredBy, err := surveyor.AwaitOwners(cmd.Context(), f.wait, lost, ignoredBy)
	if err != nil {
		return err
	}
	w := cmd.OutOrStdout()
	if waiting := s.Waiting(); len(waiting) > 0 {
		printShards(w, waiting)
		if len(ignoredBy) > 0 {
			fmt.Fprintf(w, "%s: mend the links between the remaining nodes.\n", describeIgnoring(ignoredBy))
		}
		fmt.Fprintf(w, "To do: %v\n", s.Diagnose(false).Do)
		return fmt.Errorf("%s still stopped after %v: watch homeward status", words.Count(len(waiting), "shard"), f.wait)
	}
	fmt.Fprintln(w, s.Summary())
	return nil
}

func describeIgnoring(nodes []string) string {
	return words.List(nodes) + " ignored the permission. A node does so while it hears too few of the others to vouch for your token"
}

// describeEarlierLosses goes with every table of times. A shard that has taken bets since a salvage is dated by them, and still lacks what that gave up.
func describeEarlierLosses(s *survey.Survey) string {
	var b strings.Builder
	for _, line := range s.Generation.History() {
		fmt.Fprintf(&b, "\nWhat was given up before stays so. %s\n", line)
	}
	return b.String()
}

func describeThrough(newest schema.Micros) string {
	if newest == 0 {
		return "no record"
	}
	return time.UnixMicro(int64(newest)).UTC().Format(recordTime)
}

// addGiveUpFlag is for the commands that refuse to go on past bets which they cannot keep. --yes never does that for them.
func addGiveUpFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringArray("give-up", nil, "go on without the bets that a refusal has listed under this `name`; may be repeated")
}
