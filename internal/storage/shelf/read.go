package shelf

import (
	"errors"
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// View reads one replica's log, wherever its entries are.
type View struct {
	*Shelf
	id    topology.ShardID
	waits bool   // For a store. Otherwise what has been evicted is shard.ErrArchived.
	only  []byte // The key of a Pick.
}

// View returns one that reads only the disk.
func (s *Shelf) View(id topology.ShardID) View { return View{Shelf: s, id: id} }

// WithStores returns one that reads the stores too.
func (v View) WithStores() View { return View{Shelf: v.Shelf, id: v.id, waits: true} }

// Entries reads only the disk.
func (s *Shelf) Entries(id topology.ShardID, lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	return s.View(id).Entries(lo, hi, maxBytes)
}

// Entries implements shard.Log. It stops short of a
// damaged entry. If that is the first, the error wraps segment.ErrDamaged and ledger.ErrMending.
func (v View) Entries(lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	all, goesOn, err := v.readOnePlace(lo, hi, maxBytes)
	for counted := 0; goesOn && lo+uint64(len(all)) < hi; {
		for _, e := range all[counted:] {
			maxBytes -= len(e.Data)
		}
		counted = len(all)
		var more []shardlog.Entry
		if more, goesOn, _ = v.readOnePlace(lo+uint64(counted), hi, maxBytes); len(more) == 0 || len(more[0].Data) > maxBytes {
			break // A failure is for the call that starts there.
		}
		all = append(all, more...)
	}
	return all, err
}

// Pick is volume.Reader's method, wherever the entry is. It fails as Entries does.
func (v View) Pick(index uint64, key []byte) (shardlog.Entry, error) {
	v.only = key
	entries, err := v.Entries(index, index+1, 0)
	if err != nil {
		return shardlog.Entry{}, err
	}
	return entries[0], nil
}

func (v View) readSegments(lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	if v.only == nil {
		return v.log.Entries(v.id, lo, hi, maxBytes)
	}
	e, err := v.log.Pick(v.id, lo, v.only)
	if err != nil {
		return nil, err
	}
	return []shardlog.Entry{e}, nil
}

func (v View) decode(r *volume.Reader, lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	if v.only == nil {
		return r.EntriesBy(v.Tuning.Compute, lo, hi, maxBytes)
	}
	e, err := r.Pick(v.Tuning.Compute, lo, v.only)
	if err != nil {
		return nil, err
	}
	return []shardlog.Entry{e}, nil
}

// readOnePlace reads from the segments, or from one file. goesOn means that it stopped at that file's end.
// Entries may move at any moment, so after a failure it looks whether they have.
func (v View) readOnePlace(lo, hi uint64, maxBytes int) (_ []shardlog.Entry, goesOn bool, _ error) {
	s, id := v.Shelf, v.id
	for {
		packed := s.log.Packed(id)
		if lo > packed {
			entries, err := v.readSegments(lo, hi, maxBytes)
			if err == nil || lo > s.log.Packed(id) {
				return entries, false, err
			}
			continue
		}
		f := s.find(id, lo)
		if f == nil || lo >= hi {
			return nil, false, fmt.Errorf("shard %v has no entries [%d, %d)", id, lo, hi)
		}
		end := min(f.Last, packed) + 1
		entries, err := v.readFile(f, lo, min(hi, end), maxBytes)
		if err == nil {
			return entries, lo+uint64(len(entries)) == end, nil
		} else if s.lists(f) {
			return nil, false, s.explain(f, err)
		}
	}
}

var errAwaitsCopy = errors.New("the entry waits for a copy from a peer")

func (v View) readFile(f *file, lo, hi uint64, maxBytes int) (entries []shardlog.Entry, err error) {
	sound := hi
	if d := f.damage.Load(); d != nil {
		v.mu.Lock()
		entries, sound = d.copiesFrom(lo, hi, maxBytes), d.soundUpTo(lo, hi)
		v.mu.Unlock()
	}
	switch {
	case len(entries) > 0:
		return entries, nil
	case sound == lo && !f.unstored.Load():
		return nil, errAwaitsCopy // A disk can take seconds to fail each read of a bad sector.
	case f.Stub:
		return v.readEvicted(f, lo, hi, maxBytes)
	}
	read := func(r *volume.Reader) error {
		entries, err = v.decode(r, lo, sound, maxBytes)
		return err
	}
	if v.only != nil {
		err = v.useAgain(f, read)
	} else {
		err = v.use(f, read)
	}
	return entries, err
}

// use opens a file for one read. That costs little beside decoding a whole block.
func (s *Shelf) use(f *file, read func(*volume.Reader) error) error {
	handle, err := s.FS.Open(s.path(f))
	if err != nil {
		return err
	}
	defer handle.Close()
	return s.readThrough(handle, f, read)
}

// useAgain is use for a Pick, which takes less time than opening the file would. So the last few files stay open.
func (s *Shelf) useAgain(f *file, read func(*volume.Reader) error) error {
	err := s.picked.Use(f, func(handle files.File) error { return s.readThrough(handle, f, read) })
	if err != nil || s.closed.Load() || !s.lists(f) { // It may have been opened just after it was dropped.
		s.picked.Drop(f)
	}
	return err
}

func (s *Shelf) readThrough(handle files.File, f *file, read func(*volume.Reader) error) (err error) {
	r, cached := s.footers.Get(f)
	if !cached {
		if r, err = s.readFooter(f, handle); err != nil {
			return err
		}
		s.footers.Add(f, r.On(nil))
	}
	return read(r.On(handle))
}

func (s *Shelf) readFooter(f *file, handle files.File) (*volume.Reader, error) {
	size, err := handle.Size()
	if err != nil {
		return nil, err
	}
	r, err := volume.Open(handle, size)
	if err != nil {
		return nil, err
	}
	return r, s.checkSummary(f, &r.Summary)
}

// checkSummary refuses a sound file that is not the one which its name promises.
func (s *Shelf) checkSummary(f *file, r *volume.Summary) error {
	ofAnotherLog := f.Last <= s.log.Packed(f.shard) && !s.log.Holds(f.shard, r.End.Point)
	if r.Shard != f.shard || r.Name() != f.AsStub(false) || ofAnotherLog {
		return fmt.Errorf("it is %v of shard %v, and ends in epoch %d", r.Name(), r.Shard, r.End.Epoch)
	}
	return nil
}

// explain starts to heal a file whose read has failed, if that is damage, and returns the error for a replica.
func (s *Shelf) explain(f *file, cause error) error {
	err := segment.Classify(fmt.Errorf("%s: %w", s.path(f), cause))
	switch {
	case errors.Is(cause, shardlog.ErrReadLater):
		return cause
	case files.OutOfDescriptors(err):
		s.picked.Clear()
		return fmt.Errorf("%w: %w", shardlog.ErrReadLater, err)
	case !errors.Is(err, segment.ErrDamaged):
		return err
	case !errors.Is(cause, errAwaitsCopy):
		lost := f.Range()
		if some, ok := errors.AsType[*volume.ReadError](cause); ok {
			lost = some.Range
		}
		s.noteDamage(f, err, lost)
	}
	return fmt.Errorf("%w: %w", ledger.ErrMending, err)
}

// place reads the place of an entry.
func (s *Shelf) place(id topology.ShardID, index uint64) (shardlog.Place, error) {
	if index == 0 {
		return shardlog.Root, nil
	} else if f := s.find(id, index); f != nil && f.Stub && f.Last == index {
		stub, err := s.stub(f)
		if err != nil {
			return shardlog.Place{}, s.explain(f, err)
		}
		return stub.End, nil
	}
	entries, err := s.Entries(id, index, index+1, 0)
	if err != nil {
		return shardlog.Place{}, err
	}
	return entries[0].Place(), nil
}
