package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/lease"
	"github.com/kestrel-odds/homeward/internal/peer"
	"github.com/kestrel-odds/homeward/internal/shard"
	"github.com/kestrel-odds/homeward/internal/topology"
)

const (
	// maxLanes bounds a node's lanes. Few are better than many: whatever a lane's
	// shards do in one turn shares one write, and one frame for each peer.
	maxLanes = 2

	tickEvery     = 5 * time.Millisecond
	describeEvery = 100 * time.Millisecond
	// batchDelay is how long a decision waits for others to share its entry.
	batchDelay = 2 * time.Millisecond
)

// lane is one goroutine, and the replicas that only it touches.
type lane struct {
	node     *Node
	number   int
	replicas []*replica

	mu    sync.Mutex
	inbox inbox
	wake  chan struct{}

	effects shard.Effects
	catchUp shard.Budget
	outbox  outbox
	dirty   []*replica // Have had something happen since their last Flush.

	tickAt, describeAt lease.Instant
	sealAt             lease.Instant // Zero unless a decision waits to be sealed.
}

// replica is a shard, and what other goroutines may know of it.
type replica struct {
	*shard.Shard
	id    topology.ShardID
	lane  *lane
	dirty bool

	post   atomic.Uint64 // A packed post.
	status atomic.Pointer[shard.Status]
}

func newLane(n *Node, number int) *lane {
	return &lane{
		node: n, number: number, wake: make(chan struct{}, 1), outbox: outbox{node: n},
		catchUp: shard.Budget{BytesPerSecond: catchUpBytesPerSecond / float64(len(n.lanes))},
	}
}

func (l *lane) add(s *shard.Shard) *replica {
	status := s.Status()
	r := &replica{Shard: s, id: status.Shard, lane: l}
	r.status.Store(&status)
	l.replicas = append(l.replicas, r)
	return r
}

func (l *lane) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var in inbox
	for done := l.node.ctx.Done(); ; {
		select {
		case <-done:
			return
		case <-l.wake:
		case <-timer.C:
		}
		l.mu.Lock()
		in, l.inbox = l.inbox, in
		l.mu.Unlock()
		// The clock is read after the inbox is taken: a promise must not be dated before its renewal arrived.
		next := l.turn(l.node.now(), &in)
		in.clear()
		timer.Reset(next.Since(l.node.now().Mono))
	}
}

// turn takes in all that has happened, carries out what follows, and returns
// when the next turn is due.
func (l *lane) turn(now shard.Time, in *inbox) lease.Instant {
	l.takeIn(now, in)
	if now.Mono >= l.tickAt {
		l.tick(now)
	}
	if l.sealAt != 0 && now.Mono >= l.sealAt {
		l.seal(now)
	}
	l.flush(now)
	l.carryOut()
	switch {
	case len(l.dirty) > 0:
		return now.Mono
	case l.sealAt != 0:
		return min(l.sealAt, l.tickAt)
	}
	return l.tickAt
}

func (l *lane) takeIn(now shard.Time, in *inbox) {
	for _, r := range in.synced {
		l.touch(r).Synced(now)
	}
	for _, m := range in.messages {
		l.touch(m.to).Receive(now, m.Message)
	}
	for i := range in.calls {
		c := &in.calls[i]
		l.touch(c.to).Submit(now, &c.Call)
	}
	for _, errand := range in.errands {
		for _, r := range l.replicas {
			errand(l.touch(r), now)
		}
	}
}

// touch notes that a replica needs a Flush.
func (l *lane) touch(r *replica) *shard.Shard {
	if !r.dirty {
		r.dirty, l.dirty = true, append(l.dirty, r)
	}
	return r.Shard
}

func (l *lane) tick(now shard.Time) {
	l.tickAt = now.Mono.Add(tickEvery)
	for _, r := range l.replicas {
		l.touch(r).Tick(now)
		r.post.Store(postOf(r.Role()).pack())
	}
	if now.Mono < l.describeAt {
		return
	}
	l.describeAt = now.Mono.Add(describeEvery)
	for _, r := range l.replicas {
		if r.Heir() != 0 && l.node.handovers.enter(now.Mono) {
			r.HandOver(now)
		}
		r.status.Store(new(r.Status()))
	}
}

func (l *lane) seal(now shard.Time) {
	l.sealAt = 0
	for _, r := range l.replicas {
		if r.dirty || r.Unsealed() {
			l.touch(r).Seal(now)
		}
	}
}

func (l *lane) flush(now shard.Time) {
	unfinished := l.dirty[:0]
	for _, r := range l.dirty {
		if r.dirty = r.Flush(now); r.dirty {
			unfinished = append(unfinished, r)
		}
		if l.sealAt == 0 && r.Unsealed() {
			l.sealAt = now.Mono.Add(batchDelay)
		}
	}
	l.dirty = unfinished
}

// carryOut empties the effects, starting with those that take longest to complete.
func (l *lane) carryOut() {
	e := &l.effects
	for i := range e.Sends {
		m := &e.Sends[i]
		l.outbox.add(m.To, channelOf(m.Body), itemMessage, func(b []byte) []byte { return shard.AppendMessage(b, m) })
	}
	l.outbox.send()
	if len(e.Writes) > 0 {
		l.write(e.Writes)
	}
	for i := range e.Replies {
		r := &e.Replies[i]
		if from, ok := r.Caller.(remoteCaller); ok {
			l.outbox.addAnswer(from.node, r.Tag, &r.Answer)
		} else {
			r.Caller.Answer(r.Tag, &r.Answer)
		}
	}
	l.outbox.send()
	for _, event := range e.Events {
		l.node.record(event)
	}
	*e = shard.Effects{Sends: emptied(e.Sends), Replies: emptied(e.Replies)}
}

func (l *lane) write(writes []shard.Write) {
	written := make([]*replica, len(writes))
	for i, w := range writes {
		slot, _ := l.node.slot(w.Shard)
		written[i] = l.node.replicas[slot]
	}
	l.node.disk.Write(writes, func(err error) {
		if err != nil {
			l.node.stop(err)
			return
		}
		l.post(func(in *inbox) { in.synced = append(in.synced, written...) })
	})
}

// channelOf keeps what holds a lease out of the way of data, and new bets out
// of the way of catch-up.
func channelOf(body shard.Body) peer.Channel {
	switch body := body.(type) {
	case *shard.Renewal, *shard.Report, *shard.VoteRequest, *shard.Vote:
		return peer.Control
	case *shard.Append:
		if body.Bulk {
			return peer.Bulk
		}
	}
	return peer.Live
}

// handoverGate lets a node give away one shard at a time.
type handoverGate struct{ opensAt atomic.Int64 }

func (g *handoverGate) enter(now lease.Instant) bool {
	const handoverTime = 150 * time.Millisecond
	at := g.opensAt.Load()
	return int64(now) >= at && g.opensAt.CompareAndSwap(at, int64(now.Add(handoverTime)))
}
