package main

import (
	"context"
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// configuredNode has saved every revocation, and says what a test likes of its configuration.
type configuredNode struct {
	homewardv1connect.AccessServiceClient
	names []string
	err   error
}

func (n *configuredNode) ListTokens(context.Context, *connect.Request[pb.ListTokensRequest]) (*connect.Response[pb.ListTokensResponse], error) {
	return connect.NewResponse(&pb.ListTokensResponse{Configured: n.names}), n.err
}

func (*configuredNode) RevokeToken(context.Context, *connect.Request[pb.RevokeTokenRequest]) (*connect.Response[pb.RevokeTokenResponse], error) {
	return connect.NewResponse(new(pb.RevokeTokenResponse)), nil
}

func TestANodeThatDoesNotSayCountsAsHavingAnOperatorsToken(t *testing.T) {
	const revoked = "init-00000001"
	clean := &configuredNode{names: []string{"init-00000002"}}
	for says, other := range map[string]*configuredNode{
		"":                                 clean,
		"it is in token_hashes on south-1": {names: []string{"init-00000002", revoked}},
		"south-1 runs an earlier release":  {},
		"south-1 cannot be asked":          {err: errors.New("the link broke")},
		"no answer from south-1":           nil,
	} {
		access := &survey.Access{AccessServiceClient: clean, Answering: []survey.NodeAccess{{AccessServiceClient: clean, Name: "north-1"}}}
		if other == nil {
			access.Silent = []string{"south-1"}
		} else {
			access.Answering = append(access.Answering, survey.NodeAccess{AccessServiceClient: other, Name: "south-1"})
		}
		if err := revokeToken(t.Context(), access, revoked); (err == nil) != (says == "") || err != nil && !strings.Contains(err.Error(), says) {
			t.Errorf("it should say %q, and gives %v", says, err)
		}
		if err := revokeToken(t.Context(), access, "wallet"); err != nil {
			t.Errorf("a token that no configuration can have gives %v", err)
		}
	}
}
