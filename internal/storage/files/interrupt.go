package files

import (
	"errors"
	"syscall"
)

// Uninterrupted repeats a system call until no signal interrupts it. Package os does so for its
// own calls, and every other one needs this: the Go runtime signals its threads all the time,
// and a file system on the network or in user space may return EINTR from any call.
// That says nothing of the disk, so unlike a failed sync, an interrupted one may be made again.
func Uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

// Close is the exception. An interrupted close has freed its descriptor, which may be another file's by now.
func (f osFile) Close() error {
	if err := f.File.Close(); !errors.Is(err, syscall.EINTR) {
		return err
	}
	return nil
}
