//go:build !race

package socket

import (
	"syscall"
	"unsafe"
)

// transferOnce reads or writes a socket that cannot block. It does not tell the scheduler, which would wake its monitor thread.
func transferOnce(call uintptr, fd int, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
