package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

const (
	tickEvery     = 10 * time.Millisecond
	describeEvery = 100 * time.Millisecond
	// handoverEvery lets a node give away one shard at a time.
	handoverEvery = 150 * time.Millisecond
	// stuckAfter is far longer than any turn that is getting on with its work.
	stuckAfter = time.Second
)

// loop drives a node's replicas, in turns. All that they do in one turn shares one
// write, and one frame for each peer. Only while it serves them (serve.go) does
// any other goroutine touch a replica.
type loop struct {
	*Node
	inbox inbox
	pace  pace

	catchUp  sharedBudget
	outbox   outbox
	dirty    []*replica      // Have work to do, or effects to carry out.
	page     []addressedCall // Room for the read of a page that is being submitted.
	unsealed bool            // Some replica has decisions that wait to be sealed.

	restedAt                       lease.Instant // When its last rest should have ended.
	tickAt, describeAt, handoverAt lease.Instant

	tickedAt atomic.Int64 // An Instant, for the watcher.
}

func (l *loop) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var news news
	for done := l.ctx.Done(); l.ctx.Err() == nil; {
		select {
		case <-done:
			return
		case <-l.inbox.wake:
		case <-timer.C:
		}
		l.inbox.takeNews(&news)
		// The clock is read after the news: a promise must not be dated before its renewal arrived.
		began := l.now()
		more := l.turn(began, &news)
		ended := l.now().Mono
		worked := ended.Since(began.Mono)
		l.metrics.turns.Observe(worked.Seconds())
		if l.restedAt = max(ended, l.pace.turnAt(began.Mono)); more {
			l.inbox.signal()
		} else {
			time.Sleep(l.restedAt.Since(ended))
		}
		due := l.tickAt
		if l.unsealed {
			due = min(due, l.pace.sealAt())
		}
		timer.Reset(due.Since(l.now().Mono))
	}
}

// turn takes in what has happened and carries out what follows. It reports
// whether it left work undone, so as not to keep leases waiting.
func (l *loop) turn(now shard.Time, news *news) (more bool) {
	for _, r := range news.synced {
		l.touch(r).Synced(now)
	}
	for _, m := range news.messages {
		to := l.touch(m.to)
		if _, bets := m.Body.(*shard.Forward); !bets {
			to.Receive(now, m.Message)
		} else if len(m.to.forwards) < maxForwards {
			m.to.forwards = append(m.to.forwards, m.Message)
		}
	}
	for _, errand := range news.errands {
		for _, r := range l.replicas {
			errand(l.touch(r), now)
		}
	}
	if now.Mono >= l.tickAt {
		l.tick(now)
	}
	// A lease has to last from one renewal until the next is accepted, so neither waits for bets.
	l.frameSends()
	l.outbox.sendOn(peer.Control)
	more = l.submitPages(now)
	l.serve(now)
	if l.ctx.Err() != nil {
		return false // A replica may have panicked, with its effects half made.
	}
	l.carryOut()
	return l.tidy() || more
}

// tidy forgets the replicas that have done all their work, and reports whether any has not.
func (l *loop) tidy() (more bool) {
	l.dirty = slices.DeleteFunc(l.dirty, func(r *replica) bool { return !r.dirty })
	return len(l.dirty) > 0
}

// touch notes that a replica must be served.
func (l *loop) touch(r *replica) *shard.Shard {
	if !r.dirty {
		r.dirty, l.dirty = true, append(l.dirty, r)
	}
	return r.Shard
}

func (l *loop) tick(now shard.Time) {
	l.pace.woke(now.Mono.Since(max(l.tickAt, l.restedAt)))
	l.tickAt = now.Mono.Add(tickEvery)
	l.tickedAt.Store(int64(now.Mono))
	routes := l.router.plan.Load().routes
	for slot, r := range l.replicas {
		if r.awake = r.Needed(now, routes[slot].Owner == 0); r.awake {
			l.touch(r).Tick(now)
		}
		if routes[slot].left() && r.Retire() {
			l.touch(r)
		}
		r.publishPost()
	}
	l.handOver(now)
	if now.Mono < l.describeAt {
		return
	}
	l.describeAt = now.Mono.Add(describeEvery)
	for _, r := range l.replicas {
		r.publishStatus()
	}
}

// handOver gives shards away one at a time, unless the node is about to stop.
func (l *loop) handOver(now shard.Time) {
	for _, r := range l.replicas {
		if (now.Mono >= l.handoverAt || l.leaving.Load()) && r.Heir() != 0 {
			l.handoverAt = now.Mono.Add(handoverEvery)
			l.touch(r).HandOver(now)
		}
	}
}

// stuck reports whether the loop has stopped turning, as it does when a disk hangs
// on a read. Any goroutine may ask.
func (l *loop) stuck() bool { return l.sinceTick() > stuckAfter }

func (l *loop) sinceTick() time.Duration { return l.now().Mono.Since(lease.Instant(l.tickedAt.Load())) }

// carryOut empties the effects, starting with those that take longest to complete.
func (l *loop) carryOut() {
	l.write()
	l.frameSends()
	l.outbox.send()
	for _, r := range l.dirty {
		e := &r.effects
		l.answer(e.Replies)
		for _, event := range e.Events {
			l.record(event)
		}
		*e = shard.Effects{Writes: emptied(e.Writes), Sends: e.Sends, Replies: emptied(e.Replies)}
	}
	l.outbox.send()
}

// frameSends moves the replicas' messages into the outbox.
func (l *loop) frameSends() {
	for _, r := range l.dirty {
		for i := range r.effects.Sends {
			m := &r.effects.Sends[i]
			l.outbox.add(m.To, channelOf(m.Body), itemMessage, func(b []byte) []byte { return shard.AppendMessage(b, m) })
		}
		r.effects.Sends = emptied(r.effects.Sends)
	}
}

func (l *loop) write() {
	count := 0
	for _, r := range l.dirty {
		count += len(r.effects.Writes)
	}
	if count == 0 {
		return
	}
	writes, written := make([]shard.Write, 0, count), make([]*replica, 0, count)
	for _, r := range l.dirty {
		for _, w := range r.effects.Writes {
			writes, written = append(writes, w), append(written, r)
		}
	}
	began := time.Now()
	l.disk.Write(writes, func(err error) {
		if err != nil {
			l.stop(err)
			return
		}
		l.inbox.post(func(n *news) { n.synced = append(n.synced, written...) })
		l.metrics.syncs.Observe(time.Since(began).Seconds())
	})
}

func (l *loop) answer(replies []shard.Reply) {
	for i := range replies {
		r := &replies[i]
		if from, ok := r.Caller.(remoteCaller); ok {
			l.outbox.addAnswer(from.node, r.Tag, &r.Answer)
		} else {
			r.Caller.Answer(r.Tag, &r.Answer)
		}
	}
}
