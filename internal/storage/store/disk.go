package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/shelf"
	"github.com/kestrel-odds/homeward/internal/storage/space"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

var (
	// ErrDamaged is wrapped by the error of a read that met damage, and of every
	// write after GiveUp. Then close the disk and open it again to repair it.
	ErrDamaged = segment.ErrDamaged
	// ErrClosed is the result of a read or write that came after Close.
	ErrClosed = errors.New("the disk is closed")
)

// Disk is an open data directory. Its methods may be called from any goroutine.
type Disk struct {
	dir          directory
	lock         io.Closer
	logger       *slog.Logger
	found        Condition
	bootMark     topology.Mark
	registry     []byte // As Open found it.
	peerMarks    []byte
	registryLost bool
	amended      bool              // The file amendedName exists.
	lines        map[string][]byte // What the files of those two hold now, by name. identityMu guards it.
	log          *segment.Log
	shelf        *shelf.Shelf
	queue        *queue
	markFile     *markFile
	peerFile     *peerFile
	tasks        *background.Group
	scrubber     *background.Job // Of the small files. The log has its own.

	// inherited is how much of each replica's log is from before this boot. Only the queue uses it. See keepReplaced.
	inherited map[topology.ShardID]uint64

	damage atomic.Pointer[error] // The first that was given up on since Open.

	preserved atomic.Bool
	markets   atomic.Int64 // See Earmark.

	identityMu sync.Mutex // Held while the identity is being replaced.
	identity   atomic.Pointer[identity]

	closeMu sync.RWMutex // Close waits here for reads.
	closed  bool
}

// Condition is the state in which Open found a directory.
type Condition uint8

// An Empty or Damaged directory has been given a new incarnation. A PartlyDamaged one
// keeps its incarnation, and the replicas that lost entries are marked CutBack.
const (
	Intact Condition = iota
	Empty
	Damaged
	PartlyDamaged
)

func (c Condition) String() string {
	return [...]string{Intact: "intact", Empty: "empty", Damaged: "damaged", PartlyDamaged: "partly damaged"}[c]
}

// Replica returns what is stored for a shard, and a reader of its entries.
func (d *Disk) Replica(id topology.ShardID) (shardlog.Stored, shardlog.Log) {
	return d.log.Stored(id), replicaLog{d, d.shelf.View(id)}
}

// Write queues ws, which it now owns, and returns at once. When they are synced,
// or never will be, a background task (or Close) calls done, in the order of the
// calls to Write. done holds up the next sync, so it must be quick. After one error,
// every later write gets the same.
func (d *Disk) Write(ws []shardlog.Write, done func(error)) { d.queue.add(ws, done) }

// QueuedBytes returns the size of the writes that wait for the next sync.
func (d *Disk) QueuedBytes() int {
	d.queue.mu.Lock()
	defer d.queue.mu.Unlock()
	return d.queue.waiting.bytes
}

// append stores one group of writes. Only the queue calls it.
func (d *Disk) append(ws []shardlog.Write) error {
	defer d.markFile.schedule()
	if slices.ContainsFunc(ws, func(w shardlog.Write) bool { return w.State != nil }) {
		defer d.shelf.Wake() // More entries may be committed.
	}
	if err := d.keepReplaced(ws); err != nil {
		return err
	}
	return d.log.Append(ws)
}

// Incarnation returns the disk's present incarnation.
func (d *Disk) Incarnation() topology.Incarnation { return d.identity.Load().Incarnation }

// Mark returns the mark of the last sync. No crash can take it back.
func (d *Disk) Mark() topology.Mark { return d.log.Mark() }

// BootMark returns the mark that the disk had when it was opened.
func (d *Disk) BootMark() topology.Mark { return d.bootMark }

// Found returns the state in which Open found the directory.
func (d *Disk) Found() Condition { return d.found }

// Verification says how far the first scrub of the log has come. The scrub begins at Open,
// and blocks nothing.
type Verification = segment.Verification

// Verification is not Done from when damage is found, by a check or a read, until it is healed.
func (d *Disk) Verification() Verification {
	v := d.log.Verification().And(d.shelf.Verification())
	v.Done = v.Done && d.Damage() == nil
	return v
}

// Damage returns the damage that has been given up on since Open, if any. Writes fail
// with it too, but an idle node makes none.
func (d *Disk) Damage() error {
	if err := d.damage.Load(); err != nil {
		return *err
	}
	return nil
}

