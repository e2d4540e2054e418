// Package export copies the feed into a file, a pipe or PostgreSQL.
//
// A sink saves each cursor atomically with the records before it. So an export that is
// killed at any moment, and run again, ends with every record and entry exactly once. A pipe cannot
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

// Part is what an export takes from the feed.
type Part string

// The parts.
const (
	Everything Part = ""
	Records    Part = "records" // Of markets.
	Entries    Part = "entries" // Of funded accounts' statements.
)

// Sink is where records and entries go.
type Sink interface {
	// Cursor returns where the sink has got to. Empty is the beginning.
	Cursor() string
	// Write saves a page, with its cursor.
	Write(ctx context.Context, page *client.FeedPage) error
	Close() error
}

// Written counts what an export has written.
type Written struct{ Records, Entries int }

// Source is where they come from. A *client.Client is one.
type Source interface {
	ReadFeed(context.Context, client.Feed) iter.Seq2[*client.FeedPage, error]
}

// Run copies a part of the feed, from the sink's cursor until the feed or ctx ends.
// It fills in the After and Entries of feed.
func Run(ctx context.Context, source Source, feed client.Feed, only Part, sink Sink) (written Written, err error) {
	feed.After = sink.Cursor()
	feed.Entries = only != Records
	reading, stop := context.WithCancel(ctx)
	defer stop()
	queue, ended := make(chan *client.FeedPage, maxQueuedPages), make(chan error, 1)
	go func() {
		defer close(queue)
		ended <- read(reading, source.ReadFeed(reading, feed), queue)
	}()
	for first := range queue {
		page := gather(first, queue)
		if page.Cursor == sink.Cursor() {
			continue
		}
		if only == Entries {
			page.Records = nil
		}
		if err := write(ctx, sink, page); err != nil {
			return written, err
		}
		written.Records += len(page.Records)
		written.Entries += len(page.Entries)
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
func write(ctx context.Context, sink Sink, page *client.FeedPage) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sinkTimeout)
	defer cancel()
	return sink.Write(ctx, page)
}

// gather joins the pages that wait, so that a sink which falls behind makes fewer, larger writes.
func gather(page *client.FeedPage, queue <-chan *client.FeedPage) *client.FeedPage {
	for range len(queue) {
		next := <-queue
		page.Records = append(page.Records, next.Records...)
		page.Entries = append(page.Entries, next.Entries...)
		page.Cursor = next.Cursor
	}
	return page
}
