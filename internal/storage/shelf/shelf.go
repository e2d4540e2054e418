package shelf

import (
	"maps"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Shelf is the volumes of one node. Its methods may be called from any goroutine.
type Shelf struct {
	Options
	log     *segment.Log
	footers *lru.Cache[*file, *volume.Reader]
	stubs   *lru.Cache[*file, *volume.Stub]
	picked  *files.Cache[*file] // See useAgain.
	closed  atomic.Bool

	tasks    *background.Group
	worker   worker
	scrubber scrubber
	closing  sync.Once

	// swapping is held while some files take the place of others, on the disk and in a chain. No read waits for it.
	swapping sync.Mutex

	mu sync.Mutex // Never held across I/O. It is taken before the log's.
	// chains has each shard's files, in order from the log's beginning, with no gap or overlap.
	// A slice is replaced and never changed, so readers may keep it.
	chains  map[topology.ShardID]chain
	wanted  map[topology.ShardID]uint64      // A peer waits to copy the entries up to here.
	evicted map[topology.ShardID]uint64      // Where the last stub ends.
	strays  map[topology.ShardID]volume.Name // See chain.strayPieces.
	listed  map[topology.ShardID]uint64      // See Listed.
	holes   map[topology.ShardID]holes       // See bridge.go.
	bytes   int64                            // Of all the files.
	damaged []*file                          // In the order in which that was found.
}

// file is a volume, a piece or a stub, or the gap that one or more lost files have left.
type file struct {
	volume.Name
	shard    topology.ShardID
	size     int64
	missing  bool
	mended   bool                   // In this boot.
	summary  *volume.Summary        // Of a piece, once the worker has read it.
	damage   atomic.Pointer[damage] // Nil for one that is not known to be damaged.
	unstored atomic.Bool            // Its damage is only that no store in reach has its volume.
}

type chain []*file

// end returns the last entry in the files.
func (c chain) end() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].Last
}

// through returns the files that end at or before an entry.
func (c chain) through(index uint64) chain {
	return c[:sort.Search(len(c), func(i int) bool { return c[i].Last > index })]
}

// evicted returns the last entry of the last stub, or zero.
func (c chain) evicted() uint64 {
	for _, f := range slices.Backward(c) {
		if f.Stub {
			return f.Last
		}
	}
	return 0
}

// pieces returns the files after the last volume.
func (c chain) pieces() chain {
	first := len(c)
	for first > 0 && !c[first-1].Whole {
		first--
	}
	return c[first:]
}

// strayPieces names the first volume that is still in pieces although a later one is whole, if there is one.
// A rebuild leaves such pieces if its donor joins them just after they were copied.
func (c chain) strayPieces() volume.Name {
	for i, f := range c {
		if !f.Whole {
			continue
		}
		if before := c[:i].pieces(); len(before) > 0 && !slices.ContainsFunc(before, func(piece *file) bool { return piece.missing }) {
			return volume.Name{After: before[0].After, Last: f.After, Whole: true}
		}
	}
	return volume.Name{}
}

func (s *Shelf) chain(id topology.ShardID) chain {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.chains[id]
}

func (s *Shelf) shards() []topology.ShardID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.chains))
}

// find returns the file that holds an entry, or nil.
func (s *Shelf) find(id topology.ShardID, index uint64) *file {
	c := s.chain(id)
	if index == 0 || index > c.end() {
		return nil
	}
	return c[len(c.through(index-1))]
}

// lists reports whether a file is still in use. If not it may be gone, and a failure to read it is no sign of damage.
func (s *Shelf) lists(f *file) bool { return s.find(f.shard, f.Last) == f }

// replace puts some files in the place of all that overlap a range, and returns those.
func (s *Shelf) replace(id topology.ShardID, entries volume.Range, with ...*file) (old chain) {
	defer func() {
		for _, f := range old {
			s.picked.Drop(f)
		}
	}()
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.chains[id]
	from, to := len(c.through(entries.First-1)), sort.Search(len(c), func(i int) bool { return c[i].After >= entries.Last })
	old, s.chains[id] = c[from:to], slices.Concat(c[:from], with, c[to:])
	s.damaged = slices.DeleteFunc(s.damaged, func(f *file) bool { return slices.Contains(old, f) })
	for _, f := range old {
		s.bytes -= f.size
		s.footers.Remove(f)
		s.stubs.Remove(f)
	}
	for _, f := range with {
		if s.bytes += f.size; f.missing {
			s.damaged = append(s.damaged, f)
		}
	}
	s.evicted[id] = s.chains[id].evicted()
	if s.strays[id] = s.chains[id].strayPieces(); !s.strays[id].Whole {
		delete(s.strays, id)
	}
	return old
}

func (s *Shelf) folder(id topology.ShardID) string { return filepath.Join(s.Dir, volume.Folder(id)) }

func (s *Shelf) path(f *file) string { return filepath.Join(s.folder(f.shard), f.String()) }

// Bytes returns the size of all the files.
func (s *Shelf) Bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// Close abandons the file that is being written, and ends all background work. Reads may go on. It may be called again.
func (s *Shelf) Close() {
	s.tasks.Close()
	s.closed.Store(true)
	s.picked.Clear()
	s.closing.Do(func() {
		s.worker.abandon()
		s.scrubber.closeFile()
	})
}
