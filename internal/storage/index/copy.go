package index

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// A replica that is rebuilt copies a peer's runs, and their salt with them, instead of replaying its log.
//
// A file's name and size do not identify its bytes: another donor has its own run of that span, and the same donor may
// write one again. So a run travels under an id, which has the hash of its footer. The footer has the nonce, which every
// other checksum covers. A donor reads by id, and the copy gets its name only when all of it has been checked against that id.

// RunFile describes a run that a peer may copy, until a merge replaces it.
type RunFile struct {
	Name string // Its id.
	Size int64
	Last uint64
}

const idSeparator = "@"

func (f *footer) offer() RunFile {
	return RunFile{fmt.Sprintf("%s%s%016x", f.fileName(), idSeparator, xxh3.Hash(f.encode())), int64(f.size()), f.last}
}

// fileName reports false if f has no run's id.
func (f RunFile) fileName() (string, bool) {
	name, _, identified := strings.Cut(f.Name, idSeparator)
	_, ok := parseFileName(name)
	return name, ok && identified
}

// Identified is false of what build 2920495c offers, which cannot be checked.
func (f RunFile) Identified() bool {
	_, ok := f.fileName()
	return ok
}

var errNoSuchRun = errors.New("no sound run has that id")

// find returns nil if the shard's index is not open.
func (s *Store) find(id topology.ShardID) *shardIndex {
	for _, x := range s.all() {
		if x.id == id {
			return x
		}
	}
	return nil
}

// Offer lists a shard's runs in order, up to the first that is known to be damaged.
func (s *Store) Offer(id topology.ShardID) (list []RunFile) {
	for _, r := range s.soundRuns(id) {
		list = append(list, r.offer())
	}
	return list
}

func (s *Store) soundRuns(id topology.ShardID) (runs []*run) {
	if x := s.find(id); x != nil {
		runs = x.chain()
	}
	if i := slices.IndexFunc(runs, isDamaged); i >= 0 {
		return runs[:i]
	}
	return runs
}

// ReadOffered fills p from the run with an id. It checks the pages that it sends, so
// the donor learns of its own rot at once, and does not offer that run again.
func (s *Store) ReadOffered(id topology.ShardID, name string, p []byte, offset int64) error {
	x := s.find(id)
	if x == nil {
		return errNoSuchRun
	}
	x.mu.Lock()
	runs, all := x.runs, ledger.Span{First: 1, Last: x.saved}
	err := x.pin(runs, all)
	x.mu.Unlock()
	if err != nil {
		return err
	}
	defer unpin(runs, all)
	for _, r := range runs {
		if !isDamaged(r) && r.offer().Name == name {
			return r.readChecked(p, uint64(offset))
		}
	}
	return errNoSuchRun
}

// readChecked fills p from any offset, and checks each page that begins in it. With the file's last byte, it checks the state and the footer.
func (r *run) readChecked(p []byte, offset uint64) error {
	end := offset + uint64(len(p))
	if end > r.size() {
		return fmt.Errorf("%s ends before byte %d", r.path, end)
	}
	if _, err := r.file.ReadAt(p, int64(offset)); err != nil {
		return r.markDamaged(err)
	}
	if end < r.size() {
		end = min(end, r.stateAt())
	}
	if err := r.checkRange(min((offset+r.pageSize-1)/r.pageSize*r.pageSize, r.stateAt()), end); err != nil {
		return r.markDamaged(err)
	}
	return nil
}

// Receive begins a run that Select has returned.
func (s *Store) Receive(id topology.ShardID, offered RunFile) (*durable.Incoming, error) {
	name, ok := offered.fileName()
	if !ok {
		return nil, errNoSuchRun
	}
	path := filepath.Join(s.folder(id), name)
	in, err := durable.Receive(s.FS, path)
	in.Check = func(file files.File) error {
		r := newRun(s, path, file, footer{})
		if err := r.readFooter(); err != nil {
			return fmt.Errorf("the copy of %s: %w", name, err)
		} else if r.offer() != offered {
			return fmt.Errorf("the copy of %s is not the run that was offered", name)
		}
		return r.checkRange(0, r.size())
	}
	return in, err
}

// Secure is SoundUpTo, and makes that hold after a power cut too. A new run's name is not synced otherwise, since its loss costs only a short replay.
func (s *Store) Secure(id topology.ShardID) (entry uint64, _ error) {
	entry = s.SoundUpTo(id)
	if f := s.unused(id); f != nil { // Its peers may have to send more volumes than the disk can hold at once.
		entry = f.Saved()
	}
	return entry, errors.Join(s.FS.SyncDir(s.folder(id)), s.FS.SyncDir(s.dir), s.FS.SyncDir(filepath.Dir(s.dir)))
}

// Select is for a shard that has no ledger. It removes the files that are not among a peer's runs, and returns the runs that are lacking.
func (s *Store) Select(id topology.ShardID, offered []RunFile) ([]RunFile, error) {
	if err := errors.Join(s.Release(id), s.FS.MkdirAll(s.folder(id))); err != nil {
		return nil, err
	}
	lacking := slices.Clone(offered)
	names, err := s.FS.List(s.folder(id))
	for _, name := range names {
		path := filepath.Join(s.folder(id), name)
		held, failure := s.identify(path)
		if files.OutOfDescriptors(failure) { // It may be hours of copying.
			return nil, failure
		} else if i := slices.Index(lacking, held); failure == nil && i >= 0 {
			lacking = slices.Delete(lacking, i, i+1)
		} else {
			err = errors.Join(err, s.FS.RemoveAll(path))
		}
	}
	return lacking, err
}

func (s *Store) identify(path string) (RunFile, error) {
	r, err := openRun(s, path)
	if err != nil {
		return RunFile{}, err
	}
	defer r.release()
	if r.fileName() != filepath.Base(path) { // Such as a copy that was never checked.
		return RunFile{}, errNoSuchRun
	}
	return r.offer(), nil
}

// Release closes a shard's index, so that Shard may open it again. It fails while one of its runs is being written.
func (s *Store) Release(id topology.ShardID) error {
	s.scrubMu.Lock()
	defer s.scrubMu.Unlock()
	x := s.find(id)
	if x == nil {
		return nil
	}
	mends := func(b *rebuild) bool { return b.index == x && b.scratch != nil && b.scratch.isWriting() }
	if x.isWriting() || slices.ContainsFunc(s.scrubber.rebuilds, mends) {
		return fmt.Errorf("the index of shard %v is still being written", id)
	}
	s.mu.Lock()
	s.shards = slices.DeleteFunc(slices.Clone(s.shards), func(other *shardIndex) bool { return other == x })
	s.mu.Unlock()
	s.scrubber.forget(x)
	return x.close()
}

func (x *shardIndex) isWriting() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.writing > 0
}

func (sc *scrubber) forget(x *shardIndex) {
	sc.pending = slices.DeleteFunc(sc.pending, func(c *check) bool { return c.shard == x })
	for _, b := range slices.Clone(sc.rebuilds) {
		if b.index == x {
			sc.end(b)
		}
	}
}
