package rig

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// damagePerFile is the number of bytes that damage changes in each file it picks.
const damagePerFile = 4

func (n *node) snapshotDir() string { return n.DataDir + ".snapshot" }

// wipe leaves an empty folder, as a new disk would be.
func (n *node) wipe() error {
	n.kill()
	if err := os.RemoveAll(n.DataDir); err != nil {
		return err
	}
	return os.Mkdir(n.DataDir, 0o700)
}

func (n *node) snapshot() error {
	if !n.paused {
		n.pause()
		defer n.resume()
	}
	return replaceDir(n.snapshotDir(), n.DataDir)
}

func (n *node) rollback() error {
	if _, err := os.Stat(n.snapshotDir()); err != nil {
		return fmt.Errorf("%s has no snapshot to go back to: take one with `homeward fault snapshot %[1]s`", n.ID)
	}
	n.kill()
	return replaceDir(n.DataDir, n.snapshotDir())
}

func replaceDir(dir, source string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return os.CopyFS(dir, os.DirFS(source))
}

// damage picks one file for certain, and each of the others by the toss of a coin.
func (n *node) damage() error {
	n.kill()
	files := filesUnder(n.DataDir)
	rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	for i, f := range files {
		if i == 0 || rand.IntN(2) == 0 {
			if err := corrupt(f); err != nil {
				return err
			}
		}
	}
	return nil
}

func corrupt(f file) error {
	handle, err := os.OpenFile(f.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	// One byte in each stretch of the file, so that no change undoes another.
	stretch := max(1, f.size/damagePerFile)
	for start := int64(0); start+stretch <= f.size && err == nil; start += stretch {
		b, at := []byte{0}, start+rand.Int64N(stretch)
		if _, err = handle.ReadAt(b, at); err == nil {
			b[0] ^= 0xff
			_, err = handle.WriteAt(b, at)
		}
	}
	return errors.Join(err, handle.Close())
}

type file struct {
	path string
	size int64
}

// filesUnder lists the files that hold anything. It skips those that vanish
// as it looks, since the node may be running.
func filesUnder(dir string) (files []file) {
	filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil && info.Size() > 0 {
				files = append(files, file{path, info.Size()})
			}
		}
		return nil
	})
	return files
}
