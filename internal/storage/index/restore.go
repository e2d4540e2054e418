package index

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// Restore implements ledger.Index.
func (x *shardIndex) Restore() (ledger.Restored, error) {
	f := &foundIndex{shardIndex: newShardIndex(x.store, x.id, x.dir, x.source)}
	err := f.load()
	if err == nil {
		err = f.judge()
	}
	waits := f.awaited != 0
	if err == nil && !waits {
		err = f.dropUnproved(f.noted)
	}
	if err != nil {
		return ledger.Restored{}, fmt.Errorf("restoring the index: %w", errors.Join(err, f.close()))
	}

	x.mu.Lock()
	defer x.mu.Unlock()
	if waits {
		x.unused.Store(f)
	} else {
		x.runs, x.salt, x.saved = f.runs, f.salt, f.saved
	}
	if len(x.runs) == 0 {
		x.salt = x.store.Random()
	}
	x.moveHorizon()
	x.startMerges()
	x.recent.after, x.previous.after = x.saved, x.saved
	t := x.store.Tuning
	return ledger.Restored{
		Salt: x.salt, Applied: x.saved,
		Tuning: ledger.Tuning{
			CacheBytes: t.MarketCacheBytes / x.store.Shards, TotalsRoom: &x.store.totalsRoom, FilterRoom: &x.store.filterRoom,
			RecountAbove: t.CheckpointWork, KeysPerBlock: t.KeysPerBlock, IgnoredHashBits: t.IgnoredHashBits,
		},
	}, nil
}

// load builds the chain of runs from the start of the log, always by the longest sound run that fits, and deletes every other file but a note.
func (f *foundIndex) load() error {
	names, err := f.store.FS.List(f.dir)
	if err != nil {
		return err
	}
	slices.SortFunc(names, func(a, b string) int {
		first, _ := parseFileName(a)
		second, _ := parseFileName(b)
		return cmp.Or(cmp.Compare(first.after, second.after), cmp.Compare(second.last, first.last), cmp.Compare(b, a)) // A thin one first.
	})

	for _, name := range names {
		if entry := notedEntry(name); entry != 0 {
			f.noted = max(f.noted, entry)
			continue
		}
		path := filepath.Join(f.dir, name)
		if s, ok := parseFileName(name); ok && s.after == f.saved {
			err := f.extend(path, s)
			if err == nil {
				continue
			} else if !errors.Is(err, errUnsound) {
				return err
			}
			f.store.Log.Warn("dropping an index run, to rebuild it from the log", "file", path, "reason", err)
		}
		if err := f.store.FS.RemoveAll(path); err != nil {
			return err
		}
	}
	return nil
}

// errUnsound means that the run itself is damaged or foreign. Any other failure, such as a lack of file
// descriptors, is no reason to throw away what may take minutes to rebuild.
var errUnsound = errors.New("the run is unsound")

// extend adds a run to the end of the chain.
func (x *shardIndex) extend(path string, s span) error {
	r, err := openRun(x.store, path)
	if errno, ok := errors.AsType[syscall.Errno](err); ok && !files.Unreadable(err) && errno != syscall.EISDIR {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", errUnsound, err)
	}
	if err := x.checkNext(r, s); err != nil {
		r.release()
		return err
	}
	x.runs, x.salt, x.saved = append(x.runs, r), r.salt, r.last
	return nil
}

// checkNext checks that a run, whose name gives the span s, can be the next in the chain.
func (x *shardIndex) checkNext(r *run, s span) error {
	n := len(x.runs)
	asNamed := r.shard == x.id && r.span == s
	fitsChain := n == 0 || r.salt == x.salt && r.tier <= x.runs[n-1].tier
	if !asNamed || !fitsChain {
		return fmt.Errorf("%w: it does not follow the runs before it", errUnsound)
	}
	made, err := x.source.produced(r)
	if errors.Is(err, shardlog.ErrArchived) || err == errNoLinks { // dropUnproved has the last word.
		made, err = r.epoch == 0 || r.epoch == x.source.epochOf(r.last), nil
	}
	if made || err != nil {
		return err
	}
	return fmt.Errorf("%w: it is ahead of the log, was made from another, or cannot be checked against it", errUnsound)
}

// dropUnproved makes sure that the chain's last run is of this log. That vouches for those before it which end in
// evicted volumes, since they have its salt and the log's epochs. No volume is evicted until a run goes further, so a store
// is asked only after the loss of newer runs, or in the middle of a replay.
//
// A run that is kept for an entry which nothing else has must do with the log's epochs: it has outlived those that vouched for it.
func (x *shardIndex) dropUnproved(keptFor uint64) error {
	withStores := source{shardlog.WithStores(x.source.log), x.source.atBoot}
	for _, r := range slices.Backward(x.runs) {
		if r.after < keptFor {
			return nil
		}
		if made, err := withStores.produced(r); made && err == nil {
			return nil
		} else if err != nil && err != errNoLinks && !errors.Is(err, shardlog.ErrNoStore) {
			return err
		}
		x.store.Log.Warn("dropping an index run that cannot be checked against the archive, to rebuild it from the log", "file", r.path)
		if err := x.dropLast(); err != nil {
			return err
		}
	}
	return nil
}

func (x *shardIndex) dropLast() error {
	r := x.runs[len(x.runs)-1]
	r.release()
	x.mu.Lock()
	x.runs, x.saved = x.runs[:len(x.runs)-1], r.after
	x.mu.Unlock()
	return x.store.FS.RemoveAll(r.path)
}
