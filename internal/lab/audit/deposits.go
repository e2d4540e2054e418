package audit

import (
	"context"

	"connectrpc.com/connect"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/lab/probe"
)

// mayHaveHadDeposit is false only if the cluster shows that it has had none. Nothing undoes a first deposit,
// so the answer also holds for every record that was read before the question.
func (c *cluster) mayHaveHadDeposit(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	for _, n := range c.anywhere.nodes {
		if may, err := mayHaveHadDeposit(ctx, n); err == nil {
			return may
		}
	}
	return true // Only an operator's token may list the actions.
}

func mayHaveHadDeposit(ctx context.Context, n *probe.Node) (bool, error) {
	status, err := n.Status(ctx, answerTimeout)
	if err != nil {
		return true, err
	}
	// A salvage or a restore carries the deposit over, but may give up the action that names it.
	if kind := status.GetGeneration().GetKind(); kind == homewardv1.GenerationKind_GENERATION_KIND_SALVAGED || kind == homewardv1.GenerationKind_GENERATION_KIND_RESTORED {
		return true, nil
	}
	for after := uint64(0); ; {
		page, err := n.Access.ListActions(ctx, connect.NewRequest(&homewardv1.ListActionsRequest{After: after}))
		if err != nil || len(page.Msg.Actions) == 0 {
			return err != nil, err
		}
		for _, a := range page.Msg.Actions {
			if after = a.Position; a.Kind == string(registry.FirstDeposit) {
				return true, nil
			}
		}
	}
}
