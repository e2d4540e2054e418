package socket

import (
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Detach takes a TCP connection from Go's runtime, so that its packets wake no thread, and returns one to use in its place.
// It always closes the old one. The new one is for an Immediate: its own Read and Write fail where they would have to wait.
func Detach(old net.Conn) (net.Conn, error) {
	fd, err := release(old)
	if err != nil {
		return nil, err
	}
	blockingErr := unix.SetNonblock(fd, false) // Or the runtime would watch it again.
	c := detached{os.NewFile(uintptr(fd), "socket"), old.LocalAddr(), old.RemoteAddr()}
	if err := errors.Join(blockingErr, unix.SetNonblock(fd, true)); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// release closes a TCP connection but not its socket, for which it returns a new descriptor. The runtime lets go of a socket in no other way.
func release(old net.Conn) (fd int, err error) {
	defer old.Close()
	fd, err = -1, net.ErrClosed
	control(old, func(original int) { fd, err = unix.FcntlInt(uintptr(original), unix.F_DUPFD_CLOEXEC, 0) })
	return fd, err
}

type detached struct {
	*os.File
	local, remote net.Addr
}

func (c detached) LocalAddr() net.Addr  { return c.local }
func (c detached) RemoteAddr() net.Addr { return c.remote }
