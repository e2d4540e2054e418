package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
	"github.com/kestrel-odds/homeward/internal/survey"
)

func newFound() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "found",
		Short: "Start a new cluster's ledger, once every node is up and empty",
		Long: `Start a new cluster's ledger, once every node is up and empty. It leaves a token
that may do everything in cluster.json. init's stays in cluster.operator-token.

It refuses a cluster that has a ledger, on any disk or in either region's store, and
a store that no node can read, until --give-up names it. If it is interrupted, run it again.

Run it by hand, and never from a start-up script: if every disk of a cluster without
stores were lost, it would start an empty ledger under the old name.`,
		Example: "  homeward found --dir homeward-cluster",
		Args:    wantArgs(0, 0),
	}
	f := &lostFlags{surveyFlags: addSurveyFlags(cmd)}
	cmd.Flags().DurationVar(&f.wait, "wait", 15*time.Minute, "how long to wait for the nodes to start")
	giveUp := addGiveUpFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		id, keys, err := f.begin(cmd, func(o operate.Operator, keys devdir.Keyring) (string, error) {
			file, err := f.load()
			if err != nil {
				return "", err
			}
			// Empty nodes know only the operator's token, so one who lacks its file must give it in place of the generation's.
			again := file.OperatorToken != "" || file.Token != "" && file.Token != o.Cluster.Token || len(keys.Former()) > 0
			return o.Found(cmd.Context(), keys, operate.Founding{Patience: f.wait, Again: again, GiveUp: *giveUp})
		})
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Founded generation %s. Its token is in %s.\n", id, keys.File)
			err = f.awaitGeneration(cmd, id, keys)
		}
		return err
	}
	return cmd
}

// begin runs a command that makes a generation, whose token will need a cluster file.
func (f *lostFlags) begin(cmd *cobra.Command, make func(operate.Operator, devdir.Keyring) (string, error)) (id string, keys devdir.Keyring, err error) {
	if len(f.urls) > 0 {
		return "", keys, errors.New("the new token needs a cluster.json to go in: give --dir or --cluster, and not --url")
	}
	o, err := f.operator(cmd)
	if err != nil {
		return "", keys, err
	}
	if keys, err = f.keyring(); err == nil {
		id, err = make(o, keys)
	}
	if cmd.Context().Err() != nil {
		err = errors.New("interrupted: homeward status says whether to run this again")
	}
	return id, keys, err
}

// awaitGeneration waits for a new generation's first owners. Unless it is interrupted, that finishes the run: a shard
// that stays stopped needs another cure than the same plan again.
func (f *lostFlags) awaitGeneration(cmd *cobra.Command, id string, keys devdir.Keyring) error {
	f.ownTokens = true // One that was given belongs to the generation before.
	o, err := f.operator(cmd)
	if err != nil {
		return err
	}
	delete(o.Held, id) // Or its surveys would speak of this run as unfinished.
	if err = o.AwaitGeneration(cmd.Context(), id, f.wait); err == nil {
		err = f.awaitOwners(cmd, o.Surveyor, (*survey.Survey).GivenUp)
	}
	if err != nil && cmd.Context().Err() != nil {
		return errors.New("interrupted: run this again, and it will finish the same generation")
	}
	return errors.Join(err, keys.Finish(id))
}

func (f *lostFlags) operator(cmd *cobra.Command) (operate.Operator, error) {
	surveyor, err := f.surveyor()
	return operate.Operator{Surveyor: surveyor, Report: func(line string) { cmd.PrintErrln(line) }}, err
}
