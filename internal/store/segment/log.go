package segment

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/shard"
	"github.com/kestrel-odds/homeward/internal/topology"
)

// maxKeptBuffer bounds the memory that one large append leaves behind.
const maxKeptBuffer = 8 << 20

// log is an open log. Reads and appends share only mu, which is never held
// across I/O, so neither waits for the other's turn at the disk.
type log struct {
	dir    folder
	tuning tuning
	files  *fileCache
	mark   atomic.Uint64

	appendMu sync.Mutex // Held by an append, and by a change of tail. Taken before mu.
	err      error      // The first failure to write. Nothing is appended after it.
	frame    []byte

	mu       sync.Mutex
	tail     *tail      // To change it takes both locks.
	replicas replicas   // So does a change of outline. They include an append that is under way.
	older    []*segment // Those that the tail's head names.
	unneeded []uint64   // Files that wait to be removed.

	wakeRoller chan struct{}
	wakeReaper chan struct{}
	closing    chan struct{}
	background sync.WaitGroup
}

func (l *log) Append(ws []shard.Write) error {
	l.appendMu.Lock()
	defer l.appendMu.Unlock()
	if l.err == nil {
		l.err = l.append(ws)
	}
	return l.err
}

func (l *log) append(ws []shard.Write) error {
	if err := l.encode(ws); err != nil {
		return err
	}
	end, err := l.tail.append(l.frame)
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.tail.end = end
	l.mu.Unlock()
	l.mark.Add(1)
	if end >= l.tuning.segmentBytes || slices.ContainsFunc(ws, forgets) && l.rollDue() {
		wake(l.wakeRoller)
	}
	if cap(l.frame) > maxKeptBuffer {
		l.frame = nil
	}
	return nil
}

func forgets(w shard.Write) bool { return w.Reset || w.Base != shard.Point{} }

// encode turns writes into the next frame, and applies them to the replicas.
func (l *log) encode(ws []shard.Write) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.frame = beginFrame(l.frame)
	for i := range ws {
		if err := l.encodeWrite(&ws[i]); err != nil {
			return err
		}
	}
	if l.tail.end+int64(len(l.frame)) > maxSegmentBytes {
		return fmt.Errorf("segment %d has no room for %d bytes, and the next has not begun", l.tail.number, len(l.frame))
	}
	return nil
}

func (l *log) encodeWrite(w *shard.Write) (err error) {
	r := l.replicas.of(w.Shard)
	add := func(rec record) {
		if rec.shard = w.Shard; err == nil {
			err = r.apply(&rec, l.tail.segment, l.tail.end+int64(len(l.frame)))
			l.frame = appendRecord(l.frame, &rec)
		}
	}
	if w.Reset {
		add(record{kind: resetBase, point: w.Base})
	} else if w.Base != (shard.Point{}) {
		add(record{kind: newBase, point: w.Base})
	}
	for i, e := range w.Entries {
		if e.Index != w.Entries[0].Index+uint64(i) {
			return fmt.Errorf("shard %v: entry %d is out of order", w.Shard, e.Index)
		}
		kind := placedEntry
		if e.Point == r.nextPoint() {
			kind = nextEntry
		}
		add(record{kind: kind, point: e.Point, checksum: entryChecksum(w.Shard, e.Point, e.Data), data: e.Data})
	}
	if w.State != nil {
		add(record{kind: newState, data: w.State})
	}
	return err
}

func (l *log) Mark() topology.Mark { return topology.Mark(l.mark.Load()) }

func (l *log) Stored(id topology.ShardID) shard.Stored {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.replicas[id]; r != nil {
		return r.Copy()
	}
	return shard.Stored{}
}

// Bytes counts whole segments once they are more than a couple. A few entries
// can keep a segment on disk, and a witness's budget must see that.
func (l *log) Bytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	held := -2 * l.tuning.segmentBytes
	for _, s := range l.older {
		if s.spans > 0 {
			held += s.end
		}
	}
	return max(l.replicas.bytes(), held)
}

// Close writes nothing: the next Open has one way to start, whatever came before.
func (l *log) Close() error {
	close(l.closing)
	l.background.Wait()
	l.files.close()
	return l.tail.file.Close()
}
