// Package files is the file system as Homeward's storage sees it. OS is the real
// one. Package memfs is a simulated one, which can lose power and fail.
//
// A write is durable only after its file has been synced. A name that was
// created, renamed or removed is durable only after its directory has been synced.
package files

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// ErrLocked is wrapped by the error of a Lock that somebody else holds.
var ErrLocked = errors.New("the lock is held")

// Unreadable reports whether a call failed because the disk cannot give back what it stored.
func Unreadable(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.EIO || slices.Contains(otherFaults, errno)
}

// OutOfDescriptors reports whether a file could not be opened only because too many others were.
// Nothing has been changed, and the same call may succeed a moment later.
func OutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// FS is a file system. It is safe for concurrent use. Paths are those of package
// filepath, and errors are those of package os, so errors.Is works with
// fs.ErrNotExist and with a syscall.Errno.
type FS interface {
	// Create opens an empty file for reading and writing. It truncates one that exists.
	Create(path string) (File, error)
	// Open opens an existing file for reading.
	Open(path string) (File, error)
	// OpenUncached is Open for a scrub: its reads come from the disk, where the system allows that.
	// The kernel's cache may hold good bytes that have since rotted, or that a failed sync never wrote.
	OpenUncached(path string) (File, error)
	// OpenReadWrite opens an existing file for reading and writing.
	OpenReadWrite(path string) (File, error)

	// Rename moves a file or a directory atomically, replacing any file at to.
	Rename(from, to string) error
	// Remove removes a file or an empty directory. An open file stays readable.
	Remove(path string) error
	// RemoveAll removes path and everything under it. A missing path is not an error.
	RemoveAll(path string) error
	// MkdirAll creates a directory and any missing parents.
	MkdirAll(path string) error
	// SyncDir makes the names in a directory durable.
	SyncDir(path string) error

	// List returns the names in a directory, sorted.
	List(path string) ([]string, error)
	// Stat describes a file or a directory. Only Name, Size and IsDir are meaningful.
	Stat(path string) (fs.FileInfo, error)
	// Space returns the free bytes and the size of the file system that holds path.
	Space(path string) (free, size uint64, err error)
	// Inodes returns how many more files it could hold, and how many in all. Both are zero if it has no such limit.
	Inodes(path string) (free, total uint64, err error)
	// Apart reports whether path is a symbolic link or a mount point, and so not truly inside its parent.
	Apart(path string) bool

	// Lock takes an exclusive lock on a file, which it creates if need be. It does
	// not wait. The lock lasts until it is closed or the process ends.
	Lock(path string) (io.Closer, error)
}

// File is an open file. ReadAt and WriteAt are safe for concurrent use.
type File interface {
	io.Reader
	io.ReaderAt
	io.Writer
	io.WriterAt
	io.Closer

	// Size returns the file's length.
	Size() (int64, error)
	// Sync is fsync. After a failed sync the unsynced data may be lost even if a
	// later sync succeeds, so a caller must write it again or give up.
	Sync() error
	// SyncData is fdatasync: like Sync, but it skips timestamps, and so is quicker.
	SyncData() error
	// WriteBack sends dirty pages to the disk and waits for them, so that a large
	// write does not fill the disk's queue at its final sync. It makes nothing durable.
	WriteBack() error
}

// WriteThrough sends each write to the disk at once, so that a log which shares the
// disk is not held up by one long sync at the end.
type WriteThrough struct{ File File }

func (w WriteThrough) Write(b []byte) (int, error) {
	n, err := w.File.Write(b)
	if err != nil {
		return n, err
	}
	return n, w.File.WriteBack()
}
