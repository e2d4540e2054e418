package index

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
)

// A run of format 6 may lack keys, so it is never taken into use: the log is replayed in its place. But no replay gets past an entry
// that cannot be read, and the old runs may be all that is left of that. So the log is read before any run is dropped:
//
//   - If every entry can be read, the runs go.
//   - Otherwise they lie unused, and the ledger gets an empty index that takes no entry. That is a replay which waits at its
//     start: the replica votes, is known to be behind, and serves nothing. Nothing could show that the runs have a lost entry's keys.
//
// Build f1015449 did use the runs up to a lost entry, and left a note beside them that names it. Such a replica has been serving, and
// would stop for good without them, so they stay. The note outlasts merges, and the first start that can read the entry drops them.

// noteName is that of an empty folder, which needs no room and cannot be torn.
const noteName = "kept-for-entry-%d"

// notedEntry is zero if the name is not a note's.
func notedEntry(name string) (entry uint64) {
	_, _ = fmt.Sscanf(name, noteName, &entry)
	return entry
}

// foundIndex is the chain of runs that a start has found, until it is known how much of that may be used.
type foundIndex struct {
	*shardIndex
	noted   uint64 // The entry in its note, or zero.
	awaited uint64 // The last entry that cannot be read. It is zero unless the runs wait for that.
}

func isUntrusted(r *run) bool { return r.version == untrustedFormat }

// judge drops the runs that a replay must replace, or else sets awaited and changes no file.
func (f *foundIndex) judge() error {
	if f.noted == 0 && !slices.ContainsFunc(f.runs, isUntrusted) {
		return nil
	}
	// A salvage or a repair may have cut the log below the noted entry, and an earlier one may be lost too.
	if covered := 0 < f.noted && f.noted <= f.saved; covered && !f.source.canRead(f.noted) {
		return f.keepFor(f.noted)
	}
	entry, err := f.lastUnreadable()
	if err != nil {
		return err
	}
	if entry == 0 || f.noted != 0 { // Runs that have been in use stay so for as long as no replay could replace them.
		return f.keepFor(min(entry, f.noted))
	}
	f.store.Log.Warn("a replica must replace its index of build 2920495c, and serves nothing until a store, a peer or homeward mend gives an entry", "shard", f.id, "entry", entry)
	f.awaited = entry
	return nil
}

// lastUnreadable returns zero if a replay would find every entry that the runs cover.
func (f *foundIndex) lastUnreadable() (rotted uint64, _ error) {
	for next := f.store.ThinThrough(f.id) + 1; next <= f.saved; {
		switch entries, err := f.source.log.Entries(next, f.saved+1, replayStepBytes); {
		case err == nil:
			next += uint64(len(entries))
		case errors.Is(err, shardlog.ErrArchived): // It was evicted a moment ago, so the stores are asked for it below.
			next++
		case shardlog.Rotted(err):
			rotted, next = next, next+1
		default:
			return 0, err
		}
	}
	if rotted != 0 {
		return rotted, nil
	}
	return f.store.LastUnreadable(f.id, f.saved), nil
}

func (s source) canRead(entry uint64) bool {
	_, err := shardlog.WithStores(s.log).Entries(entry, entry+1, 0)
	return err == nil
}

// dropBeyond drops the old runs that begin after an entry, and all that rest on those.
func (f *foundIndex) dropBeyond(entry uint64) error {
	needless := func(r *run) bool { return r.after >= entry && (isUntrusted(r) || r.after < f.noted) }
	for slices.ContainsFunc(f.runs, needless) {
		f.store.Log.Warn("dropping an index run that stems from build 2920495c, to rebuild it from the log", "file", f.runs[len(f.runs)-1].path)
		if err := f.dropLast(); err != nil {
			return err
		}
	}
	return nil
}

// keepFor leaves the old runs up to an entry, and a note of it. For zero it leaves neither.
func (f *foundIndex) keepFor(entry uint64) error {
	if err := f.dropBeyond(entry); err != nil {
		return err
	}
	if entry != 0 {
		f.store.Log.Warn("keeping an index of build 2920495c, since a replay would stop at an entry that cannot be read", "shard", f.id, "entry", entry)
		if err := durable.MakeDir(f.store.FS, filepath.Join(f.dir, fmt.Sprintf(noteName, entry))); err != nil {
			return err
		}
	}
	names, err := f.store.FS.List(f.dir)
	err = errors.Join(err, f.store.FS.SyncDir(f.dir)) // No run that was dropped may come back without its note.
	for _, name := range names {
		if noted := notedEntry(name); err == nil && noted != 0 && noted != entry {
			err = f.store.FS.RemoveAll(filepath.Join(f.dir, name))
		}
	}
	if err == nil {
		f.noted = entry
	}
	return err
}

// judgeAgain is a step of Scrub. Once every entry can be read, the unused runs go, and the replay begins.
func (x *shardIndex) judgeAgain() {
	f := x.unused.Load()
	if f == nil || f.awaited == 0 || !f.source.canRead(f.awaited) { // With none awaited, the index has failed.
		return
	}
	f.awaited = 0
	err := f.judge()
	for err == nil && f.awaited == 0 && len(f.runs) > 0 {
		err = f.dropLast() // It is of an earlier format, and sound. But the ledger has begun without it.
	}
	if err != nil {
		x.fail(err)
	} else if f.awaited == 0 {
		x.unused.Store(nil)
	}
}

// unused returns nil unless a shard's replica waits, beside runs that it does not use.
func (s *Store) unused(id topology.ShardID) *foundIndex {
	if x := s.find(id); x != nil {
		return x.unused.Load()
	}
	return nil
}
