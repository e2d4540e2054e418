package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// ErrNoMember means that a node cannot be removed, because it was never added.
var ErrNoMember = errors.New("it is not a member")

// ErrNameTaken means that another command has added a node of that name, somewhere else.
var ErrNameTaken = errors.New("the cluster turns this machine away")

// ErrSteppedAside means that a region has been returned, but takes no shards while its links are slow.
var ErrSteppedAside = errors.New("it has stepped aside for its slow links")

// propagating is the line of progress until a survey shows the change.
const propagating = "waiting for the nodes to hear of the change"

const inPlace = "have their replicas where they should be"

func pendingPlacement(s *survey.Survey) string {
	return pendingUntilAll(s, func(shard survey.Shard) bool { return shard.Placed }, inPlace)
}

// pendingPlacementBeside waits for the moves in one node's site. Adding or draining it causes none elsewhere.
func pendingPlacementBeside(s *survey.Survey, name string) string {
	return pendingUntilAll(s, func(shard survey.Shard) bool { return shard.PlacedBeside(name) }, inPlace)
}

// Add makes a node a member, and waits until it has its share of the shards.
func (o Operator) Add(ctx context.Context, name, url, peerAddress string) error {
	o.Cluster.Nodes = append(slices.Clip(o.Cluster.Nodes), client.Node{URL: url}) // The operator has given it.
	// Wait for the node first: moving replicas to one that is down would cause needless handovers.
	if err := o.awaitNewNode(ctx, name, url); err != nil {
		return err
	}
	var placed time.Time
	err := o.change(ctx, func(ctx context.Context, nodes service) error {
		_, err := nodes.AddNode(ctx, connect.NewRequest(&pb.AddNodeRequest{Name: name, Url: url, PeerAddress: peerAddress}))
		return err
	}, func(s *survey.Survey) string { return pendingAdd(s, name, &placed) })
	if err != nil && strings.Contains(err.Error(), registry.NameTaken) {
		return fmt.Errorf("%w: %w", ErrNameTaken, err)
	}
	return err
}

// pendingAdd notes in placed when it first finds every replica where it should be.
func pendingAdd(s *survey.Survey, name string, placed *time.Time) string {
	if n := s.Node(name); n == nil || n.Draining {
		return propagating
	}
	if pending := pendingPlacementBeside(s, name); pending != "" {
		return pending
	}
	*placed = cmp.Or(*placed, time.Now())
	return pendingReturn(s, name, time.Since(*placed))
}

func (o Operator) awaitNewNode(ctx context.Context, name, url string) error {
	web := o.HTTPClient(&survey.Node{URL: url})
	web.Timeout = o.Timeout
	defer web.CloseIdleConnections()
	_, err := o.await(ctx, func(*survey.Survey) string {
		response, err := web.Get(url + "/healthz")
		if err != nil {
			return "waiting for " + name + " to start, at " + url
		}
		response.Body.Close()
		return ""
	})
	return err
}

// pendingOwnership waits for a node to own the shards that it should.
func pendingOwnership(s *survey.Survey, name string) string {
	return pendingUntilAll(s, func(shard survey.Shard) bool { return shard.Preferred != name || shard.Owner == name }, "have the owner that they should")
}

// Drain moves a node's replicas to its neighbours, and waits until they have gone.
func (o Operator) Drain(ctx context.Context, name string) error {
	return o.change(ctx, func(ctx context.Context, nodes service) error {
		_, err := nodes.DrainNode(ctx, connect.NewRequest(&pb.DrainNodeRequest{Name: name}))
		return err
	}, func(s *survey.Survey) string { return pendingDrain(s, name) })
}

// pendingDrain also says what to do about a dead node. Placement gives that its share like any
// other, and no swap onto it can end, so waiting alone would never help.
func pendingDrain(s *survey.Survey, name string) string {
	if n := s.Node(name); n != nil && !n.Draining {
		return propagating
	}
	line := pendingPlacementBeside(s, name)
	for _, n := range s.Nodes {
		if line != "" && n.Silent() && !n.Draining && strings.HasPrefix(name, n.Site) {
			line += fmt.Sprintf("; replicas that are to move to %s wait until you start it, or run `homeward node drain %[1]s` too", n.Name)
		}
	}
	return line
}

