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
