package main

import (
	"bufio"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/survey"
)

// recoverSettle is how long a node that just died or started is given to show it.
const recoverSettle = 3 * time.Second

type recoverFlags struct {
	*surveyFlags
	without         []string
	yes, acceptLoss bool
	wait            time.Duration
}

func newRecover() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover --without SITE|NODE",
		Short: "Elect owners without nodes that are lost, when shards wait for them",
		Long: `Elect owners without nodes that are lost, when shards wait for them.

A node that restarts cannot tell whether its disk was rolled back, so others must
vouch for it. When too few are left to do so, its shards wait. This command tells
every remaining node, once, to trust the remaining disks and elect owners anyway.

It removes nobody: the named nodes may return later, and will catch up. Wipe them
before they do. It refuses if any other node does not answer, or if a
named node shows any sign of life, unless that node has lost its data. Naming such
nodes is the way on when most of a shard's disks were wiped, damaged or rolled back.`,
		Example: `  homeward recover --without north
  homeward recover --without north --without south-3 --yes`,
		Args: cobra.NoArgs,
	}
	f := &recoverFlags{surveyFlags: addSurveyFlags(cmd)}
	cmd.Flags().StringSliceVar(&f.without, "without", nil, "a lost `site or node`; may be repeated (required)")
	cmd.Flags().BoolVar(&f.yes, "yes", false, "go ahead without asking")
	cmd.Flags().BoolVar(&f.acceptLoss, "accept-loss", false, "go ahead even if no remaining full replica of some shard is whole")
	cmd.Flags().DurationVar(&f.wait, "wait", 30*time.Second, "how long to wait for the new owners")
	cobra.CheckErr(cmd.MarkFlagRequired("without"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return f.run(cmd) }
	return cmd
}

func (f *recoverFlags) run(cmd *cobra.Command) error {
	surveyor, err := f.surveyor()
	if err != nil {
		return err
	}
	w := cmd.OutOrStdout()
	s, err := surveyor.Await(cmd.Context(), recoverSettle, func(s *survey.Survey) bool {
		_, err := s.PlanRecovery(f.without)
		return err == nil
	})
	if err != nil {
		return err
	}
	// An owner whose lease has yet to run out would hide the need, and ignore the permission.
	if s, err = surveyor.Outlast(cmd.Context(), s); err != nil {
		return err
	}
	printSurvey(w, s)
	plan, err := f.plan(s)
	if err != nil {
		return err
	}
	if len(s.Waiting()) == 0 {
		fmt.Fprintln(w, "\nEvery shard takes bets, so there is nothing to recover. Nothing was changed.")
		return nil
	}
	warning := recoverWarning
	if len(plan.Ruined) > 0 {
		warning = ruinedWarning
	} else if plan.OneSite {
		warning = oneSiteWarning
	}
	fmt.Fprintf(w, warning, strings.Join(plan.Without, ", "))
	if !f.yes {
		if plan, err = f.confirm(cmd, surveyor); err != nil {
			return err
		}
	}
	if err := surveyor.Recover(cmd.Context(), plan); err != nil {
		return err
	}
	fmt.Fprintf(w, "\nAll %d remaining nodes agreed. Waiting for owners.\n", len(plan.Remaining))
	return f.awaitOwners(cmd, surveyor)
}

const recoverWarning = `
The remaining nodes will elect owners without %s.

This gives up any record that is held only by those nodes and by a remaining disk
that has since been rolled back, wiped or damaged. Such a bet may have been
acknowledged. If every remaining disk is as its node left it, nothing is lost.
`

const oneSiteWarning = `
The remaining nodes will elect owners without %s.

Only one site still has its data. This gives up every record that had not reached
that site, and such bets may have been acknowledged.
`

const ruinedWarning = `
The remaining nodes will elect owners without %s.

Some shards have no whole copy left. They will go on from whatever remains of their
logs, which may be nothing. Acknowledged bets are lost, and their keys can be used again.
`

func (f *recoverFlags) plan(s *survey.Survey) (survey.Recovery, error) {
	plan, err := s.PlanRecovery(f.without)
	if err == nil && len(plan.Ruined) > 0 && !f.acceptLoss {
		err = fmt.Errorf("every remaining full replica of %s has lost data, such as %s, and LOG above shows how much each node has left.\n"+
			"Copy the nodes' data/ folders. Then restore a backup into a new cluster, or add --accept-loss to go on with what is there",
			words.Count(len(plan.Ruined), "shard"), plan.Ruined[0])
	}
	if err != nil {
		return plan, fmt.Errorf("refusing to recover, and nothing was changed:\n%w", err)
	}
	return plan, nil
}

// confirm asks, and then plans afresh: a node may have come back in the meantime.
func (f *recoverFlags) confirm(cmd *cobra.Command, surveyor survey.Surveyor) (survey.Recovery, error) {
	fmt.Fprint(cmd.OutOrStdout(), "\nType yes to go ahead: ")
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // No input is no.
		typed <- strings.TrimSpace(line)
	}()
	var answer string
	select {
	case answer = <-typed:
	case <-cmd.Context().Done():
	}
	if answer != "yes" {
		return survey.Recovery{}, errors.New("not confirmed, and nothing was changed: type yes, or pass --yes")
	}
	s, err := surveyor.Take(cmd.Context())
	if err != nil {
		return survey.Recovery{}, err
	}
	return f.plan(s)
}

func (f *recoverFlags) awaitOwners(cmd *cobra.Command, surveyor survey.Surveyor) error {
	s, err := surveyor.AwaitBets(cmd.Context(), f.wait)
	if err != nil {
		return err
	}
	if waiting := s.Waiting(); len(waiting) > 0 {
		printShards(cmd.OutOrStdout(), waiting)
		return fmt.Errorf("%s still stopped after %v: bring back what they wait for, and watch homeward status", words.Count(len(waiting), "shard"), f.wait)
	}
	fmt.Fprintln(cmd.OutOrStdout(), s.Summary())
	return nil
}
