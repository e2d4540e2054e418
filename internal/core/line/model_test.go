package line

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

const (
	ms          = time.Millisecond
	modelShards = 8
	inTime      = 400 * ms
	farther     = 25 * ms
	holdFor     = 2 * time.Second // As a replica does.
)

var modelMarkets = func() (names [1024]string) {
	for i := range names {
		names[i] = fmt.Sprint("north.", i)
	}
	return names
}()

// model is a cluster as one line sees it: a queue that all shards share, a server of some capacity, and then a path.
// As at an owner, tokens take turns.
type model struct {
	*Line
	now      time.Duration
	capacity int           // Writes a second.
	path     time.Duration // The true one. The line knows only what tell has said.
	bunch    time.Duration // If set, answers come only this often, as from a slow disk.
	atOwner  bool          // The queue is an owner's own, so busy markets take turns too. At a disk or a link they do not.
	inOrder  bool          // Not even tokens do.
	byShard  bool          // Each shard has a queue, and they always take turns, as they do for a loop or for cores.
	stopped  []uint32      // The shards that have no owner.

	queues                           [modelShards]fifo.Queue[write] // Two for each token, or one for each shard.
	sitsOut                          [modelShards]bool
	turnOf                           int
	onPath, onFarPath, onDisk, stuck fifo.Queue[write]
	serial                           int
	longestBeyond                    time.Duration // From the line to an answer.
	longestLine                      int
}

type write struct {
	call.Ticket
	slot       int
	busy       bool
	left, ends time.Duration
}

// client offers writes at a rate, each once.
type client struct {
	rate     int
	token    uint16
	op       schema.Op
	priority call.Priority
	hot      bool // All its writes are for one market.
	cold     bool // They are retries of old keys, each of which takes the disk a second.
	aside    bool // Their replica sets those aside.
	retry    bool // They are retries of recent keys, which are answered at once.
	alone    bool
	far      bool // It stands for another entrance: it has a window of its own, and its answers take farther longer.
	credits  bool // See keepingToCredits.
	mostOpen int  // See keepingOpen.
	patience time.Duration
	model    *model
	grant    int

	offered, heldBack, refused, expired, decided, timely int
	longest                                              time.Duration
}

func bets(rate int) *client { return &client{rate: rate, op: schema.Place, priority: call.Ordinary} }

func (c *client) with(change func(*client)) *client {
	change(c)
	return c
}

func (c *client) onOneMarket() *client { return c.with(func(c *client) { c.hot = true }) }
func (c *client) byAnother() *client   { return c.with(func(c *client) { c.token = 1 }) }

func (c *client) open() int { return c.offered - c.heldBack - c.refused - c.expired - c.decided }

func (c *client) String() string {
	return fmt.Sprintf("%d offered, %d held back, %d refused, %d expired, %d decided, %d in time, the longest after %v", c.offered, c.heldBack, c.refused, c.expired, c.decided, c.timely, c.longest)
}

// Answer implements call.Caller. The tag is when the write was offered.
func (c *client) Answer(tag uint64, a *call.Answer) {
	if a.Code.Undecided() {
		c.expired++
		return
	}
	took := c.model.now - time.Duration(tag)
	if c.decided, c.longest = c.decided+1, max(c.longest, took); took <= inTime {
		c.timely++
	}
}

func newModel(capacity int, path time.Duration) *model {
	m := &model{Line: New(modelShards), capacity: capacity, path: path}
	m.tell(path)
	return m
}

func (m *model) tell(path time.Duration) {
	m.SetWays(func(slot int) Way {
		if slices.Contains(m.stopped, uint32(slot)) {
			return Way{Path: path}
		}
		return Way{Path: path, Owner: 1}
	})
}

// stop takes the owners of some shards away, and gives the others theirs.
func (m *model) stop(slots ...uint32) {
	m.stopped = slots
	m.tell(0)
	for range m.stuck.Len() {
		m.dispatch(m.stuck.Pop())
	}
}

// run lets the clients offer their writes for a while, and returns the first.
func (m *model) run(length time.Duration, clients ...*client) *client {
	for range length / ms {
		m.now += ms
		for _, c := range clients {
			c.grant = m.Statement(c.token).Grant(1, c.open())
			for range m.inThisMillisecond(c.rate) {
				m.offer(c)
			}
		}
		m.turn()
	}
	return clients[0]
}

// drain runs until every write is answered, and returns how long that took.
func (m *model) drain() time.Duration {
	began := m.now
	for u := m.Usage(); u.Waiting+u.Sent > 0; u = m.Usage() {
		m.run(ms, bets(0))
	}
	return m.now - began
}

