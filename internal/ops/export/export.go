// Package export copies the feed into a file, a pipe or PostgreSQL.
//
// A sink saves each cursor atomically with the records before it. So an export that is
// killed at any moment, and run again, ends with every record exactly once. A pipe cannot
// undo a write, so it promises that only after a clean stop.
package export

import (
	"context"
	"iter"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

const (
	// maxQueuedPages bounds what is read while the sink is busy, and so what it gets
	// at once. A full page holds a few thousand records.
	maxQueuedPages = 32
	// sinkTimeout ends an export whose database has gone silent.
	sinkTimeout = time.Minute
)

// Sink is where records go.
type Sink interface {
	// Cursor returns where the sink has got to. Empty is the beginning.
	Cursor() string
	// Write saves records, any halts and resumes among them, and the cursor that follows them all.
	Write(ctx context.Context, records []*client.Record, cursor string, halts ...*client.HaltRecord) error
	Close() error
}

// Run copies pages, which must start at the sink's cursor, until they or ctx end.
// It returns how many records it wrote.
func Run(ctx context.Context, pages func(context.Context) iter.Seq2[*client.FeedPage, error], sink Sink) (written int64, err error) {
	reading, stop := context.WithCancel(ctx)
	defer stop()
	queue, ended := make(chan *client.FeedPage, maxQueuedPages), make(chan error, 1)
	go func() {
		defer close(queue)
		ended <- read(reading, pages(reading), queue)
	}()
	for first := range queue {
		records, halts, cursor := gather(first, queue)
		if cursor == sink.Cursor() {
			continue
		}
		if err := write(ctx, sink, records, halts, cursor); err != nil {
			return written, err
		}
		written += int64(len(records))
	}
	return written, <-ended
}

func read(ctx context.Context, pages iter.Seq2[*client.FeedPage, error], queue chan<- *client.FeedPage) error {
	for page, err := range pages {
		if err != nil {
			return err
		}
		select {
		case queue <- page:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// write ignores the end of ctx, so that an export which is asked to stop finishes its last write.
func write(ctx context.Context, sink Sink, records []*client.Record, halts []*client.HaltRecord, cursor string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sinkTimeout)
	defer cancel()
	return sink.Write(ctx, records, cursor, halts...)
}

// gather joins the pages that wait, so that a sink which falls behind makes fewer, larger writes.
func gather(first *client.FeedPage, queue <-chan *client.FeedPage) (records []*client.Record, halts []*client.HaltRecord, cursor string) {
	records, halts, cursor = first.Records, first.Halts, first.Cursor
	for range len(queue) {
		page := <-queue
		records, halts, cursor = append(records, page.Records...), append(halts, page.Halts...), page.Cursor
	}
	return records, halts, cursor
}
