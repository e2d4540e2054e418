package shelf

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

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
		if f := w.overhangingStub(b); f != nil {
			backlogs[i].Old = max(backlogs[i].Old, f.Last)
		}
	}
	w.review(backlogs)
	if t := w.planMending(); t != nil {
		return t
	}
	if t := w.planJoining(); t != nil {
		return t
	}
	for _, b := range backlogs {
		what := subject{shard: b.Shard}
		if w.failed[what] || b.Committed <= b.Packed {
			continue
		}
		if w.adoptStub(b) {
			return nil
		}
		if t, err := w.planPacking(b); err != nil {
			w.fail(what, err)
		} else if t != nil {
			return t
		}
	}
	for _, b := range backlogs {
		if t := w.planBridge(b); t != nil {
			return t
		}
	}
	return nil
}

// overhangingStub returns a stub on only a part of which the log relies, or nil. A replica gets one by
// skipping to an entry that its donor has evicted, or from a repair. Until that is settled it is no copy.
func (w *worker) overhangingStub(b segment.Backlog) *file {
	if f := w.find(b.Shard, b.Packed); f != nil && f.Stub && f.Last > b.Packed {
		return f
	}
	return nil
}

// adoptStub has the log rely on all of such a stub, if it has committed the same entries. That needs no store.
// Otherwise packing replaces the stub with a piece, and reads the part that is relied on from a store.
func (w *worker) adoptStub(b segment.Backlog) bool {
	f := w.overhangingStub(b)
	if f == nil || f.Last > b.Committed {
		return false
	}
	stub, err := w.stub(f)
	if err != nil || !w.inSegments(b.Shard, stub.End) {
		return false
	}
	w.record(b.Shard, stub.End.Point)
	return true
}

// review takes from the backlogs what holds for the whole node.
func (w *worker) review(backlogs []segment.Backlog) {
	var stale []segment.Hole
	sweep := w.sweepDue.Swap(false)
	w.overdue = 0
	for _, b := range backlogs {
		w.overdue += max(b.Bytes-w.Tuning.VolumeBytes, 0)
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
	w.swapping.Lock()
	defer w.swapping.Unlock()
	aside := sync.OnceValues(w.NewLastingAside)
	for _, id := range w.shards() {
		c, packed := w.chain(id), w.reach(id)
		if err := w.keepCutVolume(id, packed, aside); err != nil {
			w.Log.Warn("cannot keep a copy of the volume that a salvage has cut through", "shard", id, "err", err)
		}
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
		if err := w.setAside(volume.Folder(id), beyond, aside); err != nil {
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
	if t.scout = w.newScout(t.name.After, pieces, b.Packed); open > w.Tuning.VolumeBytes {
		t.ahead = new(*t.scout)
	}
	return t, nil
}

// planJoining makes stray pieces into their volume. Until then the archive can neither upload nor count the later ones.
func (w *worker) planJoining() *task {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(w.strays)) {
		if what, name := (subject{shard: id}), w.strays[id]; !w.failed[what] && name.Last <= w.log.Packed(id) {
			return w.newTask(what, name)
		}
	}
	return nil
}

func (w *worker) planMending() *task {
	for {
		f, through := w.nextMendable()
		if f == nil {
			return nil
		}
		t := w.newTask(subject{shard: f.shard, damaged: f}, volume.Name{After: f.After, Last: through, Whole: f.Whole && through == f.Last})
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
		if through := w.mendableThrough(f); through > 0 && !w.failed[subject{shard: f.shard, damaged: f}] {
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
