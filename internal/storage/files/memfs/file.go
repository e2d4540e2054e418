package memfs

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"syscall"
)

// file is an open file.
type file struct {
	fs        *FS
	node      *inode
	path      string // As it was opened.
	writable  bool
	uncached  bool
	holdsLock bool
	closed    bool
	position  int64 // Of Read and Write.
}

// do is FS.doOrFail for a file that must be open.
func (f *file) do(kind Kind, offset int64, length int, run func(injected error) error) error {
	return f.fs.doOrFail(Op{Kind: kind, Path: f.path, Offset: offset, Length: length}, func(injected error) error {
		if f.closed {
			return fs.ErrClosed
		} else if offset < 0 {
			return syscall.EINVAL
		}
		return run(injected)
	})
}

func (f *file) Read(b []byte) (int, error) {
	n, err := f.ReadAt(b, f.position)
	if f.position += int64(n); n > 0 && err == io.EOF {
		err = nil
	}
	return n, err
}

func (f *file) ReadAt(b []byte, offset int64) (n int, err error) {
	err = f.do(OpRead, offset, len(b), func(injected error) error {
		if injected != nil {
			return injected
		}
		from := &f.node.cached
		if f.uncached {
			from = f.node.pastCache(offset, len(b))
			offset %= SectorBytes
		}
		var bad bool
		if n, bad = from.read(b, offset); bad {
			return syscall.EIO
		} else if n < len(b) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f *file) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, f.position)
	f.position += int64(n)
	return n, err
}

// WriteAt may write some of b before it fails. It then stops at the edge of a sector.
func (f *file) WriteAt(b []byte, offset int64) (n int, err error) {
	err = f.do(OpWrite, offset, len(b), func(err error) error {
		if !f.writable {
			return syscall.EBADF
		}
		m, cached := f.fs, &f.node.cached
		end := offset + int64(len(b))
		if err != nil && len(b) > 0 {
			end = offset + rand.New(&m.random).Int64N(int64(len(b)))
		}
		if limit := cached.size + m.free(); end > limit {
			end, err = limit, syscall.ENOSPC
		}
		if err != nil {
			end = max(offset, end/SectorBytes*SectorBytes)
		}
		before, bad := cached.size, false
		if n, bad = cached.write(b[:end-offset], offset); bad {
			err = syscall.EIO
		}
		m.used += cached.size - before
		for i := int(offset / SectorBytes); n > 0 && i < sectorsFor(offset+int64(n)); i++ {
			f.node.dirty.add(i)
		}
		return err
	})
	return n, err
}

func (f *file) Size() (size int64, err error) {
	err = f.do(OpStat, 0, 0, func(injected error) error {
		size = f.node.cached.size
		return injected
	})
	return size, err
}

func (f *file) Sync() error     { return f.sync(OpSync) }
func (f *file) SyncData() error { return f.sync(OpSyncData) }

func (f *file) sync(kind Kind) error {
	return f.do(kind, 0, 0, func(injected error) error {
		if injected == nil {
			f.node.writeOut(always)
		} else {
			f.node.writeOut(f.fs.coin(f.fs.drawChance()))
		}
		return injected
	})
}

func (f *file) WriteBack() error {
	return f.do(OpWriteBack, 0, 0, func(injected error) error { return injected })
}

// Close works even after a halt, so that the dead process's code can be shut down cleanly.
func (f *file) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.closed {
		return &fs.PathError{Op: "close", Path: f.path, Err: fs.ErrClosed}
	}
	f.closed = true
	f.node.locked = f.node.locked && !f.holdsLock
	f.fs.release(f.node)
	return nil
}
