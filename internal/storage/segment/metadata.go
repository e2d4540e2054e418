package segment

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// metadata describes a replica's log without its entries: its state, its first and last
// index, and where each epoch starts. Copies are safe to keep, because applyWrite never
// modifies memory that a copy shares.
type metadata struct {
	shardlog.Stored
	// Packed is the entry through which volumes hold the log, in place of segments. It is committed. See packed.go.
	Packed uint64
	// Bytes estimates the size of the entries in segments. Removed entries are
	// assumed to be of average size, which saves reading them.
	Bytes int64
}

// start returns the entry after which segments hold the log.
func (o *metadata) start() uint64 { return max(o.Base.Index, o.Packed) }

// applyWrite makes the change that w describes, or refuses a write that would leave
// a gap in the log. It keeps none of w's memory.
func (o *metadata) applyWrite(w *shardlog.Write) error {
	if w.Reset {
		o.cutAfter(o.Base.Index)
	}
	if w.Reset || w.Base.Index > o.Base.Index {
		o.forgetThrough(w.Base)
	}
	for i, e := range w.Entries {
		if i == 0 && e.Index > o.Base.Index && e.Index <= o.Last {
			o.cutAfter(e.Index - 1)
		}
		if e.Index != o.Last+1 || e.Index == 0 {
			return fmt.Errorf("shard %v: entry %d does not continue a log that starts after %d and ends at %d", w.Shard, e.Index, o.Base.Index, o.Last)
		}
		if n := len(o.Epochs); n == 0 || o.Epochs[n-1].Epoch != e.Epoch {
			o.Epochs = append(slices.Clip(o.Epochs), e.Point)
		}
		o.Last++
		o.Bytes += int64(len(e.Data))
	}
	if w.State != nil {
		o.State, o.CutBack = bytes.Clone(w.State), false
	}
	return nil
}

func (o *metadata) cutAfter(last uint64) {
	o.scaleBytes(last - min(last, o.start()))
	o.Packed = min(o.Packed, last)
	o.Epochs = o.Epochs[:o.epochsThrough(last)]
	o.Last = last
}

func (o *metadata) forgetThrough(base shardlog.Point) {
	if base.Index >= o.Last || o.Last == o.Base.Index {
		o.Base, o.Last, o.Epochs, o.Packed, o.Bytes = base, base.Index, nil, 0, 0
		return
	}
	first := shardlog.Point{Index: base.Index + 1, Epoch: o.epochAt(base.Index + 1)}
	o.scaleBytes(o.Last - base.Index)
	o.Epochs = append([]shardlog.Point{first}, o.Epochs[o.epochsThrough(first.Index):]...)
	o.Base, o.Packed = base, 0 // A replica in a region forgets all that it has committed, and so all that is packed.
}

func (o *metadata) scaleBytes(kept uint64) {
	if held := o.Last - o.start(); kept < held {
		o.Bytes = int64(float64(o.Bytes) * float64(kept) / float64(held))
	}
}

// epochsThrough counts the epochs that begin at or before index.
func (o *metadata) epochsThrough(index uint64) int {
	return sort.Search(len(o.Epochs), func(i int) bool { return o.Epochs[i].Index > index })
}

// epochAt returns the epoch of an entry that the log holds.
func (o *metadata) epochAt(index uint64) topology.Epoch {
	return o.Epochs[o.epochsThrough(index)-1].Epoch
}

// covers returns an error unless segments hold the entries from lo up to hi.
func (o *metadata) covers(id topology.ShardID, lo, hi uint64) error {
	if lo <= o.Base.Index {
		return fmt.Errorf("shard %v, entry %d: %w", id, lo, shardlog.ErrForgotten)
	}
	if lo <= o.start() || lo >= hi || hi-1 > o.Last {
		return fmt.Errorf("shard %v: asked for entries [%d, %d) of a log that starts after %d and ends at %d", id, lo, hi, o.start(), o.Last)
	}
	return nil
}

// stored returns a deep copy of the replica's description.
func (o *metadata) stored() shardlog.Stored {
	return shardlog.Stored{State: bytes.Clone(o.State), Base: o.Base, Last: o.Last, Epochs: append([]shardlog.Point(nil), o.Epochs...), CutBack: o.CutBack}
}

// The flags in encoded metadata.
const (
	hasState = 1 << iota
	wasCutBack
	hasPacked
)

// appendMetadata encodes o.
func appendMetadata(b []byte, o *metadata) []byte {
	flags := 0
	if o.State != nil {
		flags |= hasState
	}
	if o.CutBack {
		flags |= wasCutBack
	}
	if o.Packed > 0 {
		flags |= hasPacked
	}
	if b = wire.Bytes(wire.Uint(b, flags), o.State); o.Packed > 0 {
		b = wire.Uint(b, o.Packed)
	}
	b = appendPoint(b, o.Base)
	b = wire.Uint(wire.Uint(b, o.Last), o.Bytes)
	b = wire.Uint(b, len(o.Epochs))
	for _, p := range o.Epochs {
		b = appendPoint(b, p)
	}
	return b
}

// readMetadata is the inverse of appendMetadata. It keeps none of r's memory.
func readMetadata(r *wire.Reader) (o metadata) {
	flags, state := r.UintUpTo(hasState|wasCutBack|hasPacked), r.Bytes()
	if flags&hasState != 0 {
		o.State = append([]byte{}, state...)
	}
	if flags&hasPacked != 0 {
		o.Packed = r.Uint()
	}
	o.CutBack = flags&wasCutBack != 0
	o.Base = readPoint(r)
	o.Last, o.Bytes = r.Uint(), int64(r.UintUpTo(1<<62))
	for range r.Count() {
		o.Epochs = append(o.Epochs, readPoint(r))
	}
	if !o.consistent() || o.Packed > o.Last {
		r.Fail()
	}
	return o
}

// consistent reports whether every entry has exactly one epoch.
func (o *metadata) consistent() bool {
	if len(o.Epochs) == 0 {
		return o.Last == o.Base.Index
	}
	previous := o.Base.Index
	for _, p := range o.Epochs {
		if p.Index <= previous {
			return false
		}
		previous = p.Index
	}
	return o.Epochs[0].Index == o.Base.Index+1 && previous <= o.Last
}

// appendPoint encodes p.
func appendPoint(b []byte, p shardlog.Point) []byte { return wire.Uint(wire.Uint(b, p.Index), p.Epoch) }

// readPoint is the inverse of appendPoint.
func readPoint(r *wire.Reader) shardlog.Point {
	return shardlog.Point{Index: r.Uint(), Epoch: topology.Epoch(r.Uint())}
}
