package socket

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

const canPoll = true

// setWakeThreshold sets how many bytes must be waiting before the kernel calls a socket
// readable. A read that does not block still returns fewer.
func setWakeThreshold(raw syscall.RawConn, bytes int) (err error) {
	closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) })
	return errors.Join(closed, err)
}

// unread returns how many bytes have arrived that nobody has read.
func unread(raw syscall.RawConn) (bytes int, err error) {
	closed := raw.Control(func(fd uintptr) { bytes, err = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	return bytes, errors.Join(closed, err)
}
