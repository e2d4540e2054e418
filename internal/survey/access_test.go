package survey

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
)

// agreeable has no tokens, and says at once that any is revoked.
type agreeable struct {
	homewardv1connect.UnimplementedAccessServiceHandler
}

func (agreeable) RevokeToken(context.Context, *connect.Request[pb.RevokeTokenRequest]) (*connect.Response[pb.RevokeTokenResponse], error) {
	return connect.NewResponse(new(pb.RevokeTokenResponse)), nil
}

func (agreeable) ListTokens(context.Context, *connect.Request[pb.ListTokensRequest]) (*connect.Response[pb.ListTokensResponse], error) {
	return connect.NewResponse(new(pb.ListTokensResponse)), nil
}

// A node of an older release does not wait for the others, so its success says nothing of a silent one.
func TestAnOlderNodesWordIsNotEnoughForARevocation(t *testing.T) {
	for _, speaks := range []protocol.Version{protocol.TokenLeases - 1, protocol.TokenLeases} {
		members := []*pb.Node{{Name: "north-1"}, {Name: "south-1", Url: "http://127.0.0.1:1"}}
		mux := http.NewServeMux()
		mux.Handle(homewardv1connect.NewAccessServiceHandler(agreeable{}))
		mux.Handle(homewardv1connect.NewClusterServiceHandler(fakeNode{&pb.GetStatusResponse{Node: "north-1", Nodes: members, Protocol: &pb.Protocol{Newest: uint32(speaks)}}}))
		server := httptest.NewServer(mux)
		defer server.Close()
		access, err := Surveyor{Cluster: client.Cluster{Nodes: []client.Node{{URL: server.URL}}}, Timeout: time.Minute}.Access(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		unsure, err := access.Revoke(t.Context(), "wallet")
		if succeeded := err == nil && slices.Equal(unsure, []string{"south-1"}); succeeded != (speaks == protocol.TokenLeases) {
			t.Errorf("through a node of protocol %d: got %v and the error %v", speaks, unsure, err)
		}
	}
}
