package volume

import (
	"errors"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// A file has no way to say that an entry is lost. But each block can be read by itself, so one that fails its checksum
// on purpose stands for the entry. Every reader takes that for rot, and mends it if a copy ever comes.

// Skip stands for the entries through one, of which there is no copy. Add must follow. The file will fail any Check.
func (w *Writer) Skip(through uint64) {
	if w.block.bytes > 0 {
		w.endBlock()
	}
	lost := w.writePart([]byte("lost"), through)
	lost.checksum++
	w.blockRefs, w.buckets = w.blockRefs.with(lost), nil
	w.End, w.skipped = shardlog.Place{Point: shardlog.Point{Index: through, Epoch: w.End.Epoch}}, true
}

// afterSkip takes the entry whose parent is lost. No reader could compute its hash, so that is stored with its body.
func (w *Writer) afterSkip(e shardlog.Entry) error {
	if e.Index != w.End.Index+1 || e.Epoch < w.End.Epoch {
		return corrupt("entry %d of shard %v does not follow those that were skipped", e.Index, w.Shard)
	}
	w.block.add(w.End, e)
	w.End, w.Bytes, w.skipped = e.Place(), w.Bytes+int64(len(e.Data)), false
	return nil
}

// pointsAround returns the nearest entries on each side of one that can be read, or that entry twice. It goes no further than two known ones.
func (r *Reader) pointsAround(index uint64, first, last shardlog.Point) (before, after shardlog.Point, _ error) {
	nearest := func(limit shardlog.Point, beyond func(Range) uint64) (shardlog.Point, error) {
		for at := index; first.Index < at && at < last.Index; {
			place, err := r.Place(at)
			damage, ok := errors.AsType[*ReadError](err)
			if !ok || !errors.Is(err, ErrCorrupt) || !damage.Contains(at) {
				return place.Point, err
			}
			at = beyond(damage.Range)
		}
		return limit, nil
	}
	before, err := nearest(first, func(lost Range) uint64 { return lost.First - 1 })
	if err != nil || before.Index == index {
		return before, before, err
	}
	after, err = nearest(last, func(lost Range) uint64 { return lost.Last + 1 })
	return before, after, err
}
