package files

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// OS is the operating system's file system. What it creates is private to the user.
var OS FS = osFS{}

type osFS struct{}

func (osFS) Create(path string) (File, error)        { return open(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC) }
func (osFS) Open(path string) (File, error)          { return open(path, os.O_RDONLY) }
func (osFS) OpenReadWrite(path string) (File, error) { return open(path, os.O_RDWR) }
func (osFS) Rename(from, to string) error            { return os.Rename(from, to) }
func (osFS) Remove(path string) error                { return os.Remove(path) }
func (osFS) RemoveAll(path string) error             { return os.RemoveAll(path) }
func (osFS) MkdirAll(path string) error              { return os.MkdirAll(path, 0o700) }
func (osFS) Stat(path string) (fs.FileInfo, error)   { return os.Stat(path) }

func open(path string, flags int) (File, error) {
	f, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (osFS) SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), osFile{dir}.Close())
}

func (osFS) List(path string) ([]string, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(-1)
	slices.Sort(names)
	return names, err
}

func statfs(path string) (stat unix.Statfs_t, err error) {
	err = Uninterrupted(func() error { return unix.Statfs(path, &stat) })
	return stat, pathError("statfs", path, err)
}

func (osFS) Inodes(path string) (free, total uint64, err error) {
	stat, err := statfs(path)
	return uint64(stat.Ffree), uint64(stat.Files), err
}

// Apart asks for a rename that cannot succeed, since nothing has that name. Linux looks at the mounts first.
// Comparing devices would not do: no rename crosses a bind mount either, though both sides are on one device.
func (osFS) Apart(path string) bool {
	if info, err := os.Lstat(path); err == nil && info.Mode()&fs.ModeSymlink != 0 {
		return true
	}
	const nothing = "homeward.nothing"
	return errors.Is(os.Rename(filepath.Join(path, nothing), filepath.Join(filepath.Dir(path), nothing)), unix.EXDEV)
}

func (osFS) Lock(path string) (io.Closer, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := lock(f); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "lock", Path: path, Err: err}, f.Close())
	}
	return osLock{f}, nil
}

type osLock struct{ file *os.File }

// Close unlocks explicitly, because a child process that has been forked but has
// not yet called exec shares the descriptor, and would keep the lock alive.
func (l osLock) Close() error { return errors.Join(unlock(l.file), osFile{l.file}.Close()) }

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func pathError(op, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: op, Path: path, Err: err}
}
