package shelf

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// An entry may have rotted on every disk. A rebuild then copies the history with that hole in it, or the rest would have one copy for ever.
//
// A donor packs nothing past a hole, since the rotten bytes may be all that is left of the entry. So it writes what follows its files
// into a bridge: a piece that skips the holes, and that only peers read. Its own log stays as it is.
//
// A receiver takes a damaged file only once no donor has had a sound one. It first leaves a mark, and counts as no copy of the log
// up to the hole until that is mended. So no witness or leaving replica forgets the entry on its word.

const (
	// bridgeName is in its shard's folder, until the next start.
	bridgeName = "bridge.tmp"
	// markName is that of an empty folder there.
	markName = "copied-without-entry-%d"
	// damagedCopies is how many in a row a receiver refuses. A rebuild has by then tried four donors, for over ten seconds.
	damagedCopies = 16
)

// holes is what a shelf knows of one shard, for this file's sake. The shelf's mutex guards it.
type holes struct {
	bridge Offered

	refusedAfter uint64 // Where the damaged copies begin,
	refused      int    // and how many there have been.
	marked       uint64 // The last entry that it has copied without, or zero.
}

// changeHoles returns what is known after a change, which may be nil.
func (s *Shelf) changeHoles(id topology.ShardID, change func(*holes)) holes {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.holes[id]
	if change != nil {
		change(&h)
		s.holes[id] = h
	}
	return h
}

// bridge reports false unless there is one that goes on from the shard's files.
func (s *Shelf) bridge(id topology.ShardID) (Offered, bool) {
	bridge := s.changeHoles(id, nil).bridge
	return bridge, bridge.Last > 0 && bridge.After == s.Copied(id)
}

// planBridge returns nil unless a peer waits for entries that a lasting hole keeps in the segments.
func (w *worker) planBridge(b segment.Backlog) *task {
	c, what := w.chain(b.Shard), subject{shard: b.Shard, bridges: true}
	name := volume.Name{After: c.end(), Last: w.wantedThrough(b.Shard)}
	if made, ok := w.bridge(b.Shard); ok && made.Last >= name.Last || name.Last <= name.After || name.Last > b.Committed || w.failed[what] {
		return nil
	}
	boundary := c[:len(c)-len(c.pieces())].end()
	stopsPacking := func(h segment.Hole) bool { return h.Shard == b.Shard && h.Last > boundary && h.First <= name.Last }
	if !w.log.Verification().And(w.Verification()).LastingHoles || !slices.ContainsFunc(slices.Concat(w.log.Holes(), w.Holes()), stopsPacking) {
		return nil
	}
	return w.newTask(what, name)
}

// skipHole reports whether the bridge's next entry is in a hole, which it has then passed over.
func (t *task) skipHole() bool {
	next := t.writer.End.Index + 1
	for _, h := range t.shelf.log.Holes() {
		if h.Shard == t.shard && h.First <= next && next <= h.Last && h.Last < t.name.Last {
			t.writer.Skip(h.Last)
			return true
		}
	}
	return false
}

// installBridge needs no proof and no durable name, since nothing is given up for it.
func (t *task) installBridge() error {
	s := t.shelf
	s.changeHoles(t.shard, func(h *holes) { h.bridge = Offered{} })
	if err := errors.Join(t.close(), s.FS.Rename(t.scratch(), filepath.Join(s.folder(t.shard), bridgeName))); err != nil {
		return err
	}
	s.changeHoles(t.shard, func(h *holes) { h.bridge = Offered{t.name, t.writer.Size()} })
	return nil
}

// settleFor takes the finished check of a damaged copy, and returns nil if that should be installed all the same.
func (s *Shelf) settleFor(f *file, check *volume.Check) error {
	known := s.changeHoles(f.shard, func(h *holes) {
		if h.refusedAfter != f.After {
			h.refusedAfter, h.refused = f.After, 0
		}
		h.refused++
	})
	if known.refused <= damagedCopies || len(check.Lost) == 0 || !errors.Is(check.Err, volume.ErrCorrupt) {
		return check.Err
	}
	last := max(known.marked, check.Lost[len(check.Lost)-1].Last)
	s.Log.Error("no peer has a sound copy of a volume, so this replica takes a damaged one", "file", s.path(f), "err", check.Err)
	s.changeHoles(f.shard, func(h *holes) { h.marked = last })
	return errors.Join(durable.MakeDir(s.FS, filepath.Join(s.folder(f.shard), fmt.Sprintf(markName, last))), s.FS.SyncDir(s.folder(f.shard)))
}

// CopiedWithout returns the last entry that a rebuild has had to leave as a hole, or zero once that is mended.
func (s *Shelf) CopiedWithout(id topology.ShardID) uint64 { return s.changeHoles(id, nil).marked }

func (s *Shelf) eachMark(id topology.ShardID, visit func(path string, entry uint64) error) error {
	names, err := list(s.FS, s.folder(id))
	for _, name := range names {
		var entry uint64
		if _, other := fmt.Sscanf(name, markName, &entry); other == nil {
			err = errors.Join(err, visit(filepath.Join(s.folder(id), name), entry))
		}
	}
	return err
}

func (s *Shelf) loadMarks(id topology.ShardID) error {
	return s.eachMark(id, func(_ string, entry uint64) error {
		s.changeHoles(id, func(h *holes) { h.marked = max(h.marked, entry) })
		return nil
	})
}

// dropMarks follows a whole pass of the scrub, and is for the replicas whose holes have been mended. If it fails, the next pass tries again.
func (s *Shelf) dropMarks() {
	for _, id := range s.shards() {
		if s.CopiedWithout(id) == 0 || s.log.Base(id) > 0 || slices.ContainsFunc(s.chain(id), func(f *file) bool { return f.damage.Load() != nil }) {
			continue
		}
		if s.eachMark(id, func(path string, _ uint64) error { return s.FS.RemoveAll(path) }) == nil {
			s.changeHoles(id, func(h *holes) { h.marked, h.refused = 0, 0 })
		}
	}
}
