package index

import (
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// runQueue writes the runs of one tier for the whole node, one run at a time and one
// chunk to a task. The log syncs on the same disk, and every bet waits for that, so
// the index keeps little in the disk's queue. Each tier has its own queue so that a
// long merge never holds up the short ones, which keep the runs few.
type runQueue struct {
	job   *background.Job
	pause time.Duration // After each chunk.

	writer  *writer // For the first in the queue, once that has begun. Only step uses it.
	starved bool    // The last step could not open a file, and so began nothing.

	mu      sync.Mutex
	waiting []content
}

// content is what goes into a new run: a checkpoint or a merge.
type content interface {
	shard() *shardIndex
	// begin returns the run's footer, except for its sizes. It may be called again, until fill has been.
	begin() (footer, error)
	// fill adds links, and then rows, until the writer is full or there are no more.
	fill(w *writer) (done bool, err error)
	// writeState follows the last fill.
	writeState(write func([]byte) error) error
	// install puts the finished run to use.
	install(r *run)
	// fail is called in its place if the run could not be written.
	fail(err error)
}

func (q *runQueue) add(c content) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, c)
	q.job.Schedule(q.pause)
}

func (q *runQueue) first() content {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 {
		return nil
	}
	return q.waiting[0]
}

// work is the queue's job.
func (q *runQueue) work() {
	switch more := q.step(); {
	case more && q.starved:
		q.job.Schedule(retryPause)
	case more && q.pause > 0 && !q.first().shard().mergesAreUrgent():
		q.job.ScheduleSpare(q.pause)
	case more:
		q.job.Schedule(q.pause)
	}
}

// step writes one chunk, and reports whether there is more to do.
func (q *runQueue) step() (more bool) {
	c := q.first()
	if c == nil {
		return false
	}
	done, err := q.writeChunk(c)
	q.starved = q.writer == nil && files.OutOfDescriptors(err)
	if q.starved || err == nil && !done {
		return true
	}
	if err != nil {
		q.abandon()
		c.fail(err)
	}
	x := c.shard()
	x.mu.Lock()
	x.writing--
	x.mu.Unlock()

	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting[0], q.waiting = nil, q.waiting[1:]
	return len(q.waiting) > 0
}

func (q *runQueue) writeChunk(c content) (done bool, err error) {
	if q.writer == nil {
		f, err := c.begin()
		if err != nil {
			return false, err
		}
		if q.writer, err = newWriter(c.shard().store, c.shard().dir, f); err != nil {
			return false, err
		}
	}
	if done, err = c.fill(q.writer); err != nil {
		return false, err
	} else if !done {
		return false, q.writer.flush()
	}
	r, err := q.writer.finish(c.writeState)
	if err != nil {
		return false, err
	}
	q.writer = nil
	c.install(r)
	return true, nil
}

func (q *runQueue) abandon() {
	if q.writer != nil {
		q.writer.abandon()
		q.writer = nil
	}
}

// mergesAreUrgent reports whether so many runs wait that searches are getting long, and the ledger may have to stop.
func (x *shardIndex) mergesAreUrgent() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	thin, top := x.tier(topTier)
	return len(x.runs)-thin-top >= x.store.Tuning.MaxWaitingRuns/2
}
