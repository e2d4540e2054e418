package ledger

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// byShard holds a T for each of some shards, in their order. Every funded record needs one
// or two, and for so few items a map costs more cache misses. The zero value is empty.
type byShard[T any] struct {
	shards []topology.ShardID
	items  []T
}

// of returns a shard's item, or the zero value.
func (m *byShard[T]) of(shard topology.ShardID) (item T) {
	if i, found := slices.BinarySearch(m.shards, shard); found {
		return m.items[i]
	}
	return item
}

// with returns a shard's item to be changed, and adds one if need be. The pointer is good until the next call.
func (m *byShard[T]) with(shard topology.ShardID) *T {
	i, found := slices.BinarySearch(m.shards, shard)
	if !found {
		m.shards, m.items = slices.Insert(m.shards, i, shard), slices.Insert(m.items, i, *new(T))
	}
	return &m.items[i]
}

func (m *byShard[T]) clone() byShard[T] {
	return byShard[T]{slices.Clone(m.shards), slices.Clone(m.items)}
}
