package gateway

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/call"
)

// withoutTooNew answers the calls that need a protocol which is not in force, and returns the others. During
// an upgrade, a node of the older release could neither read such a request, nor apply its record.
func withoutTooNew(b Backend, calls []call.Call) []call.Call {
	r, _ := b.Registry()
	inForce := r.InForce()
	if inForce == protocol.Newest {
		return calls
	}
	var refused []call.Ticket
	calls = slices.DeleteFunc(calls, func(c call.Call) bool {
		tooNew := c.Request.Protocol() > inForce
		if tooNew {
			refused = append(refused, c.Ticket)
		}
		return tooNew
	})
	if len(refused) > 0 {
		go refuseTooNew(b, inForce, refused) // The bets beside them must not wait.
	}
	return calls
}

// refuseTooNew makes the refusal final only if the registry confirms it. Another node may have heard of the
// newer protocol first, and have taken the same key.
func refuseTooNew(b Backend, was protocol.Version, refused []call.Ticket) {
	ctx, cancel := context.WithTimeout(context.Background(), tokenCheckTimeout)
	defer cancel()
	a := call.Answer{Code: call.Unavailable, Detail: "this node has only just heard, or cannot tell, whether the cluster's upgrade has ended: send it again"}
	err := b.ConfirmRegistry(ctx)
	if r, _ := b.Registry(); err == nil && r.InForce() == was {
		a = call.Answer{Code: call.OtherKind, Detail: fmt.Sprintf(
			"this needs protocol %d, and the cluster uses %d until every node has been upgraded: see homeward status", protocol.Newest, was)}
	}
	for _, t := range refused {
		t.Caller.Answer(t.Tag, &a)
	}
}
