package files

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// otherFaults mean the same as EIO. Only a read through the kernel's cache turns them into that.
// A direct one gets the device's own word. A time-out is not among them: it may pass, and says nothing of the data.
var otherFaults = []unix.Errno{
	unix.ENODATA,               // A bad sector.
	unix.EILSEQ,                // One that fails its integrity check.
	unix.EBADMSG, unix.EUCLEAN, // The file system's own records are damaged.
}

func (f osFile) SyncData() error {
	return pathError("fdatasync", f.Name(), Uninterrupted(func() error { return unix.Fdatasync(int(f.Fd())) }))
}

func (f osFile) WriteBack() error {
	err := Uninterrupted(func() error {
		return unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return pathError("sync_file_range", f.Name(), err)
}

func (osFS) Space(path string) (free, size uint64, err error) {
	stat, err := statfs(path)
	return stat.Bavail * uint64(stat.Frsize), stat.Blocks * uint64(stat.Frsize), err
}

// lock takes an open file description lock. Unlike flock, it conflicts with the
// POSIX record lock that earlier versions of Homeward take. Unlike that lock, it
// also excludes other callers in this process.
func lock(f *os.File) error {
	err := setLock(f, unix.F_WRLCK)
	if err == unix.EAGAIN || err == unix.EACCES {
		return ErrLocked
	}
	return err
}

func unlock(f *os.File) error { return setLock(f, unix.F_UNLCK) }

func setLock(f *os.File, kind int16) error {
	return Uninterrupted(func() error { return unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind}) })
}
