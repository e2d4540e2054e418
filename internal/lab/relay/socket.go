package relay

import (
	"cmp"
	"net"

	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

// quiet reads or writes a connection as package net does, but with system calls that the runtime is not told
// of. Ordinary ones keep its monitor thread awake, which then hands each slow writer's work to another thread.
//
// One goroutine may use it at a time.
type quiet struct {
	socket *socket.Immediate
	// These are bound once, and keep their arguments and results here, so that a call makes no garbage.
	tryRead, tryWrite func(uintptr) (done bool)
	bytes             []byte
	n                 int
	err               error
}

func newQuiet(c *net.TCPConn) *quiet {
	q := &quiet{socket: socket.NewImmediate(c)}
	q.tryRead = func(uintptr) bool {
		q.n, q.err = q.socket.ReadNow(q.bytes)
		return q.n > 0 || q.err != nil
	}
	q.tryWrite = func(uintptr) bool {
		for q.n = 1; q.n > 0 && len(q.bytes) > 0; q.bytes = q.bytes[q.n:] {
			q.n, q.err = q.socket.WriteNow(q.bytes)
		}
		return len(q.bytes) == 0 || q.err != nil
	}
	return q
}

// read waits for some bytes, or for the end of the stream.
func (q *quiet) read(b []byte) (int, error) {
	q.bytes, q.n, q.err = b, 0, nil
	closed := q.socket.Read(q.tryRead)
	return q.n, cmp.Or(q.err, closed)
}

// write waits until the kernel has all of b.
func (q *quiet) write(b []byte) error {
	q.bytes, q.err = b, nil
	closed := q.socket.Write(q.tryWrite)
	return cmp.Or(q.err, closed)
}
