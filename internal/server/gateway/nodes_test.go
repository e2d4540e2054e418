package gateway

import (
	"errors"
	"testing"

	"google.golang.org/grpc/metadata"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// The add was interrupted while its request lay in a paused node, which makes it once it wakes.
func TestARemovalOutdatesAnAddThatWasNeverMade(t *testing.T) {
	h := start(t, accept)
	id, err := topology.ParseNode("south-3")
	must(t, err)
	ctx := metadata.AppendToOutgoingContext(authorized(t.Context()), registry.IfAtHeader, "0")
	if h.grpc.Invoke(ctx, homewardv1connect.NodeServiceRemoveNodeProcedure, &pb.RemoveNodeRequest{Name: id.String()}, new(pb.RemoveNodeResponse)) == nil {
		t.Error("it removed a node that was never added")
	}
	late := registry.Change{Kind: registry.NodeAdded, Node: registry.Node{ID: id}, IfAt: new(uint64(0))}
	if err := h.Amend(t.Context(), late); !errors.Is(err, registry.ErrRefused) {
		t.Errorf("the add got %v", err)
	}
}
