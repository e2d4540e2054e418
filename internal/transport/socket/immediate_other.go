//go:build !linux

package socket

import "syscall"

func transfer(fd uintptr, b []byte, writing bool) (int, error) {
	if writing {
		return syscall.Write(int(fd), b)
	}
	return syscall.Read(int(fd), b)
}
