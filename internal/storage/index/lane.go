package index

import (
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/background"
)

// lane writes the runs of one tier for the whole node, one run at a time and one
// chunk to a task. The log syncs on the same disk, and every bet waits for that, so
// the index keeps little in the disk's queue. Each tier has its own lane so that a
// long merge never holds up the short ones, which keep the runs few.
type lane struct {
	job   *background.Job
	pause time.Duration // After each chunk.

	writer *writer // For the first in the queue, once that has begun. Only step uses it.

	mu    sync.Mutex
	queue []content
}

// content is what goes into a new run: a checkpoint or a merge.
type content interface {
	shard() *shardIndex
	// begin returns the run's footer, except for its sizes.
	begin() (footer, error)
	// fill adds links, and then rows, until the writer is full or there are no more.
	fill(w *writer) (done bool, err error)
	// end returns the run's state.
	end() ([]byte, error)
	// install puts the finished run to use.
	install(r *run)
	// fail is called in its place if the run could not be written.
	fail(err error)
}

func (l *lane) add(c content) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, c)
	l.job.Schedule(l.pause)
}

func (l *lane) first() content {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 {
		return nil
	}
	return l.queue[0]
}

// step writes one chunk, and reports whether there is more to do.
func (l *lane) step() (more bool) {
	c := l.first()
	if c == nil {
		return false
	}
	if done, err := l.writeChunk(c); err != nil {
		l.abandon()
		c.fail(err)
	} else if !done {
		return true
	}
	x := c.shard()
	x.mu.Lock()
	x.writing--
	x.mu.Unlock()

	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue[0], l.queue = nil, l.queue[1:]
	return len(l.queue) > 0
}

func (l *lane) writeChunk(c content) (done bool, err error) {
	if l.writer == nil {
		f, err := c.begin()
		if err != nil {
			return false, err
		}
		if l.writer, err = newWriter(c.shard().store, c.shard().dir, f); err != nil {
			return false, err
		}
	}
	if done, err = c.fill(l.writer); err != nil {
		return false, err
	} else if !done {
		return false, l.writer.flush()
	}
	state, err := c.end()
	if err != nil {
		return false, err
	}
	r, err := l.writer.finish(state)
	if err != nil {
		return false, err
	}
	l.writer = nil
	c.install(r)
	return true, nil
}

func (l *lane) abandon() {
	if l.writer != nil {
		l.writer.abandon()
		l.writer = nil
	}
}
