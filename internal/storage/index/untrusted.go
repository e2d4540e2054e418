package index

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
)

// A run of format 6 may lack keys, so the log is replayed in its place. But no replay gets past an entry that nothing has.
// The old runs are then all that is left of that entry, and without them the replica would serve nothing for ever.
//
// So Restore reads the log before it drops any. It keeps those up to the last entry that cannot be read, unless they are shown to
// lack something. A note beside them names that entry. It outlasts merges, so the first start that can read the entry drops them after all.

// ErrAwaitsStore means that Restore has left an old index as it is, until a store shows whether it can be made again.
var ErrAwaitsStore = errors.New("the index of build 2920495c must be made again from the archive")

var errAwaitsCopy = fmt.Errorf("%w: the index of build 2920495c is not used while a peer may have the entry that a replay lacks", ledger.ErrMending)

// noteName is that of an empty folder, which needs no room and cannot be torn.
const noteName = "kept-for-entry-%d"

// obstacle is what one Restore knows of the entry at which a replay would stop.
type obstacle struct {
	index      *shardIndex
	reach      uint64 // Where the runs on the disk end.
	noted      uint64 // What an earlier start found, or zero.
	sought     bool
	from       uint64 // Where the first untrusted run begins.
	entry      uint64 // Zero if there is none.
	awaitsPeer bool   // One may have the entry, and none has been asked yet.
}

func newObstacle(x *shardIndex, names []string) *obstacle {
	o := &obstacle{index: x}
	for _, name := range names {
		if s, ok := parseFileName(name); ok && s.last <= x.source.atBoot.Last {
			o.reach = max(o.reach, s.last)
		}
		o.noted = max(o.noted, notedEntry(name))
	}
	return o
}

// notedEntry is zero if the name is not a note's.
func notedEntry(name string) (entry uint64) {
	_, _ = fmt.Sscanf(name, noteName, &entry)
	return entry
}

// judge returns errUnsound for a run that a replay must replace.
func (o *obstacle) judge(r *run) error {
	if r.version != untrustedFormat && r.after >= o.noted {
		return nil
	}
	if !o.sought {
		if err := o.seek(r.after); err != nil {
			return err
		}
	}
	if r.after >= o.entry {
		return fmt.Errorf("%w: it stems from build 2920495c, whose runs may lack keys", errUnsound)
	}
	if o.noted == 0 && !r.isThin() {
		if err := o.index.source.audit(r); err != nil {
			return err
		}
	}
	o.index.store.Log.Warn("keeping an index run of build 2920495c, since a replay would stop at an entry that cannot be read", "file", r.path, "entry", o.entry)
	return nil
}

// seek finds the last entry after a given one that cannot be read. Once there is a note, it stands for as long as no store can say otherwise.
func (o *obstacle) seek(after uint64) error {
	x := o.index
	if o.sought, o.from, o.entry = true, after, o.noted; o.noted != 0 {
		if _, err := shard.WithStores(x.source.log).Entries(o.noted, o.noted+1, 0); err != nil {
			return nil
		}
	}
	rotted, err := x.source.eachOnDisk(max(after, x.store.ThinThrough(x.id)), o.reach, func(shard.Entry) error { return nil })
	if err != nil || rotted != 0 {
		o.entry, o.awaitsPeer = rotted, true
		return err
	}
	if lost, err := x.store.LostThrough(x.id); err == nil || lost != 0 {
		o.entry, o.awaitsPeer = lost, err != nil
	} else if o.noted == 0 {
		return fmt.Errorf("%w: %v", ErrAwaitsStore, err)
	}
	return nil
}

// settle brings the note up to date, once the chain is known.
func (o *obstacle) settle(names []string) error {
	x := o.index
	if o.sought && (o.entry <= o.from || o.entry > x.saved) { // No untrusted run covers it, so none is of any use.
		for x.saved > o.from {
			if err := x.dropLast(); err != nil {
				return err
			}
		}
		o.entry = 0
	}
	if o.entry == o.noted {
		return nil
	}
	if o.entry != 0 {
		if err := durable.MakeDir(x.store.FS, filepath.Join(x.dir, fmt.Sprintf(noteName, o.entry))); err != nil {
			return err
		}
	}
	if o.awaitsPeer {
		x.awaited = o.entry
	}
	err := x.store.FS.SyncDir(x.dir) // No run that was dropped may come back without its note.
	for _, name := range names {
		if entry := notedEntry(name); err == nil && entry != 0 && entry != o.entry {
			err = x.store.FS.RemoveAll(filepath.Join(x.dir, name))
		}
	}
	return err
}

// eachOnDisk visits the entries of a span that the disk can give, and returns the last that has rotted, or zero.
func (s source) eachOnDisk(after, last uint64, visit func(shard.Entry) error) (rotted uint64, _ error) {
	for after < last {
		entries, err := s.log.Entries(after+1, last+1, replayStepBytes)
		switch {
		case shard.Rotted(err):
			after++
			rotted = after
		case errors.Is(err, shard.ErrArchived):
			after++
		case err != nil:
			return 0, err
		default:
			for _, e := range entries {
				if err := visit(e); err != nil {
					return 0, err
				}
			}
			after += uint64(len(entries))
		}
	}
	return rotted, nil
}

// audit checks that a run is well formed, and links every key that the disk still has.
func (s source) audit(r *run) error {
	if err := r.checkRange(0, r.stateAt()); err != nil {
		return fmt.Errorf("%w: %w", errUnsound, err)
	}
	_, err := s.eachOnDisk(r.after, r.last, func(e shard.Entry) error {
		linked := true
		err := ledger.EachTag(r.salt, r.store.Tuning.IgnoredHashBits, e.Epoch, e.Batch(), func(tag ledger.Tag) { linked = linked && r.hasLink(tag, e.Index) })
		if err == nil && !linked {
			return fmt.Errorf("%w: it lacks a key of entry %d", errUnsound, e.Index)
		}
		return err
	})
	return err
}

// lookForAwaited has the node start again once a peer has mended the entry, so that the old runs are dropped unused.
func (x *shardIndex) lookForAwaited() {
	entry := x.awaitedEntry()
	if entry == 0 {
		return
	}
	if _, err := shard.WithStores(x.source.log).Entries(entry, entry+1, 0); err != nil {
		return
	}
	if lost, err := x.store.LostThrough(x.id); (err == nil || lost != 0) && lost != entry { // Until then, an evicted entry's copy is only in memory.
		x.fail(fmt.Errorf("%w: it stems from build 2920495c, and entry %d can now be replayed", ErrDamaged, entry))
	}
}

func (x *shardIndex) awaitedEntry() uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.awaited
}

// DoWithout says that peers have long been asked in vain for some entries. Old runs that waited for one of those are used from now on.
func (s *Store) DoWithout(id topology.ShardID, entries ledger.Span) {
	if x := s.find(id); x != nil {
		x.mu.Lock()
		defer x.mu.Unlock()
		if entries.Contains(x.awaited) {
			x.awaited = 0
		}
	}
}
