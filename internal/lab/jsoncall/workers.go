package jsoncall

import (
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

const (
	// Opening a connection costs many calls' worth of CPU at both ends, so opening
	// one for every call that a short stall holds up would make it a long one.
	// Beyond the connections that Warm opened, workers start at one for each
	// growthGap, after a burst of growthBurst.
	growthBurst = 128
	growthGap   = time.Millisecond
	// A borrowed worker may be given back once a connection has been idle this long.
	giveBackAfter = 100 * time.Millisecond
	// maxRawAnswers bounds the answers that wait to be decoded. Further workers wait too.
	maxRawAnswers = 256
)

// workerPool makes one node's calls. Each worker makes one at a time, and holds a
// connection while it does. Workers are kept, because a new goroutine has to grow its stack.
//
// One more goroutine decodes the answers to bets, so that the workers allocate nothing.
// While the garbage collector runs, Go makes every goroutine that allocates do at least
// 64 KiB of its work first, which would stop thousands of workers until it was done.
type workerPool struct {
	*transport
	work              chan client.Attempt
	answers           chan rawAnswer
	working           sync.WaitGroup
	workers, borrowed int
	nextStart         time.Time // When the next worker would start if there were no burst.
}

// rawAnswer is the JSON of a bet's answer, in one of the two buffers that a worker uses in turn.
type rawAnswer struct {
	attempt client.Attempt
	body    []byte
	free    chan<- []byte // Takes the buffer back.
}

// Run implements client.Transport.
func (t *transport) Run(attempts <-chan client.Attempt) {
	p := workerPool{transport: t, work: make(chan client.Attempt), answers: make(chan rawAnswer, maxRawAnswers)}
	var decoding sync.WaitGroup
	decoding.Go(p.decodeAnswers)
	p.dispatch(attempts)
	close(p.work)
	p.lent.Add(-int64(p.borrowed))
	p.working.Wait()
	close(p.answers)
	decoding.Wait()
}

func (p *workerPool) dispatch(attempts <-chan client.Attempt) {
	var review <-chan time.Time
	for {
		if review == nil && p.borrowed > 0 {
			review = time.After(giveBackAfter)
		}
		select {
		case <-review:
			review = nil
			p.shrink()
		case a, ok := <-attempts:
			if !ok {
				return
			}
			if !p.offer(a, p.nextStart.Add(-growthBurst*growthGap)) {
				p.grow()
				p.work <- a
			}
		}
	}
}

// offer reports whether a worker took a at once, or by the deadline.
func (p *workerPool) offer(a client.Attempt, deadline time.Time) bool {
	select {
	case p.work <- a:
		return true
	default:
	}
	wait := time.Until(deadline)
	if wait <= 0 {
		return false
	}
	select {
	case p.work <- a:
		return true
	case <-time.After(wait):
		return false
	}
}

// grow starts a worker, if MaxConnections leaves room for its connection.
func (p *workerPool) grow() {
	if p.workers >= p.reservedWorkers() {
		if p.lent.Add(1) > p.lendable() {
			p.lent.Add(-1)
			return
		}
		p.borrowed++
	}
	p.working.Go(p.runWorker)
	if p.workers++; p.workers > int(p.warmed.Load()) {
		p.nextStart = time.Now().Add(max(time.Until(p.nextStart), 0) + growthGap)
	}
}

// shrink stops idle borrowed workers while there are few left to lend. In a stall every
// node borrows, and afterwards the busiest would otherwise stay short for good.
func (p *workerPool) shrink() {
	for p.borrowed > 0 && p.lent.Load() > p.lendable()*3/4 && p.conns.closeOneIdle(giveBackAfter) {
		p.work <- client.Attempt{} // A connection was idle, so a worker is too.
		p.workers--
		p.borrowed--
		p.lent.Add(-1)
	}
}

// runWorker stops when it is given the zero Attempt.
func (p *workerPool) runWorker() {
	scratch, free := new(betScratch), make(chan []byte, 1)
	free <- nil
	for a := range p.work {
		if a == (client.Attempt{}) {
			return
		}
		bet, ok := a.Request().(client.Bet)
		if !ok {
			a.Finish(p.call(a.Request()))
		} else if err := p.placer.place(p.ctx, &bet, scratch); err != nil {
			a.Finish(client.Result{Err: err})
		} else {
			body := scratch.body
			scratch.body = <-free
			p.answers <- rawAnswer{a, body, free}
		}
	}
}

func (p *workerPool) decodeAnswers() {
	for a := range p.answers {
		result := decodeAnswer(a.body)
		a.free <- a.body
		a.attempt.Finish(result)
	}
}
