package ledger

import (
	"maps"
	"slices"
)

// MemIndex is an Index in memory, for tests on a single goroutine. It is
// deterministic. It checkpoints often and lets its ledger cache little, so that
// short tests restore, evict and search.
type MemIndex struct {
	links map[Tag][]Link
	tags  map[Tag][]Tag // By market: the keys of links, in the order in which they came.
	rows  map[uint64][]Row
	saved Restored
	since uint64 // The checkpoint before the last. Recent returns only links after it.
}

const (
	memCheckpointWork = 256
	memMaxStates      = 8
)

// NewMemIndex returns an empty index.
func NewMemIndex() *MemIndex { return NewTunedMemIndex(Tuning{CacheBytes: 1024, KeysPerBlock: 64}) }

// NewTunedMemIndex returns an empty index that gives its ledger a tuning.
func NewTunedMemIndex(tuning Tuning) *MemIndex {
	return &MemIndex{links: map[Tag][]Link{}, tags: map[Tag][]Tag{}, rows: map[uint64][]Row{}, saved: Restored{Tuning: tuning}}
}

// Crash returns the index that a restart would find: the last checkpoint, and
// nothing added since. It leaves x as it is.
func (x *MemIndex) Crash() *MemIndex {
	after := NewTunedMemIndex(x.saved.Tuning)
	after.saved, after.since, after.rows = x.saved, x.saved.Applied, maps.Clone(x.rows)
	for _, tag := range slices.Sorted(maps.Keys(x.links)) {
		for _, link := range x.links[tag] {
			if link.Entry <= x.saved.Applied {
				after.Add(tag, link)
			}
		}
	}
	return after
}

// Restore implements Index.
func (x *MemIndex) Restore() (Restored, error) { return x.saved, nil }

// Add implements Index.
func (x *MemIndex) Add(tag Tag, link Link) {
	if x.links[tag] = append(x.links[tag], link); len(x.links[tag]) == 1 {
		x.tags[tag.Market()] = append(x.tags[tag.Market()], tag)
	}
}

// Publish implements Index.
func (x *MemIndex) Publish() {}

// Recent implements Index.
func (x *MemIndex) Recent(tag Tag, links []Link) ([]Link, uint64) {
	for _, link := range x.links[tag] {
		if link.Entry > x.since {
			links = append(links, link)
		}
	}
	return links, x.since
}

// MayHaveRow implements Index.
func (x *MemIndex) MayHaveRow(hash uint64) bool { return len(x.rows[hash]) > 0 }

// Due implements Index.
func (x *MemIndex) Due(work int) bool { return work >= memCheckpointWork }

// Full implements Index.
func (x *MemIndex) Full(int) bool { return false }

// Checkpoint implements Index.
func (x *MemIndex) Checkpoint(c Checkpoint) error {
	states := append(slices.Clip(x.saved.States), c.State)
	if len(states) > memMaxStates {
		folded, err := FoldStates(0, states)
		if err != nil {
			return err
		}
		states = [][]byte{folded}
	}
	for _, row := range c.Rows {
		x.rows[row.Hash] = append(slices.Clip(x.rows[row.Hash]), row)
	}
	x.since, x.saved.Applied, x.saved.States = x.saved.Applied, c.Applied, states
	return nil
}

// Saved implements IndexReader.
func (x *MemIndex) Saved() uint64 { return x.saved.Applied }

// Horizon implements IndexReader.
func (x *MemIndex) Horizon() *Horizon { return nil }

// Links implements IndexReader.
func (x *MemIndex) Links(tag Tag, within Span, visit func(Link) bool) error {
	for _, link := range x.links[tag] {
		if within.Contains(link.Entry) && !visit(link) {
			break
		}
	}
	return nil
}

// Tags implements IndexReader.
func (x *MemIndex) Tags(markets []Tag, within Span, visit func(Tag) bool) error {
	isWanted := func(link Link) bool { return within.Contains(link.Entry) && link.Entry <= x.saved.Applied }
	for _, market := range markets {
		for _, tag := range x.tags[market] {
			if slices.ContainsFunc(x.links[tag], isWanted) && !visit(tag) {
				return nil
			}
		}
	}
	return nil
}

// Rows implements IndexReader.
func (x *MemIndex) Rows(hash uint64, id string, _ Span, visit func(value []byte) bool) error {
	for _, row := range slices.Backward(x.rows[hash]) {
		if row.ID == id && !visit(row.Value) {
			break
		}
	}
	return nil
}
