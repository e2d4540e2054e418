package operate

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// ConfiguredTokens names the configuration's tokens that a salvage has put in doubt. It asks every node that has a ledger, since each has its own configuration.
func (o Operator) ConfiguredTokens(ctx context.Context) (names []string, err error) {
	s, err := o.Take(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, n := range s.Answering() {
		if n.Generation == "" {
			continue
		}
		web := o.HTTPClient(&n)
		listed, failed := homewardv1connect.NewAccessServiceClient(web, n.URL).ListTokens(ctx, connect.NewRequest(&pb.ListTokensRequest{}))
		web.CloseIdleConnections()
		if failed != nil {
			err = errors.Join(err, withoutCode(failed))
			continue
		}
		for _, token := range listed.Msg.Tokens {
			if token.Role == registry.DoubtedSteward {
				names = append(names, token.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}
