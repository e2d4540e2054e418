package store

import (
	"fmt"
	"sync"

	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// maxQueuedBytes bounds the data that waits for a sync. A disk that is so far
// behind has stalled, and is failed before it can exhaust the node's memory.
const maxQueuedBytes = 1 << 30

var errStalled = fmt.Errorf("the disk has fallen %d MiB behind: check it, then restart the node", maxQueuedBytes>>20)

// queue gathers the writes that arrive during one sync into the next.
type queue struct {
	mu      sync.Mutex
	ready   sync.Cond
	waiting group
	err     error // The first failure. Nothing is written after it.
	closing bool
	stopped chan struct{} // Closed, with mu held, when run has finished.
}

// group is what shares a sync.
type group struct {
	writes []shard.Write
	dones  []func(error)
	bytes  int
}

func newQueue() *queue {
	q := &queue{stopped: make(chan struct{})}
	q.ready.L = &q.mu
	return q
}

func (q *queue) add(ws []shard.Write, done func(error)) {
	size := dataBytes(ws)
	q.mu.Lock()
	defer q.mu.Unlock()
	select {
	case <-q.stopped:
		go done(ErrClosed)
		return
	default:
	}
	if q.err == nil && q.waiting.bytes+size > maxQueuedBytes {
		q.err = errStalled
	}
	if q.err == nil {
		q.waiting.writes = append(q.waiting.writes, ws...)
		q.waiting.bytes += size
	}
	q.waiting.dones = append(q.waiting.dones, done)
	q.ready.Signal()
}

func dataBytes(ws []shard.Write) (n int) {
	for i := range ws {
		n += len(ws[i].State)
		for _, e := range ws[i].Entries {
			n += len(e.Data)
		}
	}
	return n
}

// run stores one group after another, until the queue is closed and empty.
func (q *queue) run(store func([]shard.Write) error) {
	var g group
	for {
		err := q.swap(&g)
		if len(g.dones) == 0 {
			return
		}
		if err == nil {
			if err = store(g.writes); err != nil {
				err = q.fail(fmt.Errorf("cannot write the log: %w; check the disk and its free space, then restart the node", err))
			}
		}
		for _, done := range g.dones {
			done(err)
		}
		clear(g.writes)
		clear(g.dones)
		g = group{writes: g.writes[:0], dones: g.dones[:0]}
	}
}

// swap waits for a group, and trades the empty g for it. It returns the error
// that the group must get in place of a sync, if any.
func (q *queue) swap(g *group) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.waiting.dones) == 0 {
		if q.closing {
			close(q.stopped)
			break
		}
		q.ready.Wait()
	}
	*g, q.waiting = q.waiting, *g
	return q.err
}

// fail refuses all writes that have not begun, and returns the first failure.
func (q *queue) fail(err error) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.err == nil {
		q.err = err
	}
	return q.err
}

// close returns when every queued write has been answered.
func (q *queue) close() {
	q.mu.Lock()
	q.closing = true
	q.ready.Signal()
	q.mu.Unlock()
	<-q.stopped
}
