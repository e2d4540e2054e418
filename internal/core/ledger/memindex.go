package ledger

import "slices"

// MemIndex is an Index in memory, for tests and simulations. It is
// deterministic, and checkpoints often so that short runs restore something.
type MemIndex struct {
	links map[uint64][]Link
	saved Restored
}

const (
	memCheckpointWork = 256
	memMaxStates      = 8
)

// NewMemIndex returns an empty index.
func NewMemIndex() *MemIndex { return &MemIndex{links: map[uint64][]Link{}} }

// Crash returns the index that a restart would find: the last checkpoint, and
// nothing added since. It leaves x as it is.
func (x *MemIndex) Crash() *MemIndex {
	after := NewMemIndex()
	after.saved = x.saved
	after.saved.States = slices.Clone(x.saved.States)
	for hash, links := range x.links {
		for _, link := range links {
			if link.Entry <= x.saved.Applied {
				after.Add(hash, link)
			}
		}
	}
	return after
}

// Restore implements Index.
func (x *MemIndex) Restore() (Restored, error) { return x.saved, nil }

// Add implements Index.
func (x *MemIndex) Add(hash uint64, link Link) { x.links[hash] = append(x.links[hash], link) }

// Lookup implements Index.
func (x *MemIndex) Lookup(hash uint64, links []Link) ([]Link, error) {
	return append(links, x.links[hash]...), nil
}

// Warm implements Index.
func (x *MemIndex) Warm([]uint64) {}

// Due implements Index.
func (x *MemIndex) Due(work int) bool { return work >= memCheckpointWork }

// Checkpoint implements Index.
func (x *MemIndex) Checkpoint(applied uint64, state []byte) error {
	states := append(x.saved.States, state)
	if len(states) > memMaxStates {
		folded, err := Fold(x.saved.Seed, states)
		if err != nil {
			return err
		}
		states = [][]byte{folded}
	}
	x.saved.Applied, x.saved.States = applied, states
	return nil
}
