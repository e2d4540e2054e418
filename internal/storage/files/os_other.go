//go:build unix && !linux

package files

import (
	"os"

	"golang.org/x/sys/unix"
)

var otherFaults []unix.Errno

func (f osFile) SyncData() error  { return f.Sync() }
func (f osFile) WriteBack() error { return nil }

func (fs osFS) OpenUncached(path string) (File, error) { return fs.Open(path) }

func (osFS) Space(path string) (free, size uint64, err error) {
	stat, err := statfs(path)
	return uint64(stat.Bavail) * uint64(stat.Bsize), uint64(stat.Blocks) * uint64(stat.Bsize), err
}

func lock(f *os.File) error {
	err := Uninterrupted(func() error { return unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) })
	if err == unix.EWOULDBLOCK {
		return ErrLocked
	}
	return err
}

func unlock(f *os.File) error {
	return Uninterrupted(func() error { return unix.Flock(int(f.Fd()), unix.LOCK_UN) })
}
