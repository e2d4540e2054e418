package backup

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// maxLaneBytes bounds what the tasks of some lanes hold. It is twice what a backup gathers for one piece of every shard.
const maxLaneBytes = 2 * maxUnwrittenBytes

// errLaneFailed stops whoever adds tasks. wait has the cause.
var errLaneFailed = errors.New("an earlier task has failed")

// lanes does each shard's tasks in order, and different shards' side by side. One goroutine adds them.
// The outcome is as if they had run one by one: that of the first which was added and failed.
type lanes struct {
	room  *semaphore.Weighted
	last  []chan struct{} // By slot. It is closed once the slot's newest task is over.
	added int

	mu       sync.Mutex
	err      error
	failedAt int
}

func newLanes(shards int) *lanes {
	return &lanes{room: semaphore.NewWeighted(maxLaneBytes), last: make([]chan struct{}, shards)}
}

// add waits until there is room for a task that holds so many bytes.
func (l *lanes) add(slot, bytes int, task func() error) error {
	weight := min(int64(bytes)+taskBytes, maxLaneBytes)
	_ = l.room.Acquire(context.Background(), weight) // Every task ends.
	number, before, done := l.added, l.last[slot], make(chan struct{})
	l.added, l.last[slot] = number+1, done
	go func() {
		defer close(done)
		defer l.room.Release(weight)
		if before != nil {
			<-before
		}
		if !l.failedBefore(number) {
			l.note(number, task())
		}
	}()
	if l.failedBefore(number) {
		return errLaneFailed
	}
	return nil
}

// taskBytes is what a task takes while it waits.
const taskBytes = 8 << 10

func (l *lanes) failedBefore(number int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err != nil && l.failedAt < number
}

func (l *lanes) note(number int, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil && (l.err == nil || number < l.failedAt) {
		l.err, l.failedAt = err, number
	}
}

// wait returns once every task is over.
func (l *lanes) wait() error {
	for _, done := range l.last {
		if done != nil {
			<-done
		}
	}
	return l.err
}

// eachShard calls do for every slot, side by side, and returns the error of the lowest that fails.
func eachShard(shards int, do func(slot int) error) error {
	l := newLanes(shards)
	for slot := range shards {
		_ = l.add(slot, 0, func() error { return do(slot) }) // wait reports it.
	}
	return l.wait()
}

// bundleBytes is how much of a log is worth passing from one goroutine to another.
const bundleBytes = 128 << 10

// bundle is a copy of some consecutive entries.
type bundle struct {
	entries []shardlog.Entry
	data    []byte // Theirs, or that of the last few if they have outgrown it.
	bytes   int
}

// add reports whether the bundle is then full.
func (b *bundle) add(e shardlog.Entry) (full bool) {
	if len(e.Data) > cap(b.data)-len(b.data) {
		b.data = make([]byte, 0, max(len(e.Data), min(2*cap(b.data), bundleBytes)))
	}
	if at := len(b.data); len(e.Data) > 0 {
		b.data = append(b.data, e.Data...)
		e.Data = b.data[at:len(b.data):len(b.data)]
	}
	const entryBytes = 40
	b.entries, b.bytes = append(b.entries, e), b.bytes+len(e.Data)+entryBytes
	return b.bytes >= bundleBytes
}

// take empties the bundle, and returns what it held.
func (b *bundle) take() []shardlog.Entry {
	entries := b.entries
	b.entries, b.bytes = make([]shardlog.Entry, 0, len(entries)), 0
	return entries
}

// readAhead is read(visit), with read on a goroutine of its own. To decompress entries takes about as long as to check them.
func readAhead(read func(visit func(shardlog.Entry) error) error, visit func(shardlog.Entry) error) (err error) {
	ready, failed := make(chan []shardlog.Entry, 2), make(chan struct{})
	var unread error
	go func() {
		defer close(ready)
		var b bundle
		unread = read(func(e shardlog.Entry) error {
			if !b.add(e) {
				return nil
			}
			select {
			case ready <- b.take():
				return nil
			case <-failed:
				return errLaneFailed
			}
		})
		ready <- b.entries
	}()
	for entries := range ready {
		for i := 0; i < len(entries) && err == nil; i++ {
			if err = visit(entries[i]); err != nil {
				close(failed)
			}
		}
	}
	if err != nil {
		return err
	}
	return unread
}
