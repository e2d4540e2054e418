package segment

import (
	"sync"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// firstPickBytes is firstReadBytes for a Pick. The entries that retries ask for are mostly a busy shard's, and so larger.
const firstPickBytes = 4 << 10

// pickers keep their buffers. An entry may have thousands of records, and fresh memory for those would cost more than reading them.
var pickers = sync.Pool{New: func() any { return &entryReader{buffer: make([]byte, firstPickBytes)} }}

// Pick returns an entry less its hash, and less every record but the first with a key. It checks the whole entry, and fails as Entries does.
func (l *Log) Pick(id topology.ShardID, index uint64, key []byte) (shardlog.Entry, error) {
	r := pickers.Get().(*entryReader)
	defer pickers.Put(r)
	*r = entryReader{id: id, entries: r.entries[:0], buffer: r.buffer[:firstPickBytes], reusesBuffer: true}
	entries, err := l.read(r, index, index+1)
	if err != nil {
		return shardlog.Entry{}, err
	}
	const usualBytes = 128
	data := append(make([]byte, 0, usualBytes), shardlog.EntryBatch)
	return shardlog.Entry{Point: entries[0].Point, Data: ledger.Picked(data, entries[0].Batch(), key)}, nil
}
