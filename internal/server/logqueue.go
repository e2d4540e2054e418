package server

import (
	"bytes"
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
// standard error may stop reading, or end. If a reader returns, it is told how many lines it missed.
type logQueue struct {
	out  io.Writer
	lost int // Lines that the reader has not been told it missed. Only the goroutine that writes uses this.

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
	for lines, dropped := q.take(); len(lines) > 0 || dropped > 0; lines, dropped = q.take() {
		written, err := q.out.Write(lines)
		q.lost += dropped + bytes.Count(lines[written:], []byte("\n"))
		if err != nil || q.lost == 0 {
			continue
		}
		const report = "time=%s level=ERROR msg=\"lines were dropped, because this log was not being read\" lines=%d\n"
		if _, err := fmt.Fprintf(q.out, report, time.Now().Format(time.RFC3339), q.lost); err == nil {
			q.lost = 0
		}
	}
}

// take empties the queue. If it was empty already, the caller must end.
func (q *logQueue) take() (lines []byte, dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines, dropped = q.queued, q.dropped
	q.queued, q.dropped = nil, 0
	if len(lines) == 0 && dropped == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines, dropped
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
