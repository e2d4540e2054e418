package index

import (
	"errors"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

const (
	// mergeWidth runs of one tier make one of the next. More would mean fewer
	// rewrites of each item, and more filters to try for each bet.
	mergeWidth = 4
	// topTier's runs, of up to 270 million items, are never merged.
	topTier = 6
	// mergePause follows each chunk, and holds a tier's merges below 130 MB/s.
	// Half a million bets a second need about 10.
	mergePause = 2 * time.Millisecond
)

// tier returns where the runs of a tier start in the chain, and how many there are.
func (x *shardIndex) tier(tier uint64) (first, count int) {
	for _, r := range x.runs {
		if r.tier > tier {
			first++
		} else if r.tier == tier {
			count++
		}
	}
	return first, count
}

// startMerges merges the oldest runs of each tier that has enough. The caller holds mu.
func (x *shardIndex) startMerges() {
	if x.err != nil || x.store.closing.Err() != nil {
		return
	}
	x.heldUp = false
	for tier := range uint64(topTier) {
		first, count := x.tier(tier)
		if count < mergeWidth || x.runs[first].merging {
			continue
		}
		inputs := slices.Clone(x.runs[first : first+mergeWidth])
		if slices.ContainsFunc(inputs, isDamaged) || !x.store.room.Load().Spares(sizeOf(inputs)) {
			x.heldUp = true
			continue
		}
		setMerging(inputs, true)
		x.store.background.Go(func() { x.replace(inputs) })
	}
}

func sizeOf(runs []*run) (bytes int64) {
	for _, r := range runs {
		bytes += int64(r.size())
	}
	return bytes
}

func setMerging(runs []*run, merging bool) {
	for _, r := range runs {
		r.merging = merging
	}
}

// replace merges some runs, puts the result in their place, and deletes them.
func (x *shardIndex) replace(inputs []*run) {
	merged, err := x.merge(inputs)
	if errors.Is(err, ErrDamaged) {
		x.finish(nil, func() { setMerging(inputs, false) }) // It starts again once the run is rebuilt.
		return
	}
	x.finish(err, func() {
		first := slices.Index(x.runs, inputs[0])
		x.runs = slices.Replace(x.runs, first, first+len(inputs), merged)
	})
	if err != nil {
		return
	}
	// Were the deletions to reach the disk before the new name, a crash would
	// cost a long replay.
	err = x.store.fs.SyncDir(x.dir)
	for _, r := range inputs {
		if err = errors.Join(err, r.file.Close()); err == nil {
			err = r.fs.Remove(r.path)
		}
	}
	if err != nil {
		x.store.log.Warn("merged index runs stay on disk until the next restart", "shard", x.id, "error", err)
	}
}

func (x *shardIndex) merge(inputs []*run) (*run, error) {
	oldest, newest := inputs[0], inputs[len(inputs)-1]
	f := footer{shard: x.id, seed: x.seed, span: span{oldest.after, newest.last}, fingerprint: newest.fingerprint, tier: oldest.tier + 1}
	x.store.writing[f.tier].Lock()
	defer x.store.writing[f.tier].Unlock()
	if err := x.store.closing.Err(); err != nil {
		return nil, err
	}
	state, err := foldStates(inputs)
	if err != nil {
		return nil, err
	}
	for _, r := range inputs {
		f.items += r.items
	}
	w := newWriter(x.store.fs, x.dir, f, func() error {
		time.Sleep(mergePause)
		return x.store.closing.Err()
	})
	if err := mergeItems(w, inputs); err != nil {
		w.abandon()
		return nil, err
	}
	return w.finish(state)
}

func foldStates(runs []*run) ([]byte, error) {
	states := make([][]byte, len(runs))
	for i, r := range runs {
		var err error
		if states[i], err = r.readState(); err != nil {
			return nil, r.condemn(err)
		}
	}
	return ledger.Fold(runs[0].seed, states)
}

// mergeItems gives w the items of some runs, in order. With so few runs, looking
// at each is quicker than keeping a heap.
func mergeItems(w *writer, runs []*run) error {
	var cursors []*cursor
	for _, r := range runs {
		c := newCursor(r)
		if more, err := c.advance(); err != nil {
			return err
		} else if more {
			cursors = append(cursors, c)
		}
	}
	for len(cursors) > 0 && w.err == nil {
		least, lowest := 0, cursors[0].head.hi
		for i, c := range cursors {
			if hi := c.head.hi; hi < lowest {
				least, lowest = i, hi
			}
		}
		w.add(cursors[least].head)
		if more, err := cursors[least].advance(); err != nil {
			return err
		} else if !more {
			cursors = slices.Delete(cursors, least, least+1)
		}
	}
	return nil
}
