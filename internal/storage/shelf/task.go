package shelf

import (
	"bufio"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// scratchName is the file that is being written, in its shard's folder.
const scratchName = "next.tmp"

var (
	errNoRoom      = errors.New("it waits for room on the disk")
	errBrokenChain = errors.New("the entries do not form a chain")
)

// task copies a range of a replica's log, from wherever it is, into one file. That is how a piece is packed, how pieces
// become a volume, and how a damaged file is mended or an evicted one recalled.
// Its steps are: look ahead, begin, copy, finish, prove, install.
type task struct {
	shelf *Shelf
	subject
	name  volume.Name
	scout *scout // Nil once the file's range is certain.
	ahead *scout // One that goes before anything is written, where a boundary is likely.

	scratchName string
	recalls     *volume.Stub // That of the volume, if it is being recalled.

	handle files.File // Of the scratch file: first to write it, and then to read it back.
	out    *bufio.Writer
	writer *volume.Writer
	proof  *volume.Check

	stepBytes int64 // How much the last step worked on.
}

// scout watches for a boundary while a piece is written.
type scout struct {
	volume.Cutter
	start uint64 // The last boundary.
	seen  uint64 // The last entry that it has taken.
	// notBefore keeps a volume from ending within a piece, as it could once VolumeBytes had been lowered.
	notBefore uint64
}

func (s *Shelf) newTask(what subject, name volume.Name) *task {
	return &task{shelf: s, subject: what, name: name, scratchName: scratchName}
}

// newScout starts after an entry, before which there are some pieces.
func (s *Shelf) newScout(after uint64, pieces []*volume.Summary, notBefore uint64) *scout {
	sc := &scout{Cutter: volume.Cutter{Limit: s.Tuning.VolumeBytes}, start: after, seen: after, notBefore: notBefore}
	for _, piece := range pieces {
		sc.Pass(*piece)
		sc.start = min(sc.start, piece.Prev.Index)
	}
	return sc
}

// findsBoundaryBefore takes each entry in turn. A nil scout finds none.
func (sc *scout) findsBoundaryBefore(e shardlog.Entry) bool {
	if sc == nil {
		return false
	}
	found := e.Index > sc.notBefore && sc.CutsBefore(e)
	sc.Add(e)
	sc.seen = e.Index
	return found
}

func (t *task) scratch() string { return filepath.Join(t.shelf.folder(t.shard), t.scratchName) }

// step does a bounded part of the work. After an error the task must be discarded.
func (t *task) step() (done bool, err error) {
	switch t.stepBytes = 0; {
	case t.ahead != nil:
		return false, t.lookAhead()
	case t.writer == nil:
		return false, t.begin()
	case t.writer.End.Index < t.name.Last:
		return false, t.copy()
	case t.proof == nil:
		return false, t.finish()
	case t.bridges:
		return true, t.installBridge()
	}
	if t.stepBytes, done = t.proof.Step(t.shelf.Tuning.StepBytes); t.proof.Err != nil {
		return false, fmt.Errorf("it does not read back: %w", t.proof.Err)
	} else if !done {
		return false, nil
	}
	return true, t.install()
}

// needRoom lets mending, and packing for a rebuild, go further into the reserve, since they make up for a lost copy.
func (t *task) needRoom(bytes int64) error {
	room := t.shelf.Space()
	urgent := t.shelf.wantedThrough(t.shard) > t.shelf.log.Packed(t.shard)
	if t.damaged != nil {
		urgent = !t.mayAwaitEviction()
	}
	if room.Lends(bytes) || urgent && room.Fits(bytes) {
		return nil
	}
	return errNoRoom
}

// mayAwaitEviction reports whether the task makes up for lost stubs, and follows a volume that has yet to become one again.
// Such a gap may be far larger than the disk.
func (t *task) mayAwaitEviction() bool {
	before := t.shelf.find(t.shard, t.name.After)
	return t.damaged.missing && t.name.After < t.shelf.EvictedThrough(t.shard) && before != nil && before.Whole && !before.Stub
}

// lookAhead spares the compressing of a piece that would be given up at a boundary.
func (t *task) lookAhead() error {
	entries, err := t.shelf.View(t.shard).WithStores().Entries(t.ahead.seen+1, t.name.Last+1, t.shelf.Tuning.StepBytes)
	for _, e := range entries {
		if t.ahead.findsBoundaryBefore(e) {
			t.scout = t.ahead
			return t.becomeVolume(e)
		}
	}
	if t.ahead.seen == t.name.Last {
		t.ahead = nil
	}
	return err
}

func (t *task) begin() error {
	s := t.shelf
	if err := t.needRoom(int64(s.Tuning.StepBytes)); err != nil {
		return err
	}
	prev, err := s.place(t.shard, t.name.After)
	if err != nil {
		return err
	}
	if t.name.After == 0 || t.damaged != nil {
		if err := durable.MakeDir(s.FS, s.folder(t.shard)); err != nil {
			return err
		}
		// An earlier try may have made them and failed to sync them, and MakeDir would not report that twice.
		if err := errors.Join(s.FS.SyncDir(s.Dir), s.FS.SyncDir(filepath.Dir(s.Dir))); err != nil {
			return err
		}
	}
	if t.handle, err = s.FS.Create(t.scratch()); err != nil {
		return err
	}
	t.out = bufio.NewWriterSize(files.WriteThrough{File: t.handle}, s.Tuning.StepBytes)
	t.writer = volume.NewWriter(t.out, t.shard, prev, t.name.Whole)
	t.writer.BlockBytes, t.writer.Layout = s.Tuning.BlockBytes, t.layout()
	return t.copy()
}

// layout spends room on pieces, if there is plenty. They hold the newest history, which is where
// retries look. They are also what a rebuild waits for, and they last only until their volume ends.
func (t *task) layout() volume.Layout {
	s := t.shelf
	room := s.Space()
	room.Free -= s.Tuning.VolumeBytes / 2 * int64(len(s.log.Shards())) // What compressing all of its pieces could save.
	if t.name.Whole || room.Size != 0 && room.NearlyFull() {
		return volume.Sliced
	}
	return volume.Quick
}

func (t *task) copy() error {
	s := t.shelf
	if err := t.needRoom(int64(s.Tuning.StepBytes)); err != nil {
		return err
	}
	if t.bridges && t.skipHole() {
		return nil
	}
	entries, err := s.View(t.shard).WithStores().Entries(t.writer.End.Index+1, t.name.Last+1, s.Tuning.StepBytes)
	for _, e := range entries {
		t.stepBytes += int64(len(e.Data))
		if t.scout.findsBoundaryBefore(e) {
			return t.becomeVolume(e)
		}
		if err := t.writer.Add(e); errors.Is(err, volume.ErrCorrupt) {
			return fmt.Errorf("%w: %w", errBrokenChain, err)
		} else if err != nil {
			return err
		}
	}
	if t.damaged != nil && t.writer.End.Index == t.name.Last {
		return t.joinNext()
	}
	return err
}

// joinNext looks at the entry after a mended file, if that can be read. It shows
// whether peers' copies were of this ledger, and whether a lost file had ended at a boundary.
func (t *task) joinNext() error {
	switch next, err := t.shelf.Entries(t.shard, t.name.Last+1, t.name.Last+2, 0); {
	case t.shelf.stubDisowns(t.shard, t.writer.End):
		return errBrokenChain
	case err != nil:
	case !next[0].Follows(t.writer.End.Hash):
		return errBrokenChain
	case t.scout.findsBoundaryBefore(next[0]):
		return t.becomeVolume(next[0])
	}
	return nil
}

// becomeVolume gives up a piece that has met a boundary before an entry, and starts again from the boundary before that.
func (t *task) becomeVolume(next shardlog.Entry) error {
	sc := t.scout
	t.discard()
	*t = *t.shelf.newTask(t.subject, volume.Name{After: sc.start, Last: next.Index - 1, Whole: true})
	return t.needRoom(sc.Bytes() / 2) // About what it will take. Finding out half way would waste more.
}

// finish ends the file, and opens it again past the kernel's cache. Its entries are about to have no other copy here.
func (t *task) finish() error {
	if done, err := t.writer.Finish(); !done {
		t.stepBytes = int64(t.shelf.Tuning.StepBytes) // Sorting its keys took about as long.
		return err
	}
	err := t.out.Flush()
	if err == nil {
		err = t.handle.Sync()
	}
	if err := errors.Join(err, t.close()); err != nil {
		return err
	}
	if t.handle, err = t.shelf.FS.OpenUncached(t.scratch()); err != nil {
		return err
	}
	r, err := volume.Open(t.handle, t.writer.Size())
	if err != nil || r.Summary != t.writer.Summary {
		return errors.Join(errors.New("its footer does not read back"), err)
	}
	t.proof = r.Prove(nil)
	return nil
}

// install names the file, and removes those that it replaces.
func (t *task) install() error {
	s, f := t.shelf, &file{Name: t.name, shard: t.shard, size: t.writer.Size(), mended: t.damaged != nil}
	if !f.Whole {
		f.summary = new(t.writer.Summary)
	}
	s.swapping.Lock()
	defer s.swapping.Unlock()
	if err := t.checkRecall(); err != nil {
		return err
	}
	if err := errors.Join(t.close(), s.FS.Rename(t.scratch(), s.path(f))); err != nil {
		return err
	}
	if err := s.FS.SyncDir(s.folder(t.shard)); err != nil {
		if old := s.find(t.shard, f.Last); old == nil || old.missing || old.Name != f.Name {
			_ = s.FS.Remove(s.path(f)) // It might overlap the file that the next try makes.
		}
		return err
	}
	with := chain{f}
	if gap := t.damaged; gap != nil && gap.missing && gap.After < f.Last && f.Last < gap.Last {
		s.mu.Lock()
		with = append(with, newGap(t.shard, volume.Name{After: f.Last, Last: gap.Last}, gap.damage.Load().after(f.Last)))
		s.mu.Unlock()
	}
	old := slices.Clone(s.replace(t.shard, f.Range(), with...))
	return s.remove(slices.DeleteFunc(old, func(old *file) bool { return old.Name == f.Name }))
}

// remove durably removes some files of one shard.
func (s *Shelf) remove(old chain) (err error) {
	for _, f := range old {
		err = errors.Join(err, s.FS.RemoveAll(s.path(f)))
	}
	if len(old) > 0 {
		err = errors.Join(err, s.FS.SyncDir(s.folder(old[0].shard)))
	}
	return err
}

func (t *task) close() (err error) {
	if t.handle != nil {
		err, t.handle = t.handle.Close(), nil
	}
	return err
}

// discard gives the scratch file's room back. If that fails, the next task or the next Open does it.
func (t *task) discard() {
	if t.writer != nil {
		_, _ = t.close(), t.shelf.FS.RemoveAll(t.scratch())
	}
}
