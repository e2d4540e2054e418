package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// revokeToken goes to a node that lists the token. An operator's token is listed only by those whose configuration has it.
func revokeToken(ctx context.Context, a *survey.Access, name string) error {
	nodes := []homewardv1connect.AccessServiceClient{a.AccessServiceClient}
	var unasked error
	if (registry.Token{Name: name}).Configured() {
		nodes = append(nodes, a.Answering...)
		if len(a.Silent) > 0 {
			unasked = fmt.Errorf("no answer from %s", strings.Join(a.Silent, ", "))
		}
	}
	for _, node := range nodes {
		listed, err := node.ListTokens(ctx, connect.NewRequest(&pb.ListTokensRequest{}))
		if err != nil && node == a.AccessServiceClient {
			return err
		} else if err != nil {
			unasked = errors.Join(unasked, err)
		} else if i := slices.IndexFunc(listed.Msg.Tokens, func(t *pb.Token) bool { return t.Name == name }); i >= 0 {
			_, err := node.RevokeToken(ctx, connect.NewRequest(&pb.RevokeTokenRequest{Name: name, Id: listed.Msg.Tokens[i].Id}))
			return err
		}
	}
	// This only confirms an earlier revocation.
	_, err := a.RevokeToken(ctx, connect.NewRequest(&pb.RevokeTokenRequest{Name: name, Id: registry.NoTokensID}))
	if connect.CodeOf(err) == connect.CodeFailedPrecondition && unasked != nil {
		return fmt.Errorf("%s is not revoked, and a node that could not be asked may have it in token_hashes: %w\n"+
			"take its hash out there before that node starts, or run this again once it answers", name, unasked)
	}
	return err
}
