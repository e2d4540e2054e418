package socket

import (
	"io"
	"net"
	"syscall"
)

// Immediate reads and writes a TCP connection without ever waiting. One goroutine may use it at a time.
type Immediate struct {
	syscall.RawConn

	// A call's arguments and results are kept here, so that it makes no garbage.
	call    func(fd uintptr)
	writing bool
	bytes   []byte
	n       int
	err     error
}

// NewImmediate takes a connection from Listen, Dial or Detach.
func NewImmediate(conn net.Conn) *Immediate {
	s := new(Immediate)
	s.RawConn, _ = conn.(syscall.Conn).SyscallConn() // It fails only for a nil connection.
	s.call = func(fd uintptr) { s.n, s.err = transfer(fd, s.bytes, s.writing) }
	return s
}

// ReadNow returns zero and no error if nothing has arrived. b must not be empty.
func (s *Immediate) ReadNow(b []byte) (int, error) { return s.try(b, false) }

// WriteNow returns how much of b the kernel had room for. b must not be empty.
func (s *Immediate) WriteNow(b []byte) (int, error) { return s.try(b, true) }

func (s *Immediate) try(b []byte, writing bool) (int, error) {
	s.bytes, s.writing = b, writing
	closed := s.Control(s.call)
	s.bytes = nil
	switch {
	case closed != nil:
		return 0, closed
	case s.err == syscall.EAGAIN || s.err == syscall.EINTR:
		return 0, nil
	case s.err != nil:
		return 0, s.err
	case s.n == 0:
		return 0, io.EOF
	}
	return s.n, nil
}
