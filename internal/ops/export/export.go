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

// sinkTimeout ends an export whose database has gone silent.
const sinkTimeout = time.Minute

// Sink is where records go.
type Sink interface {
	// Cursor returns where the sink has got to. Empty is the beginning.
	Cursor() string
	// Write saves a page's records, halts and entries, and the cursor that follows them all.
	Write(ctx context.Context, page *client.FeedPage) error
	Close() error
}

// MaxWrite returns the number of records and entries at which no more pages are joined, while a sink is busy. A sync
// pays for a large write. A pipe gains nothing by one, and a slow reader would hold its cursor back meanwhile.
func MaxWrite(sink Sink) int {
	if _, isPipe := sink.(*pipe); isPipe {
		return 500
	}
	return 100_000
}

// Written counts what an export was given.
type Written struct{ Records, Entries int }

// Run copies pages, which must start at the sink's cursor, until they or ctx end.
func Run(ctx context.Context, pages func(context.Context) iter.Seq2[*client.FeedPage, error], sink Sink) (written Written, err error) {
	reading, stop := context.WithCancel(ctx)
	defer stop()
	queue, ended := make(chan *client.FeedPage, 1), make(chan error, 1)
	go func() {
		defer close(queue)
		ended <- read(reading, pages(reading), queue, MaxWrite(sink))
	}()
	for page := range queue {
		if page.Cursor == sink.Cursor() {
			continue
		}
		if err := write(ctx, sink, page); err != nil {
			return written, err
		}
		written.Records += len(page.Records)
		written.Entries += len(page.Entries)
	}
	return written, <-ended
}

// read joins the pages that wait, so that a sink which falls behind makes fewer, larger writes.
func read(ctx context.Context, pages iter.Seq2[*client.FeedPage, error], queue chan *client.FeedPage, limit int) error {
	for page, err := range pages {
		if err != nil {
			return err
		}
		select {
		case waiting := <-queue:
			if len(waiting.Records)+len(waiting.Entries) < limit {
				page = &client.FeedPage{
					Records: append(waiting.Records, page.Records...), Halts: append(waiting.Halts, page.Halts...),
					Entries: append(waiting.Entries, page.Entries...), Cursor: page.Cursor,
				}
			} else {
				queue <- waiting // Nothing else sends, so there is room.
			}
		default:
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
func write(ctx context.Context, sink Sink, page *client.FeedPage) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sinkTimeout)
	defer cancel()
	return sink.Write(ctx, page)
}
