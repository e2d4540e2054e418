package shard

import (
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// admits offers a call with a new key, and reports whether it now waits.
func (r *callsRig) admits(op ledger.Op, market string, token uint16) bool {
	req := bet(fmt.Sprint("k", r.waiting.calls.Newest()))
	req.Op = op
	req.Market = market
	before := r.waiting.open
	r.proceed(&queued{Call: Call{Request: req, Token: token}, since: r.now}, r.ledger.Hash(&req.Key), &finding{presence: ledger.Absent})
	r.effects.Replies = nil
	return r.waiting.open > before
}

// flood offers calls until one is refused, and returns how many were admitted.
func (r *callsRig) flood(op ledger.Op) (n int) {
	for r.admits(op, "north.m", 1) {
		n++
	}
	return n
}

// newSlowRig's replica has been answering, but late.
func newSlowRig(t *testing.T) *callsRig {
	r := newCallsRig(t)
	for round := range 2 { // The first silence is taken for a failover.
		for i := range 100 {
			r.ask(bet(fmt.Sprint(round, "-", i)))
		}
		r.pass(waitBudget)
		r.release()
	}
	r.answers()
	return r
}

func TestAFloodOfBetsKeepsOutNothingElse(t *testing.T) {
	r := newSlowRig(t)
	if n := r.flood(ledger.Place); n > 1000 {
		t.Fatalf("a slow replica took %d bets", n)
	}
	r.want([]bool{
		r.admits(ledger.Place, "north.other", 1), r.admits(ledger.Place, "north.m", 2),
		r.admits(ledger.Resolve, "north.m", 1), r.admits(ledger.SetStatus, "north.m", 1),
	}, "[true true true true]")

	r.ask(as(ledger.Resolve, "1-0"), bet("1-1"))
	finishReads(&r.effects)
	r.want(r.answers(), "[1-0@102 1-1@103]")
}

func TestAFloodOfResolvesKeepsOutNothingElse(t *testing.T) {
	r := newSlowRig(t)
	if n := r.flood(ledger.Resolve); n > 1000 {
		t.Fatalf("a slow replica took %d resolves", n)
	}
	r.want([]bool{r.admits(ledger.Place, "north.m", 1), r.admits(ledger.Resolve, "north.m", 2), r.admits(ledger.SetStatus, "north.m", 1)}, "[true true true]")
}

// Neither the largest market nor the largest token is then the resolves', so no seat is reserved for them.
func TestManyMarketsAndTokensDoNotKeepAResolveOut(t *testing.T) {
	r := newSlowRig(t)
	r.flood(ledger.Place)
	for i := range uint16(1000) {
		r.admits(ledger.Place, fmt.Sprint("north.m", i), 2+i)
	}
	r.want([]bool{r.admits(ledger.Place, "north.late", 5000), r.admits(ledger.Resolve, "north.m", 1)}, "[false true]")
}

func TestQueuedResolvesLeaveBetsAShareOfEachTake(t *testing.T) {
	r := newCallsRig(t)
	for i := range 2 * callsPerTake {
		r.submit(&Call{Request: as(ledger.Resolve, fmt.Sprint(i))}, 0)
	}
	r.submit(&Call{Request: bet("a")}, 0)
	r.take()
	r.want(r.ordinary.Len(), "0")
}

func TestAnOwnerTakesWhatAnotherReplicaHasAdmitted(t *testing.T) {
	r := newSlowRig(t)
	r.flood(ledger.Place)
	r.submit(&Call{Request: bet("forwarded")}, south)
	r.ask()
	r.want(r.decided[len(r.decided)-1], "forwarded")
}

func TestOnlyCallsThatALivingOwnerLetsExpireShutTheWindow(t *testing.T) {
	for _, dead := range []bool{false, true} {
		r := newCallsRig(t)
		r.owner = south
		r.ownerless = dead
		r.ask(bet("a"))
		r.pass(MaxWait + 1)
		r.want(r.flood(ledger.Place) == maxHeld, fmt.Sprint(dead))
		r.want(r.admits(ledger.SetStatus, "north.m", 1), "true")
	}
}

func TestCallsAreNotForwardedAgainToAnOwnerThatIsWorkingThroughThem(t *testing.T) {
	r := newSlowRig(t)
	r.owner = south
	r.flood(ledger.Place)
	r.flush()
	r.pass(forwardAgainAfter + 1)
	r.want(len(r.sent), "1")
}

func TestAStandingQueueTakesOnlySuspensions(t *testing.T) {
	r := newCallsRig(t)
	r.submit(&Call{Request: bet("bet")}, 0)
	r.submit(&Call{Request: as(ledger.Resolve, "resolve")}, 0)
	r.now = r.now.Add(maxQueueDelay + 1)
	r.submit(&Call{Request: bet("forwarded")}, south)
	suspension := ledger.Request{Op: ledger.SetStatus, Key: ledger.Key{Market: "north.m", RequestID: "suspension"}, Status: ledger.Suspended}
	r.ask(bet("late"), as(ledger.Resolve, "late"), suspension)
	r.want(r.answers(), "[overloaded overloaded]")
	r.want(r.sent[0].(*Refusal).Keys[0].RequestID, "forwarded")
	r.want(r.decided, "[resolve suspension bet]")
}

func TestALateQueueWithNoOwnerIsNotCalledAnOverload(t *testing.T) {
	r := newCallsRig(t)
	r.owner = south
	r.ownerless = true
	r.submit(&Call{Request: bet("first")}, 0)
	r.now = r.now.Add(maxQueueDelay + 1)
	r.ask(bet("second"))
	r.want(r.answers(), "[unavailable]")
}

// A seat that was never given up would narrow the window for good.
func TestEveryWayOfLeavingGivesUpTheSeat(t *testing.T) {
	want := newSlowRig(t).flood(ledger.Place)
	for name, leave := range map[string]func(*callsRig){
		"refused by the owner": func(r *callsRig) {
			for r.waiting.rewind(r.now); r.waiting.open > 0; {
				r.onRefusal(&Refusal{Code: Overloaded, Keys: []ledger.Key{r.waiting.next().Request.Key}})
			}
		},
		"expired with no owner": func(r *callsRig) {
			r.ownerless = true
			r.waiting.sweep(r.now+1, r.leaveExpired)
		},
	} {
		r := newSlowRig(t)
		r.flood(ledger.Place)
		leave(r)
		if got := r.flood(ledger.Place); got < want/3 {
			t.Errorf("%s: there is room for %d calls, where there was for %d", name, got, want)
		}
	}
}

// After a restart every key of an open market needs the disk, and a flood gets there before the rule can act.
func TestAFloodThatWaitsForTheDiskLeavesRoomForASuspension(t *testing.T) {
	r := newCallsRig(t)
	for range lookupBounds[ReadKey].waiting + 1 {
		r.lookUp(&queued{Call: Call{Request: bet("a")}})
	}
	r.want(r.answers(), "[overloaded]")
	r.lookUp(&queued{Call: Call{Request: ledger.Request{Op: ledger.SetStatus, Key: ledger.Key{Market: "north.m", RequestID: "s"}}}})
	r.want(r.answers(), "[]")
}
