package segment

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// Contents is a whole log, read into memory from its files by somebody other than its
// writer. It is for checkers, which must go by the bytes on a disk.
type Contents struct {
	// Damage is not nil if the log's end or one of its entries cannot be read. Bad
	// bytes that nothing needs, such as those of a replaced entry, may go unreported.
	Damage error
	// Saw, unless nil, is told of each entry that Refresh reads, even one that a later
	// record of the same append replaces or forgets.
	Saw func(topology.ShardID, shardlog.Entry)

	dir     directory
	log     *replayed
	entries map[topology.ShardID][]shardlog.Entry
	holes   map[topology.ShardID][]uint64
}

// Image is what a log holds for one replica. It stays as it is when the Contents
// are refreshed, and must not be changed.
type Image struct {
	shardlog.Stored
	// Packed is the entry through which volumes hold the log. See SetPacked.
	Packed uint64
	// Entries runs from just after Base to Last.
	Entries []shardlog.Entry
	// Unreadable lists, in order, the indexes of the entries that are damaged. They have no Data.
	Unreadable []uint64
}

// Inspect reads a log without changing it. It uses only FS, Dir and NodeHash. A log
// that is missing, or is another node's, is empty and damaged.
func Inspect(o Options) *Contents {
	c := &Contents{dir: directory{o}, entries: make(map[topology.ShardID][]shardlog.Entry), holes: make(map[topology.ShardID][]uint64)}
	numbers, _, err := c.dir.list()
	if err == nil {
		c.log, err = c.dir.replayNewest(numbers)
	}
	if err != nil {
		c.log, c.Damage = new(replayed), Classify(err)
		return c
	}
	c.Damage = c.dir.checkEnd(c.log)
	var extents []extent
	for _, s := range c.log.older {
		extents = append(extents, c.dir.inspectExtents(s)...)
	}
	c.log.assemble(extents)
	for _, id := range c.log.replicas.ids() {
		c.readEntries(id)
	}
	return c
}

// Outline returns what each replica's storage would hold at boot. It reads only the newest segment,
// changes nothing, and may run beside the log's writer. It uses what Inspect does.
func Outline(o Options) (map[topology.ShardID]shardlog.Stored, error) {
	dir := directory{o}
	numbers, _, err := dir.list()
	if err != nil {
		return nil, err
	}
	log, err := dir.replayNewest(numbers)
	if err != nil {
		return nil, err
	}
	outline := make(map[topology.ShardID]shardlog.Stored)
	for id, r := range log.replicas {
		outline[id] = r.Stored
	}
	return outline, nil
}

// inspectExtents locates an older segment's entries from its frames, or if those are
// damaged, from its footer. It sets s.finalized if the result depends on the footer.
func (d directory) inspectExtents(s *segment) (extents []extent) {
	p, err := d.replay(s.number, s.end)
	if err == nil && p.salt == s.salt {
		extents = p.replicas.extentsIn(p.segment)
		for i := range extents {
			extents[i].segment = s
		}
		if p.segment.end == s.end {
			return extents
		}
	}
	s.finalized = true
	_ = d.read(s.number, func(f files.File) error { // What is not located becomes a hole.
		sum, _, err := readFooter(f, s)
		if err == nil {
			extents = sum.extents
		}
		return err
	})
	return extents
}

// readEntries reads a replica's entries one by one, so that a bad one hides no other.
func (c *Contents) readEntries(id topology.ShardID) {
	r := c.log.replicas[id]
	entries := make([]shardlog.Entry, r.Last-r.Base.Index)
	sound := make([]bool, len(entries))
	for _, s := range r.spans {
		_ = c.dir.read(s.segment.number, func(f files.File) error { // A missing file leaves holes.
			found := entryReader{id: id, room: math.MaxInt}
			for index := s.first; index <= s.last; index++ {
				found.entries = found.entries[:0]
				if found.readAll(f, location{span: s.from(index).through(index), metadata: r.metadata, end: s.segment.end}) == nil {
					entries[index-r.Base.Index-1], sound[index-r.Base.Index-1] = found.entries[0], true
				}
			}
			return nil
		})
	}
	for i := range entries {
		if index := r.Base.Index + 1 + uint64(i); !sound[i] {
			entries[i].Point = shardlog.Point{Index: index, Epoch: r.epochAt(index)}
			c.holes[id] = append(c.holes[id], index)
			if index > r.Packed {
				c.Damage = cmp.Or(c.Damage, Damaged("entry %d of shard %v cannot be read", index, id))
			}
		}
	}
	c.entries[id] = entries
}

// Mark returns the number of appends that the log holds.
func (c *Contents) Mark() topology.Mark { return c.log.mark }

// Newest returns the path of the newest segment that has a head, or nothing.
func (c *Contents) Newest() string {
	if c.log.segment == nil {
		return ""
	}
	return c.dir.path(c.log.segment.number)
}

