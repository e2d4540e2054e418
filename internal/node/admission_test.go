package node

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/ledger"
	"github.com/kestrel-odds/homeward/internal/shard"
	"github.com/kestrel-odds/homeward/internal/topology"
)

func TestRoundThatIsCutShortGoesOnNextTurn(t *testing.T) {
	l, witness := &lonelyNode(time.Now()).loop, topology.Node(topology.Witness, 1)
	// A seat needs no storage, and answers every call at once.
	seat, err := shard.New(shard.Config{Self: witness, Founders: []topology.NodeID{witness}}, shard.Stored{}, nil, nil, shard.Time{}, &l.effects)
	if err != nil {
		t.Fatal(err)
	}
	r := &replica{Shard: seat}
	for tag := range uint64(maxQueued) {
		l.inbox.urgent.offer(&addressedCall{r, shard.Call{Request: ledger.Request{Op: ledger.Resolve}, Ticket: shard.Ticket{Tag: tag}}}, 0)
	}
	takeAll := func(round []addressedCall) []addressedCall { return l.inbox.urgent.take(round, maxQueued) }

	cut := false
	for l.submitFor(10*time.Microsecond, shard.Time{}, &l.round, takeAll) {
		cut = cut || len(l.round) > 0
	}
	if !cut || len(l.effects.Replies) != maxQueued {
		t.Fatalf("%d of %d calls were answered; cut short: %v", len(l.effects.Replies), maxQueued, cut)
	}
	for i, reply := range l.effects.Replies {
		if reply.Tag != uint64(i) {
			t.Fatalf("call %d was answered in place %d", reply.Tag, i)
		}
	}
}
