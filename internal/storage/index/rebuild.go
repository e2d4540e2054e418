package index

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/space"
)

// replayStepBytes is how much of the log one step of a rebuild applies.
const replayStepBytes = 512 << 10

// rebuild makes a damaged run again, while the old one goes on serving its sound pages.
// It applies the run's span of the log to a ledger of its own, which has a scratch
// index. Then it merges the scratch index's runs into one. So it needs no more memory
// than a ledger does, and twice the run's size on disk.
type rebuild struct {
	index *shardIndex
	old   *run

	scratch *scratchIndex
	ledger  *ledger.Ledger
	failure error // It is reported once the scratch index is idle, and can be deleted.

	final *finalMerge // Nil until the replay is over.
	queue runQueue    // Writes final. It has no job: step drives it.

	restsUntil time.Duration // On the scrubber's clock. It could not go on, and lets the others by.
	noRoom     bool          // That was for want of room.
}

// errNotFromLog means that trying again would not help.
var errNotFromLog = errors.New("the run cannot be made again from the log")

var errNoRoom = errors.New("it waits for room on the disk")

// step does a bounded piece of the work. After an error from the log that wraps
// ledger.ErrMending it may be called again.
func (b *rebuild) step() (done bool, err error) {
	switch {
	case b.ledger == nil:
		return false, b.begin()
	case b.final != nil:
		return b.queue.writeChunk(b.final)
	case b.failure == nil && b.ledger.Applied() < b.old.last:
		return false, b.replay()
	}
	x := b.scratch.shardIndex
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.writing > 0 {
		return false, nil
	} else if errors.Is(b.failure, errNotFromLog) {
		return false, b.failure
	} else if err := errors.Join(b.failure, x.err); err != nil {
		return false, errors.New(err.Error()) // It is final, even if its cause was ErrMending.
	}
	b.final = &finalMerge{merge{index: b.index, inputs: x.runs, tier: b.old.tier, mayTake: space.Space.Fits}, b.old}
	return false, nil
}

func (b *rebuild) begin() (err error) {
	x, store := b.index, b.index.store
	if !store.room.Load().Fits(2 * int64(b.old.size())) {
		return errNoRoom
	}
	store.Log.Error("an index run is damaged, and will be rebuilt from the log", "file", b.old.path)
	b.scratch = &scratchIndex{shardIndex: newShardIndex(store, x.id, filepath.Join(x.dir, fmt.Sprint("rebuild-", b.old.after)), x.source)}
	b.scratch.salt, b.scratch.saved, b.scratch.recent.after = x.salt, b.old.after, b.old.after
	if b.scratch.before, err = x.pinThrough(b.old.after); err != nil {
		return err
	}
	if err := store.FS.MkdirAll(b.scratch.dir); err != nil {
		return err
	}
	b.ledger, err = ledger.Load(b.scratch, nil) // Applying reads no earlier batch.
	return err
}

func (b *rebuild) replay() error {
	if !b.index.store.room.Load().Fits(0) { // Something else has taken the room that it began with.
		b.failure = errNoRoom
		return nil
	}
	if b.old.isThin() { // Its links might never fit on the disk.
		b.scratch.startThinning(b.old.last)
	}
	entries, err := shardlog.WithStores(b.index.source.log).Entries(b.ledger.Applied()+1, b.old.last+1, replayStepBytes)
	if errors.Is(err, ledger.ErrMending) {
		return err
	}
	b.failure = err
	for _, e := range entries {
		// The last entry must end in a checkpoint, so it waits until one is possible.
		if !b.ledger.Ready() || e.Index == b.old.last && !b.scratch.shardIndex.Due(math.MaxInt) {
			break
		}
		b.scratch.atEnd = e.Index == b.old.last
		if err := b.ledger.Apply(e.Index, e.Epoch, e.Batch(), nil); err != nil {
			if b.scratch.failed() {
				b.failure = err
			} else {
				b.failure = fmt.Errorf("%w: %w", errNotFromLog, err)
			}
			break
		}
	}
	return nil
}

// cleanUp deletes the scratch index, which must be idle, so that the next step starts afresh. What it
// cannot delete, the next boot will.
func (b *rebuild) cleanUp() {
	b.queue.abandon()
	if x := b.scratch; x != nil {
		_, _ = x.close(), x.store.FS.RemoveAll(x.dir)
	}
	*b = rebuild{index: b.index, old: b.old}
}

// scratchIndex is an index that starts in the middle of a log, for a ledger that only applies.
type scratchIndex struct {
	*shardIndex
	atEnd bool // The entry being applied is its last.
}

// Restore implements ledger.Index. Nothing is looked up, so the markets' filters need never grow.
func (x *scratchIndex) Restore() (ledger.Restored, error) {
	tuning := ledger.Tuning{KeysPerBlock: math.MaxInt32, IgnoredHashBits: x.store.Tuning.IgnoredHashBits}
	return ledger.Restored{Salt: x.salt, Applied: x.saved, Tuning: tuning}, nil
}

// MayHaveRow implements ledger.Index. Any market may be in the runs before this index.
func (x *scratchIndex) MayHaveRow(uint64) bool { return true }

// Due implements ledger.Index.
func (x *scratchIndex) Due(work int) bool { return x.atEnd || x.shardIndex.Due(work) }

// finalMerge merges a scratch index into the run that replaces a damaged one, under the same name.
type finalMerge struct {
	merge
	old *run
}

func (m *finalMerge) install(r *run) {
	m.index.install(r, []*run{m.old})
	m.old.release()
}
