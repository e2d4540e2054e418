package shelf

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// plan returns the most urgent task that can begin, or nil.
func (w *worker) plan() *task {
	if w.retryDue.Swap(false) {
		clear(w.failed)
	}
	w.dropEmptied()
	backlogs := w.log.Backlogs()
	for i, b := range backlogs {
		if wanted := w.wantedThrough(b.Shard); wanted > b.Packed {
			backlogs[i].Old = cmp.Or(b.Old, wanted)
		}
	}
	w.review(backlogs)
	if t := w.planMending(); t != nil {
		return t
	}
	for _, b := range backlogs {
		what := subject{shard: b.Shard}
		if w.failed[what] || b.Committed <= b.Packed {
			continue
		}
		if t, err := w.planPacking(b); err != nil {
			w.fail(what, err)
		} else if t != nil {
			return t
		}
	}
	return nil
}

// review takes from the backlogs what holds for the whole node.
func (w *worker) review(backlogs []segment.Backlog) {
	var stale []segment.Hole
	sweep := w.sweepDue.Swap(false)
	for _, b := range backlogs {
		if sweep {
			w.unswept[b.Shard] = true
		}
		if b.Old > b.Committed {
			stale = append(stale, segment.Hole{Shard: b.Shard, First: b.Committed + 1, Last: b.Old})
		}
	}
	w.stale.Store(&stale)
}

// dropEmptied sets aside the files beyond a log that a salvage has reset. They may be last copies.
func (w *worker) dropEmptied() {
	for _, id := range w.shards() {
		c, packed := w.chain(id), w.reach(id)
		if len(c) == 0 || c[len(c)-1].After < packed {
			continue
		}
		first := c[slices.IndexFunc(c, func(f *file) bool { return f.After >= packed })]
		var beyond []volume.Name
		for _, f := range w.replace(id, volume.Range{First: first.After + 1, Last: math.MaxUint64}) {
			if !f.missing {
				beyond = append(beyond, f.Name)
			}
		}
		if err := w.setAside(volume.Folder(id), beyond, w.NewAside); err != nil {
			w.Log.Warn("cannot remove volumes that are no longer needed", "shard", id, "err", err)
		}
	}
}

// planPacking returns nil if it is too soon to pack a replica.
func (w *worker) planPacking(b segment.Backlog) (*task, error) {
	// The last file is written again if it is small, or if a crash or a repair has left the log relying on only part of it.
	kept := w.chain(b.Shard).through(b.Packed)
	pieces, err := w.summaries(kept.pieces())
	if err != nil {
		return nil, err
	}
	open := b.Bytes
	for _, piece := range pieces {
		open += piece.Bytes
	}
	if n := len(pieces); n > 0 && pieces[n-1].Bytes < w.Tuning.PieceBytes {
		kept, pieces = kept[:len(kept)-1], pieces[:n-1]
	}

	through := b.Committed
	mayHaveEndedADay := w.unswept[b.Shard] && open >= volume.DailyBytes
	delete(w.unswept, b.Shard)
	switch {
	case b.Old > 0:
		through = min(through, b.Old)
	case open <= w.Tuning.VolumeBytes && !mayHaveEndedADay:
		return nil, nil
	}
	for _, h := range w.log.Holes() {
		if h.Shard == b.Shard {
			through = min(through, h.First-1)
		}
	}
	if through <= b.Packed {
		return nil, nil
	}
	t := w.newTask(subject{shard: b.Shard}, volume.Name{After: kept.end(), Last: through})
	t.scout = w.newScout(t.name.After, pieces, b.Packed)
	return t, nil
}

func (w *worker) planMending() *task {
	for {
		f, through := w.nextMendable()
		if f == nil {
			return nil
		}
		t := w.newTask(subject{f.shard, f}, volume.Name{After: f.After, Last: through, Whole: f.Whole && through == f.Last})
		if !f.missing {
			return t
		}
		// The names of the lost files are lost too, so their boundaries are found again.
		pieces, err := w.summaries(w.chain(f.shard).through(f.After).pieces())
		if err == nil {
			t.scout = w.newScout(f.After, pieces, f.After)
			return t
		}
		w.fail(t.subject, err)
	}
}

func (w *worker) nextMendable() (_ *file, through uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, f := range w.damaged {
		if through := w.mendableThrough(f); through > 0 && !w.failed[subject{f.shard, f}] {
			return f, through
		}
	}
	return nil, 0
}

var errWaitsForPiece = fmt.Errorf("an earlier piece is damaged: %w", ledger.ErrMending)

// summaries reads each piece's footer once in its life.
func (w *worker) summaries(pieces chain) (list []*volume.Summary, _ error) {
	for _, f := range pieces {
		if f.summary == nil && f.missing {
			return nil, errWaitsForPiece
		} else if f.summary == nil {
			err := w.use(f, func(r *volume.Reader) error {
				f.summary = new(r.Summary)
				return nil
			})
			if err != nil {
				return nil, w.explain(f, err)
			}
		}
		list = append(list, f.summary)
	}
	return list, nil
}
