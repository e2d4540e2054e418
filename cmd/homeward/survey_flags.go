package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/survey"
)

const (
	// surveyTimeout is how long a node has to give its status before it counts as silent.
	surveyTimeout = time.Second
	// accessTimeout is longer than a node waits for the registry, so that its reason is heard.
	accessTimeout = 30 * time.Second
)

// surveyFlags are shared by the commands that ask every node.
type surveyFlags struct {
	*clusterFlags
	timeout time.Duration
}

func addSurveyFlags(cmd *cobra.Command) *surveyFlags {
	f := &surveyFlags{clusterFlags: addClusterFlags(cmd)}
	cmd.Flags().DurationVar(&f.timeout, "timeout", surveyTimeout, "how long to wait for each node")
	return f
}

func (f *surveyFlags) surveyor() (survey.Surveyor, error) {
	cluster, err := f.cluster()
	surveyor := survey.Surveyor{Cluster: cluster, Timeout: f.timeout, NeverAsOperator: f.givenToken() != ""}
	if keys, missing := f.keyring(); missing == nil && len(f.urls) == 0 && f.givenToken() == "" {
		surveyor.Held, surveyor.Former = keys.Held(), keys.Former()
	}
	return surveyor, err
}

func (f *surveyFlags) take(cmd *cobra.Command) (*survey.Survey, error) {
	surveyor, err := f.surveyor()
	if err != nil {
		return nil, err
	}
	began := time.Now()
	s, err := surveyor.Take(cmd.Context())
	if err == nil && time.Since(began) >= f.timeout {
		// While it waited for silent nodes, the others may have taken over their shards.
		return surveyor.Take(cmd.Context())
	}
	return s, err
}

// withAccess makes a command's RunE, which finds a node that is ready and then calls do.
func (f *surveyFlags) withAccess(do func(*cobra.Command, *survey.Access, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		surveyor, err := f.surveyor()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), accessTimeout)
		defer cancel()
		cmd.SetContext(ctx)
		access, err := surveyor.Access(ctx)
		if err != nil {
			return err
		}
		return do(cmd, access, args)
	}
}
