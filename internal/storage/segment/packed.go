package segment

import (
	"cmp"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// An entry is packed once the log has recorded that a volume holds it. Its place in a segment is then given up.
//
// That is not a new Base. The replica still has the entry, so nothing that it tells its peers may change, and the log
// keeps its epoch. So a volume that is lost is only a hole, which a peer can fill, and Open reads no volume.
//
// Only entries that the replica's saved state knows to be committed are packed. They are never replaced, and a replica
// can start without reading them. A repair that goes back to an earlier state keeps to this too.

// maxBacklogSegments bounds how far one shard is packed before the others have their turn. A segment is
// freed only once all have had it, so this bounds the room that packing a long log takes before it gives any.
const maxBacklogSegments = 4

// Backlog describes what a replica has in segments.
type Backlog struct {
	Shard             topology.ShardID
	Packed, Committed uint64
	Bytes             int64 // An estimate.
	// Old, unless zero, is the entry through which the replica should be packed now, because it keeps an old segment.
	Old uint64

	oldest uint64 // The number of its first segment.
}

// Backlogs lists the replicas that have entries in segments. Those that keep the oldest come first.
func (l *Log) Backlogs() (list []Backlog) {
	l.mu.Lock()
	defer l.mu.Unlock()
	recent := l.firstRecent()
	for _, id := range l.replicas.ids() {
		r := l.replicas[id]
		if len(r.spans) == 0 || r.Base.Index > 0 {
			continue
		}
		b := Backlog{Shard: id, Packed: r.Packed, Committed: r.packable(), Bytes: r.Bytes, oldest: r.spans[0].segment.number}
		for _, s := range r.spans[:min(len(r.spans), maxBacklogSegments)] {
			if s.segment.number < recent {
				b.Old = s.last
			}
		}
		list = append(list, b)
	}
	slices.SortStableFunc(list, func(a, b Backlog) int { return cmp.Compare(a.oldest, b.oldest) })
	return list
}

// Outgrows reports whether the segments hold more than some bytes of entries, or may include an old one.
func (l *Log) Outgrows(bytes int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.firstRecent() > 0 || l.replicas.bytes() > bytes
}

// firstRecent returns the number of the first segment that is not old. A segment's worth of the newest entries is left
// where retries and followers read them most cheaply. So is the segment before the tail: if the tail's manifest rots,
// a repair needs an earlier one. The caller holds mu.
func (l *Log) firstRecent() (number uint64) {
	recent := l.tail.end
	for _, s := range slices.Backward(l.older) {
		if recent += s.end; recent >= l.tuning.SegmentBytes {
			return s.number
		}
	}
	return 0
}

// Packed returns the entry through which a replica's log is in volumes. It includes an append in progress.
func (l *Log) Packed(id topology.ShardID) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.replicas[id]; r != nil {
		return r.Packed
	}
	return 0
}

// Base returns the entry after which a replica's log starts.
func (l *Log) Base(id topology.ShardID) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.replicas[id]; r != nil {
		return r.Base.Index
	}
	return 0
}

// Holds reports whether a point lies on a replica's log, packed or not.
func (l *Log) Holds(id topology.ShardID, p shardlog.Point) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.replicas[id]
	return r != nil && r.holds(p)
}

// Pack has the next append record that durable volumes hold a replica's entries through one.
// That append ignores it if the replica has been emptied meanwhile.
func (l *Log) Pack(id topology.ShardID, through shardlog.Point) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.packs = append(l.packs, record{shard: id, kind: packedThrough, point: through})
}

// encodePacks reports whether it has added anything to the frame. The caller holds appendMu and mu.
func (l *Log) encodePacks() (added bool) {
	for i := range l.packs {
		if rec := &l.packs[i]; l.replicas.of(rec.shard).apply(rec, nil, 0) == nil {
			l.frame, added = appendRecord(l.frame, rec), true
		}
	}
	l.packs = l.packs[:0]
	return added
}

func (o *metadata) holds(p shardlog.Point) bool {
	return o.Base.Index < p.Index && p.Index <= o.Last && o.epochAt(p.Index) == p.Epoch
}

// packable returns the last entry that the saved state knows to be committed.
func (o *metadata) packable() uint64 { return min(o.Committed(), o.Last) }

func (o *metadata) mayPack(through shardlog.Point) bool {
	return o.holds(through) && through.Index <= o.packable()
}

func (o *metadata) packThrough(index uint64) {
	if index > o.start() {
		o.scaleBytes(o.Last - index)
		o.Packed = index
	}
}

// committedOnly is for an earlier state of a replica, beyond whose commit index the log has since been packed.
// It returns the replica with only its committed entries, all of which are in volumes.
func (o metadata) committedOnly() metadata {
	committed := o.packable()
	if committed <= o.Base.Index {
		return metadata{}
	}
	o.cutAfter(committed)
	o.packThrough(committed)
	return o
}

// fallBackOnVolumes is for a replica that a repair has taken back to an earlier time. Some
// of the segments of that time may have been freed since, because volumes hold the log through an entry.
func (r *replica) fallBackOnVolumes(through uint64) {
	switch {
	case through == 0 || r.Base.Index > 0: // One that is back before its graft has no use of volumes until it has traced them again.
	case through >= r.Committed():
		r.metadata = r.committedOnly()
	default:
		r.packThrough(through)
	}
	r.trimSpans()
}

func (d directory) inVolumes(id topology.ShardID) uint64 {
	if d.InVolumes == nil {
		return 0
	}
	return d.InVolumes(id)
}

// volumesBridge reports whether a repair can go on past a segment that is gone, because volumes hold every entry from
// the last segment that it has kept, if any, to the next that has a manifest. That is so when the newest manifest is lost,
// and the one before it names segments that have since been freed. To stop there would give up all of history.
func (d directory) volumesBridge(kept *replayed, later []*segment) bool {
	for _, s := range later {
		var next manifest
		err := d.read(s.number, func(f files.File) (err error) {
			next, _, err = d.readManifest(f, s.number, s.end)
			return err
		})
		if err != nil || next.salt != s.salt {
			continue
		}
		helped := false
		for id, r := range next.replicas {
			switch {
			case r.Last == 0 || kept != nil && kept.replicas[id] != nil && kept.replicas[id].nextPoint() == r.nextPoint():
			case r.Last <= d.inVolumes(id):
				helped = true
			default:
				return false
			}
		}
		return helped
	}
	return false
}