// Shards lists, in order, the shards that have been written.
func (c *Contents) Shards() []topology.ShardID { return c.log.replicas.ids() }

// Replica returns what the log holds for a shard.
func (c *Contents) Replica(id topology.ShardID) Image {
	if r := c.log.replicas[id]; r != nil {
		return Image{r.Stored, r.Packed, slices.Clip(c.entries[id]), c.holes[id]}
	}
	return Image{}
}

// SetPacked replaces a replica's packed entries with those that find has read from volumes. The rest count as unreadable.
func (c *Contents) SetPacked(id topology.ShardID, find func(index uint64) (shardlog.Entry, bool)) {
	r, entries := c.log.replicas[id], slices.Clone(c.entries[id])
	var holes []uint64
	for i, e := range entries[:r.start()-r.Base.Index] {
		if found, ok := find(e.Index); ok && found.Point == e.Point {
			entries[i] = found
		} else {
			entries[i].Data, holes = nil, append(holes, e.Index)
		}
	}
	inSegments, _ := slices.BinarySearch(c.holes[id], r.Packed+1)
	c.entries[id], c.holes[id] = entries, append(holes, c.holes[id][inSegments:]...)
}

// Change says that a file in the log's directory was created, changed or removed.
type Change struct {
	Name string
	From int64       // The bytes before this offset are as they were.
	File io.ReaderAt // Nil if it was removed.
	Size int64
}

// Refresh follows appends and rolls, reading only what is new. changes must hold every
// change since the last call, in order of name. If anything else has happened it
// returns false, and the caller must drop c and call Inspect again.
func (c *Contents) Refresh(changes []Change) bool {
	if c.Damage != nil {
		return len(changes) == 0
	}
	// Older files come last, because a new manifest may show that they are not needed.
	tail := c.log.segment.number
	var older []Change
	for _, change := range changes {
		number, ok := parseName(change.Name)
		switch {
		case !ok:
		case number < tail || change.File == nil:
			older = append(older, change)
		case number == tail && (change.From < c.log.segment.end || !c.followAppends(change)):
			return false
		case number > tail && !c.followRoll(number, change):
			return false
		}
	}
	return !slices.ContainsFunc(older, c.isHarmedBy)
}

// isHarmedBy reports whether a change touches bytes that were read. A new footer does not.
func (c *Contents) isHarmedBy(change Change) bool {
	number, _ := parseName(change.Name)
	return number == c.log.segment.number || slices.ContainsFunc(c.log.older, func(s *segment) bool {
		return s.number == number && (s.finalized || change.From < s.end)
	})
}

// followRoll moves on to a new segment, if its manifest says just what is known already.
func (c *Contents) followRoll(number uint64, change Change) bool {
	frames := newFrameReader(change.File, 0, change.Size, firstReadBytes)
	body, err := frames.next(manifestSalt(c.dir.NodeHash, number), manifestFrame)
	if err != nil {
		return errors.Is(err, errNoFrame) // It has no manifest yet.
	}
	h, err := parseManifest(body)
	p := c.log
	p.salt = h.salt
	p.older = slices.DeleteFunc(append(p.older, p.segment), func(s *segment) bool { return s.spans == 0 })
	if err != nil || !bytes.Equal(body, appendManifest(nil, p.manifest)) {
		return false
	}
	p.segment, p.frames = &segment{number: number, salt: h.salt, end: frames.offset}, 1
	return c.followAppends(change)
}

func (c *Contents) followAppends(change Change) bool {
	c.log.applied = c.apply
	err := c.log.applyFrames(newFrameReader(change.File, c.log.segment.end, change.Size, firstReadBytes))
	return err == nil && c.log.checkRest(change.File, change.Size) == nil
}

// apply brings a replica's entries into line with its metadata, which a record has just changed.
func (c *Contents) apply(rec record, r *replica) {
	entries, held := c.entries[rec.shard], int(r.Last-r.Base.Index)
	if rec.kind == grafted { // SetPacked fills them in.
		earlier := make([]shardlog.Entry, rec.point.Index)
		for i := range earlier {
			earlier[i].Point = r.Point(uint64(i + 1))
		}
		entries = append(earlier, entries...)
	}
	if !rec.kind.isEntry() {
		c.entries[rec.shard] = entries[len(entries)-held:]
		return
	}
	if held <= len(entries) {
		entries = slices.Clip(entries[:held-1]) // Earlier images keep the entries that are replaced.
	}
	e := shardlog.Entry{Point: shardlog.Point{Index: r.Last, Epoch: r.epochAt(r.Last)}, Data: bytes.Clone(rec.data)}
	if c.entries[rec.shard] = append(entries, e); c.Saw != nil {
		c.Saw(rec.shard, e)
	}
}
