package index

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// check reads a whole run, a chunk at a time, and notes what is damaged. A read
// that fails counts as damage.
type check struct {
	shard *shardIndex
	run   *run
	at    uint64       // What comes before this offset has been read.
	hash  *xxh3.Hasher // Of the part that is being read, once the pages are done.

	badPages []uint64 // In order.
	badState bool
	badOther bool // The summary or the footer. Memory has both.
}

func newCheck(x *shardIndex, r *run) *check { return &check{shard: x, run: r, hash: xxh3.New()} }

func (c *check) done() bool    { return c.at == c.run.size() }
func (c *check) damaged() bool { return len(c.badPages) > 0 || c.badState || c.badOther }

// step reads up to len(buf) bytes, which must be a whole number of pages.
func (c *check) step(buf []byte) {
	switch r := c.run; {
	case c.at < r.summaryAt():
		c.checkPages(buf[:min(uint64(len(buf)), r.summaryAt()-c.at)])
	case c.at < r.stateAt():
		c.badOther = !c.checkPart(buf, r.summaryAt(), r.stateAt()) || c.badOther
	case c.at < r.footerAt():
		c.badState = !c.checkPart(buf, r.stateAt(), r.footerAt()) || c.badState
	default:
		_, err := r.file.ReadAt(buf[:footerSize], int64(c.at))
		c.badOther = err != nil || !bytes.Equal(buf[:footerSize], r.encode()) || c.badOther
		c.at += footerSize
	}
}

func (c *check) checkPages(pages []byte) {
	_, unreadable := c.run.file.ReadAt(pages, int64(c.at))
	for ; len(pages) > 0; pages, c.at = pages[pageSize:], c.at+pageSize {
		var err error
		if unreadable != nil {
			_, err = c.run.readPart(pages[:pageSize], c.at) // Only some of the pages may be to blame.
		} else {
			_, err = c.run.verify(pages[:pageSize], c.at)
		}
		if err != nil {
			c.badPages = append(c.badPages, c.at/pageSize)
		}
	}
}

// checkPart reads on through a part that ends in its checksum, and may be too large
// for one step. It returns false if the part has turned out to be bad.
func (c *check) checkPart(buf []byte, start, end uint64) bool {
	sumAt := end - wordSize
	if c.at == start {
		c.hash.Reset()
	}
	if c.at == sumAt {
		_, err := c.run.file.ReadAt(buf[:wordSize], int64(sumAt))
		c.at = end
		return err == nil && binary.LittleEndian.Uint64(buf) == c.hash.Sum64()^c.run.place(start)
	}
	buf = buf[:min(uint64(len(buf)), sumAt-c.at)]
	_, err := c.run.file.ReadAt(buf, int64(c.at))
	_, _ = c.hash.Write(buf)
	c.at += uint64(len(buf))
	return err == nil
}
