package shard

import (
	"strconv"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// ownerless is a replica that knows no owner, so every call that it takes waits.
type ownerless struct{ callHost }

func (ownerless) deciding() bool   { return false }
func (ownerless) ownerAlive() bool { return false }
func (ownerless) inFlight() int    { return 0 }

func newOwnerlessCalls(t *testing.T) *calls {
	l, err := ledger.Load(ledger.NewMemIndex(), nil)
	if err != nil {
		t.Fatal(err)
	}
	return &calls{replica: ownerless{}, ledger: l, out: new(Effects)}
}

// offer submits a call with a new key, and reports whether it was admitted.
func (c *calls) offer(op ledger.Op) bool {
	key := ledger.Key{Market: "north.final", RequestID: strconv.Itoa(c.queued() + c.waiting.open)}
	c.out.Replies = nil
	c.submit(&Call{Request: ledger.Request{Op: op, Key: key}}, 0)
	return len(c.out.Replies) == 0
}

func TestAFloodOfResolvesKeepsOutNeitherBetsNorSuspensions(t *testing.T) {
	c := newOwnerlessCalls(t)
	for c.offer(ledger.Resolve) {
	}
	if bet, suspension := c.offer(ledger.Place), c.offer(ledger.SetStatus); !bet || !suspension {
		t.Fatalf("admitted the bet: %v, and the suspension: %v", bet, suspension)
	}
	c.take()
	if first := c.waiting.oldest().Request.Op; first != ledger.Resolve || c.ordinary.Len() > 0 {
		t.Errorf("began with a call of kind %d, and left %d bets in the queue", first, c.ordinary.Len())
	}
}

func TestResolvesThatWaitForAnOwnerLeaveRoomForASuspension(t *testing.T) {
	c := newOwnerlessCalls(t)
	for c.offer(ledger.Resolve) {
		c.take()
	}
	if !c.offer(ledger.SetStatus) {
		t.Error("the suspension was refused")
	}
}
