package index

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// writeBack sends a file's dirty pages to the disk, and waits for them. Unlike a
// sync it flushes no cache and commits no journal, so it promises nothing.
func writeBack(f *os.File) error {
	err := unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}
