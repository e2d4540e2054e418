package node

import (
	"context"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// loopOfSeats returns a loop whose replicas need no storage and answer every call
// at once. They seem so costly that it takes as many helpers as it may.
func loopOfSeats(t *testing.T, seats int) *loop {
	t.Helper()
	was := runtime.GOMAXPROCS(6)
	t.Cleanup(func() { runtime.GOMAXPROCS(was) })
	l, witness := &lonelyNode(time.Now()).loop, topology.Node(topology.Witness, 1)
	l.Log = slog.New(slog.DiscardHandler)
	l.ctx, l.stop = context.WithCancelCause(t.Context())
	for range seats {
		r := &replica{backlog: backlog{cost: workPerHelper}}
		var err error
		if r.Shard, err = shard.New(shard.Config{Self: witness, Founders: []topology.NodeID{witness}}, shard.Stored{}, nil, nil, shard.Time{}, &r.effects); err != nil {
			t.Fatal(err)
		}
		l.replicas = append(l.replicas, r)
	}
	return l
}

func (l *loop) offer(to *replica, op ledger.Op, tag int) {
	c := &addressedCall{to, shard.Call{Request: ledger.Request{Op: op}, Ticket: shard.Ticket{Tag: uint64(tag)}}}
	l.inbox.queueFor(c).offer(c, 0)
}

func TestEveryCallIsServedOnceAndInOrderOverManyTurns(t *testing.T) {
	l := loopOfSeats(t, 3)
	for _, r := range l.replicas {
		for tag := range maxQueued {
			l.offer(r, ledger.Resolve, tag)
		}
	}
	turns := 0
	for more := true; more; turns++ {
		l.serve(shard.Time{})
		more = l.tidy()
	}
	if turns == 1 {
		t.Fatal("no replica's share of a turn ran out")
	}
	for _, r := range l.replicas {
		if len(r.effects.Replies) != maxQueued {
			t.Fatalf("%d of %d calls were answered", len(r.effects.Replies), maxQueued)
		}
		for i, reply := range r.effects.Replies {
			if reply.Tag != uint64(i) {
				t.Fatalf("call %d was answered in place %d", reply.Tag, i)
			}
		}
	}
}

func TestResolveGoesAheadOfBets(t *testing.T) {
	l := loopOfSeats(t, 1)
	r := l.replicas[0]
	r.room.Store(quantum)
	l.offer(r, ledger.Place, 1)
	l.offer(r, ledger.Resolve, 2)
	for more := true; more; more = l.tidy() {
		l.serve(shard.Time{})
	}
	if got := r.effects.Replies; len(got) != 2 || got[0].Tag != 2 {
		t.Fatalf("answered %+v", got)
	}
}

func TestReplicaThatIsPassedOverGoesFirstNextTurn(t *testing.T) {
	l := loopOfSeats(t, 2)
	hot, quiet := l.replicas[0], l.replicas[1]
	hot.cost = time.Second
	l.touch(hot)
	l.touch(quiet)
	if l.due(false)[0] != hot {
		t.Fatal("the costliest replica does not go first")
	}
	late := shift{began: time.Now().Add(-2 * serveTime), due: []*replica{quiet}}
	late.work()
	if !quiet.dirty || l.due(false)[0] != quiet {
		t.Fatal("a replica that was passed over waits behind one that was served")
	}
}

func TestPanicOnAnyGoroutineStopsTheNode(t *testing.T) {
	l := loopOfSeats(t, 8)
	for _, r := range l.replicas {
		r.forwards = []shard.Message{{Body: (*shard.Renewal)(nil)}}
		l.touch(r)
	}
	for more := true; more && l.ctx.Err() == nil; more = l.tidy() {
		l.serve(shard.Time{})
	}
	if l.ctx.Err() == nil {
		t.Fatal("the node carries on")
	}
}
