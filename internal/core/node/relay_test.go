package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// slabWith returns a slab of one token's calls. Each has a request id and a deadline that go with its tag.
func slabWith(token uint16, tags ...uint64) *call.Slab {
	slab := &call.Slab{Label: call.Label{Slot: 1, Token: token}}
	for _, tag := range tags {
		c := call.Call{Request: someBet, Ticket: call.Ticket{Tag: tag}, Progress: call.Progress{Deadline: lease.Instant(tag)}}
		c.Request.RequestID = fmt.Sprint("b", tag)
		slab.Add(&c)
	}
	return slab
}

func callsIn(slab *call.Slab) []call.Call {
	calls := make([]call.Call, slab.Len())
	for i := range calls {
		slab.At(i).Read(&calls[i])
	}
	return calls
}

// expiredAt returns the tags of the calls that the relay gives up on.
func (r *relay) expiredAt(now lease.Instant) (tags []uint64) {
	r.expire(now, func(reply *call.Reply) { tags = append(tags, reply.Tag) })
	return tags
}

func TestARelayedCallSaysWhetherItsMarketIsBusy(t *testing.T) {
	r, busy := relay{outbox: newOutbox()}, slabWith(1<<16-1, 1)
	busy.Busy = true
	r.send(s1, busy, 0, 0)
	r.send(s1, slabWith(1<<16-1, 2), 0, 0)
	for i, c := range drain(t, r.outbox, Live)[0].Calls {
		if c.label.Busy != (i == 0) || c.label.Token != busy.Token {
			t.Errorf("call %d came with %+v", i, c.label)
		}
	}
}

func TestOnlyTheUnansweredCallsOfAStrandedSlabAreTakenBack(t *testing.T) {
	r := relay{firstID: 100, outbox: newOutbox()}
	r.send(s1, slabWith(7, 1, 2, 3), 10, 10)
	r.send(s2, slabWith(7, 4), 20, 20)
	r.send(s1, slabWith(8, 5), 20, 20)
	r.send(s1, slabWith(8, 6, 7), 5, 30)
	r.answered(s1, &call.Ticket{Tag: 101})
	r.answered(s1, &call.Ticket{Tag: 104})

	toS1 := func(c *relayed) bool { return c.to == s1 }
	back, want := r.takeBack(toS1), []takenBack{{slabWith(7, 1, 3), s1, 10}, {slabWith(8, 6, 7), s1, 5}}
	if !slices.EqualFunc(back, want, func(a, b takenBack) bool {
		return a.Label == b.Label && a.to == b.to && a.arrivedAt == b.arrivedAt && slices.Equal(callsIn(a.Slab), callsIn(b.Slab))
	}) {
		t.Errorf("took back %+v", back)
	}

	// Whoever has them now answers them, so the relay must not.
	if r.answered(s1, &call.Ticket{Tag: 100}) || len(r.takeBack(toS1)) > 0 {
		t.Error("it still waits for a call that was taken back")
	}
	if got := r.expiredAt(lease.Instant(2 * relayTimeout)); fmt.Sprint(got) != "[4]" || r.calls.Len() > 0 || len(r.resent) > 0 {
		t.Errorf("calls %v expired, and %d are left", got, r.calls.Len())
	}
}

func TestASupervisedCallIsAnsweredOnceAndByTheTimeThatItWouldHaveExpired(t *testing.T) {
	r := relay{firstID: 100, outbox: newOutbox()}
	const arrivedAt, now = 10, lease.Instant(relayTimeout / 2)
	r.send(s1, slabWith(7, 9), now, now) // It is ahead in the relay, and expires later.
	drain(t, r.outbox, Live)
	original := slabWith(7, 1, 2)
	supervised := r.supervise(n1, original, arrivedAt, now)

	calls, want := callsIn(supervised), callsIn(original)
	for i := range want {
		want[i].Ticket = call.Ticket{Caller: remoteCaller(n1), Tag: 101 + uint64(i)}
	}
	if !slices.Equal(calls, want) || supervised.Label != original.Label || len(drain(t, r.outbox, Live)) > 0 {
		t.Fatalf("the replica gets %+v, or a peer gets something", calls)
	}

	if first := calls[0].Ticket; !r.answered(n1, &first) || first != original.At(0).Ticket() || r.answered(n1, &calls[0].Ticket) {
		t.Errorf("the first call's answer goes to %+v, or goes twice", first)
	}
	due := lease.Instant(arrivedAt).Add(relayTimeout)
	if got := fmt.Sprint(r.expiredAt(due), r.expiredAt(due+1), r.answered(n1, &calls[1].Ticket)); got != "[] [2] false" {
		t.Errorf("what expires when it is due, what just after, and whether a late answer counts: %s", got)
	}
}

func TestACallIsNotRepeatedWhileItsQueueIsComingUpToIt(t *testing.T) {
	for name, c := range map[string]struct {
		answered uint64
		copies   int
	}{"behind a slow one": {100, 0}, "overtaken": {102, 2}, "beside another queue's": {103, 3}} {
		r := relay{firstID: 100, outbox: newOutbox()}
		r.send(s1, slabWith(7, 1, 2, 3), 1, 1)
		r.send(s1, slabWith(8, 4), 1, 1)
		copiesAt := func(now time.Duration) (n int) {
			drain(t, r.outbox, Live)
			r.expiredAt(lease.Instant(now))
			for _, f := range drain(t, r.outbox, Live) {
				for _, call := range f.Calls {
					if call.Tag != 103 {
						n++
					}
				}
			}
			return n
		}
		copiesAt(relayAgainAfter * 9 / 10)
		r.answered(s1, &call.Ticket{Tag: c.answered})
		if got := copiesAt(relayAgainAfter * 11 / 10); got != c.copies {
			t.Errorf("%s: %d calls were repeated, want %d", name, got, c.copies)
		}
		if got := copiesAt(relayAgainAfter * 22 / 10); got < 2 || len(r.slow) > 0 {
			t.Errorf("%s: once the queue had stopped, %d were repeated", name, got)
		}
	}
}
