package node

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// This file moves a rebuild's files between nodes. The receiver asks for each chunk, and the donor answers from its disk.
//
// A rebuild may take days, on links and disks that bets need. So it goes by delay, and not by a fixed rate: the bytes that a
// node has asked one donor for are halved in each round trip that comes late, and otherwise doubled. A slow disk at the donor
// makes answers late too. One at the receiver fills the window with what it has yet to write.

const (
	// The largest window is half of what a connection may queue, and 230 MB/s between regions that are 35 ms apart.
	leastWindow, largestWindow = 4 << 10, 8 << 20
	largestChunk               = 256 << 10
	chunksPerWindow            = 8
	// maxDonorJobs bounds the questions that a donor is working on. More are dropped.
	maxDonorJobs = 256
)

// chunk is a part of a file: a question, and with data its answer. An answer with none says that the file is gone.
type chunk struct {
	shard  topology.ShardID
	name   string
	offset int64
	size   int
	data   []byte

	askedAt lease.Instant
}

// transfer is the copying of some files. It writes them one by one, and asks ahead for those that follow.
type transfer struct {
	files   []File       // Those that have yet to be installed.
	into    IncomingFile // The first of them, once it is begun.
	written int64        // Of that file.

	asking  int     // Among files, the first that has not been asked for in full,
	next    int64   // and the first byte of it that has not.
	asked   []chunk // In the order of asking.
	arrived []chunk // They have yet to be written.
	pending int     // The bytes of both.
	heardAt lease.Instant
}

// window is how much may be on its way from one donor, for all of a node's rebuilds.
type window struct {
	bytes    int
	quickest time.Duration
	late     int // Answers in a row.
}

// answered goes by the quickest of a window's answers, as CoDel does. A queue delays them all, but a node that is short of CPU only some.
func (w *window) answered(size int, took time.Duration) {
	if w.quickest = min(w.quickest, took); took <= w.quickest+rebuildDelay {
		w.bytes, w.late = min(w.bytes+size, largestWindow), 0
		return
	}
	if w.bytes == leastWindow { // The delay is not of its making, so the path itself has become longer.
		w.quickest += (took - w.quickest) / 8
	}
	if w.late++; w.late >= chunksPerWindow {
		w.bytes = max(w.bytes-size/2, leastWindow)
	}
}

// windowOf returns a donor's window, and how much of it is in use.
func (rb *rebuilder) windowOf(donor topology.NodeID) (w *window, used int) {
	n := rb.node
	if rb.windows[donor] == nil {
		rb.windows[donor] = &window{bytes: leastWindow, quickest: math.MaxInt64}
	}
	for _, r := range n.replicas {
		if b := r.rebuild; b != nil && b.transfer != nil && b.donor == donor {
			used += b.transfer.pending
		}
	}
	return rb.windows[donor], used
}

// copyFiles writes what has arrived, and asks for more.
func (b *rebuild) copyFiles() {
	t, now := b.transfer, b.node.now.Awake
	file := t.files[0]
	ofFile := func(c chunk) bool { return c.name == file.Name }
	b.askForChunks()
	switch {
	case slices.ContainsFunc(t.arrived, func(c chunk) bool { return ofFile(c) && len(c.data) != c.size }):
		b.fail(errors.New("it no longer has " + file.Name))
	case t.into == nil:
		var into IncomingFile
		b.run(func(h History, id topology.ShardID) (err error) {
			into, err = h.Receive(id, file)
			return err
		}, func() { t.into = into })
	case slices.ContainsFunc(t.arrived, ofFile):
		ready := slices.DeleteFunc(slices.Clone(t.arrived), func(c chunk) bool { return !ofFile(c) })
		t.arrived = slices.DeleteFunc(t.arrived, ofFile)
		b.write(ready)
	case t.written == file.Size:
		into := t.into
		t.into = nil
		b.run(func(History, topology.ShardID) error { return into.Install() }, b.onInstalled)
	case len(t.asked) > 0 && now.Since(max(t.heardAt, t.asked[0].askedAt)) > donorPatience:
		delete(b.node.rebuilder.windows, b.donor)
		b.passOver(errors.New("it has stopped answering"))
	}
}

func (b *rebuild) write(chunks []chunk) {
	t, size := b.transfer, 0
	b.run(func(History, topology.ShardID) error {
		for _, c := range chunks {
			if _, err := t.into.WriteAt(c.data, c.offset); err != nil {
				return err
			}
			size += c.size
		}
		return nil
	}, func() { t.written, t.pending = t.written+int64(size), t.pending-size })
}

func (b *rebuild) onInstalled() {
	t := b.transfer
	b.copied = max(b.copied, t.files[0].Last)
	b.failures = 0
	if t.files, t.asking, t.written = t.files[1:], t.asking-1, 0; len(t.files) == 0 {
		b.transfer = nil
	}
}

