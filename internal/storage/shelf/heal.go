package shelf

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// A file is healed as a segment is:
//
//  1. The scrub, or a read, finds it damaged. The scrub then examines all of it.
//  2. Holes lists the entries of its bad blocks. The node asks its peers, and passes their copies to Fill.
//  3. Once all have come, the worker writes the file again, from its sound blocks and the copies.
//
// Meanwhile both of those can be read. None of this is recorded: after a restart, the scrub finds the damage again.

const (
	// lastingRounds of the worker without a new copy, which is 30 seconds, mean that no peer which can be reached has one.
	lastingRounds = 300
	// minCopyBytes is how many copies may wait in memory, or a volume's worth if that is more. Beyond
	// that only one file gets any, and a gap is written as far as it has come.
	minCopyBytes = 64 << 20
)

// damage is what is known of a damaged file. The shelf's mutex guards it.
type damage struct {
	examined bool           // All of the file has been read since the damage was found.
	holes    []volume.Range // In order. The entries that can be read neither from it nor from copies.
	copies   map[uint64]shardlog.Entry
	bytes    int64 // Of the copies.
	quiet    int   // Rounds since the last one came.
}

// lose adds to the holes those of some entries that have no copy.
func (d *damage) lose(lost volume.Range) {
	d.fill(lost)
	first := lost.First
	for index := first; len(d.copies) > 0 && index <= lost.Last; index++ {
		if _, ok := d.copies[index]; ok {
			if first < index {
				d.holes = append(d.holes, volume.Range{First: first, Last: index - 1})
			}
			first = index + 1
		}
	}
	if first <= lost.Last {
		d.holes = append(d.holes, volume.Range{First: first, Last: lost.Last})
	}
	slices.SortFunc(d.holes, func(a, b volume.Range) int { return cmp.Compare(a.First, b.First) })
}

// fill takes some entries out of the holes.
func (d *damage) fill(filled volume.Range) {
	from, to := d.holeFrom(filled.First), d.holeFrom(filled.First)
	var left []volume.Range
	for ; to < len(d.holes) && d.holes[to].First <= filled.Last; to++ {
		h := d.holes[to]
		if h.First < filled.First {
			left = append(left, volume.Range{First: h.First, Last: filled.First - 1})
		}
		if h.Last > filled.Last {
			left = append(left, volume.Range{First: filled.Last + 1, Last: h.Last})
		}
	}
	d.holes = slices.Replace(d.holes, from, to, left...)
}

// holeFrom returns the place of the first hole that ends at or after an entry.
func (d *damage) holeFrom(index uint64) int {
	i, _ := slices.BinarySearchFunc(d.holes, index, func(h volume.Range, index uint64) int { return cmp.Compare(h.Last, index) })
	return i
}

// soundUpTo returns the first entry from lo on that is in a hole, or hi if that comes sooner.
func (d *damage) soundUpTo(lo, hi uint64) uint64 {
	if i := d.holeFrom(lo); i < len(d.holes) {
		return min(hi, max(lo, d.holes[i].First))
	}
	return hi
}

func (d *damage) copiesFrom(lo, hi uint64, maxBytes int) (entries []shardlog.Entry) {
	for index := lo; index < hi; index++ {
		e, ok := d.copies[index]
		if maxBytes -= len(e.Data); !ok || maxBytes < 0 && index > lo {
			break
		}
		entries = append(entries, shardlog.Entry{Point: e.Point, Data: bytes.Clone(e.Data)})
	}
	return entries
}

// after returns the damage to the entries after one.
func (d *damage) after(index uint64) *damage {
	rest := &damage{examined: true, holes: slices.Clone(d.holes), copies: map[uint64]shardlog.Entry{}}
	for _, e := range d.copies {
		if e.Index > index {
			rest.copies[e.Index], rest.bytes = e, rest.bytes+int64(len(e.Data))
		}
	}
	return rest
}

// noteDamage starts to heal a file, or adds to the entries that it is known to have lost.
func (s *Shelf) noteDamage(f *file, why error, lost ...volume.Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.chains[f.shard], f) {
		return
	}
	if f.damage.CompareAndSwap(nil, new(damage)) {
		s.Log.Error("a volume is damaged, and will be mended with copies from peers", "err", why)
		s.damaged = append(s.damaged, f)
		s.worker.healing.Schedule(healPause)
	}
	for _, entries := range lost {
		f.damage.Load().lose(entries)
	}
}

// distrustCopies has a file's copies fetched again. They broke the chain, so some were of another ledger.
// If it broke at the first entry, those may be the ones with which the file before it was mended.
func (s *Shelf) distrustCopies(t *task, why error) {
	f := t.damaged
	if before := s.find(f.shard, f.After); before != nil && before.mended && t.writer.End.Index == f.After {
		s.noteDamage(before, why, before.Range())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	d := f.damage.Load()
	if *d = (damage{examined: f.missing}); f.missing {
		d.lose(f.Range())
	}
}

func (s *Shelf) maxCopyBytes() int64 { return max(minCopyBytes, s.Tuning.VolumeBytes+minCopyBytes/4) }

// Holes lists the entries that wait for a peer's copy. It waits for no I/O.
func (s *Shelf) Holes() (holes []segment.Hole) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.damaged {
		packed := s.log.Packed(f.shard)
		for _, h := range f.damage.Load().holes {
			switch n := len(holes); {
			case h.First > packed:
			case n > 0 && holes[n-1].Shard == f.shard && holes[n-1].Last+1 == h.First:
				holes[n-1].Last = min(h.Last, packed)
			default:
				holes = append(holes, segment.Hole{Shard: f.shard, First: h.First, Last: min(h.Last, packed)})
			}
		}
	}
	return holes
}

// Fill takes a peer's copies of some entries, and keeps their data. It ignores any
// that fill no hole, such as one of the right index from another epoch, or for which it has no room yet.
func (s *Shelf) Fill(id topology.ShardID, copies []shardlog.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.withRoomForCopies() {
		d := f.damage.Load()
		for _, c := range copies {
			inHole := f.shard == id && d.soundUpTo(c.Index, c.Index+1) == c.Index
			if !inHole || !s.log.Holds(id, c.Point) {
				continue
			}
			if d.copies == nil {
				d.copies = map[uint64]shardlog.Entry{}
			}
			d.copies[c.Index], d.bytes, d.quiet = c, d.bytes+int64(len(c.Data)), 0
			d.fill(volume.Range{First: c.Index, Last: c.Index})
		}
	}
}

// withRoomForCopies returns all the damaged files, until their copies fill the room. The one
// that has the most then goes on alone, so that it can be finished. The caller holds mu.
func (s *Shelf) withRoomForCopies() []*file {
	var total int64
	for _, f := range s.damaged {
		total += f.damage.Load().bytes
	}
	if total < s.maxCopyBytes() {
		return s.damaged
	}
	most := slices.MaxFunc(s.damaged, func(a, b *file) int { return cmp.Compare(a.damage.Load().bytes, b.damage.Load().bytes) })
	if most.missing && most.damage.Load().bytes >= s.maxCopyBytes() {
		return nil
	}
	return []*file{most}
}

// mendableThrough returns the entry through which a damaged file can be written again now, or zero. The caller holds mu.
func (s *Shelf) mendableThrough(f *file) uint64 {
	d, last := f.damage.Load(), min(f.Last, s.log.Packed(f.shard))
	through := d.soundUpTo(f.After+1, last+1) - 1
	mustMakeRoom := f.missing && d.bytes >= s.maxCopyBytes()
	if d.examined && through > f.After && (through == last || mustMakeRoom) {
		return through
	}
	return 0
}
