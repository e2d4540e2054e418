package replica

import (
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// The in-memory tail keeps tailEntries entries that are already applied, for followers that
// lag a little. Beyond maxTailBytes it evicts even entries that are not yet applied.
const (
	tailEntries  = BehindEntries
	maxTailBytes = 16 << 20
)

// replicaLog is a replica's log: its newest entries in memory, and the rest on
// disk. An entry leaves memory only once it is synced, so the disk is never
// asked for anything that a write in progress could change.
type replicaLog struct {
	disk   shardlog.Log
	base   shardlog.Place   // The log starts after this.
	last   uint64           // Its last index.
	epochs []shardlog.Point // The first entry of each epoch. The oldest may lie before base.

	// hashes end at last. They go back to the commit index and to just before the tail, so no turn reads the disk for one.
	hashes fifo.Queue[shardlog.Hash]

	tail      fifo.Queue[*pb.Entry] // Ends at last.
	tailBytes int

	// control holds the control entries (all but batches) that left the tail before they were
	// committed. Committing one changes the replica's state, and must not wait for a disk read.
	control []shardlog.Entry
	cuts    uint64 // Counts truncations, so that a read which overlapped one can be discarded.

	written uint64 // Entries up to here have been handed to the disk.
	synced  uint64 // Entries up to here are fsynced.
	rebased bool   // The next write must carry base.
	reset   bool   // The next write must also drop everything after base.
}

// newReplicaLog knows no hashes until load is called.
func newReplicaLog(stored shardlog.Stored, disk shardlog.Log) replicaLog {
	return replicaLog{disk: disk, base: shardlog.Place{Point: stored.Base}, last: stored.Last, epochs: stored.Epochs, written: stored.Last, synced: stored.Last}
}

func (l *replicaLog) end() shardlog.Point { return l.point(l.last) }
func (l *replicaLog) tailStart() uint64   { return l.last + 1 - uint64(l.tail.Len()) }

// knows reports whether index is in the log or is its base, so that its epoch is known.
func (l *replicaLog) knows(index uint64) bool { return l.base.Index <= index && index <= l.last }

// holds reports whether p lies on this log.
func (l *replicaLog) holds(p shardlog.Point) bool { return l.knows(p.Index) && l.point(p.Index) == p }

// contradicts reports whether p is known not to lie on this log. Of the entries before its base
// the log knows one thing: none is of a later epoch than the base.
func (l *replicaLog) contradicts(p shardlog.Point) bool {
	if p.Index < l.base.Index {
		return p.Epoch > l.base.Epoch
	}
	return l.knows(p.Index) && !l.holds(p)
}

// point returns the point at an index that the log knows.
func (l *replicaLog) point(index uint64) shardlog.Point {
	return shardlog.PointAt(l.base.Point, l.epochs, index)
}

// place is point, with the hash if that is in memory.
func (l *replicaLog) place(index uint64) shardlog.Place {
	switch first := l.firstHashed(); {
	case index == l.base.Index:
		return l.base
	case index < first:
		return shardlog.Place{Point: l.point(index)}
	default:
		return shardlog.Place{Point: l.point(index), Hash: *l.hashes.At(int(index - first))}
	}
}

func (l *replicaLog) firstHashed() uint64 { return l.last + 1 - uint64(l.hashes.Len()) }

func (l *replicaLog) append(e *pb.Entry) {
	l.last++
	if e.GetIndex() != l.last {
		invariant.Fail("entry %d appended at %d", e.GetIndex(), l.last)
	}
	if epoch := topology.Epoch(e.GetTerm()); len(l.epochs) == 0 || l.epochs[len(l.epochs)-1].Epoch != epoch {
		l.epochs = append(l.epochs, shardlog.Point{Index: l.last, Epoch: epoch})
	}
	l.hashes.Push(fromRaft(e).Place().Hash)
	l.tail.Push(e)
	l.tailBytes += len(e.Data)
}

// truncate drops the entries after last, which a newer epoch is about to replace.
func (l *replicaLog) truncate(last uint64) {
	for range l.last - last {
		l.hashes.PopBack()
	}
	for ; l.last > last && l.tail.Len() > 0; l.last-- {
		l.tailBytes -= len(l.tail.PopBack().Data)
	}
	for len(l.epochs) > 0 && l.epochs[len(l.epochs)-1].Index > last {
		l.epochs = l.epochs[:len(l.epochs)-1]
	}
	l.control = slices.DeleteFunc(l.control, func(e shardlog.Entry) bool { return e.Index > last })
	l.cuts++
	l.last, l.written, l.synced = last, min(l.written, last), min(l.synced, last)
}

// forget drops the entries up to a synced place.
func (l *replicaLog) forget(base shardlog.Place) {
	l.base, l.rebased = base, true
	for l.tail.Len() > 0 && l.tailStart() <= base.Index {
		l.tailBytes -= len(l.tail.Pop().Data)
	}
}

// restart empties the log, and carries on after base.
func (l *replicaLog) restart(base shardlog.Place) {
	*l = replicaLog{disk: l.disk, cuts: l.cuts + 1, base: base, last: base.Index, written: base.Index, rebased: true, reset: true}
}

// evict frees the memory of synced entries, preferring those up to done.
func (l *replicaLog) evict(done, committed uint64) {
	for l.tailStart() <= l.synced && (l.tailBytes > maxTailBytes || l.tail.Len() > tailEntries && l.tailStart() <= done) {
		index := l.tailStart()
		e := l.tail.Pop()
		l.tailBytes -= len(e.Data)
		if index > committed { // Seldom true, which spares the cache misses of looking into an old entry.
			l.keepIfControl(fromRaft(e))
		}
	}
	l.control = slices.DeleteFunc(l.control, func(e shardlog.Entry) bool { return e.Index <= committed })
	for l.firstHashed() < min(committed, l.tailStart()-1) {
		l.hashes.Pop()
	}
}

func (l *replicaLog) keepIfControl(e shardlog.Entry) {
	if kind, _ := e.Content(); kind != 0 && kind != shardlog.EntryBatch {
		l.control = append(l.control, e)
	}
}

// load finds the hashes and the control entries after the commit index, which are seldom
// more than a second's worth. It reads the disk, so it is called only at boot.
func (l *replicaLog) load(baseHash shardlog.Hash, committed shardlog.Place) error {
	l.base.Hash = baseHash
	l.hashes.Push(committed.Hash)
	for next := committed.Index + 1; next <= l.last; {
		entries, err := l.disk.Entries(next, l.last+1, ReplayBytes)
		if err != nil {
			return err
		}
		l.mustHold(next, entries)
		for _, e := range entries {
			l.keepIfControl(e)
			l.hashes.Push(e.Place().Hash)
		}
		next += uint64(len(entries))
	}
	return nil
}

// forCommit returns some uncommitted entries from lo on, where lo lies before the tail,
// without reading the disk. Batches come without their data, which committing does not need.
func (l *replicaLog) forCommit(lo, hi uint64) []shardlog.Entry {
	const most = 4096
	entries := make([]shardlog.Entry, min(hi, l.tailStart(), lo+most)-lo)
	for i := range entries {
		entries[i].Point = l.point(lo + uint64(i))
	}
	for _, e := range l.control {
		if i := e.Index - lo; i < uint64(len(entries)) {
			entries[i] = e
		}
	}
	return entries
}

// takeWrite returns the changes that have not been handed to the disk yet, if there are any.
func (l *replicaLog) takeWrite() (w shardlog.Write, ok bool) {
	if l.rebased {
		w.Base, w.Reset = l.base.Point, l.reset
	}
	if l.written < l.last {
		w.Entries = make([]shardlog.Entry, 0, l.last-l.written)
		for i := l.written + 1; i <= l.last; i++ {
			w.Entries = append(w.Entries, fromRaft(l.cached(i)))
		}
	}
	ok = l.rebased || l.written < l.last
	l.written, l.rebased, l.reset = l.last, false, false
	return w, ok
}

func (l *replicaLog) markSynced(index uint64) { l.synced = max(l.synced, index) }

func (l *replicaLog) cached(index uint64) *pb.Entry { return *l.tail.At(int(index - l.tailStart())) }

// mending reports whether a read hit damage that is being healed, and should be retried later.
// It panics on any other error.
func Mending(err error) bool {
	if err != nil && !errors.Is(err, ledger.ErrMending) {
		invariant.Must(err)
	}
	return err != nil
}

// fromTail returns entries from lo up to hi: always the first, and then as many as fit in maxBytes.
func (l *replicaLog) fromTail(lo, hi, maxBytes uint64) (entries []*pb.Entry) {
	for i, size := lo, uint64(0); i < hi; i++ {
		e := l.cached(i)
		if size += uint64(len(e.Data)); size > maxBytes && i > lo {
			break
		}
		entries = append(entries, e)
	}
	return entries
}

// mustHold stops the node unless entries read from the disk, starting at lo, have the expected
// indexes and epochs.
func (l *replicaLog) mustHold(lo uint64, entries []shardlog.Entry) {
	for i, e := range entries {
		if want := l.point(lo + uint64(i)); e.Point != want {
			invariant.Fail("the disk returned entry %v for %v", e.Point, want)
		}
	}
}

// Cached implements ledger.Batches.
func (l *replicaLog) Cached(index uint64) (topology.Epoch, []byte, bool) {
	if index < l.tailStart() {
		return 0, nil, false
	}
	e := fromRaft(l.cached(index))
	return e.Epoch, e.Batch(), true
}

// Read implements ledger.Batches. It runs on any goroutine, so it uses nothing of l but its disk.
func (l *replicaLog) Read(index uint64) (topology.Epoch, []byte, error) {
	entries, err := l.disk.Entries(index, index+1, 0)
	if err != nil {
		return 0, nil, err
	}
	return entries[0].Epoch, entries[0].Batch(), nil
}

// Pick implements ledger.Picker, on any goroutine.
func (l *replicaLog) Pick(index uint64, key []byte) (topology.Epoch, []byte, error) {
	picker, ok := l.disk.(shardlog.Picker)
	if !ok {
		return l.Read(index)
	}
	e, err := picker.Pick(index, key)
	return e.Epoch, e.Batch(), err
}

// Locate implements ledger.Volumes, on any goroutine.
func (l *replicaLog) Locate(what ledger.Sought, within ledger.Span) ([]ledger.Span, error) {
	return l.disk.(shardlog.Locator).Locate(what, within)
}

// ReadSpan implements ledger.Volumes, on any goroutine.
func (l *replicaLog) ReadSpan(span ledger.Span, visit func(uint64, topology.Epoch, []byte) error) error {
	for !span.Empty() {
		entries, err := l.disk.Entries(span.First, span.Last+1, ReplayBytes)
		for i := 0; i < len(entries) && err == nil; i++ {
			err = visit(entries[i].Index, entries[i].Epoch, entries[i].Batch())
		}
		if err != nil {
			return err
		}
		span.First += uint64(len(entries))
	}
	return nil
}

// meanEntryBytes is of the newest entries.
func (l *replicaLog) meanEntryBytes() int { return l.tailBytes / max(l.tail.Len(), 1) }

// roomAfter returns what the entries after an index leave of some room. It is negative unless they fit, and are all in the tail.
func (l *replicaLog) roomAfter(index uint64, room int) int {
	if index+1 < l.tailStart() {
		return -1
	}
	for i := l.last; i > index && room >= 0; i-- {
		room -= len(l.cached(i).Data)
	}
	return room
}
