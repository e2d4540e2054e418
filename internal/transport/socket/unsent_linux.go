package socket

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// LimitUnsent bounds what the kernel holds for each of a listener's connections, beyond the bytes that are in flight.
// Unlike a small SO_SNDBUF, that does not slow a long path.
func LimitUnsent(listener *net.TCPListener, bytes int) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	var refused error
	err = raw.Control(func(fd uintptr) {
		refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
	})
	return errors.Join(err, refused)
}
