package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/keyed"
)

// A leaf of rows has a filter of 16 bits a row, up to what fits in an item's value.
const rowsPerBlock, maxFilterBlocks = 32, 3

// writer makes a run: its links in order, endLinks, its rows in order, and finish. It
// holds one page for each level of the tree and one chunk, however large the run is.
// After its first error it does nothing, and finish reports it.
type writer struct {
	*run
	inRows  bool
	levels  [][]byte // The items of each level's unfinished page, from the leaves up.
	lastKey uint64
	dense   int    // What the unfinished leaf of links will take.
	ended   uint64 // Pages.
	chunk   []byte // Ended pages that are not yet written.
	err     error
}

// newWriter starts the run that f describes, except for its sizes.
func newWriter(store *Store, dir string, f footer) (*writer, error) {
	f.version, f.nonce = formatVersion, store.nonces.Add(1)%(1<<(64-versionBits))
	f.pageSize = uint64(store.Tuning.PageBytes)
	path := filepath.Join(dir, f.fileName())
	file, err := store.FS.Create(tempPath(path))
	if err != nil {
		return nil, writeError(err)
	}
	chunk := make([]byte, 0, store.Tuning.ChunkBytes+2*store.Tuning.PageBytes)
	return &writer{run: newRun(store, path, file, f), chunk: chunk}, nil
}

func tempPath(path string) string { return path + ".tmp" }

func writeError(err error) error {
	if errors.Is(err, fs.ErrNotExist) { // The folder has gone, with the runs that are still open.
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return fmt.Errorf("%w; check the disk and its free space, then restart the node", err)
}

// add appends a value of any length to the tree that is being written.
func (w *writer) add(key uint64, value []byte) {
	if key < w.lastKey {
		invariant.Fail("%s is out of order, and lookups would miss its links", w.path)
	}
	for ; w.inRows && len(value) >= pieceSize; value = value[pieceSize:] {
		w.addAt(0, key, value[:pieceSize])
	}
	w.addAt(0, key, value)
	w.lastKey = key
}

func (w *writer) addAt(level int, key uint64, value []byte) {
	if level == len(w.levels) {
		w.levels = append(w.levels, nil)
	}
	room := int(w.pageSize) - pageHeaderSize - wordSize
	if len(value) > min(math.MaxUint8, room-itemHeaderSize) {
		invariant.Fail("an item of %d bytes does not fit in a page of %s", len(value), w.path)
	}
	if w.isDense(level) {
		size := w.dense + denseSize(key-w.lastKey, value)
		if size > room {
			w.endPage(level)
			size = denseSize(key, value)
		}
		w.dense = size
	} else if len(w.levels[level])+itemHeaderSize+len(value) > room {
		w.endPage(level)
	}
	w.levels[level] = append(append(wire.Word(w.levels[level], key), byte(len(value))), value...)
}

func (w *writer) isDense(level int) bool { return level == 0 && !w.inRows }

// endPage moves a level's page to the chunk, and lists it in its parent.
func (w *writer) endPage(level int) {
	page := items(w.levels[level])
	child := binary.LittleEndian.AppendUint32(nil, uint32(w.ended))
	if level == 0 && w.inRows {
		child = append(child, filterOf(page)...)
	}
	w.appendPage(level)
	w.addAt(level+1, page.key(), child)
}

func (w *writer) appendPage(level int) {
	start, page := len(w.chunk), w.levels[level]
	if w.isDense(level) {
		w.chunk = appendDense(binary.LittleEndian.AppendUint16(append(w.chunk, denseLeaf), uint16(w.dense)), page)
	} else {
		w.chunk = append(binary.LittleEndian.AppendUint16(append(w.chunk, byte(level)), uint16(len(page))), page...)
	}
	w.chunk = append(w.chunk, make([]byte, start+int(w.pageSize)-wordSize-len(w.chunk))...)
	if w.inRows && level > 0 { // A follower asks their filters about each new market, and may make no search that would read them.
		w.store.pages.Add(pageID{w.run, w.ended}, slices.Clone(w.chunk[start:]))
	}
	w.chunk = wire.Word(w.chunk, w.checksum(w.chunk[start:], w.ended*w.pageSize))
	w.levels[level], w.ended = page[:0], w.ended+1
}

func filterOf(leaf items) keyed.Filter {
	rows := 0
	for it := leaf; len(it) > 0; it = it.next() {
		rows++
	}
	filter := make(keyed.Filter, min(1+rows/rowsPerBlock, maxFilterBlocks)*keyed.BlockSize)
	for it := leaf; len(it) > 0; it = it.next() {
		filter.Add(filterHash(it.key()))
	}
	return filter
}

// endTree ends the pages that are unfinished. The root is never a leaf, so every leaf of rows has a filter.
func (w *writer) endTree() {
	for level := 0; level < len(w.levels); level++ {
		if level == 0 || level < len(w.levels)-1 {
			w.endPage(level)
		} else {
			w.appendPage(level)
		}
	}
	w.levels, w.lastKey = nil, 0
}

func (w *writer) endLinks() {
	w.endTree()
	w.linkPages, w.inRows = w.ended, true
}

// full reports whether there is a chunk to flush.
func (w *writer) full() bool { return len(w.chunk) >= w.store.Tuning.ChunkBytes }

func (w *writer) flush() error {
	w.write(w.chunk)
	w.chunk = w.chunk[:0]
	if w.err != nil {
		return writeError(w.err)
	}
	return nil
}

// write sends b to the disk a chunk at a time. Left to itself the kernel would
// hold it all back, and then fill the disk's queue with it at the final sync.
func (w *writer) write(b []byte) {
	for chunk := range slices.Chunk(b, w.store.Tuning.ChunkBytes) {
		if w.err == nil {
			_, w.err = w.file.Write(chunk)
		}
		if w.err == nil && len(chunk) == w.store.Tuning.ChunkBytes {
			w.err = w.file.WriteBack()
		}
	}
}

// finish completes the run and gives it its name.
func (w *writer) finish(writeState func(write func([]byte) error) error) (*run, error) {
	w.endTree()
	w.rowPages = w.ended - w.linkPages
	state := stateWriter{w, xxh3.New()}
	if err := writeState(state.add); err != nil {
		return nil, err
	}
	if decoded, err := decodeFooter((*[footerSize]byte)(w.encode())); err != nil || decoded != w.footer {
		return nil, fmt.Errorf("%s has outgrown the format of its footer", w.path)
	}
	w.write(append(wire.Word(w.chunk, w.stateChecksum(state.hash)), w.encode()...))
	if w.err == nil {
		w.err = w.noteHorizon()
	}
	if w.err == nil {
		w.err = w.file.Sync()
	}
	if w.err == nil {
		w.err = w.store.FS.Rename(tempPath(w.path), w.path)
	}
	if w.err != nil {
		return nil, writeError(w.err)
	}
	return w.run, nil
}

// abandon gives an unfinished run's space back. If that fails, the next boot does it.
func (w *writer) abandon() {
	w.release()
	_ = w.store.FS.Remove(tempPath(w.path))
}
