package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// image is one replica's storage at one moment. A write makes a new image and
// leaves the old one whole, so every past state of a disk is there to go back to.
type image struct {
	state   []byte
	base    shard.Point
	entries []shard.Entry
}

func (im image) last() uint64 { return im.base.Index + uint64(len(im.entries)) }

// point returns the point at an index, or zero if the image has no such entry.
func (im image) point(index uint64) shard.Point {
	if index <= im.base.Index || index > im.last() {
		return shard.Point{}
	}
	return im.entries[index-im.base.Index-1].Point
}

// holds counts what the witness has forgotten as held. That it may forget is checked when it does.
func (im image) holds(p shard.Point) bool { return p.Index <= im.base.Index || im.point(p.Index) == p }

func (im image) with(w *shard.Write) (image, error) {
	switch {
	case w.Reset:
		im.base, im.entries = w.Base, nil
	case w.Base == shard.Point{} || w.Base == im.base:
	case im.point(w.Base.Index) != w.Base:
		return im, fmt.Errorf("it forgets up to %v, which the log does not hold", w.Base)
	default:
		im.base, im.entries = w.Base, im.entries[w.Base.Index-im.base.Index:]
	}
	if len(w.Entries) > 0 {
		first := w.Entries[0].Index
		if first <= im.base.Index || first > im.last()+1 {
			return im, fmt.Errorf("it puts entry %d in a log that runs from %d to %d", first, im.base.Index, im.last())
		}
		if first <= im.last() {
			im.entries = slices.Clip(im.entries[:first-im.base.Index-1])
		}
		im.entries = append(im.entries, w.Entries...)
	}
	if w.State != nil {
		im.state = w.State
	}
	return im, nil
}

func (im image) stored() shard.Stored {
	s := shard.Stored{State: im.state, Base: im.base, Last: im.last()}
	for i, e := range im.entries {
		if i == 0 || e.Epoch != im.entries[i-1].Epoch {
			s.Epochs = append(s.Epochs, e.Point)
		}
	}
	return s
}

// disk syncs a node's writes in order, several at a time.
type disk struct {
	incarnation topology.Incarnation
	pending     []pendingWrite
	syncing     bool
	slowBy      time.Duration
	stalled     bool
	backups     []backup // One for every sync that it has ever done.
}

type pendingWrite struct {
	*replica
	after   image
	entries []shard.Entry
}

type backup struct {
	incarnation topology.Incarnation
	images      [maxShards]image
}

func (r *replica) write(w *shard.Write) {
	after, err := r.written.with(w)
	if err != nil {
		r.fail("storage is used as agreed", "%v made a bad write: %v", r, err)
		return
	}
	r.referee.sawWrite(r, w)
	r.written = after
	r.disk.pending = append(r.disk.pending, pendingWrite{r, after, w.Entries})
}

// Entries implements shard.Log, and refuses what a real disk could not be trusted with.
func (r *replica) Entries(lo, hi uint64, maxBytes int) ([]shard.Entry, error) {
	r.reach(ReadFromDisk)
	var entries []shard.Entry
	for i := lo; i < hi || i == lo; i++ {
		if p := r.synced.point(i); p.Index == 0 || p != r.written.point(i) {
			return nil, fmt.Errorf("entry %d was read, but is not synced or is being replaced", i)
		}
		e := r.synced.entries[i-r.synced.base.Index-1]
		if maxBytes -= len(e.Data); maxBytes < 0 && i > lo {
			break
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// startSync syncs the writes that are waiting now. Later ones wait for the next sync.
func (n *node) startSync() {
	d := &n.disk
	if d.syncing || d.stalled || len(d.pending) == 0 {
		return
	}
	d.syncing = true
	boot, count := n.boot, len(d.pending)
	n.after(n.upTo(n.sync)+d.slowBy, func() {
		if n.boot != boot {
			return
		}
		if d.syncing = false; d.stalled {
			return
		}
		done := n.persist(count)
		n.input(func(now shard.Time) {
			for _, w := range done {
				w.core.Synced(now)
			}
		})
		n.startSync()
	})
}

// persist makes the oldest pending writes durable, and returns them.
func (n *node) persist(count int) []pendingWrite {
	done := n.disk.pending[:count]
	n.disk.pending = n.disk.pending[count:]
	for _, w := range done {
		w.synced = w.after
		for _, e := range w.entries {
			w.everHeld[e.Point] = true
		}
	}
	b := backup{incarnation: n.disk.incarnation}
	for i, r := range n.replicas {
		b.images[i] = r.synced
	}
	n.disk.backups = append(n.disk.backups, b)
	return done
}

func (n *node) stallDisk(stalled bool) {
	n.disk.stalled = stalled
	n.startSync()
}

// restore gives a stopped node an earlier disk, or with the zero backup an empty one.
func (n *node) restore(b backup) {
	n.disk.incarnation, n.damaged, n.diskLied = b.incarnation, true, true
	for i, r := range n.replicas {
		r.destroyed = append(r.destroyed, r.synced)
		// An index that outlived its log is for the replica to notice. One that
		// describes other entries than the log's is beyond the fault model.
		if saved, _ := r.index.Restore(); saved.Applied <= b.images[i].last() && b.images[i].point(saved.Applied) != r.synced.point(saved.Applied) {
			r.index = ledger.NewMemIndex()
		}
		r.synced, r.sworn = b.images[i], 0
	}
}

func (n *node) wipe() {
	n.logf("%v loses its disk", n.id)
	n.restore(backup{incarnation: topology.Incarnation(n.Uint64())})
	n.eraseIndex()
}

func (n *node) eraseIndex() {
	for _, r := range n.replicas {
		r.index = ledger.NewMemIndex()
	}
}

// rollBack undoes a stopped node's last syncs.
func (n *node) rollBack(syncs int) {
	n.logf("%v's disk forgets its last %d syncs", n.id, syncs)
	var b backup // As init left it.
	if i := len(n.disk.backups) - 1 - syncs; i >= 0 {
		b = n.disk.backups[i]
	}
	n.restore(b)
}

// noticeOldDisk is what happens when a peer has seen a higher mark than the disk's.
func (n *node) noticeOldDisk() {
	n.logf("%v finds that its disk is old", n.id)
	n.disk.incarnation = topology.Incarnation(n.Uint64())
	n.input(func(shard.Time) {
		for _, r := range n.replicas {
			r.core.Reincarnate(n.disk.incarnation)
		}
	})
}
