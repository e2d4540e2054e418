package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// run is an immutable file of the items of one span, in the order of their tags,
// with the changes to the ledger's state over that span.
type run struct {
	filter filter
	fences []tag // The first tag of each page.
	footer
	fs   files.FS
	file files.File
	path string

	damaged atomic.Bool // It waits to be rebuilt. Its sound pages still serve.

	// The shard's mutex guards the rest.
	merging  bool
	badPages map[uint64]error // Those that lookups have met. A disk can take seconds to fail each read.
}

// openRun reads and verifies all of a run but its pages, which are verified
// whenever they are read. It returns the run's state too.
func openRun(fs files.FS, path string) (_ *run, state []byte, err error) {
	r := &run{fs: fs, path: path}
	if r.file, err = fs.Open(path); err != nil {
		return nil, nil, err
	}
	if err = r.readFooter(); err == nil {
		if err = r.readSummary(); err == nil {
			state, err = r.readState()
		}
	}
	if err != nil {
		return nil, nil, errors.Join(err, r.file.Close())
	}
	return r, state, nil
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

func (r *run) readSummary() error {
	summary, err := r.readPart(make([]byte, r.stateAt()-r.summaryAt()), r.summaryAt())
	if err != nil {
		return err
	}
	r.filter, r.fences = summary[:filterSize(r.items)], make([]tag, r.pages())
	for i := range r.fences {
		r.fences[i] = tag(binary.LittleEndian.Uint64(summary[len(r.filter)+i*wordSize:]))
	}
	return nil
}

func (r *run) readState() ([]byte, error) {
	return r.readPart(make([]byte, r.footerAt()-r.stateAt()), r.stateAt())
}

// readPart fills buf from offset, and returns it verified and without its checksum.
func (r *run) readPart(buf []byte, offset uint64) ([]byte, error) {
	if _, err := r.file.ReadAt(buf, int64(offset)); err != nil {
		return nil, err
	}
	return r.verify(buf, offset)
}

// itemsOf returns a verified page without its padding.
func (r *run) itemsOf(page []byte, n uint64) []byte {
	return page[:min(itemsPerPage, r.items-n*itemsPerPage)*itemSize]
}

// lookup appends the links under t. It nearly always reads one page, into buf.
func (r *run) lookup(t tag, links []ledger.Link, buf *[pageSize]byte) ([]ledger.Link, error) {
	// The page before the first fence at or above t may end with t.
	first, _ := slices.BinarySearch(r.fences, t)
	for n := uint64(max(first-1, 0)); n < r.pages() && r.fences[n] <= t; n++ {
		page, err := r.readPage(n, buf)
		if err != nil {
			return nil, err
		}
		items := r.itemsOf(page, n)
		skip := sort.Search(len(items)/itemSize, func(i int) bool { return readItem(items[i*itemSize:]).tag() >= t })
		for items = items[skip*itemSize:]; len(items) > 0 && readItem(items).tag() == t; items = items[itemSize:] {
			links = append(links, readItem(items).link())
		}
	}
	return links, nil
}

func (r *run) readPage(n uint64, buf *[pageSize]byte) ([]byte, error) {
	if err := r.badPages[n]; err != nil {
		return nil, err
	}
	page, err := r.readPart(buf[:], n*pageSize)
	if err != nil {
		if r.badPages == nil {
			r.badPages = make(map[uint64]error)
		}
		r.badPages[n] = err
	}
	return page, err
}

// condemn has Scrub rebuild a run that could not be read, and returns the error to report.
func (r *run) condemn(cause error) error {
	r.damaged.Store(true)
	return fmt.Errorf("%w: %w: %s: %w", ledger.ErrMending, ErrDamaged, r.path, cause)
}

// cursor reads a run's items in order, many pages at a time.
type cursor struct {
	run   *run
	next  uint64 // The page after the one in items.
	buf   []byte
	pages []byte // Read, and not yet verified.
	items []byte // Verified, and not yet taken.
	head  item
}

func newCursor(r *run) *cursor { return &cursor{run: r, buf: make([]byte, chunkSize)} }

// advance moves head to the next item, and returns false if there is none.
func (c *cursor) advance() (bool, error) {
	if len(c.items) == 0 {
		if c.next == c.run.pages() {
			return false, nil
		}
		if err := c.turnPage(); err != nil {
			return false, c.run.condemn(err)
		}
	}
	c.head, c.items = readItem(c.items), c.items[itemSize:]
	return true, nil
}

func (c *cursor) turnPage() error {
	offset := c.next * pageSize
	if len(c.pages) == 0 {
		c.pages = c.buf[:min(chunkSize, c.run.summaryAt()-offset)]
		if _, err := c.run.file.ReadAt(c.pages, int64(offset)); err != nil {
			return err
		}
	}
	page, err := c.run.verify(c.pages[:pageSize], offset)
	if err != nil {
		return err
	}
	c.items, c.pages = c.run.itemsOf(page, c.next), c.pages[pageSize:]
	c.next++
	return nil
}
