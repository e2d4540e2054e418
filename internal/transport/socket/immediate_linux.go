package socket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// transfer makes a raw system call, since it cannot block. An ordinary one would wake the runtime's monitor thread.
func transfer(fd uintptr, b []byte, writing bool) (int, error) {
	trap := uintptr(unix.SYS_READ)
	if writing {
		trap = unix.SYS_WRITE
	}
	n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
