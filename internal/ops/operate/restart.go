package operate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// ownershipPatience bounds the wait for a node that was restarted or added to get its shards. That wait only spares
// bettors a second move, and a node that is slow, far away or has a wrong clock may get none until that is mended.
const ownershipPatience = 30 * time.Second

// Restart restarts the named nodes or sites, or all if none is named, one node at a
// time. It refuses beforehand what it can tell would not finish. It touches a node only while every
// shard has every copy, so a release that cannot rejoin takes down one node, and no more.
func (o Operator) Restart(ctx context.Context, targets []string) error {
	s, err := o.Take(ctx)
	if err != nil {
		return err
	}
	names, err := nodesNamed(s, targets)
	if err != nil {
		return err
	}
	if err := o.preflight(ctx, names); err != nil {
		return err
	}
	inForce := s.Protocol
	for i, name := range names {
		safe := func(s *survey.Survey) string {
			if pending := pendingRestart(s, names[i:]); pending != "" {
				return "not yet safe to restart " + name + ": " + pending
			}
			return ""
		}
		if s, err = o.await(ctx, safe); err != nil {
			return err
		}
		o.Report(fmt.Sprintf("restarting %s (%d of %d)", name, i+1, len(names)))
		if err := o.restart(ctx, s, name); err != nil {
			return fmt.Errorf("restart %s: %w", name, err)
		}
	}
	return o.awaitProtocol(ctx, inForce)
}

// awaitProtocol waits for the nodes to put a newer protocol in force, if they all speak one.
func (o Operator) awaitProtocol(ctx context.Context, before uint32) error {
	s, err := o.await(ctx, func(s *survey.Survey) string {
		if s.Upgrading() {
			return "every node speaks a newer protocol, and will soon use it"
		}
		return ""
	})
	if err != nil {
		return err
	}
	if s.Protocol > before {
		o.Report(fmt.Sprintf("protocol version %d is in force", s.Protocol))
	}
	if line := s.DescribeProtocol(); line != "" {
		o.Report(line)
	}
	return nil
}

func nodesNamed(s *survey.Survey, targets []string) (names []string, err error) {
	for _, target := range targets {
		if !slices.ContainsFunc(s.Nodes, func(n survey.Node) bool { return n.Name == target || n.Site == target }) {
			return nil, fmt.Errorf("this cluster has no site or node %q: homeward status lists those it has", target)
		}
	}
	for _, n := range s.Nodes {
		stopped := n.Draining && !n.Answered() // A drain ends by saying that it may be.
		if slices.Contains(targets, n.Name) || !stopped && (len(targets) == 0 || slices.Contains(targets, n.Site)) {
			names = append(names, n.Name)
		}
	}
	return names, nil
}

func pendingRestart(s *survey.Survey, names []string) string {
	return cmp.Or(pendingStop(s), pendingRedundancy(s), pendingDetour(s, names))
}

// pendingStop is for a node that an earlier run, or its own machine, has told to stop. It counts as a copy until it has.
func pendingStop(s *survey.Survey) string {
	if i := slices.IndexFunc(s.Nodes, func(n survey.Node) bool { return n.NotReady == node.IsStopping }); i >= 0 {
		return s.Nodes[i].Name + " is stopping"
	}
	return ""
}

func pendingRedundancy(s *survey.Survey) string {
	settles := s.OnlyLacksLostVolumes()
	whole := func(shard survey.Shard) bool { return shard.Redundant || settles && s.HasEveryVoter(shard) }
	return cmp.Or(pendingPlacement(s), pendingUntilAll(s, whole, "have every copy"))
}

// pendingDetour holds a restart back while one of its nodes carries the traffic of a region that is late. Every copy
// may be there, but nothing shows that the direct link could take the load. So it does if a link is cut, and shards need the detour.
func pendingDetour(s *survey.Survey, names []string) string {
	stops := s.Slack().Stops
	for _, name := range names {
		needed := s.Tally().StandIn > 0 || stops[name] > 0
		if needed && slices.ContainsFunc(s.Nodes, func(n survey.Node) bool { return len(n.Relays[name]) > 0 }) {
			return name + " carries the traffic of a link that is late or cut: mend the link, or name only the other nodes"
		}
	}
	return ""
}

func (o Operator) restart(ctx context.Context, s *survey.Survey, name string) error {
	before := s.Node(name)
	if before == nil || !before.Answered() {
		return fmt.Errorf("it does not answer: start or remove it, and restart the others by name")
	}
	err := o.call(ctx, before, func(ctx context.Context, nodes service) error {
		_, err := nodes.Restart(ctx, connect.NewRequest(&pb.RestartRequest{Boot: before.Boot}))
		return err
	})
	if err != nil {
		return withoutCode(err)
	}
	away := shardsAwayFrom(s, before.Site)
	var whole time.Time // When every shard first had every copy again.
	s, err = o.await(ctx, func(s *survey.Survey) string {
		switch n := s.Node(name); {
		case n == nil || !n.Answered():
			return "waiting for " + name + " to start; if this lasts, see its log"
		case n.Boot == before.Boot:
			return name + " is handing over its shards"
		}
		if pending := pendingRedundancy(s); pending != "" {
			return pending
		}
		whole = cmp.Or(whole, time.Now())
		return pendingReturn(without(s, away), name, time.Since(whole))
	})
	if err == nil {
		o.Report(fmt.Sprintf("%s is back, and runs %s", name, s.Node(name).Release))
	}
	return err
}

// shardsAwayFrom names the shards that are owned in another site. Whatever keeps one there, such as a late link, a restart will not end.
func shardsAwayFrom(s *survey.Survey, site string) (names []string) {
	for _, shard := range s.Shards {
		if owner := s.Node(shard.Owner); owner != nil && owner.Site != site {
			names = append(names, shard.Name)
		}
	}
	return names
}

func without(s *survey.Survey, shards []string) *survey.Survey {
	rest := *s
	rest.Shards = slices.DeleteFunc(slices.Clone(s.Shards), func(shard survey.Shard) bool { return slices.Contains(shards, shard.Name) })
	return &rest
}

func pendingReturn(s *survey.Survey, name string, waited time.Duration) string {
	if waited > ownershipPatience {
		return ""
	}
	return pendingOwnership(s, name)
}
