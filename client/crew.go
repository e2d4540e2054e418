package client

import (
	"sync"
	"time"
)

const (
	// Opening a connection costs many calls' worth of CPU at both ends, so opening
	// one for every call that a short stall holds up would make it a long one.
	// Beyond the connections that Warm opened, workers start at one for each
	// growthGap, after a burst of growthBurst.
	growthBurst = 128
	growthGap   = time.Millisecond
	// A borrowed connection that has rested this long is spare.
	spareAfter = 100 * time.Millisecond
	// maxRawAnswers bounds the answers that wait to be decoded. Further workers wait too.
	maxRawAnswers = 256
)

// crew is a session's workers. Each makes one call at a time, and holds a
// connection while it does. They stay, because a new goroutine has to grow its stack.
//
// One more goroutine decodes the answers to bets, so that the workers allocate nothing.
// While the collector runs, Go makes every goroutine that allocates do at least 64 KiB
// of its work first, which would stop thousands of workers until it was done.
type crew struct {
	*session
	work              chan parcel
	answers           chan rawAnswer
	working           sync.WaitGroup
	workers, borrowed int
	paidUntil         time.Time // When the workers that were started will have had their gaps.
}

// rawAnswer is the JSON of a bet's answer, in one of the two buffers that a worker uses in turn.
type rawAnswer struct {
	parcel
	body  []byte
	spare chan<- []byte // Takes the buffer back.
}

// runSingles hands each attempt that is not batched to a worker.
func (s *session) runSingles() {
	c := crew{session: s, work: make(chan parcel), answers: make(chan rawAnswer, maxRawAnswers)}
	s.client.background.Go(c.readAnswers)
	defer func() {
		close(c.work)
		s.client.lent.Add(-int64(c.borrowed))
		c.working.Wait()
		close(c.answers)
	}()
	var review <-chan time.Time
	for batch := make([]parcel, 0, 64); ; {
		if review == nil && c.borrowed > 0 {
			review = time.After(spareAfter)
		}
		select {
		case <-s.ctx.Done():
			return
		case <-review:
			review = nil
			c.repay()
		case <-s.single.wake:
			for _, p := range s.single.take(batch) {
				c.assign(p)
			}
		}
	}
}

func (c *crew) assign(p parcel) {
	if !c.offer(p, c.paidUntil.Add(-growthBurst*growthGap)) {
		c.hire()
		c.work <- p
	}
}

// offer reports whether a worker took p at once, or by the deadline.
func (c *crew) offer(p parcel, deadline time.Time) bool {
	select {
	case c.work <- p:
		return true
	default:
	}
	wait := time.Until(deadline)
	if wait <= 0 {
		return false
	}
	select {
	case c.work <- p:
		return true
	case <-time.After(wait):
		return false
	}
}

// hire starts a worker, if the client can afford its connection.
func (c *crew) hire() {
	if c.workers >= c.client.reservedWorkers() {
		if c.client.lent.Add(1) > c.client.lendable() {
			c.client.lent.Add(-1)
			return
		}
		c.borrowed++
	}
	c.working.Go(c.run)
	if c.workers++; c.workers > int(c.warmed.Load()) {
		c.paidUntil = time.Now().Add(max(time.Until(c.paidUntil), 0) + growthGap)
	}
}

// repay gives up spare workers while there are few left to lend. In a stall every
// node borrows, and afterwards the busiest would otherwise stay short for good.
func (c *crew) repay() {
	for c.borrowed > 0 && c.client.lent.Load() > c.client.lendable()*3/4 && c.pooled.dropOne(spareAfter) {
		c.work <- parcel{} // A connection was idle, so a worker is too.
		c.workers--
		c.borrowed--
		c.client.lent.Add(-1)
	}
}

// run is a worker. An empty parcel dismisses it.
func (c *crew) run() {
	scratch, spare := new(betScratch), make(chan []byte, 1)
	spare <- nil
	for p := range c.work {
		if p.flight == nil {
			return
		}
		bet, ok := p.flight.Request.(Bet)
		if !ok {
			c.finish(p, c.call(p.flight.Request))
		} else if err := c.judge(c.plain.place(c.ctx, &bet, scratch)); err != nil {
			c.finish(p, Result{Err: err})
		} else {
			body := scratch.body
			scratch.body = <-spare
			c.answers <- rawAnswer{p, body, spare}
		}
	}
}

func (c *crew) readAnswers() {
	for a := range c.answers {
		r := readAnswer(a.body)
		a.spare <- a.body
		c.finish(a.parcel, r)
	}
}

func (c *crew) finish(p parcel, r Result) {
	c.single.settle(p.tag)
	p.end(r)
}

// reservedWorkers is a node's even share of three quarters of MaxConnections. No other node
// can take these, so one that is silent holds up no call to the rest.
func (c *Client) reservedWorkers() int {
	nodes := len(c.router.links(north)) + len(c.router.links(south))
	return max(c.options.MaxConnections*3/4/nodes, 1)
}

// lendable is the last quarter, which goes to whichever nodes are busiest.
func (c *Client) lendable() int64 { return int64(c.options.MaxConnections / 4) }
