// Package durable changes the names in a directory in ways that survive a loss
// of power. A sync of a file covers its bytes, and says nothing of its name.
package durable

import (
	"errors"
	"path/filepath"
	"syscall"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// MakeDir makes a directory, and any missing parents, durably.
func MakeDir(fs files.FS, dir string) error {
	parent := filepath.Dir(dir)
	if _, err := fs.Stat(dir); err == nil || parent == dir {
		return nil
	}
	if err := MakeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir); err != nil {
		return err
	}
	return fs.SyncDir(parent)
}

// Move durably moves a file or directory into another directory.
func Move(fs files.FS, path, into string) error {
	if err := fs.Rename(path, filepath.Join(into, filepath.Base(path))); err != nil {
		return err
	}
	return errors.Join(fs.SyncDir(into), fs.SyncDir(filepath.Dir(path)))
}

// Replace gives a file new contents by way of a scratch file beside it. A crash
// leaves the old or the new.
func Replace(fs files.FS, path, scratch string, data []byte) error {
	f, err := fs.Create(scratch)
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
	return fs.SyncDir(filepath.Dir(path))
}

// Adopt makes durable a file, or a directory and all that is in it, and the names
// that lead there. It is for what somebody else wrote: cp does not sync, and a node
// that built on such a copy would lose it, and its own writes with it, in a power cut.
func Adopt(fs files.FS, path string) error {
	if err := syncTree(fs, path); err != nil {
		return err
	}
	for ; filepath.Dir(path) != path; path = filepath.Dir(path) {
		// The way up may lead through directories that cannot be read, or are on
		// file systems that cannot be synced. Nobody has just copied a node there.
		_ = fs.SyncDir(filepath.Dir(path))
	}
	return nil
}

// unlessUnreadable passes over a file that the disk cannot find or open. It has nothing
// in the cache to sync, and whoever reads it will meet the damage.
func unlessUnreadable(err error) error {
	if errors.Is(err, syscall.EIO) {
		return nil
	}
	return err
}

func syncTree(fs files.FS, path string) error {
	info, err := fs.Stat(path)
	if err != nil {
		return unlessUnreadable(err)
	}
	if !info.IsDir() {
		f, err := fs.Open(path)
		if err != nil {
			return unlessUnreadable(err)
		}
		return errors.Join(f.Sync(), f.Close())
	}
	names, err := fs.List(path)
	for _, name := range names {
		err = errors.Join(err, syncTree(fs, filepath.Join(path, name)))
	}
	return errors.Join(err, fs.SyncDir(path))
}
