package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// obstacleGrace is how long an obstacle has to pass by itself, as when the command is run again
// while the node that it last restarted is still starting.
const obstacleGrace = 5 * time.Second

// preflight refuses a rolling restart that could not finish, before any node is touched. It
// names every reason at once.
func (o Operator) preflight(ctx context.Context, names []string) error {
	s, err := o.Await(ctx, obstacleGrace, func(s *survey.Survey) bool { return len(obstacles(s, names)) == 0 })
	if err != nil {
		return err
	}
	successors, refusals := o.successors(ctx, s, names)
	reasons := append(obstacles(s, names), refusals...)
	if len(reasons) == 0 {
		reasons = strandedByUpgrade(s, names, successors)
	}
	if len(reasons) > 0 {
		return fmt.Errorf("the restart could not finish, so no node was touched:\n  %s", strings.Join(reasons, "\n  "))
	}
	o.Report(describeSuccessors(names, successors))
	return nil
}

// obstacles lists what would keep the shards from having every copy, or a restarted node from
// getting its own back, until somebody acts.
func obstacles(s *survey.Survey, names []string) (reasons []string) {
	for _, n := range s.Nodes {
		named := slices.Contains(names, n.Name)
		switch {
		case n.Draining && !named: // It keeps nothing, or soon will not.
		case !n.Answered():
			reasons = append(reasons, fmt.Sprintf("%s does not answer (%s): start it, or drain it", n.Name, n.Problem))
		case n.DiskFull:
			reasons = append(reasons, fmt.Sprintf("the disk of %s is full: make room on it", n.Name))
		}
	}
	for _, store := range s.Stores {
		// Volumes that are in neither store may be lost for good.
		if store.FailsAsACopy() && !s.VolumesAreGone() {
			reasons = append(reasons, fmt.Sprintf(
				"a store of evicted volumes is failing (%s): mend it, or to change its URL restart that region's nodes by hand, one at a time", store.Trouble))
		}
	}
	if stopped := s.Waiting(); len(stopped) > 0 {
		reasons = append(reasons, fmt.Sprintf("%s stopped: homeward status says why", words.Count(len(stopped), "shard")+words.Agree(len(stopped), " is", " are")))
	}
	return reasons
}

// successors asks the nodes that answer what they would be after a restart.
func (o Operator) successors(ctx context.Context, s *survey.Survey, names []string) (successors []*pb.CheckRestartResponse, refusals []string) {
	successors = make([]*pb.CheckRestartResponse, len(names))
	problems := make([]error, len(names))
	var asking sync.WaitGroup
	for i, name := range names {
		n := s.Node(name)
		if n == nil {
			problems[i] = errors.New("it is no longer a member")
		} else if n.Answered() {
			asking.Go(func() { successors[i], problems[i] = o.successor(ctx, n) })
		}
	}
	asking.Wait()
	for i, err := range problems {
		if err != nil {
			refusals = append(refusals, fmt.Sprintf("%s: %v", names[i], err))
		}
	}
	return successors, refusals
}

func (o Operator) successor(ctx context.Context, n *survey.Node) (next *pb.CheckRestartResponse, err error) {
	err = o.call(ctx, n, func(ctx context.Context, nodes service) error {
		response, err := nodes.CheckRestart(ctx, connect.NewRequest(&pb.CheckRestartRequest{}))
		if err == nil {
			next = response.Msg
		}
		return err
	})
	return next, withoutCode(err)
}

// strandedByUpgrade plays the restart through. Each node has checked its successor against the
// protocol that is in force now, but that rises as soon as the last old node has been restarted.
func strandedByUpgrade(s *survey.Survey, names []string, successors []*pb.CheckRestartResponse) (reasons []string) {
	speaks := make(map[string]uint32)
	for _, n := range s.Nodes {
		speaks[n.Name] = n.Speaks
	}
	inForce := s.Protocol
	for i, name := range names {
		common := speaks[name]
		for _, version := range speaks {
			common = min(common, version)
		}
		inForce = max(inForce, common)
		speaks[name] = successors[i].Protocol.GetNewest()
		if speaks[name] < inForce {
			reasons = append(reasons, fmt.Sprintf("%s: release %s is too old for protocol version %d, which will be in force by its turn: install the same release everywhere",
				name, successors[i].Release, inForce))
		}
	}
	return reasons
}

// describeSuccessors makes a host that was left out of an upgrade easy to see.
func describeSuccessors(names []string, successors []*pb.CheckRestartResponse) string {
	var releases, parts []string
	runs := make(map[string][]string)
	for i, next := range successors {
		if runs[next.Release] == nil {
			releases = append(releases, next.Release)
		}
		runs[next.Release] = append(runs[next.Release], names[i])
	}
	for _, release := range releases {
		parts = append(parts, words.List(runs[release])+" will run "+release)
	}
	return strings.Join(parts, "; ")
}
