package index

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

const (
	// checkpointWork is the work after which a checkpoint is due. It bounds the
	// replay after a crash.
	checkpointWork = 1 << bucketBits
	// maxWork bounds the table. While the background is behind, checkpoints are
	// put off until there is this much work. Then the ledger waits.
	maxWork = 8 * checkpointWork
	// maxWaitingRuns bounds the runs that are still to be merged, and so the
	// cost of a lookup. With this many, the background counts as behind.
	maxWaitingRuns = 48
)

// shardIndex implements ledger.Index. Every link is in exactly one of recent,
// saving and runs.
type shardIndex struct {
	store  *Store
	id     topology.ShardID
	dir    string
	source source
	seed   uint64

	// These belong to the ledger's goroutine.
	recent  *table
	last    uint64 // The entry of the last checkpoint begun.
	page    [pageSize]byte
	touched byte // See Warm.

	// The background takes mu only to swap in its results, never across I/O.
	mu      sync.Mutex
	changed sync.Cond
	saving  *table // Being written as a run, or nil.
	spare   *table // The last one written, for reuse.
	runs    []*run // A chain from the start of the log. Tiers never rise along it.
	heldUp  bool   // A merge waits for room, or for a run to be rebuilt.
	err     error  // The first failure, which is final.

	published atomic.Pointer[[]*run] // A copy of runs, for those who must not wait for mu.
}

func newShardIndex(store *Store, id topology.ShardID, dir string, from source) *shardIndex {
	x := &shardIndex{store: store, id: id, dir: dir, source: from, recent: newTable()}
	x.changed.L = &x.mu
	x.publish()
	return x
}

func (x *shardIndex) publish() { x.published.Store(new(slices.Clone(x.runs))) }

// Add implements ledger.Index.
func (x *shardIndex) Add(hash uint64, link ledger.Link) {
	if link.Entry > maxEntry {
		invariant.Fail("shard %s has outgrown its index at entry %d", x.id, link.Entry)
	}
	x.recent.add(newItem(tagOf(hash), link))
}

// Lookup implements ledger.Index.
func (x *shardIndex) Lookup(hash uint64, links []ledger.Link) ([]ledger.Link, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.err != nil {
		return nil, x.err
	}
	t := tagOf(hash)
	for _, r := range x.runs {
		if !r.filter.mayHold(t) {
			continue
		}
		var err error
		if links, err = r.lookup(t, links, &x.page); err != nil {
			return nil, r.condemn(err)
		}
	}
	if x.saving != nil {
		links = x.saving.lookup(t, links)
	}
	return x.recent.lookup(t, links), nil
}

// Warm implements ledger.Index. It touches every cache line that a miss will need.
// The loops are short enough for the processor to wait for many at once. Go has no
// prefetch instruction, so the loads are kept alive by storing their sum.
func (x *shardIndex) Warm(hashes []uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	sum := x.recent.warm(hashes)
	if x.saving != nil {
		sum += x.saving.warm(hashes)
	}
	for _, r := range x.runs {
		sum += r.filter.warm(hashes)
	}
	x.touched = sum
}

// Due implements ledger.Index.
func (x *shardIndex) Due(work int) bool {
	if work < checkpointWork {
		return false
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	return work >= maxWork || !x.behind()
}

// behind reports whether a checkpoint would have to wait. One that would fail need not.
// Nor does it wait for merges that are held up: slower lookups are better than none.
func (x *shardIndex) behind() bool {
	_, top := x.tier(topTier)
	return x.err == nil && (x.saving != nil || len(x.runs)-top >= maxWaitingRuns && !x.heldUp)
}

// Checkpoint implements ledger.Index.
func (x *shardIndex) Checkpoint(applied uint64, state []byte) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	for x.behind() {
		x.changed.Wait()
	}
	if x.err != nil {
		return x.err
	}
	full := x.recent
	f := footer{shard: x.id, seed: x.seed, span: span{x.last, applied}, items: uint64(len(full.items))}
	if x.spare == nil {
		x.spare = newTable()
	}
	x.spare.reset()
	x.recent, x.saving, x.spare, x.last = x.spare, full, nil, applied
	x.store.background.Go(func() {
		r, err := x.save(full, f, state)
		x.finish(err, func() { x.runs, x.saving, x.spare = append(x.runs, r), nil, full })
	})
	return nil
}

// save writes a table as a run. It never pauses: the ledger may be waiting.
func (x *shardIndex) save(tb *table, f footer, state []byte) (_ *run, err error) {
	if f.fingerprint, err = x.source.fingerprint(f.last); err != nil {
		return nil, err
	}
	x.store.writing[0].Lock()
	defer x.store.writing[0].Unlock()
	w := newWriter(x.store.fs, x.dir, f, func() error { return nil })
	for _, it := range tb.sorted() {
		w.add(it)
	}
	return w.finish(state)
}

// finish ends a piece of background work: it installs the result and starts
// whatever merges that allows, or it fails the index.
func (x *shardIndex) finish(err error, install func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if err == nil {
		install()
		x.publish()
		x.startMerges()
	} else if x.err == nil {
		x.err = fmt.Errorf("index of shard %s: %w", x.id, err)
	}
	x.changed.Broadcast()
}
