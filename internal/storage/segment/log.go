package segment

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// maxKeptBuffer bounds the memory that one large append leaves behind.
const maxKeptBuffer = 8 << 20

// Log holds the entries and states of all of a node's replicas. One caller at a time
// appends, while any number use the other methods. They share only mu, which is never held
// across I/O, so reads and appends do not wait for each other's I/O.
type Log struct {
	dir    directory
	tuning Tuning
	files  *files.Cache[uint64]
	mark   atomic.Uint64

	rollMu      sync.Mutex    // Held by each step of a roll. Taken before appendMu.
	unfinalized *previousTail // The previous tail, between the two steps.
	rollErr     atomic.Pointer[error]

	appendMu sync.Mutex // Held by an append, and by a change of tail. Taken before mu.
	err      error      // The first failure to write. Nothing is appended after it.
	frame    []byte

	mu       sync.Mutex
	tail     *tail      // Changing it takes both appendMu and mu.
	replicas replicas   // Changing their metadata takes both too. It includes an append in progress.
	older    []*segment // The segments that the tail's manifest lists.
	unneeded []uint64   // Files that wait to be removed.

	packs        []record          // For the next append. Guarded by mu too.
	verification Verification      // Guarded by mu too.
	damaged      []*damagedSegment // The segments that wait to be healed. Guarded by mu too.

	tasks          *background.Group
	roller, reaper *background.Job
	healer         *background.Job
	scrubber       *scrubber
}

// Append stores the writes, advances the mark by one, and syncs. A crash keeps
// all of that or none. After one error, every later call gets the same.
func (l *Log) Append(ws []shardlog.Write) error {
	l.appendMu.Lock()
	defer l.appendMu.Unlock()
	if l.err == nil {
		l.err = l.append(ws)
	}
	return l.err
}

func (l *Log) append(ws []shardlog.Write) error {
	packs, err := l.encode(ws)
	if err != nil {
		return err
	}
	end, err := l.tail.append(l.frame, l.tuning.PreallocateBytes)
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.tail.end = end
	l.mu.Unlock()
	l.mark.Add(1)
	frees := packs || slices.ContainsFunc(ws, trimsLog)
	if end >= l.tuning.SegmentBytes || frees && l.rollDue() {
		l.roller.Schedule(0)
	}
	if cap(l.frame) > maxKeptBuffer {
		l.frame = nil
	}
	return nil
}

func trimsLog(w shardlog.Write) bool { return w.Reset || w.Base != shardlog.Point{} }

// encode turns writes into the next frame, and applies them to the replicas.
func (l *Log) encode(ws []shardlog.Write) (packs bool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.frame = beginFrame(l.frame)
	for i := range ws {
		if err := l.encodeWrite(&ws[i]); err != nil {
			return false, err
		}
	}
	packs = l.encodePacks()
	if l.tail.end+int64(len(l.frame)) > maxSegmentBytes {
		return false, fmt.Errorf("segment %d has no room for %d bytes, and the next has not begun", l.tail.number, len(l.frame))
	}
	return packs, nil
}

func (l *Log) encodeWrite(w *shardlog.Write) (err error) {
	r := l.replicas.of(w.Shard)
	add := func(rec record) {
		if rec.shard = w.Shard; err == nil {
			err = r.apply(&rec, l.tail.segment, l.tail.end+int64(len(l.frame)))
			l.frame = appendRecord(l.frame, &rec)
		}
	}
	if w.Reset {
		add(record{kind: resetBase, point: w.Base})
	} else if w.Base != (shardlog.Point{}) {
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

// Mark returns the number of appends that have been synced.
func (l *Log) Mark() topology.Mark { return topology.Mark(l.mark.Load()) }

// Shards lists, in order, the shards that have been written.
func (l *Log) Shards() []topology.ShardID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.replicas.ids()
}

// Stored describes one replica as of the last append.
func (l *Log) Stored(id topology.ShardID) shardlog.Stored {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.replicas[id]; r != nil {
		return r.stored()
	}
	return shardlog.Stored{}
}

// Bytes estimates the size of the entries that are still kept. Beyond two segments it
// counts whole files, because a few entries can keep a segment on disk, and a witness's
// budget must allow for that. It leaves out the entries of some shards.
func (l *Log) Bytes(except ...topology.ShardID) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	kept, excepted := l.replicas.bytes(), map[*segment]int{}
	for _, id := range except {
		if r := l.replicas[id]; r != nil {
			kept -= r.Bytes
			for _, s := range r.spans {
				excepted[s.segment]++
			}
		}
	}
	held := -2 * l.tuning.SegmentBytes
	for _, s := range l.older {
		if s.spans > excepted[s] {
			held += s.end
		}
	}
	return max(kept, held)
}

// Close must be the last call, and overlap no other.
// It writes no record of a clean shutdown, so Open always recovers as from a crash.
func (l *Log) Close() error {
	l.tasks.Close()
	l.scrubber.closeSegment()
	l.files.Clear()
	return errors.Join(l.finishRoll(), l.tail.file.Close())
}
