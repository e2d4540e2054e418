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
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// revokeToken succeeds only if no node can be brought to obey the token again. A node whose disk is
// emptied forgets every revocation, and goes by its configuration alone. So that must have lost an operator's token too.
func revokeToken(ctx context.Context, a *survey.Access, name string) error {
	var stillConfigured error
	if (registry.Token{Name: name}).Configured() {
		stillConfigured = requireUnconfigured(ctx, a, name) // Asked first, since the caller may be revoking its own token.
	}
	if err := recordRevocation(ctx, a, name); err != nil {
		return err
	}
	return stillConfigured
}

// requireUnconfigured takes a node that does not say what its configuration has for one that has the token.
func requireUnconfigured(ctx context.Context, a *survey.Access, name string) error {
	var listing, reasons []string
	for _, node := range a.Answering {
		listed, err := node.ListTokens(ctx, connect.NewRequest(&pb.ListTokensRequest{}))
		switch {
		case err != nil:
			reasons = append(reasons, fmt.Sprintf("%s cannot be asked: %v", node.Name, err))
		case len(listed.Msg.Configured) == 0: // Every configuration has a token.
			reasons = append(reasons, node.Name+" runs an earlier release, which does not say what it has: upgrade it")
		case slices.Contains(listed.Msg.Configured, name):
			listing = append(listing, node.Name)
		}
	}
	if len(listing) > 0 {
		reasons = append(reasons, "it is in token_hashes on "+words.List(listing))
	}
	if len(a.Silent) > 0 {
		reasons = append(reasons, "no answer from "+words.List(a.Silent))
	}
	if len(reasons) == 0 {
		return nil
	}
	return fmt.Errorf("the revocation is recorded, and every node refuses %s for now. But one that has its hash would obey it again with an empty disk:\n  %s\n"+
		"Replace that hash in every homeward.toml, restart the nodes in turn, and run this again", name, strings.Join(reasons, "\n  "))
}

// recordRevocation goes to a node that lists the token. An operator's token is listed only by those whose configuration has it.
func recordRevocation(ctx context.Context, a *survey.Access, name string) error {
	nodes := []homewardv1connect.AccessServiceClient{a.AccessServiceClient}
	var unasked error
	if (registry.Token{Name: name}).Configured() {
		for _, node := range a.Answering {
			nodes = append(nodes, node)
		}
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
