package peers

import (
	"context"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

const (
	// grace is how long after the load the writers go on. Bets that are still
	// waiting then are never written, so the count of those stored stays exact.
	grace = 10 * time.Second
	// maxWaiting bounds each queue. A full one holds up the load, whose bets are then late.
	maxWaiting = 1 << 20
	// minWait is the same as in Homeward's load.
	minWait = 500 * time.Microsecond
)

// Latencies is a histogram of microseconds.
type Latencies = *hdrhistogram.Histogram

func newLatencies() Latencies { return hdrhistogram.New(1, time.Hour.Microseconds(), 3) }

// driver carries one load to a peer's writers, and the answers back.
type driver struct {
	system System
	batching
	waiting     []chan *history.Entry
	there, back *crossing
	start       time.Time
	deadline    time.Time
	open        sync.WaitGroup // The bets that have not ended.

	mu      sync.Mutex
	outcome Outcome
}

func drive(ctx context.Context, system System, w load.Workload, on *machine) (_ *Outcome, err error) {
	d := &driver{system: system, batching: system.batching(), outcome: Outcome{All: newLatencies(), Near: newLatencies()}}
	for range d.queues {
		d.waiting = append(d.waiting, make(chan *history.Entry, maxWaiting))
	}
	if d.there, err = newCrossing(on, d.enqueue); err != nil {
		return nil, err
	}
	defer d.there.close()
	if d.back, err = newCrossing(on, d.end); err != nil {
		return nil, err
	}
	defer d.back.close()

	d.start = time.Now()
	d.deadline = d.start.Add(w.Duration + grace)
	var writers sync.WaitGroup
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for i := range d.queues * d.writersPerQueue {
		writers.Go(func() { d.write(ctx, d.waiting[i%d.queues], fail) })
	}
	d.send(ctx, w)
	d.open.Wait()
	d.outcome.Elapsed, err = time.Since(d.start), context.Cause(ctx)
	for _, queue := range d.waiting {
		close(queue)
	}
	writers.Wait()
	return &d.outcome, err
}

func (d *driver) send(ctx context.Context, w load.Workload) {
	for bet := range w.Entries() {
		if early := bet.Due - time.Since(d.start); early > 0 {
			time.Sleep(max(early, minWait))
		}
		if ctx.Err() != nil {
			return
		}
		d.open.Add(1)
		if bet.Via == history.North {
			d.enqueue(&bet)
		} else {
			d.there.send(&bet)
		}
	}
}

func (d *driver) enqueue(bet *history.Entry) { d.waiting[d.queueOf(bet.Market)] <- bet }

// write goes on emptying its queue after a failure or the deadline, so that every bet ends.
func (d *driver) write(ctx context.Context, queue <-chan *history.Entry, fail func(error)) {
	var batch []*history.Entry
	for first := range queue {
		batch = topUp(append(batch[:0], first), queue, d.maxBatch)
		result := history.Unanswered
		if ctx.Err() == nil && time.Now().Before(d.deadline) {
			if err := d.system.write(ctx, batch); err != nil {
				fail(err)
			} else {
				result = history.OK
			}
		}
		for _, bet := range batch {
			bet.Result = result
			if p, places := d.system.(placer); places && result == history.OK {
				p.place(bet, d.answer)
			} else {
				d.answer(bet)
			}
		}
	}
}

func (d *driver) answer(bet *history.Entry) {
	if bet.Via == history.North {
		d.end(bet)
	} else {
		d.back.send(bet)
	}
}

// topUp adds the bets that are waiting already.
func topUp(batch []*history.Entry, queue <-chan *history.Entry, limit int) []*history.Entry {
	for len(batch) < limit {
		select {
		case bet := <-queue:
			batch = append(batch, bet)
		default:
			return batch
		}
	}
	return batch
}

func (d *driver) end(bet *history.Entry) {
	defer d.open.Done()
	took := (time.Since(d.start) - bet.Due).Microseconds()
	d.mu.Lock()
	defer d.mu.Unlock()
	_ = d.outcome.All.RecordValue(took) // No run lasts long enough to leave the range.
	if bet.Via == history.North {
		_ = d.outcome.Near.RecordValue(took)
	}
	if bet.Result == history.OK {
		d.outcome.Answered++
	} else {
		d.outcome.Unanswered++
	}
}
