package memfs

import (
	"io/fs"
	"syscall"
)

// Op describes an operation that is about to happen.
type Op struct {
	Kind   Kind
	Path   string // For an open file, the path by which it was opened.
	Offset int64  // Of a read or a write.
	Length int
}

// Kind is a kind of operation.
type Kind string

// The kinds of operation.
const (
	OpOpen      Kind = "open"
	OpRead      Kind = "read"
	OpList      Kind = "list"
	OpStat      Kind = "stat"
	OpCreate    Kind = "create"
	OpLock      Kind = "lock"
	OpWrite     Kind = "write"
	OpWriteBack Kind = "writeback"
	OpSync      Kind = "fsync"
	OpSyncData  Kind = "fdatasync"
	OpSyncDir   Kind = "syncdir"
	OpMkdir     Kind = "mkdir"
	OpRename    Kind = "rename"
	OpRemove    Kind = "remove"
)

// Changes reports whether an operation of this kind can change the disk or its cache.
func (k Kind) Changes() bool { return k != OpOpen && k != OpRead && k != OpList && k != OpStat }

// Intercept has f called before each operation, in place of any earlier f. If it
// returns an error, the operation fails with it: a write may write part of its
// data, a file's sync loses dirty sectors as the package's comment describes, and
// anything else changes nothing. No lock is held, so f may block, or call Halt or
// Clone. Copies of the FS have no interceptor.
func (m *FS) Intercept(f func(Op) error) {
	if f == nil {
		m.interceptor.Store(nil)
	} else {
		m.interceptor.Store(&f)
	}
}

// SetCapacity sets the size of the disk. A write that would make the files longer
// than that in total fails with ENOSPC. Overwriting always works.
func (m *FS) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// FailReads makes the sectors that hold a range of a file go bad. Reading one fails
// with EIO, even after a restart, until all of it has been overwritten.
func (m *FS) FailReads(path string, offset, length int64) error {
	return m.damage(path, offset, func(c *content) {
		for i := int(offset / SectorBytes); i < sectorsFor(min(offset+length, c.size)); i++ {
			c.set(i, badSector)
		}
	})
}

// FlipBit silently inverts one bit, from 0 to 7, of the byte at offset.
func (m *FS) FlipBit(path string, offset int64, bit int) error {
	return m.damage(path, offset, func(c *content) {
		if i := int(offset / SectorBytes); c.sectors[i] != badSector {
			c.edit(i)[offset%SectorBytes] ^= 1 << bit
		}
	})
}

// FlipBitUnderCache is FlipBit for a page that the kernel holds, so that only the disk has the damage.
func (m *FS) FlipBitUnderCache(path string, offset int64, bit int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.lookupFile(path)
	if err == nil && (offset < 0 || offset >= n.durable.size) {
		err = syscall.EINVAL
	}
	if err != nil {
		return &fs.PathError{Op: "damage", Path: path, Err: err}
	}
	n.durable.edit(int(offset / SectorBytes))[offset%SectorBytes] ^= 1 << bit
	return nil
}

// damage applies harm to both versions of a file, as if the cache had been
// dropped and read again from the damaged disk.
func (m *FS) damage(path string, offset int64, harm func(*content)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.lookupFile(path)
	if err == nil && (offset < 0 || offset >= n.cached.size) {
		err = syscall.EINVAL
	}
	if err != nil {
		return &fs.PathError{Op: "damage", Path: path, Err: err}
	}
	harm(&n.cached)
	if offset < n.durable.size && !n.truncated {
		harm(&n.durable)
	}
	return nil
}
