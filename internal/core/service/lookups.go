package service

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// lookups holds the calls that need one kind of read from the disk. Each kind has bounds
// of its own, so that a flood of old keys or pages holds up no new bet on an open market.
type lookups struct {
	// Changes of status, resolves, transfers and the rest take turns, so that a flood of one holds up none of the others.
	waiting [4]fairQueue[queued]
	turn    int
	running []*lookup
	// spare holds finished ones, cleared, for their memory. With those that run, they are never more than may run at once.
	spare   []*lookup
	idle    int  // Calls of expire since one was last started.
	perRead int  // How many calls the disk has lately served in lookupTrip. Zero until a read was slower.
	quick   bool // The last read took no longer than quickRead.
}

// A Read costs a hand-off to another thread and a turn of the node, which is more than a search costs while its pages
// are in the kernel's cache. So while reads are quick, up to quickCalls calls share one, even if each could have its own.
const quickRead, quickCalls = 10 * time.Millisecond, 16

// lookup is the calls that share one Read. calls is set to nil if they time out before it
// finishes.
type lookup struct {
	calls    []queued
	searches []ledger.Search // Room for one for each call.
	oldest   lease.Instant
}

// lookupBounds say how many calls may wait in a queue, how many share a Read, and how many Reads run at once.
var lookupBounds = [...]struct{ waiting, perRead, reads int }{
	replica.ReadKey:     {16 << 10, 32, 16},
	replica.ReadColdKey: {16 << 10, 64, 16},
	replica.ReadPage:    {1 << 10, 1, 2},

	replica.ReadStoredKey:  {1 << 10, 4, 16},
	replica.ReadStoredPage: {1 << 8, 1, 2},
}

// storedReadsPerTurn bounds the work on a page from a store after its call has been refused. A page of a
// sparse market takes up to 1,000 requests, and would otherwise keep every other page out for that long.
const storedReadsPerTurn = 32

func (l *lookups) queueFor(req *schema.Request) *fairQueue[queued] {
	switch policyOf(req).flow {
	case vital:
		return &l.waiting[0]
	case resolving:
		return &l.waiting[1]
	case transferring:
		return &l.waiting[3]
	}
	return &l.waiting[2]
}

func (l *lookups) queued() (n int) {
	for i := range l.waiting {
		n += l.waiting[i].count
	}
	return n
}

// next takes a call from the next queue that has one. There must be one.
func (l *lookups) next() queued {
	for {
		l.turn = (l.turn + 1) % len(l.waiting)
		if queue := &l.waiting[l.turn]; queue.count > 0 {
			return queue.pop(queue.next())
		}
	}
}

// start takes the next calls for a read.
func (l *lookups) start(size int, now lease.Instant) *lookup {
	var batch *lookup
	if last := len(l.spare) - 1; last >= 0 {
		batch, l.spare = l.spare[last], l.spare[:last]
	} else {
		batch = new(lookup)
	}
	batch.calls, batch.searches = slices.Grow(batch.calls, size)[:size], slices.Grow(batch.searches, size)[:size]
	batch.oldest, l.idle = now, 0
	for i := range batch.calls {
		batch.calls[i] = l.next()
		batch.oldest = min(batch.oldest, batch.calls[i].since)
	}
	l.running = append(l.running, batch)
	return batch
}

// recycle takes a lookup whose read has ended, and whose calls have all moved on.
func (l *lookups) recycle(batch *lookup) {
	clear(batch.calls)
	clear(batch.searches)
	batch.calls, batch.searches = batch.calls[:0], batch.searches[:0]
	l.spare = append(l.spare, batch)
}

// timed sizes later reads by one that has finished. A node's shards share one queue for the disk. If
// their reads made that longer than MaxWait, every call would expire before its read was done.
func (l *lookups) timed(calls int, took time.Duration) {
	l.quick = took <= quickRead
	fit := int(time.Duration(calls) * lookupTrip / max(took, 1))
	if took > lookupTrip {
		l.perRead = max(fit, 1)
	} else if l.perRead != 0 {
		l.perRead = max(l.perRead, min(fit, 2*calls))
	}
}

