package service

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// admits offers a call with a new key, and reports whether it now waits.
func (r *callsRig) admits(op schema.Op, market string, token uint16) bool {
	req := bet(fmt.Sprint("k", r.waiting.calls.Newest()))
	req.Op = op
	req.Market = market
	before := r.waiting.open
	r.proceed(queuedOf(call.Call{Request: req, Token: token}, r.now), r.ledger.Hash(&req.Key), &finding{presence: ledger.Absent})
	r.effects.Replies = nil
	return r.waiting.open > before
}

// flood offers calls until one is refused, and returns how many were admitted.
func (r *callsRig) flood(op schema.Op) (n int) {
	for r.admits(op, "north.m", 1) {
		n++
	}
	return n
}

func TestQueuedResolvesLeaveBetsAShareOfEachTake(t *testing.T) {
	r := newCallsRig(t)
	for i := range 2 * callsPerTake {
		r.submit(&call.Call{Request: as(schema.Resolve, fmt.Sprint(i))}, 0)
	}
	r.submit(&call.Call{Request: bet("a")}, 0)
	r.take()
	r.want(r.queues[call.Ordinary].count, "0")
}

func TestNeitherReadsNorBetsWaitInTheOthersQueue(t *testing.T) {
	read := schema.Request{Op: schema.Read, Key: schema.Key{Market: "north.m"}, Local: true}
	behindFlood := func(flood, late schema.Request) *callsRig {
		r := newCallsRig(t)
		for range 2 * callsPerTake {
			r.submit(&call.Call{Request: flood}, 0)
		}
		r.now = r.now.Add(maxQueueDelay + 1)
		r.submit(&call.Call{Request: late}, 0)
		r.take()
		return r
	}
	r := behindFlood(read, bet("late"))
	r.want(r.decided, "[late]")
	r = behindFlood(bet("flood"), read)
	if replies := r.effects.Replies; len(replies) != 1 || replies[0].Answer.Reading == nil {
		t.Errorf("the read got %+v", replies)
	}
}

func TestAReplicaThatHoldsAllItMayStillTakesASuspension(t *testing.T) {
	r := newCallsRig(t)
	r.owner = south
	r.want(r.flood(schema.Place), fmt.Sprint(maxHeld))
	r.want(r.admits(schema.SetStatus, "north.m", 1), "true")
}

func TestCallsAreNotForwardedAgainToAnOwnerThatIsWorkingThroughThem(t *testing.T) {
	r := newCallsRig(t)
	r.owner = south
	r.ask(bet("a"), bet("b"))
	r.flush()
	r.pass(forwardAgainAfter - 1)
	r.noteWait(&queued{since: r.waiting.oldest().since})
	r.pass(2)
	r.want(len(r.sent), "1")
	r.pass(forwardAgainAfter)
	r.want(len(r.sent), "2")
}

func TestAStandingQueueTakesWritesOnlyWhileItsOwnerIsHeard(t *testing.T) {
	suspension := schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: "north.m", RequestID: "suspension"}, Status: schema.Suspended}
	for _, c := range []struct {
		owned            bool
		answers, decided string
	}{{true, "[]", "[suspension resolve late-resolve bet forwarded late]"}, {false, "[unavailable unavailable]", "[suspension resolve bet]"}} {
		r := newCallsRig(t)
		r.ownerless = !c.owned
		r.submit(&call.Call{Request: bet("bet")}, 0)
		r.submit(&call.Call{Request: as(schema.Resolve, "resolve")}, 0)
		r.now = r.now.Add(maxQueueDelay + 1)
		r.submit(&call.Call{Request: bet("forwarded")}, south)
		r.ask(bet("late"), as(schema.Resolve, "late-resolve"), suspension)
		r.want(r.answers(), c.answers)
		r.want(r.decided, c.decided)
	}
}

