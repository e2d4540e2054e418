package line

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

const (
	// Longest is how much of a shard's work may wait for it, at its recent rate.
	Longest = 2 * time.Second
	// Patience is how long a write stays in the line if its shard slows down after it has joined.
	Patience = Longest * 3 / 2
	// ClosingPatience takes its place once the node is stopping. It is enough for a burst that the shard can carry.
	ClosingPatience = 200 * time.Millisecond
	// longestFailover is how long a shard keeps its window without an owner. See gate.stopped.
	longestFailover = 400 * time.Millisecond
	// tidyEvery is how often queues that are idle are looked for.
	tidyEvery = keepIdleFor / 4
)

// Line holds the writes that have entered one node and have yet to be answered. Times count from any fixed moment.
type Line struct {
	gates [][call.Priorities]gate // By the shard's slot.
	open  []*gate                 // Those that have a queue.

	batches []batch // By call.Pass, less one.
	unused  []call.Pass

	unanswered map[uint16]int // By token.
	aside      map[uint16]int // Those of them that hold no place. See SetAside.
	borrowers  int
	supply     supply
	silent     []uint32
	tidiedAt   time.Duration
	now        time.Duration
	closing    bool
}

// batch is the writes that left a queue in one slab.
type batch struct {
	queue      *queue
	leftAt     time.Duration
	way        time.Duration // How long they should take if they meet no queue.
	unanswered int
}

// answered frees the places of some of the batch's writes, of which so many got final answers, and learns from how long they took.
func (b *batch) answered(now time.Duration, writes, final int) {
	from, g := b.queue, b.queue.gate
	from.add(0, -writes)
	// The retry of a decided key never reaches the owner, and so says nothing of its queue. Nor does the wait for an owner.
	if now-b.leftAt < g.leastPath/2 || g.stopped(now) {
		return
	}
	took := now - max(b.leftAt, g.ownedSince)
	g.answered(now, took, b.way+queueingIf(g.overloaded), final)
	from.spare.answered(now, g.horizon(), took-b.way, writes, final, from.floods(now))
	g.overloaded = g.overloaded || from.spare.overloaded
}

// wayOf returns how long a slab's writes should take, if they meet no queue.
func (q *queue) wayOf(slab *call.Slab) time.Duration {
	trips := 1
	switch op := q.kind.op; {
	case op == schema.Release, op == schema.PayOut, op == schema.ReversePayout:
		trips = mostTrips
	case slab.Unpaid, slab.Timed && q.gate.ownedHere: // It first waits for its debit, or for the other region's clocks.
		trips = 2
	}
	way := time.Duration(trips) * q.gate.path
	return max(way, way*3/2-leastQueueing/2) // A window grows by what it is allowed over what it takes, which on a long path would be too little.
}

// New is for a cluster of so many shards.
func New(shards int) *Line {
	return &Line{gates: make([][call.Priorities]gate, shards), unanswered: map[uint16]int{}, aside: map[uint16]int{}, borrowers: 1, supply: supplyOf(nil)}
}

// Join puts a write at the end of its queue, or else returns its refusal. alone says that it came in no batch.
func (l *Line) Join(write *call.Call, label call.Label, alone bool) (refusal *call.Answer) {
	g := &l.gates[label.Slot][label.Priority]
	if !g.open {
		g.open, l.open = true, append(l.open, g)
		g.fade(l.now)
		g.resize(l.now, l.borrowers, l.supply.Allowance)
	}
	q := g.queueFor(label.Token, kind{write.Request.Op, alone && label.Vital}, xxh3.HashString(write.Request.Book()))
	if write.Patience != 0 && q.outlasts(write.Patience, l.now) {
		q.cutUntil = l.now + g.horizon()
		return g.refusal(q.askBack(l.now))
	}
	if q.full() {
		return g.refusal(q.askBack(l.now))
	}
	label.Busy = q.market != 0 && label.Priority == call.Ordinary
	q.joining.Add(label, write)
	q.add(1, 0)
	q.joined++
	return nil
}

// Close has the line give up on the writes that do not soon leave it, so that their clients can take them to another node.
func (l *Line) Close() { l.closing = true }

// Advance appends the writes that may now go to their shards. It answers those that have waited too long by calling giveUp.
func (l *Line) Advance(now time.Duration, leaving []*call.Slab, giveUp func(*call.Slab, *call.Answer)) []*call.Slab {
	l.now, l.borrowers = now, 0
	for _, g := range l.open {
		// Those that do not count may each take the whole loan, so none may need more than its part of that.
		if g.unanswered() > g.earned()+loanOf(len(l.gates), g.overloaded) && !g.stopped(now) {
			l.borrowers++
		}
	}
	l.borrowers = max(l.borrowers, 1)
	var held holdings
	send := func(from *queue, writes int) {
		for writes > 0 {
			delayed := from.spare.late || from.wait(now) > from.gate.path
			slab := from.take(writes)
			slab.Delayed = delayed
			slab.Stamp(l.issue(batch{from, now, from.wayOf(slab), slab.Len()}))
			from.add(-slab.Len(), slab.Len())
			leaving, writes = append(leaving, slab), writes-slab.Len()
		}
	}
	for _, g := range l.open {
		if g.sent == 0 {
			g.fade(now)
		}
		if g.waiting > 0 {
			l.updateQueues(g, giveUp)
			g.resize(l.now, l.borrowers, l.supply.Allowance)
			l.shareOut(g, &held, send)
		}
		g.noteLines(now)
	}
	if now-l.tidiedAt >= tidyEvery {
		l.tidy()
	}
	l.supply = supplyOf(l.open)
	return leaving
}

