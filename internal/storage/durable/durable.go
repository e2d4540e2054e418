// Package durable changes the names in a directory in ways that survive a loss
// of power. A sync of a file covers its bytes, and says nothing of its name.
package durable

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDir makes durable the names that were made, moved or removed in dir.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// MakeDir makes a directory, and any missing parents, durably.
func MakeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(dir); err == nil || parent == dir {
		return nil
	}
	if err := MakeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// Move durably moves a file or directory into another directory.
func Move(fs vfs.FS, path, into string) error {
	if err := fs.Rename(path, fs.PathJoin(into, fs.PathBase(path))); err != nil {
		return err
	}
	return errors.Join(SyncDir(fs, into), SyncDir(fs, fs.PathDir(path)))
}

// Replace gives a file new contents by way of a scratch file beside it. A crash
// leaves the old or the new.
func Replace(fs vfs.FS, path, scratch string, data []byte) error {
	f, err := fs.Create(scratch, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := fs.Rename(scratch, path); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

// Adopt makes durable a file, or a directory and all that is in it, and the names
// that lead there. It is for what somebody else wrote: cp does not sync, and a node
// that built on such a copy would lose it, and its own writes with it, in a power cut.
func Adopt(fs vfs.FS, path string) error {
	if err := syncTree(fs, path); err != nil {
		return err
	}
	for ; fs.PathDir(path) != path; path = fs.PathDir(path) {
		// The way up may lead through directories that cannot be read, or are on
		// file systems that cannot be synced. Nobody has just copied a node there.
		_ = SyncDir(fs, fs.PathDir(path))
	}
	return nil
}

func syncTree(fs vfs.FS, path string) error {
	info, err := fs.Stat(path)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		f, err := fs.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(f.Sync(), f.Close())
	}
	names, err := fs.List(path)
	for _, name := range names {
		err = errors.Join(err, syncTree(fs, fs.PathJoin(path, name)))
	}
	return errors.Join(err, SyncDir(fs, path))
}
