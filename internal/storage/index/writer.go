package index

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// chunkSize is the most that a writer has on its way to the disk, and so the
// most that a sync of the log can find queued ahead of it, for each tier.
const chunkSize = 64 * pageSize

// writer makes a run. After its first error it does nothing, and finish reports it.
type writer struct {
	*run
	pause   func() error // Called after each chunk. An error abandons the run.
	buf     []byte       // Not yet written. It starts at a page.
	written uint64
	added   uint64
	newest  tag
	err     error
}

// newWriter starts the run that f describes, but for the size of its state.
func newWriter(fs files.FS, dir string, f footer, pause func() error) *writer {
	r := &run{footer: f, fs: fs, path: filepath.Join(dir, f.fileName())}
	r.filter = make(filter, filterSize(f.items), f.stateAt()-f.summaryAt()) // With room to become the summary.
	r.fences = make([]tag, 0, f.pages())
	w := &writer{run: r, pause: pause, buf: make([]byte, 0, chunkSize)}
	r.file, w.err = fs.Create(w.tempPath())
	return w
}

func (w *writer) tempPath() string { return w.path + ".tmp" }

// add appends an item, which must not sort before the last.
func (w *writer) add(it item) {
	t := it.tag()
	if t < w.newest {
		invariant.Fail("%s is out of order, and lookups would miss its links", w.path)
	}
	if len(w.buf)%pageSize == 0 {
		w.fences = append(w.fences, t)
	}
	w.filter.add(t)
	w.buf, w.newest = appendItem(w.buf, it), t
	if w.added++; len(w.buf)%pageSize == itemsPerPage*itemSize || w.added == w.items {
		w.endPage()
	}
}

func (w *writer) endPage() {
	start := len(w.buf) / pageSize * pageSize
	w.buf = append(w.buf, make([]byte, start+pageSize-wordSize-len(w.buf))...)
	w.buf = wire.Word(w.buf, w.checksum(w.buf[start:], w.written+uint64(start)))
	if len(w.buf) == chunkSize {
		w.write(w.buf)
		w.buf = w.buf[:0]
	}
}

// write sends b to the disk a chunk at a time. Left to itself the kernel would
// hold it all back, and then fill the disk's queue with it at the final sync.
func (w *writer) write(b []byte) {
	for chunk := range slices.Chunk(b, chunkSize) {
		if w.err == nil {
			_, w.err = w.file.Write(chunk)
		}
		if w.err == nil && len(chunk) == chunkSize {
			w.err = errors.Join(w.file.WriteBack(), w.pause())
		}
		w.written += uint64(len(chunk))
	}
}

// finish completes the run and gives it its name, or removes what there is of it.
func (w *writer) finish(state []byte) (*run, error) {
	if w.err == nil {
		invariant.Check(w.added == w.items, "%s has %d items, not %d", w.path, w.added, w.items)
		w.writeTail(state)
	}
	if w.err == nil {
		w.err = w.file.Sync()
	}
	if w.err == nil {
		w.err = w.fs.Rename(w.tempPath(), w.path)
	}
	if w.err != nil {
		w.abandon()
		return nil, fmt.Errorf("%w; check the disk and its free space, then restart the node", w.err)
	}
	return w.run, nil
}

// abandon gives the run's space back. Should that fail too, the next boot clears up.
func (w *writer) abandon() {
	if w.file != nil {
		_, _ = w.file.Close(), w.fs.Remove(w.tempPath())
	}
}

func (w *writer) writeTail(state []byte) {
	w.stateSize = uint64(len(state))
	summary := []byte(w.filter)
	for _, fence := range w.fences {
		summary = wire.Word(summary, fence)
	}
	w.write(w.buf)
	w.write(wire.Word(summary, w.checksum(summary, w.summaryAt())))
	w.write(state)
	w.write(append(wire.Word(nil, w.checksum(state, w.stateAt())), w.encode()...))
}
