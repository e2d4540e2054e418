package survey

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
)

// Access manages a cluster's tokens through one of its nodes.
type Access struct {
	homewardv1connect.AccessServiceClient
	surveyor Surveyor
	nodes    []Node
	asked    Node
}

// Access chooses a node that is ready and hears every owner, or else any that answers,
// which will say what it lacks. It prefers one of a release that waits for revocations to take effect.
func (s Surveyor) Access(ctx context.Context) (*Access, error) {
	found, err := s.Take(ctx)
	if err != nil {
		return nil, err
	}
	serves := func(n Node) bool { return n.Ready && HearsEveryOwner(n.status) }
	chosen := slices.IndexFunc(found.Nodes, func(n Node) bool { return serves(n) && n.awaitsRevocations() })
	if chosen < 0 {
		chosen = slices.IndexFunc(found.Nodes, serves)
	}
	if chosen < 0 {
		chosen = max(0, slices.IndexFunc(found.Nodes, func(n Node) bool { return n.Answered() }))
	}
	return &Access{s.accessAt(found.Nodes[chosen]), s, found.Nodes, found.Nodes[chosen]}, nil
}

func (n Node) awaitsRevocations() bool { return n.Speaks >= uint32(protocol.TokenLeases) }

// Revoke returns the nodes that have not confirmed a revocation, and may take the token for reads. It fails if they may take it for more.
func (a *Access) Revoke(ctx context.Context, token string) (unsure []string, err error) {
	if _, err := a.RevokeToken(ctx, request(&pb.RevokeTokenRequest{Name: token})); err != nil {
		return nil, err
	}
	unsure = a.mayAccept(ctx, token)
	if len(unsure) > 0 && !a.asked.awaitsRevocations() {
		return nil, fmt.Errorf("the revocation is recorded, but the cluster has yet to be upgraded, and these nodes have not confirmed it: %s. "+
			"If they are running, they take the token until they hear from the others: bring them back in touch, or stop them", strings.Join(unsure, ", "))
	}
	return unsure, nil
}

// HearsEveryOwner reports whether a node can serve every shard. One that is ready may not.
func HearsEveryOwner(status *pb.GetStatusResponse) bool {
	return !slices.ContainsFunc(status.GetRoutes(), func(r *pb.Route) bool { return r.GetOwner() == "" })
}

func (s Surveyor) accessAt(n Node) homewardv1connect.AccessServiceClient {
	return homewardv1connect.NewAccessServiceClient(s.Cluster.HTTPClient(), n.URL)
}

// mayAccept names the nodes that do not confirm that a token is revoked. If a node
// refuses the surveyor's own token, that is the revoked one, and counts as confirmation.
func (a *Access) mayAccept(ctx context.Context, token string) []string {
	ctx, cancel := context.WithTimeout(ctx, a.surveyor.Timeout)
	defer cancel()
	unsure := make([]string, len(a.nodes))
	var wg sync.WaitGroup
	for i, n := range a.nodes {
		wg.Go(func() {
			listed, err := a.surveyor.accessAt(n).ListTokens(ctx, request(&pb.ListTokensRequest{}))
			gone := err == nil && !slices.ContainsFunc(listed.Msg.Tokens, func(t *pb.Token) bool { return t.Name == token })
			if !gone && connect.CodeOf(err) != connect.CodeUnauthenticated {
				unsure[i] = n.Name
			}
		})
	}
	wg.Wait()
	return slices.DeleteFunc(unsure, func(name string) bool { return name == "" })
}
