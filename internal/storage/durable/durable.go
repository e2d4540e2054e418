// Package durable creates, moves and replaces files in ways that survive a loss of power.
// Syncing a file covers its data. Its name is durable only once its directory is synced.
package durable

import (
	"errors"
	"path/filepath"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// MakeDir makes a directory, and any missing parents, durably. One that exists already
// may have been made a moment ago by somebody who did not sync it.
func MakeDir(fs files.FS, dir string) error {
	parent := filepath.Dir(dir)
	if _, err := fs.Stat(dir); err == nil || parent == dir {
		syncParents(fs, dir)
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

// Replace atomically replaces a file, by writing and renaming a scratch file in the same
// directory. A crash leaves the old contents or the new.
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

// SyncAll syncs a file, or a directory and everything in it, and all of its parents. It is
// for files that another program wrote. cp does not sync, so a node that started on a
// fresh copy could lose the copy, and its own writes with it, in a power cut.
func SyncAll(fs files.FS, path string) error {
	if err := syncTree(fs, path); err != nil {
		return err
	}
	syncParents(fs, path)
	return nil
}

func syncParents(fs files.FS, path string) {
	for ; filepath.Dir(path) != path; path = filepath.Dir(path) {
		// Errors are ignored: a parent may be unreadable, or on a file system that cannot
		// be synced. Such a parent was not just created.
		_ = fs.SyncDir(filepath.Dir(path))
	}
}

// unlessUnreadable passes over a file that the disk cannot find or open. It has nothing
// in the cache to sync, and whoever reads it will meet the damage.
func unlessUnreadable(err error) error {
	if files.Unreadable(err) {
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
