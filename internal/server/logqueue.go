package server

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedLog bounds the bytes that wait for the log's reader. Further lines are dropped, and counted.
	maxQueuedLog = 1 << 20
	// flushTime is how long a node that is ending waits for that reader.
	flushTime = time.Second
)

// logQueue is a writer that never blocks. A node logs in its turns, and whatever reads its
// standard error may stop reading.
type logQueue struct {
	out io.Writer

	mu      sync.Mutex
	queued  []byte
	dropped int
	drained chan struct{} // Closed when the goroutine that writes has ended. Nil if there is none.
}

// Write takes one line.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.queued)+len(line) > maxQueuedLog {
		q.dropped++
	} else {
		q.queued = append(q.queued, line...)
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *logQueue) drain() {
	for lines := q.take(); len(lines) > 0; lines = q.take() {
		_, _ = q.out.Write(lines) // There is nowhere else to say so.
	}
}

// take empties the queue. If it was empty already, the caller must end.
func (q *logQueue) take() []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines := q.queued
	if q.dropped > 0 {
		lines = fmt.Appendf(lines, "time=%s level=ERROR msg=\"lines were dropped, because this log was not being read\" lines=%d\n", time.Now().Format(time.RFC3339), q.dropped)
	}
	q.queued, q.dropped = nil, 0
	if len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines
}

// flush waits until what is queued has been written, but no longer than patience.
func (q *logQueue) flush(patience time.Duration) {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(patience):
		}
	}
}