// lookUp sets a call aside until the disk has been read.
func (c *calls) lookUp(q *queued) { c.lookUpBy(c.kindOfRead(&q.Request), q) }

func (c *calls) lookUpBy(kind replica.ReadKind, q *queued) {
	stored := kind.WaitsForStore()
	if stored {
		setAside(c, q)
	}
	queue := c.lookups[kind].queueFor(&q.Request)
	own := queue.queueOf(q.Request.Bearer, q.Token)
	queue.push(own, q.since, 1, *q)
	queue.trim(own, 1, lookupBounds[kind].waiting, func(dropped *queued) {
		why := "too many requests are waiting for the disk of " + c.self.String()
		if dropped.forwarded() || !stored {
			c.refuse(dropped, call.Overloaded, why)
			return
		}
		// No window holds these back, so they are asked back only when the queue may have moved on.
		c.reply(dropped.Ticket, call.Answer{Code: call.Overloaded, Detail: why, RetryAfter: max(retryHint, own.delay(c.now))})
	})
}

// kindOfRead keeps ReadKey for writes. Most cancels and releases may need it, and any token
// can ask for old keys.
func (c *calls) kindOfRead(req *schema.Request) replica.ReadKind {
	switch {
	case schema.IsInternal(req.Market): // The registry's pages must not wait behind those of clients.
		return replica.ReadKey
	case req.Op == schema.Read:
		return replica.ReadPage
	case req.Op == schema.Get, req.Op == schema.GetRemaining:
		return replica.ReadColdKey
	case req.OnStatement():
		return replica.ReadKey
	}
	if head, ok := c.ledger.Head(req.Market); ok && (head.Status == schema.Open || head.Status == schema.Suspended) {
		return replica.ReadKey
	}
	return replica.ReadColdKey
}

// nextSize returns how many of the waiting calls should share the next read, if so many more may start. Unless the disk is quick, it uses them all.
func (l *lookups) nextSize(free, most int) int {
	size := (l.queued() + free - 1) / free
	if l.quick {
		size = max(size, min(l.queued(), quickCalls))
	}
	return min(size, most, cmp.Or(l.perRead, most))
}

// startLookups starts as many reads as the waiting calls need, or as may run.
func (c *calls) startLookups() {
	for kind, bounds := range lookupBounds {
		for l := &c.lookups[kind]; l.queued() > 0 && len(l.running) < bounds.reads; {
			batch := l.start(l.nextSize(bounds.reads-len(l.running), bounds.perRead), c.now)
			c.out.Reads = append(c.out.Reads, c.readFor(replica.ReadKind(kind), batch))
		}
	}
}

// startRecount reads the next piece of the totals that the ledger had before a restart, if it wants one.
func (c *calls) startRecount() {
	if c.ledger == nil {
		return
	}
	if books, r := c.ledger, c.ledger.Recount(); r != nil {
		c.out.Reads = append(c.out.Reads, &replica.Read{Kind: replica.ReadReplay, Run: r.Run, Then: func() { books.ConcludeRecount(r) }})
	}
}