func TestOnlyAStopQueuesAheadOfAStop(t *testing.T) {
	r := newCallsRig(t)
	change := func(op schema.Op, id string, status schema.Status) *call.Call {
		return &call.Call{Request: schema.Request{Op: op, Key: schema.Key{Market: "north.m", RequestID: id}, Status: status}}
	}
	for _, op := range []schema.Op{schema.Place, schema.Resolve, schema.Create, schema.Amend, schema.SetStatus} {
		r.submit(change(op, "other", schema.Open), 0)
	}
	r.submit(change(schema.SetStatus, "suspension", schema.Suspended), 0)
	r.submit(change(schema.SetStatus, "close", schema.Closed), south)
	r.take()
	r.want(r.decided[:2], "[suspension close]")
}

func TestATokensStandingQueueNeitherDelaysNorRefusesAnothersBet(t *testing.T) {
	r := newCallsRig(t)
	forward := func(id string, bearer uint64) {
		req := bet(id)
		req.Bearer = bearer
		r.submit(&call.Call{Request: req}, south)
	}
	for range 4 * callsPerTake {
		forward("flood", 1)
	}
	r.now = r.now.Add(MaxWait * 3 / 4)
	forward("quiet", 1<<16+1)
	if r.take(); !slices.Contains(r.decided, "quiet") {
		t.Error("it was not among the first to be decided")
	}
}

func TestTokensGetEqualPartsOfATakeThoughOneCameFirstAndHasABusyMarket(t *testing.T) {
	r := newCallsRig(t)
	for _, label := range []call.Label{{Token: 1}, {Token: 1, Class: call.Class{Busy: true}}, {Token: 2}} {
		label.Priority = call.Ordinary
		slab := &call.Slab{Label: label}
		for range callsPerTake {
			slab.Add(&call.Call{Request: bet("a")})
		}
		r.calls.submit(slab, south, arrival{})
		r.now++
	}
	r.take()
	var taken []int
	for _, own := range r.queues[call.Ordinary].tokens {
		if own.token != 0 {
			taken = append(taken, callsPerTake-own.count)
		}
	}
	r.want(taken, fmt.Sprint([]int{callsPerTake / 4, callsPerTake / 4, callsPerTake / 2}))
}

func TestACallIsTakenForLostOnlyIfItsOwnTokensOvertakeIt(t *testing.T) {
	for bearer, lost := range map[uint64]bool{1: true, 2: false} {
		var w waiting
		oldest, later := bet("oldest"), bet("later")
		oldest.Bearer, later.Bearer = 1, bearer
		w.add(queuedOf(call.Call{Request: oldest}, 0), 0, 1)
		for range 3 {
			w.add(queuedOf(call.Call{Request: later}, 0), 0, 2)
		}
		w.take(&later.Key, 2, func(*queued) {})
		if w.overtaken() != lost {
			t.Errorf("behind the answered calls of token %d, that of token 1 is taken for lost: %v", bearer, !lost)
		}
	}
}

func TestALateQueueWithNoOwnerIsNotCalledAnOverload(t *testing.T) {
	r := newCallsRig(t)
	r.owner = south
	r.ownerless = true
	r.submit(&call.Call{Request: bet("first")}, 0)
	r.now = r.now.Add(maxQueueDelay + 1)
	r.ask(bet("second"))
	r.want(r.answers(), "[unavailable]")
}

// After a restart every key of an open market needs the disk, and a flood gets there before the rule can act.
func TestAFloodThatWaitsForTheDiskLeavesRoomForASuspension(t *testing.T) {
	r := newCallsRig(t)
	for range lookupBounds[replica.ReadKey].waiting + 1 {
		r.lookUp(&queued{Call: call.Call{Request: bet("a")}})
	}
	r.want(r.answers(), "[overloaded]")
	r.lookUp(&queued{Call: call.Call{Request: schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: "north.m", RequestID: "s"}}}})
	r.want(r.answers(), "[]")
}
