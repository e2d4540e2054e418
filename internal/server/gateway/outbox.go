package gateway

import (
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// outbox follows a stream's items from admission until the sender takes their
// answers. It is all that the backend sees of the stream, and it never waits for
// the client.
type outbox struct {
	limits    *limits
	nodeCalls *quota
	changed   chan struct{} // Tells the sender to call take.

	mu        sync.Mutex
	room      sync.Cond // Wakes the receiver.
	slots     []slot    // The calls in flight. The backend's tag is an index here.
	free      []uint32  // The slots that are not in use.
	inFlight  int64     // The weight of the calls in the slots.
	replies   []reply
	unread    int64 // The weight of the replies.
	sealed    bool  // No more items are admitted.
	end       error // Why it was sealed.
	abandoned bool  // The sender has gone.
}

// slot remembers what the backend's answer will not say.
type slot struct {
	tag      uint64 // The client's, which need not be unique.
	op       ledger.Op
	weight   int64
	key      ledger.Key
	admitted time.Time
}

// reply is an answer on its way to the client.
type reply struct {
	failure
	tag       uint64
	op        ledger.Op
	durableIn topology.Sites
	admitted  time.Time      // Zero if the item was refused.
	record    ledger.Record  // After a failure, only its key is set.
	reading   *shard.Reading // For a read that succeeded.
}

func (r *reply) weight() int64 {
	if r.reading == nil {
		return 1
	}
	return 1 + int64(len(r.reading.Records))
}

func newOutbox(limits *limits, nodeCalls *quota) *outbox {
	o := &outbox{limits: limits, nodeCalls: nodeCalls, changed: make(chan struct{}, 1)}
	o.room.L = &o.mu
	return o
}

// admit takes calls that bear the client's tags. It refuses those that do not
// fit, and returns the rest in the same slice, addressed to itself.
func (o *outbox) admit(calls []shard.Call) []shard.Call {
	now := time.Now()
	o.mu.Lock()
	defer o.mu.Unlock()
	// Every stream and every answer touches the node's count, so room is claimed for
	// all the calls at once, and what they do not use is given back.
	var unused int64
	for i := range calls {
		unused += weightOf(&calls[i].Request)
	}
	claimed := o.nodeCalls.used.Add(unused)
	n := 0
	for i := range calls {
		c := &calls[i]
		switch op, weight := c.Request.Op, weightOf(&c.Request); {
		case o.sealed:
			o.push(refusal(c, shuttingDown))
		case o.inFlight+weight > withHeadroom(o.limits.streamCalls, op):
			o.push(refusal(c, streamFull))
		case claimed-unused+weight > withHeadroom(o.limits.nodeCalls, op):
			o.push(refusal(c, nodeFull))
		default:
			c.Ticket = shard.Ticket{Caller: o, Tag: o.occupy(slot{c.Tag, op, weight, c.Request.Key, now})}
			if n != i {
				calls[n] = *c
			}
			n, unused = n+1, unused-weight
		}
	}
	o.nodeCalls.release(unused)
	return calls[:n]
}

func (o *outbox) occupy(s slot) uint64 {
	o.inFlight += s.weight
	if len(o.free) == 0 {
		o.slots = append(o.slots, s)
		return uint64(len(o.slots) - 1)
	}
	i := o.free[len(o.free)-1]
	o.free = o.free[:len(o.free)-1]
	o.slots[i] = s
	return uint64(i)
}

// refuse answers a call that was never admitted.
func (o *outbox) refuse(c *shard.Call, why failure) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.push(refusal(c, why))
}

func refusal(c *shard.Call, why failure) reply {
	return reply{failure: why, tag: c.Tag, op: c.Request.Op, record: ledger.Record{Key: c.Request.Key}}
}

// Answer implements shard.Caller.
func (o *outbox) Answer(tag uint64, a *shard.Answer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	s := &o.slots[tag]
	o.nodeCalls.release(s.weight)
	o.inFlight -= s.weight
	r := reply{failure: failureOf(a), tag: s.tag, op: s.op, durableIn: a.DurableIn, admitted: s.admitted, record: a.Record, reading: a.Reading}
	if r.failed() {
		r.record = ledger.Record{Key: s.key}
	}
	o.free = append(o.free, uint32(tag))
	o.push(r)
}

// push wakes the sender only for the first reply since it last took them.
func (o *outbox) push(r reply) {
	if o.abandoned {
		return
	}
	o.unread += r.weight()
	if o.replies = append(o.replies, r); len(o.replies) == 1 {
		o.wakeSender()
	}
}

func (o *outbox) wakeSender() {
	select {
	case o.changed <- struct{}{}:
	default:
	}
}

// take trades the sender's last slice for the replies that are ready, and says
// whether they are the stream's last.
func (o *outbox) take(spent []reply) (replies []reply, last bool) {
	clear(spent) // Or it would keep their pages alive.
	if int64(cap(spent)) > 2*o.limits.unread {
		spent = nil // One burst should not cost memory for the life of the stream.
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	replies, o.replies, o.unread = o.replies, spent[:0], 0
	o.room.Signal()
	return replies, o.sealed && o.inFlight == 0
}

// awaitRoom holds the receiver while the client is behind with its reading. It
// reports whether to go on.
func (o *outbox) awaitRoom() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.unread >= o.limits.unread && !o.sealed {
		o.room.Wait()
	}
	return !o.sealed
}

// seal admits no more. The stream will end with the first seal's error, once the
// calls in flight are answered.
func (o *outbox) seal(end error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.sealed {
		o.sealed, o.end = true, end
	}
	o.room.Signal()
	o.wakeSender()
}

// ending returns the error that the outbox was sealed with.
func (o *outbox) ending() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.end
}

// abandon drops every answer, now and to come. Their records stand, and a client
// that sends the items again gets them.
func (o *outbox) abandon() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sealed, o.abandoned, o.replies = true, true, nil
	o.room.Signal()
}