func (c *calls) readFor(kind replica.ReadKind, batch *lookup) *replica.Read {
	type job interface {
		Run()
		ReadFrom(ledger.Batches)
	}
	jobs := make([]job, len(batch.calls))
	for i, q := range prefetched(c.ledger, batch.calls) {
		switch req := &q.Request; {
		case req.Op != schema.Read:
			batch.searches[i].Begin(c.ledger, req)
			jobs[i] = &batch.searches[i]
		case req.OnStatement():
			jobs[i] = c.ledger.Statement(req.Account, req.After, int(req.Limit)).For(req, c.replica.WallTime)
		default:
			jobs[i] = c.ledger.Query(req.Market, req.After, int(req.Limit))
		}
		if kind.WaitsForStore() {
			jobs[i].ReadFrom(c.stored)
		}
	}
	var page *ledger.Query // One that may pause. It has its read to itself.
	if kind == replica.ReadStoredPage {
		page = jobs[0].(*ledger.Query)
		page.PauseEvery(storedReadsPerTurn)
	}
	run := func() {
		for _, j := range jobs {
			j.Run()
		}
	}
	began := c.now
	search, ok := jobs[0].(*ledger.Search)
	brief := ok && len(jobs) == 1 && search.Brief()
	read := &replica.Read{Kind: kind, Run: run, Brief: brief}
	read.Then = func() {
		if awaited := batch.calls != nil; awaited && page != nil && page.Paused() {
			c.out.Reads = append(c.out.Reads, read)
			return
		}
		l := &c.lookups[kind]
		l.running = slices.DeleteFunc(l.running, func(other *lookup) bool { return other == batch })
		l.timed(len(jobs), c.now.Since(began))
		for i, q := range prefetched(c.ledger, batch.calls) {
			switch j := jobs[i].(type) {
			case *ledger.Query:
				if view, err := c.ledger.ConcludeQuery(j); errors.Is(err, shardlog.ErrArchived) {
					c.lookUpBy(replica.ReadStoredPage, q)
				} else {
					c.answerRead(q, view, err)
				}
			case *ledger.Search:
				// The key may have been decided since the search began. Conclude allows for that.
				var f finding
				if f.record, f.entry, f.presence, f.err = c.ledger.Conclude(j); errors.Is(f.err, shardlog.ErrArchived) {
					c.lookUpBy(replica.ReadStoredKey, q)
				} else {
					c.proceed(q, c.ledger.Hash(&q.Request.Key), &f)
				}
			}
		}
		l.recycle(batch)
	}
	return read
}

// expireLookups refuses the calls that a slow disk has held for too long.
func (c *calls) expireLookups() {
	refuse := func(q *queued) {
		c.refuse(q, call.Unavailable, "the disk of "+c.self.String()+" has not answered in time")
	}
	for kind := range c.lookups {
		c.lookups[kind].expire(c.mustLeave, c.now.Add(-MaxWait), refuse)
	}
}

// dropLookups refuses every call that waits for the disk. The reads that are running will finish for nobody.
func (c *calls) dropLookups(refuse func(*queued)) {
	for kind := range c.lookups {
		c.lookups[kind].expire(func(*tokenQueue[queued]) bool { return true }, c.now+1, refuse)
	}
}

// expire refuses the waiting calls that must leave, and the running ones whose batch has a call from before a time.
func (l *lookups) expire(mustLeave func(*tokenQueue[queued]) bool, before lease.Instant, refuse func(*queued)) {
	for i := range l.waiting {
		l.waiting[i].expire(mustLeave, refuse)
	}
	if l.idle++; l.idle > idleSweeps {
		l.spare = nil
	}
	for _, batch := range l.running {
		if batch.oldest < before {
			for i := range batch.calls {
				refuse(&batch.calls[i])
			}
			batch.calls = nil
		}
	}
}

// mustLeave reports whether a queue's oldest call has expired, or is to give its place to a newer one.
// Otherwise a long queue would start only reads whose calls are about to expire, and the disk would work for nothing.
func (c *calls) mustLeave(queue *tokenQueue[queued]) bool {
	oldest, newest := queue.delay(c.now), c.now.Since(queue.newest().since)
	return oldest > MaxWait || oldest > stalledLookupAfter && newest <= stalledLookupAfter
}

func (c *calls) lookupsIdle() bool {
	return !slices.ContainsFunc(c.lookups[:], func(l lookups) bool { return l.queued()+len(l.running) > 0 })
}
