// Package operate changes a running cluster, and waits until each change is complete.
//
// It uses only the public API. The cluster itself moves the replicas, so a change goes
// on if its command is interrupted, and running the command again resumes the wait.
// Only a rolling restart is driven from here. If interrupted, it stops between two nodes.
package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/survey"
)

const (
	// reportEvery spaces the reports of progress.
	reportEvery = time.Second
	// callTimeout is longer than a node takes to give up on the registry.
	callTimeout = 15 * time.Second
	// maxChases is how many other changes may get in ahead of one.
	maxChases = 20
	// stoppablePatience outlasts an election.
	stoppablePatience = 3 * time.Second
	// defaultStandstill leaves time to install a node by hand.
	defaultStandstill = 15 * time.Minute
)

// Operator changes one cluster.
type Operator struct {
	survey.Surveyor
	Report func(progress string)

	standstill time.Duration // Zero asks for the default.
}

type service = homewardv1connect.NodeServiceClient

func (o Operator) call(ctx context.Context, n *survey.Node, call func(context.Context, service) error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	http := o.HTTPClient(n)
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

// ask tries one node after another, until one gives a final answer. Those that are ready come
// first: one whose disk has hung cannot save the registry, and would refuse for ever by an old one.
func (o Operator) ask(ctx context.Context, call func(context.Context, service) error) error {
	s, err := o.Take(ctx)
	if err != nil {
		return err
	}
	for _, ready := range []bool{true, false} {
		for i := range s.Nodes {
			n := &s.Nodes[i]
			if !n.Answered() || n.Ready != ready {
				continue
			}
			switch err = o.callAt(ctx, n, s.RegistryPosition(), call); {
			case err == nil:
				return nil
			case isFinal(err):
				return withoutCode(err)
			}
		}
	}
	return fmt.Errorf("the change may or may not have been made, and is safe to repeat: %w", withoutCode(err))
}

// callAt makes a call that is good only until a node or region is next changed. If one has been, it tries again from there.
func (o Operator) callAt(ctx context.Context, n *survey.Node, position uint64, call func(context.Context, service) error) (err error) {
	for range maxChases {
		conditional, info := connect.NewClientContext(ctx)
		info.RequestHeader().Set(registry.IfAtHeader, strconv.FormatUint(position, 10))
		if err = o.call(conditional, n, call); err == nil || registry.MovedOnTo(err.Error()) == nil {
			break
		}
		position = *registry.MovedOnTo(err.Error())
	}
	return err
}

// isFinal reports whether an error is a node's own refusal. After any other, such as
// a connection that broke, the change may have been made.
func isFinal(err error) bool {
	code := connect.CodeOf(err)
	return connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded
}

func withoutCode(err error) error {
	if refusal, ok := errors.AsType[*connect.Error](err); ok {
		return errors.New(refusal.Message())
	}
	return err
}

// await reports what is still to happen, until nothing is. A long history takes long to copy, so
// it has no limit while anything moves. It does give up at a standstill: a node that has exited, or
// was never started, looks like one that is about to answer, and a script would wait for it for ever.
func (o Operator) await(ctx context.Context, pending func(*survey.Survey) string) (*survey.Survey, error) {
	var reported string
	var reportedAt time.Time
	const forever = 1<<63 - 1
	limit := cmp.Or(o.standstill, defaultStandstill)
	var line string
	var work uint64
	var movedAt time.Time
	s, err := o.Await(ctx, forever, func(s *survey.Survey) bool {
		before := line
		line = pending(s)
		if done := workDone(s); line != before || done != work {
			work = done
			movedAt = time.Now()
		} else if time.Since(movedAt) > limit {
			return true
		}
		if line != "" && line != reported && time.Since(reportedAt) >= reportEvery {
			reported, reportedAt = line, time.Now()
			o.Report(line)
		}
		return line == ""
	})
	if err == nil && line != "" {
		err = fmt.Errorf("nothing has moved for %v: %s. See homeward status, and the log of any node that does not answer; then run this again", limit, line)
	}
	return s, err
}

// workDone changes for as long as any node catches up or verifies its disk, however slowly.
func workDone(s *survey.Survey) (sum uint64) {
	for _, n := range s.Nodes {
		if n.CatchingUp != nil {
			sum += n.CatchingUp.Have
		}
		if n.Verifying != nil {
			sum += uint64(n.Verifying.Bytes)
		}
	}
	return sum
}

// pendingUntilAll returns a line of progress, or the empty string once every shard
// passes the test. The other pending functions return the same.
func pendingUntilAll(s *survey.Survey, passes func(survey.Shard) bool, what string) string {
	passed := 0
	for _, shard := range s.Shards {
		if passes(shard) {
			passed++
		}
	}
	if passed == len(s.Shards) {
		return ""
	}
	return fmt.Sprintf("%d of %d shards %s%s", passed, len(s.Shards), what, describeDelays(s))
}

func describeDelays(s *survey.Survey) (text string) {
	for _, n := range s.Nodes {
		switch c := n.CatchingUp; {
		case !n.Answered():
			text += fmt.Sprintf("; %s does not answer", n.Name)
		case n.Speaks < s.Protocol:
			text += fmt.Sprintf("; %s runs a release that is too old for this cluster", n.Name)
		case c != nil:
			text += fmt.Sprintf("; %s has caught up %d%%", n.Name, 100*c.Have/c.Want)
		case n.Verifying != nil:
			text += fmt.Sprintf("; %s is verifying its disk", n.Name)
		}
	}
	return text
}
