package segment

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// slotBytes is the size of one offset in a table.
const slotBytes = 4

// replica knows where one shard's entries are. Its spans are in order, and
// cover exactly the entries of its metadata that are not packed.
type replica struct {
	metadata
	spans []span
}

// span is a range of consecutive entries that one segment holds.
type span struct {
	segment     *segment
	first, last uint64
	// The entries' offsets are in slots until the segment is finalized, and after
	// that in its file, from table on.
	slots []byte
	table int64
}

// from returns the part of s that starts at an index within it.
func (s span) from(index uint64) span {
	skip := int64(index-s.first) * slotBytes
	if s.slots != nil {
		s.slots = s.slots[skip:]
	}
	s.first, s.table = index, s.table+skip
	return s
}

// through returns the part of s that ends at an index within it.
func (s span) through(index uint64) span {
	if s.last = index; s.slots != nil {
		s.slots = s.slots[:s.tableBytes()]
	}
	return s
}

func (s span) tableBytes() int64 { return int64(s.last-s.first+1) * slotBytes }

// apply updates the replica for a record at an offset of a segment. Appends and replays
// both go through it, so they cannot disagree.
func (r *replica) apply(rec *record, in *segment, offset int64) error {
	w := shardlog.Write{Shard: rec.shard}
	switch rec.kind {
	case nextEntry:
		w.Entries = []shardlog.Entry{{Point: r.nextPoint(), Data: rec.data}}
	case placedEntry:
		w.Entries = []shardlog.Entry{{Point: rec.point, Data: rec.data}}
	case newState:
		w.State = rec.data
	case newBase, resetBase:
		w.Base, w.Reset = rec.point, rec.kind == resetBase
	case packedThrough:
		if !r.mayPack(rec.point) {
			return fmt.Errorf("shard %v: entry %v cannot be in a volume", rec.shard, rec.point)
		}
		r.packThrough(rec.point.Index)
	case grafted:
		if err := r.graft(rec); err != nil {
			return err
		}
	}
	if err := r.applyWrite(&w); err != nil {
		return err
	}
	if rec.kind.isEntry() {
		r.place(r.Last, in, offset)
	} else {
		r.trimSpans()
	}
	return nil
}

func (r *replica) nextPoint() shardlog.Point {
	next := shardlog.Point{Index: r.Last + 1, Epoch: r.Base.Epoch}
	if n := len(r.Epochs); n > 0 {
		next.Epoch = r.Epochs[n-1].Epoch
	}
	return next
}

func (r *replica) place(index uint64, in *segment, offset int64) {
	r.dropAfter(index - 1)
	if n := len(r.spans); n == 0 || r.spans[n-1].segment != in {
		r.addSpan(span{segment: in, first: index, last: index})
	}
	s := &r.spans[len(r.spans)-1]
	s.last, s.slots = index, binary.LittleEndian.AppendUint32(s.slots, uint32(offset))
}

// addSpan lets s replace everything from its first entry on.
func (r *replica) addSpan(s span) {
	r.dropAfter(s.first - 1)
	r.spans = append(r.spans, s)
	s.segment.spans++
}

// trimSpans drops the parts of spans that lie before start or after Last.
func (r *replica) trimSpans() {
	r.dropAfter(r.Last)
	for len(r.spans) > 0 && r.spans[0].first <= r.start() {
		if s := &r.spans[0]; s.last > r.start() {
			*s = s.from(r.start() + 1)
			return
		}
		r.spans[0].segment.spans--
		r.spans[0], r.spans = span{}, r.spans[1:]
	}
}

func (r *replica) dropAfter(last uint64) {
	for n := len(r.spans); n > 0 && r.spans[n-1].last > last; n-- {
		if s := &r.spans[n-1]; s.first <= last {
			*s = s.through(last)
			return
		}
		r.spans[n-1].segment.spans--
		r.spans[n-1], r.spans = span{}, r.spans[:n-1]
	}
}

// hasAllEntries reports whether every entry of the metadata has been located.
func (r *replica) hasAllEntries() bool {
	last := r.start()
	for _, s := range r.spans {
		if s.first != last+1 {
			return false
		}
		last = s.last
	}
	return last == r.Last
}

// find returns the span of an entry that the replica holds.
func (r *replica) find(index uint64) span {
	return r.spans[sort.Search(len(r.spans), func(i int) bool { return r.spans[i].last >= index })]
}

// spanIn returns the replica's span in a segment, or nil. It is quick for
// recent segments.
func (r *replica) spanIn(in *segment) *span {
	for i := len(r.spans) - 1; i >= 0 && r.spans[i].segment.number >= in.number; i-- {
		if r.spans[i].segment == in {
			return &r.spans[i]
		}
	}
	return nil
}

// replicas holds every shard that has been written.
type replicas map[topology.ShardID]*replica

func (rs replicas) of(id topology.ShardID) *replica {
	r := rs[id]
	if r == nil {
		r = new(replica)
		rs[id] = r
	}
	return r
}

func (rs replicas) ids() []topology.ShardID { return slices.Sorted(maps.Keys(rs)) }

// extent is a span together with its shard.
type extent struct {
	shard topology.ShardID
	span
}

// extentsIn lists the spans in a segment that takes no more appends, and sets each one's
// offset in that segment's table.
func (rs replicas) extentsIn(in *segment) (extents []extent) {
	for _, id := range rs.ids() {
		if s := rs[id].spanIn(in); s != nil {
			extents = append(extents, extent{id, *s})
		}
	}
	placeExtents(extents, in.end)
	for _, r := range extents {
		rs[r.shard].spanIn(in).table = r.table
	}
	return extents
}

func (rs replicas) bytes() (total int64) {
	for _, r := range rs {
		total += r.Bytes
	}
	return total
}
