// Package export copies the feed into a file, a pipe or PostgreSQL.
//
// A sink saves each cursor atomically with the records before it. So an export that is
// killed at any moment, and run again, ends with every record exactly once. A pipe's writer cannot
// know what its reader has finished with, so there the cursor travels on each line, and the reader keeps it.
package export

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/codec"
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

// maxWrite returns the number of records and entries at which no more pages are joined, while a sink is busy. A sync
// pays for a large write. A pipe gains nothing by one, and a slow reader would hold its cursor back meanwhile.
func maxWrite(sink Sink) int {
	if _, isPipe := sink.(*Pipe); isPipe {
		return 500
	}
	return 100_000
}

// Written counts what an export was given.
type Written struct{ Records, Entries int }

// ReadFeed is [client.Client.ReadFeed].
type ReadFeed func(context.Context, client.Feed) iter.Seq2[*client.FeedPage, error]

// Run copies the wanted part of the feed, from the sink's cursor, until that or ctx ends.
func Run(ctx context.Context, readFeed ReadFeed, wanted client.Feed, sink Sink) (written Written, err error) {
	if p, isPipe := sink.(*Pipe); isPipe {
		wanted.MaxJoined = maxWrite(sink)
		if p.at.isInsidePage() {
			rest, err := p.at.restOfPage(ctx, readFeed, wanted)
			if err == nil {
				err = written.add(ctx, sink, rest)
			}
			if err != nil {
				return written, err
			}
		}
	}
	// The present gets a cursor before any record follows it. Otherwise an export that died with
	// its first records would begin again at a later present, and skip them.
	if wanted.FromNow && wanted.Follow && sink.Cursor() == "" {
		present := wanted
		present.Follow = false
		if err := written.copy(ctx, readFeed, present, sink); err != nil {
			return written, err
		}
	}
	err = written.copy(ctx, readFeed, wanted, sink)
	return written, err
}

// copy makes one pass over the feed.
func (w *Written) copy(ctx context.Context, readFeed ReadFeed, wanted client.Feed, sink Sink) error {
	reading, stop := context.WithCancel(ctx)
	defer stop()
	wanted.After = sink.Cursor()
	queue, ended := make(chan *client.FeedPage, 1), make(chan error, 1)
	go func() {
		defer close(queue)
		ended <- read(reading, readFeed(reading, wanted), queue, maxWrite(sink))
	}()
	for page := range queue {
		if page.Cursor == sink.Cursor() {
			continue
		}
		if err := w.add(ctx, sink, page); err != nil {
			return err
		}
	}
	return <-ended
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

// add ignores the end of ctx, so that an export which is asked to stop finishes its last write.
func (w *Written) add(ctx context.Context, sink Sink, page *client.FeedPage) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sinkTimeout)
	defer cancel()
	if err := cmp.Or(knowsAllOf(page.Records), knowsAllOf(page.Entries), knowsAllOf(page.Halts)); err != nil {
		return err
	}
	if err := sink.Write(ctx, page); err != nil {
		return err
	}
	w.Records += len(page.Records)
	w.Entries += len(page.Entries)
	return nil
}

// knowsAllOf refuses what a newer node has sent with a field that no format here could hold. The cursor would pass it for good.
func knowsAllOf[M proto.Message](messages []M) error {
	for _, m := range messages {
		if field, found := codec.FindUnknown(m.ProtoReflect()); found {
			return fmt.Errorf("this program knows no %v, and would leave it out: install the nodes' release here, and run the same export again", field)
		}
	}
	return nil
}
