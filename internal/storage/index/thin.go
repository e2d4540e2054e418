package index

import (
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/storage/space"
)

// To thin is to merge the oldest runs through a ledger.Thinning, which says what to keep. The result takes their
// place as that of any merge does, so a crash leaves either, and the pointers come in the same step as the links go.
//
// Each thinning takes in the newest thin runs too, unless they cover far more of the log. That keeps their
// number logarithmic, and drops the links of the markets that have closed since they were written.

// thinNext starts at most one thinning, and the shards take turns.
func (s *Store) thinNext(shards []*shardIndex) {
	for range shards {
		s.scrubber.thinned = (s.scrubber.thinned + 1) % len(shards)
		if x := shards[s.scrubber.thinned]; x.startThinning(s.ThinThrough(x.id)) {
			return
		}
	}
}

// startThinning thins the runs up to an entry, if the node is thinning no others. They
// cannot be merged meanwhile, so if they waited in a queue, their shard could fall behind.
func (x *shardIndex) startThinning(through uint64) (started bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	isFree := func(r *run) bool { return !r.merging && !isDamaged(r) }
	_, thin := x.tier(thinTier)
	end := 0 // The newest run stays whole, since it may have to prove at boot that the chain is of this log.
	for end < len(x.runs)-1 && isFree(x.runs[end]) && (end < thin || x.runs[end].last <= through) {
		end++
	}
	queue := &x.store.queues[thinTier]
	if end <= thin || x.err != nil || queue.first() != nil {
		return false
	}
	first, last := thin, x.runs[end-1].last
	for ; first > 0; first-- {
		if older := x.runs[first-1]; older.last-older.after > 2*(last-older.last) {
			break
		}
	}
	room := x.store.room.Load()
	if !room.Affords(sizeOf(x.runs[first:end])) {
		first, end = thin, thin+1 // Even one run frees some.
	}
	inputs := x.runs[first:end]
	if !room.Affords(sizeOf(inputs)) {
		return false
	}
	setMerging(inputs, true)
	x.writing++
	queue.add(&merge{index: x, inputs: inputs, tier: thinTier, mayTake: space.Space.Affords})
	return true
}

func (m *merge) planThinning() error {
	oldest := m.inputs[0]
	return m.index.statesThrough(oldest.after, func(earlier []ledger.State) (err error) {
		thinned, after := len(earlier), oldest.after
		for _, r := range m.inputs {
			if r.isThin() {
				thinned, after = thinned+1, r.last
			}
		}
		m.thinning, err = ledger.NewThinning(oldest.salt, m.index.store.Tuning.IgnoredHashBits, append(earlier, statesOf(m.inputs)...), thinned, after)
		return err
	})
}

// thinRow writes what is kept of m.row.
func (m *merge) thinRow(w *writer, hash uint64) error {
	keep, pointer, err := m.thinning.Row(readRow(m.row))
	if pointer != nil {
		w.add(hash, appendRow(nil, ledger.PointerID, pointer))
	}
	if keep {
		w.add(hash, m.row)
	}
	return err
}

func (r *run) noteHorizon() (err error) {
	if r.isThin() {
		r.horizon, err = ledger.NewHorizon(r.last, r.uncheckedState())
	}
	return err
}

// moveHorizon is called with mu held, whenever a thin run has joined the chain.
func (x *shardIndex) moveHorizon() {
	if _, thin := x.tier(thinTier); thin > 0 {
		x.horizon = new(x.runs[thin-1].horizon)
	}
}

// Horizon implements ledger.IndexReader.
func (x *shardIndex) Horizon() *ledger.Horizon {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.horizon
}
