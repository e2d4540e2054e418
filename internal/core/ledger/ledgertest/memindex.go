package ledgertest

import (
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// MemIndex is a ledger.Index in memory, for tests on a single goroutine. It is
// deterministic. It checkpoints often and lets its ledger cache little, so that
// short tests restore, evict and search.
type MemIndex struct {
	links  map[ledger.Tag][]ledger.Link
	tags   map[ledger.Tag][]ledger.Tag // By market: the keys of links, in the order in which they came.
	rows   map[uint64][]ledger.Row
	saved  ledger.Restored
	states []ledger.State
	since  uint64 // The checkpoint before the last. Recent returns only links after it.
}

const (
	memCheckpointWork = 256
	memMaxStates      = 8
)

// NewMemIndex returns an empty index.
func NewMemIndex() *MemIndex {
	return NewTunedMemIndex(ledger.Tuning{CacheBytes: 1024, KeysPerBlock: 64})
}

// NewTunedMemIndex returns an empty index that gives its ledger a tuning.
func NewTunedMemIndex(tuning ledger.Tuning) *MemIndex {
	return &MemIndex{links: map[ledger.Tag][]ledger.Link{}, tags: map[ledger.Tag][]ledger.Tag{}, rows: map[uint64][]ledger.Row{}, saved: ledger.Restored{Tuning: tuning}}
}

// Crash returns the index that a restart would find: the last checkpoint, and
// nothing added since. It leaves x as it is.
func (x *MemIndex) Crash() *MemIndex {
	after := NewTunedMemIndex(x.saved.Tuning)
	after.saved, after.states, after.since, after.rows = x.saved, x.states, x.saved.Applied, maps.Clone(x.rows)
	for _, tag := range slices.Sorted(maps.Keys(x.links)) {
		for _, link := range x.links[tag] {
			if link.Entry <= x.saved.Applied {
				after.Add(tag, link)
			}
		}
	}
	return after
}

// Restore implements ledger.Index.
func (x *MemIndex) Restore() (ledger.Restored, error) { return x.saved, nil }

// States implements ledger.Index.
func (x *MemIndex) States(use func([]ledger.State) error) error { return use(x.states) }

// Add implements ledger.Index.
func (x *MemIndex) Add(tag ledger.Tag, link ledger.Link) {
	if x.links[tag] = append(x.links[tag], link); len(x.links[tag]) == 1 {
		x.tags[tag.Market()] = append(x.tags[tag.Market()], tag)
	}
}

// Publish implements ledger.Index.
func (x *MemIndex) Publish() {}

// Recent implements ledger.Index.
func (x *MemIndex) Recent(tag ledger.Tag, links []ledger.Link) ([]ledger.Link, uint64) {
	for _, link := range x.links[tag] {
		if link.Entry > x.since {
			links = append(links, link)
		}
	}
	return links, x.since
}

// MayHaveRow implements ledger.Index.
func (x *MemIndex) MayHaveRow(hash uint64) bool { return len(x.rows[hash]) > 0 }

// Due implements ledger.Index.
func (x *MemIndex) Due(work int) bool { return work >= memCheckpointWork }

// Full implements ledger.Index.
func (x *MemIndex) Full(int) bool { return false }

// Checkpoint implements ledger.Index.
func (x *MemIndex) Checkpoint(c ledger.Checkpoint) error {
	states := append(slices.Clip(x.states), ledger.StateOf(slices.Clone(c.State)))
	if len(states) > memMaxStates {
		folded, err := Fold(x.saved.Salt, 0, states...)
		if err != nil {
			return err
		}
		states = []ledger.State{ledger.StateOf(folded)}
	}
	for _, row := range c.Rows {
		x.rows[row.Hash] = append(slices.Clip(x.rows[row.Hash]), row)
	}
	x.since, x.saved.Applied, x.states = x.saved.Applied, c.Applied, states
	return nil
}

// Fold is ledger.FoldStates in memory.
func Fold(salt, after uint64, states ...ledger.State) (folded []byte, _ error) {
	err := ledger.FoldStates(func(b []byte) error { folded = append(folded, b...); return nil }, salt, after, states)
	return folded, err
}

// Saved implements ledger.IndexReader.
func (x *MemIndex) Saved() uint64 { return x.saved.Applied }

// Horizon implements ledger.IndexReader.
func (x *MemIndex) Horizon() *ledger.Horizon { return nil }

// Links implements ledger.IndexReader.
func (x *MemIndex) Links(tag ledger.Tag, within ledger.Span, visit func(ledger.Link) bool) error {
	for _, link := range x.links[tag] {
		if within.Contains(link.Entry) && !visit(link) {
			break
		}
	}
	return nil
}

// Tags implements ledger.IndexReader.
func (x *MemIndex) Tags(markets []ledger.Tag, within ledger.Span, visit func(ledger.Tag) bool) error {
	isWanted := func(link ledger.Link) bool { return within.Contains(link.Entry) && link.Entry <= x.saved.Applied }
	for _, market := range markets {
		for _, tag := range x.tags[market] {
			if slices.ContainsFunc(x.links[tag], isWanted) && !visit(tag) {
				return nil
			}
		}
	}
	return nil
}

// Rows implements ledger.IndexReader.
func (x *MemIndex) Rows(hash uint64, id string, _ ledger.Span, visit func(value []byte) bool) error {
	for _, row := range slices.Backward(x.rows[hash]) {
		if row.ID == id && !visit(row.Value) {
			break
		}
	}
	return nil
}