func (m *model) inThisMillisecond(rate int) int {
	tick := int(m.now / ms)
	return rate*tick/1000 - rate*(tick-1)/1000
}

func (m *model) offer(c *client) {
	market := 0
	if c.far {
		market = 1
	} else if !c.hot {
		m.serial += 40503
		market = 1 + m.serial%(len(modelMarkets)-1)
	}
	c.model = m
	open := c.open()
	if c.offered++; c.credits && open >= max(c.grant, 1) || c.mostOpen > 0 && open >= c.mostOpen {
		c.heldBack++
		return
	}
	sent := call.Call{Ticket: call.Ticket{Caller: c, Tag: uint64(m.now)}, Patience: c.patience}
	sent.Request.Op, sent.Request.Market = c.op, modelMarkets[market]
	label := call.Label{Slot: market % modelShards, Token: c.token, Class: call.Class{Priority: c.priority, Vital: c.priority == call.Stop}}
	if m.Join(&sent, label, c.alone) != nil {
		c.refused++
	}
}

func (m *model) turn() {
	var replies []call.Reply
	reply := func(w write, code call.Code) {
		replies = append(replies, call.Reply{Ticket: w.Ticket, Answer: call.Answer{Code: code}})
	}
	giveUp := func(slab *call.Slab, why *call.Answer) {
		for ref := range slab.All() {
			ref.Ticket().Caller.Answer(0, why)
		}
	}
	for _, slab := range m.Advance(m.now, nil, giveUp) {
		for ref := range slab.All() {
			w := write{Ticket: ref.Ticket(), slot: slab.Slot, busy: slab.Busy && m.atOwner, left: m.now}
			switch c := w.Caller.(*client); {
			case c.retry:
				reply(w, call.OK)
			case c.cold:
				if w.Aside = c.aside; w.Aside {
					m.SetAside([]call.Pass{w.Pass})
				}
				m.onDisk.Push(w)
			case c.priority == call.Stop && c.alone: // It passes the owner's queue.
				w.ends = m.now + m.path
				m.onPath.Push(w)
			default:
				m.dispatch(w)
			}
		}
	}
	for m.onDisk.Len() > 0 && m.now-m.onDisk.At(0).left >= time.Second {
		reply(m.onDisk.Pop(), call.OK)
	}
	expire := func(queue *fifo.Queue[write]) {
		for queue.Len() > 0 && m.now-queue.At(0).left > holdFor {
			reply(queue.Pop(), call.Unavailable)
		}
	}
	expire(&m.stuck)
	for i := range m.queues {
		expire(&m.queues[i])
	}
	for range min(m.inThisMillisecond(m.capacity), m.queued()) {
		w := m.nextQueue().Pop()
		w.ends = m.now + m.path - m.bunch
		m.onPath.Push(w)
	}
	for due := m.bunch == 0 || m.now%m.bunch == 0; due && m.onPath.Len() > 0 && m.onPath.At(0).ends <= m.now; {
		w := m.onPath.Pop()
		m.longestBeyond = max(m.longestBeyond, m.now-w.left)
		if w.Caller.(*client).far {
			m.onFarPath.Push(w)
		} else {
			reply(w, call.OK)
		}
	}
	for m.onFarPath.Len() > 0 && m.onFarPath.At(0).ends+farther <= m.now {
		reply(m.onFarPath.Pop(), call.OK)
	}
	m.Answered(m.now, replies)
	for i := range replies {
		replies[i].Caller.Answer(replies[i].Tag, &replies[i].Answer)
	}
	m.longestLine = max(m.longestLine, m.Usage().Waiting)
}

func (m *model) dispatch(w write) {
	if slices.Contains(m.stopped, uint32(w.slot)) {
		m.stuck.Push(w)
	} else if m.byShard {
		m.queues[w.slot].Push(w)
	} else if token := w.Caller.(*client).token; w.busy {
		m.queues[2*token+1].Push(w)
	} else {
		m.queues[2*token].Push(w)
	}
}

func (m *model) queued() (n int) {
	for i := range m.queues {
		n += m.queues[i].Len()
	}
	return n
}

func (m *model) nextQueue() (oldest *fifo.Queue[write]) {
	for !m.inOrder {
		m.turnOf = (m.turnOf + 1) % len(m.queues)
		at := m.turnOf
		if m.queues[at].Len() == 0 {
			continue
		}
		if m.sitsOut[at] = !m.sitsOut[at] && !m.byShard && m.queues[at^1].Len() > 0; !m.sitsOut[at] {
			return &m.queues[at]
		}
	}
	for i := range m.queues {
		if q := &m.queues[i]; q.Len() > 0 && (oldest == nil || q.At(0).left < oldest.At(0).left) {
			oldest = q
		}
	}
	return oldest
}
