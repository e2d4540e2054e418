package audit

import (
	"context"
	"math"
	"time"

	"connectrpc.com/connect"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/lab/probe"
)

// past is what a cluster says of its own history. It is zero if no node would tell: only an operator's token may list the actions.
type past struct {
	status *homewardv1.GetStatusResponse
	newest map[registry.Kind]time.Time // Of each kind of action.
}

func (c *cluster) past(ctx context.Context) past {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	for _, n := range c.anywhere.nodes {
		if p, err := pastAt(ctx, n); err == nil {
			return p
		}
	}
	return past{}
}

func pastAt(ctx context.Context, n *probe.Node) (past, error) {
	status, err := n.Status(ctx, answerTimeout)
	if err != nil {
		return past{}, err
	}
	p := past{status, map[registry.Kind]time.Time{}}
	for after := uint64(0); ; {
		page, err := n.Access.ListActions(ctx, connect.NewRequest(&homewardv1.ListActionsRequest{After: after}))
		if err != nil || len(page.Msg.Actions) == 0 {
			return p, err
		}
		for _, a := range page.Msg.Actions {
			after, p.newest[registry.Kind(a.Kind)] = a.Position, a.At.AsTime()
		}
	}
}

// mayHaveHadDeposit is false only if the cluster shows that it has had none. Nothing undoes a first deposit,
// so the answer also holds for every record that was read before the question.
func (p past) mayHaveHadDeposit() bool {
	// A salvage or a restore carries the deposit over, but may give up the action that names it.
	kind := p.status.GetGeneration().GetKind()
	hadALoss := kind == homewardv1.GenerationKind_GENERATION_KIND_SALVAGED || kind == homewardv1.GenerationKind_GENERATION_KIND_RESTORED
	return p.status == nil || hadALoss || !p.newest[registry.FirstDeposit].IsZero()
}

// protocol14Until returns the latest time, in microseconds, at which an owner may have gone by the rules of protocol 14. That is zero
// unless the cluster shows that it has been upgraded, or has yet to be.
func (p past) protocol14Until() int64 {
	const spreadsWithin = 5 * time.Second
	switch raised := p.newest[registry.ProtocolRaised]; {
	case p.status != nil && p.status.GetProtocol().GetInForce() < 15:
		return math.MaxInt64
	case raised.IsZero():
		return 0
	default:
		return raised.Add(spreadsWithin).UnixMicro()
	}
}
