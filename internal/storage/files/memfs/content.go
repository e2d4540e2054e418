package memfs

import (
	"bytes"
	"slices"
)

// SectorBytes is the unit that a power loss keeps or loses, and that can go bad.
const SectorBytes = 512

// sector is never changed once it is part of a file, so any number of files can
// share it. A nil *sector is all zeros.
type sector [SectorBytes]byte

var (
	zeros sector
	// badSector stands for any sector that cannot be read.
	badSector = new(sector)
)

func (s *sector) bytes() []byte {
	if s == nil {
		return zeros[:]
	}
	return s[:]
}

func sectorsFor(size int64) int { return int((size + SectorBytes - 1) / SectorBytes) }

// content is one version of a file. Bytes beyond size in the last sector are zero.
type content struct {
	size    int64
	sectors []*sector
	shared  bool // Another content may use the same slice, so copy it before a change.
}

// share returns a copy of c.
func (c *content) share() content {
	c.shared = true
	return *c
}

func (c *content) unshare() {
	if c.shared {
		c.sectors, c.shared = slices.Clone(c.sectors), false
	}
}

func (c *content) set(i int, s *sector) {
	c.unshare()
	c.sectors[i] = s
}

// edit replaces a sector with a copy, which the caller may change at once.
func (c *content) edit(i int) *sector {
	s := new(sector)
	if old := c.sectors[i]; old != nil {
		*s = *old
	}
	c.set(i, s)
	return s
}

func (c *content) resize(size int64) {
	if size == c.size {
		return
	}
	c.unshare()
	n := sectorsFor(size)
	if n > len(c.sectors) {
		c.sectors = append(c.sectors, make([]*sector, n-len(c.sectors))...)
	}
	c.sectors = c.sectors[:n]
	if used := size % SectorBytes; size < c.size && used != 0 && c.sectors[n-1] != badSector {
		clear(c.edit(n - 1)[used:])
	}
	c.size = size
}

// read fills b from offset. It stops early at the end of the file, or at a bad sector.
func (c *content) read(b []byte, offset int64) (n int, bad bool) {
	b = b[:max(0, min(int64(len(b)), c.size-offset))]
	for n < len(b) {
		at := offset + int64(n)
		s := c.sectors[at/SectorBytes]
		if s == badSector {
			return n, true
		}
		n += copy(b[n:], s.bytes()[at%SectorBytes:])
	}
	return n, false
}

// write stores b at offset. Writing all of a bad sector repairs it, as a disk would
// remap it. Writing part of one fails, because the rest cannot be read.
func (c *content) write(b []byte, offset int64) (n int, bad bool) {
	for n < len(b) {
		at := offset + int64(n)
		i, skip := int(at/SectorBytes), int(at%SectorBytes)
		part := b[n:min(len(b), n+SectorBytes-skip)]
		end := at + int64(len(part))
		whole := skip == 0 && (len(part) == SectorBytes || end >= c.size)
		if !whole && i < len(c.sectors) && c.sectors[i] == badSector {
			return n, true
		}
		c.resize(max(c.size, end))
		if whole && bytes.Equal(part, zeros[:len(part)]) {
			c.set(i, nil)
		} else {
			copy(c.edit(i)[skip:], part)
		}
		n += len(part)
	}
	return n, false
}
