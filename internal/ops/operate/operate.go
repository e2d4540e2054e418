// Package operate carries out changes to a running cluster, each to its end.
//
// It uses only the public API. The cluster does the moving, so a change goes on
// if its command is interrupted, and the same command takes up the watch again.
// Only a rolling restart is driven from here, and it stops between two nodes.
package operate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/ops/survey"
)

const (
	// reportEvery spaces the reports of progress.
	reportEvery = time.Second
	// callTime is longer than a node takes to give up on the registry.
	callTime = 15 * time.Second
)

// Operator changes one cluster.
type Operator struct {
	survey.Surveyor
	Report func(progress string)
}

type service = homewardv1connect.NodeServiceClient

func (o Operator) call(ctx context.Context, n *survey.Node, call func(context.Context, service) error) error {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	http := o.Cluster.HTTPClient()
	defer http.CloseIdleConnections()
	return call(ctx, homewardv1connect.NewNodeServiceClient(http, n.URL))
}

// change asks for a change, and then waits until nothing of it is pending.
func (o Operator) change(ctx context.Context, call func(context.Context, service) error, pending func(*survey.Survey) string) error {
	if err := o.ask(ctx, call); err != nil {
		return err
	}
	_, err := o.await(ctx, pending)
	return err
}

// ask tries one node after another, until one gives a final answer.
func (o Operator) ask(ctx context.Context, call func(context.Context, service) error) error {
	s, err := o.Take(ctx)
	if err != nil {
		return err
	}
	for i := range s.Nodes {
		if n := &s.Nodes[i]; n.Answered() {
			switch err = o.call(ctx, n, call); {
			case err == nil:
				return nil
			case final(err):
				return plain(err)
			}
		}
	}
	return fmt.Errorf("the change may or may not have been made, and is safe to repeat: %w", plain(err))
}

// final reports whether an error is a node's own refusal. After any other, such as
// a connection that broke, the change may have been made.
func final(err error) bool {
	code := connect.CodeOf(err)
	return connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded
}

func plain(err error) error {
	if refusal, ok := errors.AsType[*connect.Error](err); ok {
		return errors.New(refusal.Message())
	}
	return err
}

// await reports what is still to happen, until nothing is. It has no time limit:
// a long history takes long to copy, and the report says what it is waiting for.
func (o Operator) await(ctx context.Context, pending func(*survey.Survey) string) (*survey.Survey, error) {
	var said string
	var saidAt time.Time
	const forever = 1<<63 - 1
	return o.Await(ctx, forever, func(s *survey.Survey) bool {
		line := pending(s)
		if line != "" && line != said && time.Since(saidAt) >= reportEvery {
			said, saidAt = line, time.Now()
			o.Report(line)
		}
		return line == ""
	})
}

// unless says how many shards pass a test, or nothing once all do.
func unless(s *survey.Survey, passes func(survey.Shard) bool, what string) string {
	passed := 0
	for _, shard := range s.Shards {
		if passes(shard) {
			passed++
		}
	}
	if passed == len(s.Shards) {
		return ""
	}
	return fmt.Sprintf("%d of %d shards %s%s", passed, len(s.Shards), what, hindrances(s))
}

func hindrances(s *survey.Survey) (text string) {
	for _, n := range s.Nodes {
		switch c := n.CatchingUp; {
		case !n.Answered():
			text += fmt.Sprintf("; %s does not answer", n.Name)
		case c != nil:
			text += fmt.Sprintf("; %s has caught up %d%%", n.Name, 100*c.Have/c.Want)
		case n.Verifying != nil:
			text += fmt.Sprintf("; %s is verifying its disk", n.Name)
		}
	}
	return text
}