// Remove drains a node, and then has the others stop talking to it.
func (o Operator) Remove(ctx context.Context, name string) error {
	var notYet bool
	remove := func(ctx context.Context, nodes service) error {
		_, err := nodes.RemoveNode(ctx, connect.NewRequest(&pb.RemoveNodeRequest{Name: name}))
		notYet = connect.CodeOf(err) == connect.CodeFailedPrecondition
		return err
	}
	s, err := o.Take(ctx)
	if err != nil {
		return err
	} else if s.Node(name) == nil {
		// Only the cluster can tell a node that was already removed from a wrong name.
		if err = o.ask(ctx, remove); !notYet {
			return err
		} else if strings.Contains(err.Error(), registry.NoSuchNode) {
			return fmt.Errorf("%w: %w", ErrNoMember, err)
		}
		// It is a member after all, added since the survey.
	}
	if err := o.Drain(ctx, name); err != nil {
		return err
	}
	// The node that is asked must see for itself that every shard has left it, and
	// cannot while any is between owners.
	_, interrupted := o.await(ctx, func(*survey.Survey) string {
		if err = o.ask(ctx, remove); notYet {
			return err.Error()
		}
		return ""
	})
	return cmp.Or(interrupted, err)
}

// CheckNotAddedAgain fails if a node that was removed is seen to be a member. A survey that is only late shows it as draining.
func (o Operator) CheckNotAddedAgain(ctx context.Context, name string) error {
	if s, err := o.Take(ctx); err == nil && s.Node(name) != nil && !s.Node(name).Draining {
		return fmt.Errorf("another command has added %s meanwhile: run this again if it is to go", name)
	}
	return nil
}

// Empty hands a region's shards to the other, and waits until it owns none.
func (o Operator) Empty(ctx context.Context, region string) error {
	return o.change(ctx, func(ctx context.Context, nodes service) error {
		_, err := nodes.EmptyRegion(ctx, connect.NewRequest(&pb.EmptyRegionRequest{Region: region}))
		return err
	}, func(s *survey.Survey) string {
		return pendingUntilAll(s, func(shard survey.Shard) bool { return shard.Owner != "" && !strings.HasPrefix(shard.Owner, region) }, "are owned outside "+region)
	})
}

// CheckStoppable fails unless every shard can do without a region. It allows a moment for
// the shards that have just moved.
func (o Operator) CheckStoppable(ctx context.Context, region string) error {
	s, err := o.Await(ctx, stoppablePatience, func(s *survey.Survey) bool { return s.StoppedWithout(region) == 0 })
	if err != nil {
		return err
	}
	if stopped := s.StoppedWithout(region); stopped > 0 {
		return fmt.Errorf("%s owns nothing, but do not stop it: %d of %d shards would take no bets without it. See homeward status, and run this again",
			region, stopped, len(s.Shards))
	}
	return nil
}

// Return lets an emptied region own its shards, and waits until it does, or until ErrSteppedAside.
func (o Operator) Return(ctx context.Context, region string) error {
	wait := homecoming{region: region}
	err := o.change(ctx, func(ctx context.Context, nodes service) error {
		_, err := nodes.ReturnRegion(ctx, connect.NewRequest(&pb.ReturnRegionRequest{Region: region}))
		return err
	}, func(s *survey.Survey) string { return wait.pending(s, time.Now()) })
	if err == nil && wait.inVain {
		return ErrSteppedAside
	}
	return err
}

// homecoming is the wait for a region to own its shards.
type homecoming struct {
	region     string
	asideSince time.Time
	inVain     bool
}

func (h *homecoming) pending(s *survey.Survey, now time.Time) string {
	line := pendingUntilAll(s, func(shard survey.Shard) bool {
		home, _, _ := strings.Cut(shard.Name, "/")
		return home != h.region || strings.HasPrefix(shard.Owner, home) // The other region may be down.
	}, "are in place")
	if line == "" || !s.AsideForLinks(h.region) || len(s.Waiting()) > 0 {
		h.asideSince = time.Time{}
		return line
	}
	h.asideSince = cmp.Or(h.asideSince, now)
	h.inVain = now.Sub(h.asideSince) > ownershipPatience
	if h.inVain {
		return ""
	}
	return line
}