// Failure returns the reason, if any, for which the next write would fail although none has yet.
// A node that waited for that write would stop in the election that needs it.
func (d *Disk) Failure() error {
	if err := d.Damage(); err != nil {
		return err
	}
	if err := d.log.RollFailure(); err != nil {
		return cannotWrite(err)
	}
	return nil
}

// LogBytes estimates the size of the entries that are still kept.
func (d *Disk) LogBytes(except ...topology.ShardID) int64 {
	return d.log.Bytes(except...) + d.shelf.Bytes()
}

// Space returns the room on the directory's file system.
func (d *Disk) Space() space.Space { return space.Of(d.dir.fs, d.dir.path).With(d.markets.Load()) }

// Earmark says how many markets the reserve must allow for.
func (d *Disk) Earmark(markets int64) { d.markets.Store(markets) }

// IndexDir names the directory for data derived from the log. It may not exist
// yet, and a repair of the whole disk erases it.
func (d *Disk) IndexDir() string { return d.dir.join(indexName) }

// Renew durably takes a new incarnation of the same lineage. The log and its mark carry on.
func (d *Disk) Renew() error {
	d.closeMu.RLock()
	defer d.closeMu.RUnlock()
	if d.closed {
		return ErrClosed
	}
	return d.changeIdentity(func(id *identity) { id.Incarnation = id.Incarnation.Renewed(d.dir.random()) })
}

func (d *Disk) changeIdentity(change func(*identity)) error {
	d.identityMu.Lock()
	defer d.identityMu.Unlock()
	id := *d.identity.Load()
	change(&id)
	if err := d.dir.writeIdentity(id); err != nil {
		return fmt.Errorf("cannot write to %s: %w; check the disk and its free space", d.dir.path, err)
	}
	d.identity.Store(&id)
	return nil
}

// GiveUp is for damage that cannot be healed, or cannot wait for that. It fails all
// writes, and makes the next Open repair the log by giving up what is damaged.
func (d *Disk) GiveUp(cause error) {
	if !d.identity.Load().NeedsRepair {
		d.logger.Error("the log is damaged, and will be repaired when it is next opened", "dir", d.dir.path, "err", cause)
		if err := d.changeIdentity(func(id *identity) { id.NeedsRepair = true }); err != nil {
			d.logger.Error("cannot record the damage", "err", err)
		}
	}
	d.queue.fail(cause)
	d.damage.CompareAndSwap(nil, &cause)
}

// Rest is for a disk that may lie closed for long, where nothing scrubs it. It finishes the writes that are
// queued, takes no more, and leaves the log so that rot in an entry costs only that entry. Only Close may follow.
func (d *Disk) Rest() {
	d.shelf.Close()
	d.queue.close()
	if d.Failure() != nil || !d.Space().Fits(0) {
		return
	}
	if err := d.log.Finalize(); err != nil { // To the next Open, that is a crash during a roll.
		d.logger.Warn("cannot finalize the newest segment", "err", err)
	}
}

// Close finishes the writes that are queued, and releases the directory. It
// must not be called from a write's done.
func (d *Disk) Close() error {
	d.shelf.Close()
	d.queue.close()
	d.tasks.Close()
	d.closeMu.Lock()
	defer d.closeMu.Unlock()
	if d.closed {
		return nil
	}
	d.closed = true
	d.peerFile.close()
	return errors.Join(d.markFile.close(), d.log.Close(), d.lock.Close())
}

type replicaLog struct {
	disk *Disk
	view shelf.View
}

// WithStores is for shard.WithStores.
func (r replicaLog) WithStores() shardlog.Log { return replicaLog{r.disk, r.view.WithStores()} }

func (r replicaLog) Entries(lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	d := r.disk
	d.closeMu.RLock()
	defer d.closeMu.RUnlock()
	if d.closed {
		return nil, ErrClosed
	}
	return r.view.Entries(lo, hi, maxBytes)
}

// Pick implements shard.Picker.
func (r replicaLog) Pick(index uint64, key []byte) (shardlog.Entry, error) {
	d := r.disk
	d.closeMu.RLock()
	defer d.closeMu.RUnlock()
	if d.closed {
		return shardlog.Entry{}, ErrClosed
	}
	return r.view.Pick(index, key)
}

// Locate implements shard.Locator.
func (r replicaLog) Locate(what ledger.Sought, within ledger.Span) (found []ledger.Span, _ error) {
	d := r.disk
	d.closeMu.RLock()
	defer d.closeMu.RUnlock()
	if d.closed {
		return nil, ErrClosed
	}
	ranges, err := r.view.Find(volume.Range(within), volume.KeyOf(what))
	for _, some := range ranges {
		found = append(found, ledger.Span(some))
	}
	return found, err
}
