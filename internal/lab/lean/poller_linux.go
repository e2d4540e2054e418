package lean

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller says which of a sender's sockets have something to read. It never waits.
//
// No system call in this file can block, so they are made raw. An ordinary one would wake the runtime's monitor thread.
type poller struct {
	epoll  int
	conns  map[int32]*conn // By descriptor.
	events [1024]unix.EpollEvent
}

func newPoller() (*poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{epoll: epoll, conns: map[int32]*conn{}}, err
}

func (p *poller) close() { _ = unix.Close(p.epoll) }

func (p *poller) add(c *conn) error {
	fd := int32(c.wire.fd)
	p.conns[fd] = c
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, c.wire.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: fd})
}

// remove does not rely on the socket's closing, since a child that is being started may hold it open for a moment.
func (p *poller) remove(c *conn) {
	if fd := int32(c.wire.fd); p.conns[fd] == c {
		delete(p.conns, fd)
		_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, c.wire.fd, nil) // It fails only if add did.
	}
}

func (p *poller) eachReadable(read func(*conn)) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return // It was interrupted, and the next turn will look again.
	}
	for _, event := range p.events[:n] {
		if c := p.conns[event.Fd]; c != nil {
			read(c)
		}
	}
}

func readNow(fd int, b []byte) (int, error)  { return transfer(unix.SYS_READ, fd, b) }
func writeNow(fd int, b []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, b) }

func transfer(call uintptr, fd int, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
