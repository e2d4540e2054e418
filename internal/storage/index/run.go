package index

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// run is an immutable file with the links, rows and state of one span of the log.
type run struct {
	footer
	store   *Store
	file    files.File
	path    string
	horizon ledger.Horizon // At its end, if it is thin.
	// users counts the shard's chain and each reader. The last to leave closes the
	// file, so a search can go on reading a run that has been merged and deleted.
	users atomic.Int32

	damaged  atomic.Bool // It waits to be rebuilt. Its sound pages still serve.
	badPages sync.Map    // The errors that seeks have met, by page. A disk can take seconds to fail each read.
	merging  bool        // The shard's mutex guards this.
}

func newRun(store *Store, path string, file files.File, f footer) *run {
	r := &run{footer: f, store: store, file: file, path: path}
	r.users.Store(1)
	return r
}

// openRun reads and verifies a run's footer and state. Its pages are verified
// whenever they are read.
func openRun(store *Store, path string) (*run, error) {
	file, err := store.FS.Open(path)
	if err != nil {
		return nil, err
	}
	r := newRun(store, path, file, footer{})
	if err = r.readFooter(); err == nil {
		err = r.verifyState()
	}
	if err == nil && r.version < formatWithoutEpoch {
		err = ledger.CheckState(r.uncheckedState())
	}
	if err == nil {
		err = r.noteHorizon()
	}
	if err != nil {
		r.release()
		return nil, err
	}
	return r, nil
}

// release ends one use of the run. Nothing unsynced can be lost by closing it.
func (r *run) release() {
	if r.users.Add(-1) == 0 {
		_ = r.file.Close()
	}
}

func (r *run) readFooter() error {
	size, err := r.file.Size()
	if err != nil {
		return err
	}
	var b [footerSize]byte
	at := size - footerSize
	if _, err := r.file.ReadAt(b[:], max(at, 0)); err != nil {
		return err
	}
	if r.footer, err = decodeFooter(&b); err != nil {
		return err
	}
	if r.footerAt() != uint64(at) {
		return fmt.Errorf("its footer is at byte %d, not %d", at, r.footerAt())
	}
	return nil
}

// readPage reads a page into buf, and opens it.
func (r *run) readPage(number uint64, buf []byte, scratch *items, wanted keyRange) (all items, err error) {
	if err, bad := r.badPages.Load(number); bad {
		return nil, err.(error)
	}
	if _, err = r.file.ReadAt(buf, int64(number*r.pageSize)); err == nil {
		_, all, err = r.openPage(buf, number, scratch, wanted)
	}
	if err != nil {
		r.badPages.Store(number, err)
	}
	return all, err
}

// markDamaged has Scrub rebuild a run that could not be read, and returns the error to report.
func (r *run) markDamaged(cause error) error {
	r.damaged.Store(true)
	return fmt.Errorf("%w: %w: %s: %w", ledger.ErrMending, ErrDamaged, r.path, cause)
}

func isDamaged(r *run) bool { return r.damaged.Load() }

// cursor reads all of a tree's values in order, a chunk at a time.
type cursor struct {
	run     *run
	unread  tree
	buf     []byte
	pages   []byte // Read, and not yet verified.
	items   items  // Verified. The first ends the current value. There are none at the end.
	pieces  []byte // What that value has in earlier items.
	scratch items
}

func newCursor(r *run, t tree) (*cursor, error) {
	pages := min(t.end-t.first, max(1, uint64(r.store.Tuning.ChunkBytes)/r.pageSize))
	c := &cursor{run: r, unread: t, buf: make([]byte, pages*r.pageSize)}
	if err := c.nextLeaf(0); err != nil {
		return c, err
	}
	return c, c.gather()
}

// value is good until the cursor moves.
func (c *cursor) value() []byte { return joined(c.pieces, c.items.value()) }

func joined(pieces, last []byte) []byte {
	if len(pieces) == 0 {
		return last
	}
	return append(pieces, last...)
}

func (c *cursor) advance() error {
	if err := c.nextItem(); err != nil {
		return err
	}
	return c.gather()
}

// gather goes on to the last item of the value that begins here.
func (c *cursor) gather() error {
	for c.pieces = c.pieces[:0]; len(c.items) > 0 && c.run.continues(c.items.value()); {
		key := c.items.key()
		c.pieces = append(c.pieces, c.items.value()...)
		if err := c.nextItem(); err != nil {
			return err
		} else if len(c.items) == 0 || c.items.key() != key {
			return c.run.markDamaged(errRowCutShort)
		}
	}
	return nil
}

func (c *cursor) nextItem() error {
	key := c.items.key()
	if c.items = c.items.next(); len(c.items) > 0 {
		return nil
	}
	return c.nextLeaf(key)
}

// nextLeaf takes the last key of the leaf before.
func (c *cursor) nextLeaf(last uint64) error {
	for size := c.run.pageSize; len(c.items) == 0 && c.unread.first < c.unread.end; c.unread.first++ {
		offset := c.unread.first * size
		if len(c.pages) == 0 {
			c.pages = c.buf[:min(uint64(len(c.buf)), c.unread.end*size-offset)]
			if _, err := c.run.file.ReadAt(c.pages, int64(offset)); err != nil {
				return c.run.markDamaged(err)
			}
		}
		level, items, err := c.run.openPage(c.pages[:size], c.unread.first, &c.scratch, allKeys)
		if err != nil {
			return c.run.markDamaged(err)
		}
		if level == 0 {
			c.items = items
		}
		c.pages = c.pages[size:]
	}
	if len(c.items) > 0 && c.items.key() < last {
		return c.run.markDamaged(errOutOfOrder)
	}
	return nil
}
