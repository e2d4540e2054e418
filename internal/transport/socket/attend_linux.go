package socket

import (
	"iter"
	"net"
	"sync"
)

// Attend calls read, which must be the only reader of a connection. If a Poller watches that, read is a
// coroutine, so that the Poller's convoy can run it whenever bytes arrive.
func Attend(conn net.Conn, read func()) {
	c, polled := conn.(*polledConn)
	if !polled {
		read()
		return
	}
	a := &attendant{in: &c.in}
	a.resume, _ = iter.Pull(func(pause func(struct{}) bool) {
		a.pause = pause
		read()
	})
	c.attendant.Store(a)
	defer c.attendant.Store(nil)
	for a.mu.Lock(); a.runAndUnlock(); a.mu.Lock() {
		c.in.wait()
	}
}

// attendant is a reader that runs as a coroutine. It is a convoy.Member.
type attendant struct {
	in     *direction
	mu     sync.Mutex // Held while the reader runs.
	resume func() (_ struct{}, alive bool)
	pause  func(struct{}) bool
}

func (a *attendant) runAndUnlock() (alive bool) {
	defer a.mu.Unlock()
	_, alive = a.resume()
	return alive
}

func (a *attendant) Step() {
	if !a.mu.TryLock() || !a.runAndUnlock() {
		a.Wake()
	}
}

func (a *attendant) Wake() { a.in.wake() }