// updateQueues dates the writes that have joined since the last Advance, and gives up on the oldest.
func (l *Line) updateQueues(g *gate, giveUp func(*call.Slab, *call.Answer)) {
	patience, why := Patience, g.refusal(pushback)
	if l.closing {
		patience, why = ClosingPatience, stopping
	}
	for q := range g.queues {
		for slab := range q.joining.Drain {
			joined := waitingSlab{Slab: slab, since: l.now}
			if q.kind.op == schema.Cancel {
				joined.behind = q.sender.fenceBets(nil)
			}
			q.slabs.Push(joined)
			q.usedAt = l.now
			l.unanswered[slab.Token] += slab.Len()
		}
		for q.wait(l.now) > patience {
			slab := q.slabs.Pop().Slab
			q.add(-slab.Len(), 0)
			l.unanswered[slab.Token] -= slab.Len()
			giveUp(slab, why)
		}
	}
}

func (l *Line) issue(b batch) call.Pass {
	if len(l.unused) == 0 {
		l.batches = append(l.batches, b)
		return call.Pass(len(l.batches))
	}
	pass := l.unused[len(l.unused)-1]
	l.batches[pass-1], l.unused = b, l.unused[:len(l.unused)-1]
	return pass
}

func (l *Line) tidy() {
	l.tidiedAt = l.now
	l.open = slices.DeleteFunc(l.open, func(g *gate) bool {
		g.forgetIdle(l.now)
		g.open = len(g.senders) > 0
		return !g.open
	})
	for token, writes := range l.unanswered {
		if writes == 0 {
			delete(l.unanswered, token)
			delete(l.aside, token)
		}
	}
}

// SetAside frees the places of writes that now wait for something other than their shard's work, such as a store or another
// shard. Their answers, whose tickets must say so, then tell nothing of this shard. It reports the same as Answered.
func (l *Line) SetAside(passes []call.Pass) (madeRoom bool) {
	for _, pass := range passes {
		if pass == 0 {
			continue
		}
		from := l.batches[pass-1].queue
		from.add(0, -1)
		l.aside[from.sender.token]++
		madeRoom = madeRoom || from.gate.waiting > 0
	}
	return madeRoom
}

// Answered takes replies to any calls, and reports whether they have made room for a write that waits.
func (l *Line) Answered(now time.Duration, replies []call.Reply) (madeRoom bool) {
	for len(replies) > 0 {
		pass, aside, writes, final := replies[0].Pass, replies[0].Aside, 0, 0
		for ; writes < len(replies) && replies[writes].Pass == pass && replies[writes].Aside == aside; writes++ {
			if !replies[writes].Answer.Code.Undecided() {
				final++
			}
		}
		if replies = replies[writes:]; pass == 0 {
			continue
		}
		b := &l.batches[pass-1]
		from := b.queue
		if aside {
			l.aside[from.sender.token] -= writes
		} else {
			b.answered(now, writes, final)
			madeRoom = madeRoom || from.gate.waiting > 0
		}
		l.unanswered[from.sender.token] -= writes
		if b.unanswered -= writes; b.unanswered == 0 {
			*b, l.unused = batch{}, append(l.unused, pass)
		}
	}
	return madeRoom
}

// Way describes the way to a shard.
type Way struct {
	Owner     topology.NodeID // Zero if it has none.
	OwnedHere bool            // In this node's region.
	// Path is how long one round trip would take if it met no queue. Zero means that nobody can tell, and changes nothing.
	Path time.Duration
	// Least is the same, if no replica that is catching up or being rebuilt holds it up. Zero means Path.
	Least time.Duration
}

// SetWays asks for the way to each shard, by its slot.
func (l *Line) SetWays(wayTo func(slot int) Way) {
	l.silent = nil // Statements share the last list.
	for slot := range l.gates {
		way := wayTo(slot)
		if way.Owner == 0 {
			l.silent = append(l.silent, uint32(slot))
		}
		for priority := range l.gates[slot] {
			g := &l.gates[slot][priority]
			if way.Owner != g.owner {
				g.ownedSince = l.now
			}
			g.owner, g.ownedHere, g.path = way.Owner, way.OwnedHere, cmp.Or(way.Path, g.path)
			g.leastPath = cmp.Or(way.Least, way.Path, g.leastPath)
		}
	}
}

// Usage describes a line.
type Usage struct {
	Waiting, Sent int           // The writes in the line, and those that have left it and are unanswered.
	Wait          time.Duration // Of the write that has waited longest.
	Path          time.Duration // The longest to any shard.
}

// Usage returns how the line stood at the last Advance.
func (l *Line) Usage() (u Usage) {
	for _, g := range l.open {
		u.Waiting, u.Sent = u.Waiting+g.waiting, u.Sent+g.sent
		for q := range g.queues {
			u.Wait = max(u.Wait, q.wait(l.now))
		}
	}
	for _, writes := range l.aside {
		u.Sent += writes
	}
	for slot := range l.gates {
		u.Path = max(u.Path, l.gates[slot][call.Ordinary].path)
	}
	return u
}
