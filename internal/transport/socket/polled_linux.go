package socket

import (
	"cmp"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// polledConn is a TCP connection that a Poller watches.
type polledConn struct {
	poller        *Poller
	local, remote net.Addr
	in, out       direction

	// readable is false once a read has emptied the socket, until the Poller says otherwise. That spares the read which finds nothing.
	readable atomic.Bool
	// hungUp overrules it, since the end of the stream may have arrived together with the last bytes.
	hungUp atomic.Bool

	inUse  sync.RWMutex // Keeps fd from being closed, and so perhaps reused, during a system call.
	fd     int
	closed atomic.Bool
}

// direction is what a reader waits for, or a writer.
type direction struct {
	turn     sync.Mutex
	changed  chan struct{}
	waiting  atomic.Bool
	deadline atomic.Int64 // The time from origin, or else noDeadline. It is set for every write, so it must make no garbage.
}

const noDeadline = math.MaxInt64

var origin = time.Now()

func newPolledConn(p *Poller, fd int, like net.Conn) *polledConn {
	c := &polledConn{poller: p, fd: fd, local: like.LocalAddr(), remote: like.RemoteAddr()}
	c.in.changed, c.out.changed = make(chan struct{}, 1), make(chan struct{}, 1)
	c.readable.Store(true)
	_ = c.SetDeadline(time.Time{})
	return c
}

func (c *polledConn) notice(events uint32) {
	const broken = unix.EPOLLHUP | unix.EPOLLERR
	if events&(unix.EPOLLRDHUP|broken) != 0 {
		c.hungUp.Store(true)
	}
	if events&(unix.EPOLLIN|broken) != 0 {
		c.readable.Store(true)
		c.in.wake()
	}
	if events&(unix.EPOLLOUT|broken) != 0 {
		c.out.wake()
	}
}

func (c *polledConn) Read(p []byte) (int, error) {
	c.in.turn.Lock()
	defer c.in.turn.Unlock()
	for ; ; c.in.wait() {
		if err := c.usable(&c.in); err != nil || len(p) == 0 {
			return 0, c.describe("read", err)
		}
		if !c.readable.Swap(false) && !c.hungUp.Load() {
			continue
		}
		switch n, full, err := c.transfer(unix.SYS_READ, p); {
		case err == unix.EAGAIN:
		case err != nil:
			return 0, c.describe("read", err)
		case n == 0:
			c.hungUp.Store(true)
			return 0, io.EOF
		default:
			if full {
				c.readable.Store(true)
			}
			return n, nil
		}
	}
}

func (c *polledConn) Write(p []byte) (written int, err error) {
	c.out.turn.Lock()
	defer c.out.turn.Unlock()
	for {
		if err := c.usable(&c.out); err != nil || len(p) == 0 {
			return written, c.describe("write", err)
		}
		n, _, err := c.transfer(unix.SYS_WRITE, p[written:])
		if written += n; err == unix.EAGAIN {
			c.out.wait()
		} else if err != nil || written == len(p) {
			return written, c.describe("write", err)
		}
	}
}

// transfer reads or writes once, and reports whether all that it asked for was done.
func (c *polledConn) transfer(call uintptr, p []byte) (n int, full bool, err error) {
	p = p[:min(len(p), 128<<10)] // Nothing can pre-empt the call, so it is kept short.
	c.inUse.RLock()
	defer c.inUse.RUnlock()
	if c.closed.Load() {
		return 0, false, net.ErrClosed
	}
	for {
		if n, err = transferOnce(call, c.fd, p); err != unix.EINTR {
			return max(n, 0), n == len(p), err
		}
	}
}

func (c *polledConn) usable(d *direction) error {
	if c.closed.Load() {
		return net.ErrClosed
	}
	if left, limited := d.timeLeft(); limited && left <= 0 {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// describe wraps an error as package net does, or returns nil.
func (c *polledConn) describe(op string, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

func (c *polledConn) Close() error {
	if c.closed.Swap(true) {
		return c.describe("close", net.ErrClosed)
	}
	c.poller.forget(c)
	c.in.wake()
	c.out.wake()
	c.inUse.Lock()
	defer c.inUse.Unlock()
	return c.describe("close", unix.Close(c.fd))
}

// Control implements Controller.
func (c *polledConn) Control(use func(fd uintptr)) error {
	c.inUse.RLock()
	defer c.inUse.RUnlock()
	if c.closed.Load() {
		return net.ErrClosed
	}
	use(uintptr(c.fd))
	return nil
}

// CloseWrite is that of a net.TCPConn.
func (c *polledConn) CloseWrite() (err error) {
	closed := c.Control(func(fd uintptr) { err = unix.Shutdown(int(fd), unix.SHUT_WR) })
	return c.describe("close", cmp.Or(closed, err))
}

func (c *polledConn) LocalAddr() net.Addr  { return c.local }
func (c *polledConn) RemoteAddr() net.Addr { return c.remote }

func (c *polledConn) SetReadDeadline(t time.Time) error  { return c.in.setDeadline(t) }
func (c *polledConn) SetWriteDeadline(t time.Time) error { return c.out.setDeadline(t) }

func (c *polledConn) SetDeadline(t time.Time) error {
	_ = c.in.setDeadline(t)
	return c.out.setDeadline(t)
}

func (d *direction) setDeadline(t time.Time) error {
	if t.IsZero() {
		d.deadline.Store(noDeadline)
	} else {
		d.deadline.Store(int64(max(t.Sub(origin), 0)))
	}
	if d.waiting.Load() {
		d.wake()
	}
	return nil
}

func (d *direction) timeLeft() (_ time.Duration, limited bool) {
	deadline := d.deadline.Load()
	if deadline == noDeadline {
		return 0, false
	}
	return time.Duration(deadline) - time.Since(origin), true
}

func (d *direction) wake() {
	select {
	case d.changed <- struct{}{}:
	default:
	}
}

// wait may return for no reason.
func (d *direction) wait() {
	d.waiting.Store(true) // Before the deadline is read, so that a later one ends the wait.
	defer d.waiting.Store(false)
	left, limited := d.timeLeft()
	if !limited {
		<-d.changed
		return
	}
	select {
	case <-d.changed:
	case <-time.After(left):
	}
}
