package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// revokeToken goes to a node that lists the token. An operator's token is listed only by those whose configuration has it.
func revokeToken(ctx context.Context, a *survey.Access, name string) error {
	nodes := []homewardv1connect.AccessServiceClient{a.AccessServiceClient}
	if (registry.Token{Name: name}).Configured() {
		nodes = append(nodes, a.Answering...)
	}
	var unlisted error
	for _, node := range nodes {
		listed, err := node.ListTokens(ctx, connect.NewRequest(&pb.ListTokensRequest{}))
		if err != nil && node == a.AccessServiceClient {
			return err
		} else if err != nil {
			unlisted = fmt.Errorf("a node that may have it in token_hashes could not be asked: %w", err)
		} else if i := slices.IndexFunc(listed.Msg.Tokens, func(t *pb.Token) bool { return t.Name == name }); i >= 0 {
			_, err := node.RevokeToken(ctx, connect.NewRequest(&pb.RevokeTokenRequest{Name: name, Id: listed.Msg.Tokens[i].Id}))
			return err
		}
	}
	// This only confirms an earlier revocation.
	if _, err := a.RevokeToken(ctx, connect.NewRequest(&pb.RevokeTokenRequest{Name: name, Id: registry.NoTokensID})); err != nil {
		return errors.Join(err, unlisted)
	}
	return nil
}
