// Package pebblelog keeps a node's log in Pebble.
//
// Each entry has a key of its own, and so has each replica's outline, which is
// written in the same batch as its entries. Pebble checksums what it reads, but
// carries on without a write-ahead file that has vanished. So every entry that
// is read is also held against the outline: one that is missing, or is from
// another epoch, is damage.
package pebblelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-odds/homeward/internal/shard"
	"github.com/kestrel-odds/homeward/internal/store/engine"
	"github.com/kestrel-odds/homeward/internal/topology"
	"github.com/kestrel-odds/homeward/internal/wire"
)

// maxPointDeletes is the most entries that are deleted one by one. A witness
// forgets a few at a time, and that many range deletions would slow every read.
const maxPointDeletes = 4096

// The first byte of a key says what it holds.
const (
	entryTag   = 'e' // Then shard and index: an epoch and data.
	headTag    = 'h' // The stamp and the mark.
	outlineTag = 'o' // Then shard.
)

func entryKey(id topology.ShardID, index uint64) []byte {
	key := append(make([]byte, 0, 11), entryTag, byte(id>>8), byte(id))
	return binary.BigEndian.AppendUint64(key, index)
}

func outlineKey(id topology.ShardID) []byte { return []byte{outlineTag, byte(id >> 8), byte(id)} }

type log struct {
	db     *pebble.DB
	stamp  uint64
	wedged bool // Pebble panicked, perhaps holding its locks.

	mu       sync.Mutex
	mark     topology.Mark
	outlines map[topology.ShardID]engine.Outline
}

func (l *log) Append(ws []shard.Write) error {
	batch := l.db.NewBatch()
	changed := make(map[topology.ShardID]engine.Outline)
	for i := range ws {
		w := &ws[i]
		before, ok := changed[w.Shard]
		if !ok {
			before = l.outline(w.Shard)
		}
		after := before
		if err := after.Apply(w); err != nil {
			return err
		}
		changed[w.Shard] = after
		err := errors.Join(
			deleteEntries(batch, w.Shard, before.Base.Index, min(after.Base.Index, before.Last)),
			deleteEntries(batch, w.Shard, max(after.Last, before.Base.Index), before.Last),
			setEntries(batch, w.Shard, w.Entries))
		if err != nil {
			return err
		}
	}
	return l.commit(batch, changed, l.Mark()+1)
}

func setEntries(batch *pebble.Batch, id topology.ShardID, entries []shard.Entry) error {
	for _, e := range entries {
		key := entryKey(id, e.Index)
		op := batch.SetDeferred(len(key), 8+len(e.Data))
		copy(op.Key, key)
		copy(op.Value[8:], e.Data)
		binary.LittleEndian.PutUint64(op.Value, uint64(e.Epoch))
		if err := op.Finish(); err != nil {
			return err
		}
	}
	return nil
}

func deleteEntries(batch *pebble.Batch, id topology.ShardID, after, through uint64) error {
	if through > after+maxPointDeletes {
		return batch.DeleteRange(entryKey(id, after+1), entryKey(id, through+1), nil)
	}
	for index := after + 1; index <= through; index++ {
		if err := batch.Delete(entryKey(id, index), nil); err != nil {
			return err
		}
	}
	return nil
}

// commit adds the outlines and the mark to the batch, syncs it, and only then
// lets readers know of them.
func (l *log) commit(batch *pebble.Batch, changed map[topology.ShardID]engine.Outline, mark topology.Mark) error {
	var value []byte
	for id, o := range changed {
		value = engine.AppendOutline(value[:0], &o)
		if err := batch.Set(outlineKey(id), value, nil); err != nil {
			return err
		}
	}
	if err := batch.Set([]byte{headTag}, wire.Word(wire.Word(nil, l.stamp), mark), nil); err != nil {
		return err
	}
	if err := l.sync(batch); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mark = mark
	for id, o := range changed {
		l.outlines[id] = o
	}
	return nil
}

// sync waits in a step of its own, because only then does Pebble return a
// failed sync as an error. A failure to start a new file is still a panic.
func (l *log) sync(batch *pebble.Batch) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			l.wedged, err = true, fmt.Errorf("pebble: %v", cause)
		}
	}()
	if err := l.db.ApplyNoSyncWait(batch, pebble.Sync); err != nil {
		return err
	}
	return errors.Join(batch.SyncWait(), batch.Close())
}

func (l *log) Entries(id topology.ShardID, lo, hi uint64, maxBytes int) ([]shard.Entry, error) {
	o := l.outline(id)
	if err := o.Covers(id, lo, hi); err != nil {
		return nil, err
	}
	it, err := l.db.NewIter(&pebble.IterOptions{LowerBound: entryKey(id, lo), UpperBound: entryKey(id, hi)})
	if err != nil {
		return nil, engine.Classify(err)
	}
	defer it.Close()
	var entries []shard.Entry
	for index, ok := lo, it.First(); index < hi; index, ok = index+1, it.Next() {
		if err := it.Error(); err != nil {
			return nil, engine.Classify(err)
		}
		point := shard.Point{Index: index, Epoch: o.EpochAt(index)}
		if !ok || !bytes.Equal(it.Key(), entryKey(id, index)) {
			return nil, engine.Damaged("entry %d of shard %v is missing", index, id)
		}
		value := wire.NewReader(it.Value())
		if topology.Epoch(value.Word()) != point.Epoch || value.Err() != nil {
			return nil, engine.Damaged("entry %d of shard %v is not from epoch %d", index, id, point.Epoch)
		}
		if maxBytes -= value.Len(); maxBytes < 0 && index > lo {
			break
		}
		entries = append(entries, shard.Entry{Point: point, Data: bytes.Clone(it.Value()[8:])})
	}
	return entries, nil
}

func (l *log) outline(id topology.ShardID) engine.Outline {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.outlines[id]
}

func (l *log) Stored(id topology.ShardID) shard.Stored {
	o := l.outline(id)
	return o.Copy()
}

func (l *log) Mark() topology.Mark {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.mark
}

func (l *log) Bytes() (total int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, o := range l.outlines {
		total += o.Bytes
	}
	return total
}

func (l *log) Close() error {
	if l.wedged {
		return nil
	}
	return l.db.Close()
}
