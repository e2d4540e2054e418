// Package volumetest makes up logs for the tests of volumes.
package volumetest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Log is one shard's. The same calls always make the same entries.
type Log struct {
	Shard   topology.ShardID
	Entries []shardlog.Entry
	Now     time.Duration // Since 1970. It is when the next batch is decided.
	// Unchained makes the next entries those of a release before the hash chain.
	Unchained bool

	rng       *rand.Rand
	positions map[string]uint64
}

// NewLog returns an empty log, at noon.
func NewLog(id topology.ShardID, seed uint64) *Log {
	return &Log{Shard: id, Now: (20_000*24 + 12) * time.Hour, rng: rand.New(rand.NewPCG(seed, uint64(id))), positions: map[string]uint64{}}
}

// End returns the place of the last entry.
func (l *Log) End() shardlog.Place {
	if len(l.Entries) == 0 {
		return shardlog.Root
	}
	return l.Entries[len(l.Entries)-1].Place()
}

// Grow adds entries, each of which aborts a few new keys, and returns them. Now and then one begins an epoch.
func (l *Log) Grow(entries int) []shardlog.Entry {
	for range entries {
		keys := make([]schema.Key, 1+l.rng.IntN(4))
		for i := range keys {
			keys[i] = schema.Key{Market: l.market(), Account: fmt.Sprint("a", l.rng.IntN(1000)), RequestID: fmt.Sprintf("%x", l.rng.Uint64())}
		}
		l.Abort(keys...)
	}
	return l.Entries[len(l.Entries)-entries:]
}

func (l *Log) market() string { return l.Shard.Pin(fmt.Sprint("$m", l.rng.IntN(5))) }

// Abort adds one entry, with an aborted record for each key.
func (l *Log) Abort(keys ...schema.Key) {
	const format = 2
	l.Now += time.Millisecond
	batch := wire.Uint([]byte{format}, l.Now.Microseconds())
	for _, key := range keys {
		l.positions[key.Market]++
		record := wire.Uint(wire.Uint(schema.AppendKey(nil, &key), schema.Aborted), l.positions[key.Market])
		batch = wire.Bytes(batch, append(record, 0))
	}
	end := l.End()
	epoch := max(end.Epoch, 1)
	if l.rng.IntN(50) == 0 {
		epoch++
	}
	e := shardlog.Link(end, epoch, batch)
	if l.Unchained {
		e = shardlog.Unchained(e.Point, batch)
	}
	l.Entries = append(l.Entries, e)
}

// Same reports whether two lists hold the same entries.
func Same(a, b []shardlog.Entry) bool {
	return slices.EqualFunc(a, b, func(x, y shardlog.Entry) bool { return x.Point == y.Point && bytes.Equal(x.Data, y.Data) })
}
