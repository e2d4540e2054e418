package index

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// A run of format 6 may lack keys, so the log is replayed in its place. But no replay gets past an entry that nothing has.
// The old runs are then all that is left of that entry, and without them the replica would serve nothing for ever.
// So the log is read before any run is dropped, and there are three answers:
//
//   - Every entry can be read. The runs go.
//   - One is lost. The runs up to it stay, unless they are shown to lack something. A note beside them names
//     that entry. It outlasts merges, so the first start that can read the entry drops them after all.
//   - One cannot be read yet, and a store or a peer may have it. The runs lie unused, and the ledger gets an empty
//     index that takes no entry. That is a replay which waits at its start: the replica votes, is known to be behind, and serves nothing.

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
	noted   uint64        // The entry in its note, or zero.
	awaited atomic.Uint64 // The last entry that cannot be read yet. It is zero once the runs have been judged.
	inVain  atomic.Uint64 // An awaited entry for which the peers have long been asked.
	lacking uint64        // The last entry that could not be read when the log was last gone through.
	kept    bool          // It counts in Store.keptUnused.
}

func isUntrusted(r *run) bool { return r.version == untrustedFormat }

// judge drops the runs that a replay must replace, or else sets awaited and changes no file.
func (f *foundIndex) judge() error {
	if f.noted == 0 && !slices.ContainsFunc(f.runs, isUntrusted) {
		return nil
	}
	// A salvage or a repair may have cut the log below the noted entry, and an earlier one may be lost too.
	if covered := 0 < f.noted && f.noted <= f.saved; covered && !f.source.canRead(f.noted) {
		f.lacking = f.noted
		return f.keepFor(f.noted)
	}
	entry, lost, err := f.lastUnreadable()
	f.lacking = entry
	switch {
	case err != nil:
		return err
	case entry == 0 || f.noted != 0: // Runs that have been in use stay so for as long as no replay could replace them.
		return f.keepFor(min(entry, f.noted))
	case lost:
		return f.keepIfSound(entry)
	}
	f.await(entry)
	return nil
}

func (f *foundIndex) await(entry uint64) {
	if f.awaited.Swap(entry) != entry {
		f.store.Log.Warn("a replica must replace its index of build 2920495c, and waits for a store or a peer to give an entry", "shard", f.id, "entry", entry)
	}
}

// lastUnreadable returns zero if a replay would find every entry that the runs cover. lost means that both stores say so.
func (f *foundIndex) lastUnreadable() (entry uint64, lost bool, _ error) {
	rotted, err := eachReadable(f.source.log, f.store.ThinThrough(f.id), f.saved, func(shard.Entry) error { return nil })
	if err != nil || rotted != 0 {
		return rotted, false, err
	}
	entry, lost = f.store.LastUnreadable(f.id, f.saved)
	return entry, lost, nil
}

// keepIfSound goes on waiting while the stores are away, since they may have the entry, or records that the runs lack.
func (f *foundIndex) keepIfSound(entry uint64) error {
	// The audit would find this too, but only after reading every run. The first entry is the first to be evicted.
	if errors.Is(errors.Join(f.source.try(1), f.source.try(entry)), volume.ErrAway) {
		f.await(entry)
		return nil
	}
	if err := f.dropBeyond(entry); err != nil {
		return err
	}
	if err := f.audit(); errors.Is(err, ledger.ErrBadIndex) {
		f.store.Log.Error("an index of build 2920495c is spoiled, so its replica must wait for a lost entry", "shard", f.id, "entry", entry, "reason", err)
		return f.keepFor(0)
	} else if errors.Is(err, volume.ErrAway) {
		f.await(entry)
		return nil
	} else if err != nil {
		return err
	}
	return f.keepFor(entry)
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
		f.awaited.Store(0)
	}
	return err
}

// judgeAgain is a step of Scrub. If the unused runs go, the replay begins. If they stay, only a restart can give them to a ledger.
// That may be long in coming, so they still go if the entry comes first.
func (x *shardIndex) judgeAgain() {
	f := x.unused.Load()
	if f == nil || f.lacking == 0 { // With none lacking, the index has failed.
		return
	}
	var err error
	if f.source.canRead(f.lacking) {
		err = f.judge()
	} else if !f.kept && f.inVain.Load() == f.lacking {
		err = f.keepIfSound(f.lacking)
	}
	for err == nil && f.awaited.Load() == 0 && f.noted == 0 && len(f.runs) > 0 {
		err = f.dropLast() // It is of an earlier format, and sound. But the ledger has begun without it.
	}
	switch {
	case err != nil:
		x.fail(err)
	case f.awaited.Load() != 0:
	case f.noted == 0:
		if x.unused.Store(nil); f.kept {
			x.store.keptUnused.Add(-1)
		}
	case !f.kept:
		x.store.Log.Warn("the node will restart to use that index, once it hears every other node", "shard", x.id)
		f.kept = true
		x.store.keptUnused.Add(1)
	}
}

// DoWithout says that peers have long been asked in vain for some entries. Old runs that wait for one of those may then be kept.
func (s *Store) DoWithout(id topology.ShardID, entries ledger.Span) {
	if f := s.unused(id); f != nil {
		if entry := f.awaited.Load(); entries.Contains(entry) {
			f.inVain.Store(entry)
		}
	}
}

// NeedsRestart reports whether some replica serves nothing until a new Store has restored the runs that were kept for it.
func (s *Store) NeedsRestart() bool { return s.keptUnused.Load() > 0 }

// unused returns nil unless a shard's replica waits, beside runs that it does not use.
func (s *Store) unused(id topology.ShardID) *foundIndex {
	if x := s.find(id); x != nil {
		return x.unused.Load()
	}
	return nil
}
