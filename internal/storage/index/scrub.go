package index

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/storage/space"
)

// The pauses between steps. A step of a check reads one chunk: 256 KiB by default.
const (
	// quickPause holds the first pass after a boot, and any rebuild, below 128 MiB/s of
	// the index and 256 MiB/s of the log.
	quickPause = 2 * time.Millisecond
	// scrubPause holds the later passes below 4 MiB/s. The index is a quarter of the
	// size of the log, so they take about as long as the log's.
	scrubPause = 64 * time.Millisecond
	// retryPause follows a rebuild that could not go on.
	retryPause = time.Second
	// pausesBetweenPasses is how many times scrubPause lies between two passes.
	pausesBetweenPasses = 32
)

// scrubber is the state of Scrub between its steps.
type scrubber struct {
	buf     []byte
	pending []*check // What is left of this pass.
	passes  int      // How many have begun.
	idle    int      // Steps since the last one ended.

	rebuild *rebuild    // The one under way, or nil.
	noRoom  atomic.Bool // The last step found no room for one.
	warned  bool        // Of a rebuild that cannot go on.
}

// Scrub does one bounded step of the index's maintenance, and returns how long to pause before
// the next. It reads every run over and over, and rebuilds those that it, a lookup or a
// merge has found damaged. Old keys are needed most after a failover, which is the
// worst time to find them rotten. Calls must overlap neither each other nor Close.
func (s *Store) Scrub() (pause time.Duration) {
	s.room.Store(new(space.Of(s.FS, s.dir)))
	sc, shards := &s.scrubber, s.all()
	sc.noRoom.Store(false)
	if sc.buf == nil {
		sc.buf = make([]byte, max(s.Tuning.ChunkBytes, maxPageBytes))
	}
	for _, x := range shards {
		if r := x.maintain(); r != nil && sc.rebuild == nil {
			sc.rebuild = &rebuild{index: x, old: r}
		}
	}
	switch {
	case sc.rebuild != nil:
		return s.rebuildStep()
	case len(sc.pending) > 0:
		sc.scrubStep()
	case sc.passes == 0 || sc.idle == pausesBetweenPasses:
		sc.beginPass(shards)
	default:
		sc.idle++
	}
	if sc.passes == 1 && len(sc.pending) > 0 {
		return quickPause
	}
	return scrubPause
}

// NeedsRoom reports whether the last Scrub had no room to rebuild a run beside the
// damaged one. A restart needs none: Close deletes that run, and the shard replays its
// log from there. Any goroutine may call it.
func (s *Store) NeedsRoom() bool { return s.scrubber.noRoom.Load() }

// DamagedRuns counts the runs that are known to be damaged, and have yet to be rebuilt.
func (s *Store) DamagedRuns() (count int) {
	for _, x := range s.all() {
		for _, r := range x.chain() {
			if r.damaged.Load() {
				count++
			}
		}
	}
	return count
}

// Err returns what has made any shard's index fail for good, such as a failed sync.
func (s *Store) Err() (err error) {
	for _, x := range s.all() {
		x.mu.Lock()
		err = cmp.Or(err, x.err)
		x.mu.Unlock()
	}
	return err
}

func (s *Store) all() []*shardIndex {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shards
}

// maintain starts any merges that were waiting for room. It returns the oldest damaged
// run, since a rebuild needs the states of those before it, unless a merge is reading that.
func (x *shardIndex) maintain() *run {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.heldUp {
		x.startMerges()
	}
	if i := slices.IndexFunc(x.runs, isDamaged); i >= 0 && x.err == nil && !x.runs[i].merging {
		return x.runs[i]
	}
	return nil
}

func (sc *scrubber) beginPass(shards []*shardIndex) {
	for _, x := range shards {
		for _, r := range x.chain() {
			sc.pending = append(sc.pending, newCheck(x, r))
		}
	}
	sc.passes, sc.idle = sc.passes+1, 0
}

// scrubStep reads about a chunk. A run that has been merged or rebuilt since the pass
// began is skipped. If its file is closed under the read, marking it damaged does no harm.
func (sc *scrubber) scrubStep() {
	for read := uint64(0); read < uint64(len(sc.buf)) && len(sc.pending) > 0; {
		c := sc.pending[0]
		if c.done() || isDamaged(c.run) || !slices.Contains(c.shard.chain(), c.run) {
			sc.pending[0], sc.pending = nil, sc.pending[1:]
			continue
		}
		before := c.at
		if !c.step(sc.buf) {
			c.run.damaged.Store(true)
		}
		read += max(c.at-before, c.run.pageSize)
	}
}

func (s *Store) rebuildStep() (pause time.Duration) {
	sc := &s.scrubber
	b := sc.rebuild
	switch done, err := b.step(); {
	case done:
		s.Log.Info("rebuilt a damaged index run", "file", b.old.path)
		sc.abandon()
		sc.warned = false
	case err == nil:
	case errors.Is(err, ledger.ErrMending) && !errors.Is(err, ErrDamaged):
		return retryPause // The log has a hole, which a peer will fill.
	case errors.Is(err, errNotFromLog):
		sc.abandon()
		b.index.fail(fmt.Errorf("%w: %s: %w", ErrDamaged, b.old.path, err))
	default:
		sc.abandon()
		sc.noRoom.Store(errors.Is(err, errNoRoom))
		s.warnOnce(b.old, err)
		return retryPause
	}
	return quickPause
}

func (sc *scrubber) abandon() {
	if sc.rebuild != nil {
		sc.rebuild.cleanUp()
		sc.rebuild = nil
	}
}

func (s *Store) warnOnce(r *run, why error) {
	if !s.scrubber.warned {
		s.Log.Warn("cannot rebuild a damaged index run yet, and will keep trying", "file", r.path, "reason", why)
	}
	s.scrubber.warned = true
}
