package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/lease"
	"github.com/kestrel-odds/homeward/internal/peer"
	"github.com/kestrel-odds/homeward/internal/shard"
)

const (
	tickEvery     = 10 * time.Millisecond
	describeEvery = 100 * time.Millisecond
	// handoverEvery lets a node give away one shard at a time.
	handoverEvery = 150 * time.Millisecond
	// stuckAfter is far longer than any turn that is getting on with its work.
	stuckAfter = time.Second
	// maxForwards bounds the Forwards that wait for a turn. Further ones are
	// dropped, and their senders repeat them.
	maxForwards = 16 << 10
)

// loop is the one goroutine that touches a node's replicas. All that they do in
// one turn shares one write, and one frame for each peer.
type loop struct {
	*Node
	kept  []*replica
	inbox inbox
	pace  pace

	effects  shard.Effects
	catchUp  shard.Budget
	outbox   outbox
	dirty    []*replica      // Have had something happen since their last Flush.
	round    []addressedCall // Taken from the inbox, and not yet submitted.
	page     []addressedCall // The same, for reads of pages.
	forwards []addressedMessage
	unsealed bool // Some replica has decisions that wait to be sealed.

	restedAt                       lease.Instant // When its last rest should have ended.
	tickAt, describeAt, handoverAt lease.Instant

	tickedAt atomic.Int64 // An Instant, for the watcher.
}

func (l *loop) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var news news
	for done := l.ctx.Done(); ; {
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
		if l.restedAt = max(ended, began.Mono.Add(l.pace.period)); more {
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
		if _, bets := m.Body.(*shard.Forward); !bets {
			l.touch(m.to).Receive(now, m.Message)
		} else if len(l.forwards) < maxForwards {
			l.forwards = append(l.forwards, m)
		}
	}
	for _, errand := range news.errands {
		for _, r := range l.kept {
			errand(l.touch(r), now)
		}
	}
	l.takeForwards(now)
	more = l.submitCalls(now)
	if now.Mono >= l.tickAt {
		l.tick(now)
	}
	if now.Mono >= l.pace.sealAt() {
		l.seal(now)
	}
	l.flush(now)
	l.carryOut()
	return more || len(l.dirty)+len(l.forwards) > 0
}

// touch notes that a replica needs a Flush.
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
	for _, r := range l.kept {
		l.touch(r).Tick(now)
		r.publishPost()
	}
	if now.Mono < l.describeAt {
		return
	}
	l.describeAt = now.Mono.Add(describeEvery)
	for _, r := range l.kept {
		if now.Mono >= l.handoverAt && r.Heir() != 0 {
			l.handoverAt = now.Mono.Add(handoverEvery)
			r.HandOver(now)
		}
		r.status.Store(new(r.Status()))
	}
}

// stuck reports whether the loop has stopped turning, as it does when a disk hangs
// on a read. Any goroutine may ask.
func (l *loop) stuck() bool {
	return l.now().Mono.Since(lease.Instant(l.tickedAt.Load())) > stuckAfter
}

// seal closes every shard's batch at once, so that they share their frames and a sync.
func (l *loop) seal(now shard.Time) {
	l.unsealed = false
	for _, r := range l.kept {
		if (r.dirty || r.Unsealed()) && l.touch(r).Seal(now) {
			l.pace.sealedAt = now.Mono
		}
	}
}

// flush goes round the replicas in turn, for up to flushTime.
func (l *loop) flush(now shard.Time) {
	flushed := 0
	for began, due := time.Now(), len(l.dirty); flushed < due && time.Since(began) < flushTime; flushed++ {
		r := l.dirty[flushed]
		if r.dirty = r.Flush(now); r.dirty {
			l.dirty = append(l.dirty, r)
		}
		l.unsealed = l.unsealed || r.Unsealed()
		r.room.Store(int64(r.Room()))
	}
	l.dirty = slices.Delete(l.dirty, 0, flushed)
}

// carryOut empties the effects, starting with those that take longest to complete.
func (l *loop) carryOut() {
	e := &l.effects
	if len(e.Writes) > 0 {
		l.write(e.Writes)
	}
	for i := range e.Sends {
		m := &e.Sends[i]
		l.outbox.add(m.To, channelOf(m.Body), itemMessage, func(b []byte) []byte { return shard.AppendMessage(b, m) })
	}
	l.outbox.send()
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
		l.record(event)
	}
	*e = shard.Effects{Sends: emptied(e.Sends), Replies: emptied(e.Replies)}
}

func (l *loop) write(writes []shard.Write) {
	written := make([]*replica, len(writes))
	for i, w := range writes {
		written[i] = l.replicaOf(w.Shard)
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
