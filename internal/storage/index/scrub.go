package index

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// The pauses between steps. A step of a check reads one chunk: 256 KiB by default.
const (
	// quickPause holds the first pass after a boot, and any rebuild, below 128 MiB/s of
	// the index and 256 MiB/s of the log.
	quickPause = 2 * time.Millisecond
	// scrubPause holds the later passes below 4 MiB/s. The index is a quarter of the
	// size of the log, so they take about as long as the log's.
	scrubPause = 64 * time.Millisecond
	// retryPause follows a rebuild, or the start of a run, that could not go on.
	retryPause = time.Second
	// pausesBetweenPasses is how many times scrubPause lies between two passes.
	pausesBetweenPasses = 32
)

// scrubber is the state of Scrub between its steps.
type scrubber struct {
	buf     []byte
	pending []*check // What is left of this pass.
	passes  int      // How many have begun.
	thinned int      // The place among the shards of the last to be thinned.
	idle    int      // Steps since the last one ended.

	// There is a rebuild for each damaged run. The first that can go on does, so one that waits
	// for an entry, or for room, holds up neither the others nor the checks.
	rebuilds []*rebuild
	clock    time.Duration // The sum of the pauses so far.
	looksAt  time.Duration // For the entries that old runs wait for.
	noRoom   atomic.Bool   // A rebuild waits for room.
	warned   bool          // Of a rebuild that cannot go on.
}

// Scrub does one bounded step of the index's maintenance, and returns how long to pause before
// the next. It reads every run over and over, and rebuilds those that it, a lookup or a
// merge has found damaged. Old keys are needed most after a failover, which is the
// worst time to find them rotten. Calls must overlap neither each other nor Close.
func (s *Store) Scrub() (pause time.Duration) {
	s.scrubMu.Lock()
	defer s.scrubMu.Unlock()
	s.room.Store(new(s.Space()))
	sc, shards := &s.scrubber, s.all()
	for _, x := range shards {
		sc.planRebuilds(x, x.maintain())
	}
	if sc.clock >= sc.looksAt {
		sc.looksAt = sc.clock + retryPause
		for _, x := range shards {
			x.judgeAgain()
		}
	}
	s.thinNext(shards)
	if i := slices.IndexFunc(sc.rebuilds, func(b *rebuild) bool { return b.restsUntil <= sc.clock }); i >= 0 {
		s.rebuildStep(sc.rebuilds[i])
		pause = quickPause
	} else {
		pause = s.checkStep(shards)
	}
	sc.noRoom.Store(slices.ContainsFunc(sc.rebuilds, func(b *rebuild) bool { return b.noRoom }))
	sc.clock += pause
	return pause
}

func (sc *scrubber) planRebuilds(x *shardIndex, damaged []*run) {
	for _, r := range damaged {
		if !slices.ContainsFunc(sc.rebuilds, func(b *rebuild) bool { return b.old == r }) {
			sc.rebuilds = append(sc.rebuilds, &rebuild{index: x, old: r})
		}
	}
}

func (s *Store) checkStep(shards []*shardIndex) (pause time.Duration) {
	sc := &s.scrubber
	if sc.buf == nil {
		sc.buf = make([]byte, max(s.Tuning.ChunkBytes, maxPageBytes))
	}
	switch {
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

// NeedsRoom reports whether Scrub has found no room to rebuild a run beside the
// damaged one. A restart needs none: Close deletes that run, and the shard replays its
// log from there. Any goroutine may call it.
func (s *Store) NeedsRoom() bool { return s.scrubber.noRoom.Load() }

// SoundUpTo returns the entry after which a restart would replay a shard's log.
func (s *Store) SoundUpTo(id topology.ShardID) (entry uint64) {
	for _, r := range s.soundRuns(id) {
		entry = r.last
	}
	return entry
}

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

// ThinRunIsDamaged reports whether a rebuild has to read the archive. It may need years of that, and waits while no store answers.
func (s *Store) ThinRunIsDamaged() bool {
	for _, x := range s.all() {
		if slices.ContainsFunc(x.chain(), func(r *run) bool { return r.isThin() && isDamaged(r) }) {
			return true
		}
	}
	return false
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

// maintain starts any merges that were waiting for room. It returns the damaged runs that no merge
// is reading. The oldest is first, since a rebuild needs the states of those before it.
func (x *shardIndex) maintain() (damaged []*run) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.heldUp {
		x.startMerges()
	}
	for _, r := range x.runs {
		if isDamaged(r) && !r.merging && x.err == nil {
			damaged = append(damaged, r)
		}
	}
	return damaged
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

func (s *Store) rebuildStep(b *rebuild) {
	sc := &s.scrubber
	b.noRoom = false
	switch done, err := b.step(); {
	case done:
		s.Log.Info("rebuilt a damaged index run", "file", b.old.path)
		sc.end(b)
		sc.warned = false
	case err == nil:
	case errors.Is(err, ledger.ErrMending) && !errors.Is(err, ErrDamaged):
		b.restsUntil = sc.clock + retryPause // The log has a hole, which a peer will fill.
	case errors.Is(err, errNotFromLog):
		sc.end(b)
		b.index.fail(fmt.Errorf("%w: %s: %w", ErrDamaged, b.old.path, err))
	default:
		b.cleanUp()
		b.restsUntil = sc.clock + retryPause
		b.noRoom = errors.Is(err, errNoRoom)
		s.warnOnce(b.old, err)
	}
}

func (sc *scrubber) end(b *rebuild) {
	b.cleanUp()
	sc.rebuilds = slices.DeleteFunc(sc.rebuilds, func(other *rebuild) bool { return other == b })
}

func (sc *scrubber) abandon() {
	for len(sc.rebuilds) > 0 {
		sc.end(sc.rebuilds[0])
	}
}

func (s *Store) warnOnce(r *run, why error) {
	if !s.scrubber.warned {
		s.Log.Warn("cannot rebuild a damaged index run yet, and will keep trying", "file", r.path, "reason", why)
	}
	s.scrubber.warned = true
}