func (b *rebuild) askForChunks() {
	t := b.transfer
	w, used := b.node.rebuilder.windowOf(b.donor)
	for t.asking < len(t.files) && used < w.bytes {
		file := t.files[t.asking]
		size := int(min(int64(max(w.bytes/chunksPerWindow, leastWindow)), largestChunk, file.Size-t.next))
		b.ask(chunk{shard: b.replica.ID(), name: file.Name, offset: t.next, size: size})
		t.pending, used = t.pending+size, used+size
		if t.next += int64(size); t.next == file.Size {
			t.asking, t.next = t.asking+1, 0
		}
	}
}

func (b *rebuild) ask(c chunk) {
	c.askedAt = b.node.now.Awake
	b.transfer.asked = append(b.transfer.asked, c)
	b.node.out.Outbox.addChunk(b.donor, itemChunkWanted, &c)
}

func (b *rebuild) onChunk(from topology.NodeID, c chunk) {
	t, now := b.transfer, b.node.now.Awake
	if t == nil || from != b.donor {
		return
	}
	i := slices.IndexFunc(t.asked, func(asked chunk) bool {
		return asked.name == c.name && asked.offset == c.offset && asked.size == c.size
	})
	if i < 0 {
		return
	}
	askedAt := t.asked[i].askedAt
	w, _ := b.node.rebuilder.windowOf(from)
	w.answered(c.size, now.Since(askedAt))
	t.asked, t.arrived, t.heardAt = slices.Delete(t.asked, i, i+1), append(t.arrived, c), now
	for len(t.asked) > 0 && askedAt.Since(t.asked[0].askedAt) > listEvery { // It has been overtaken, so it was lost.
		lost := t.asked[0]
		t.asked = t.asked[1:]
		b.ask(lost)
	}
	b.advance()
}

// receiveFiles takes a frame's questions about this node's files, and the answers to its own.
func (rb *rebuilder) receiveFiles(f *Frame) {
	n := rb.node
	from, disk := f.From.Node, n.disk.disk
	for _, l := range f.listsWanted {
		ok := false
		rb.donate(func() { l.files, ok = disk.Offer(l.shard, l.after, l.through) }, func() {
			if ok {
				n.out.Outbox.addListing(from, itemList, &l)
			}
		})
	}
	for _, c := range f.chunksWanted {
		rb.donate(func() {
			if c.data = make([]byte, c.size); disk.ReadFile(c.shard, c.name, c.data, c.offset) != nil {
				c.data = nil
			}
		}, func() { n.out.Outbox.addChunk(from, itemChunk, &c) })
	}
	for _, l := range f.lists {
		if b := rb.rebuildOf(l.shard); b != nil {
			b.onList(from, l)
		}
	}
	for _, c := range f.chunks {
		if b := rb.rebuildOf(c.shard); b != nil {
			b.onChunk(from, c)
		}
	}
}

func (rb *rebuilder) rebuildOf(id topology.ShardID) *rebuild {
	n := rb.node
	if slot, ok := n.cfg.slot(id); ok {
		return n.replicas[slot].rebuild
	}
	return nil
}

func (rb *rebuilder) donate(read, answer func()) {
	n := rb.node
	if rb.donorJobs == maxDonorJobs {
		return
	}
	rb.donorJobs++
	n.jobs.start(donorLane, read, func() {
		rb.donorJobs--
		answer()
	})
}

func (o *Outbox) addListing(to topology.NodeID, item byte, l *listing) {
	b := o.frames.begin(to, Bulk, item)
	*b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(*b, l.shard), l.after), l.through), len(l.files))
	for _, f := range l.files {
		*b = wire.Uint(wire.Uint(wire.Bytes(*b, f.Name), f.Size), f.Last)
	}
}

func readListing(r *wire.Reader) listing {
	l := listing{shard: readShard(r), after: r.Uint(), through: r.Uint()}
	for range r.Count() {
		l.files = append(l.files, File{r.String(), int64(r.UintUpTo(math.MaxInt64)), r.Uint()})
	}
	return l
}

func (o *Outbox) addChunk(to topology.NodeID, item byte, c *chunk) {
	b := o.frames.begin(to, Bulk, item)
	*b = wire.Bytes(wire.Uint(wire.Uint(wire.Bytes(wire.Uint(*b, c.shard), c.name), c.offset), c.size), c.data)
}

func readChunk(r *wire.Reader) chunk {
	return chunk{shard: readShard(r), name: r.String(), offset: int64(r.UintUpTo(math.MaxInt64)), size: int(r.UintUpTo(largestChunk)), data: bytes.Clone(r.Bytes())}
}

// CarriesFiles reports whether the frame has a part of some file, for a rebuild.
func (f *Frame) CarriesFiles() bool { return len(f.chunks) > 0 }

// OffersRuns reports whether the frame lists an index, for a rebuild.
func (f *Frame) OffersRuns() bool {
	return slices.ContainsFunc(f.lists, func(l listing) bool { return l.after == IndexOnly })
}
