package survey

import (
	"context"
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

// Access manages a cluster's tokens through one of its nodes.
type Access struct {
	homewardv1connect.AccessServiceClient
	// Answering has a client for every node that answered.
	Answering []NodeAccess
	// Silent names the others.
	Silent []string
}

// NodeAccess calls one node, and names it.
type NodeAccess struct {
	homewardv1connect.AccessServiceClient
	Name string
}

// Access chooses the node that hears the most owners. If that is not enough, the node will say what it lacks.
func (s Surveyor) Access(ctx context.Context) (*Access, error) {
	found, err := s.Take(ctx)
	if err != nil {
		return nil, err
	}
	access := &Access{AccessServiceClient: s.accessAt(bestForAccess(found.Nodes))}
	for _, n := range found.Nodes {
		if n.Answered() {
			access.Answering = append(access.Answering, NodeAccess{s.accessAt(n), n.Name})
		} else {
			access.Silent = append(access.Silent, n.Name)
		}
	}
	return access, nil
}

// bestForAccess needs no ready node, since owners that refuse bets may still take a revocation.
func bestForAccess(nodes []Node) Node {
	merit := func(n Node) (points int) {
		if !n.Answered() {
			return -1
		}
		for _, r := range n.status.GetRoutes() {
			if r.GetOwner() != "" {
				points += 2
			}
		}
		if n.Ready {
			points++
		}
		return points
	}
	return slices.MaxFunc(nodes, func(a, b Node) int { return merit(a) - merit(b) })
}

// RemovedAt returns when a name was last removed, by the owners' clocks. It is zero if no node says.
func (s *Survey) RemovedAt(name string) (latest time.Time) {
	for _, n := range s.Nodes {
		i, times := slices.Index(n.status.GetRemovedNodes(), name), n.status.GetRemovedAt()
		if i >= 0 && i < len(times) && times[i].AsTime().After(latest) {
			latest = times[i].AsTime()
		}
	}
	return latest
}

// HearsEveryOwner reports whether a node can serve every shard. One that is ready may not.
func HearsEveryOwner(status *pb.GetStatusResponse) bool {
	return !slices.ContainsFunc(status.GetRoutes(), func(r *pb.Route) bool { return r.GetOwner() == "" })
}

func (s Surveyor) accessAt(n Node) homewardv1connect.AccessServiceClient {
	return homewardv1connect.NewAccessServiceClient(s.HTTPClient(&n), n.URL)
}
