package drill

import (
	"os"

	"golang.org/x/sys/unix"
)

// dropFromCache drops a file's clean pages.
func dropFromCache(f *os.File) error {
	return os.NewSyscallError("fadvise", unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
}
