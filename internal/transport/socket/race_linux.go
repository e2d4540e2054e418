//go:build race

package socket

import (
	"syscall"
)

// transferOnce uses syscall's Read and Write, which tell the race detector that what was written came before what is read.
func transferOnce(call uintptr, fd int, p []byte) (int, error) {
	if call == syscall.SYS_READ {
		return syscall.Read(fd, p)
	}
	return syscall.Write(fd, p)
}
