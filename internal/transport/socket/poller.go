package socket

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// A connection is polled once busyReads in a row have each come within busyGap of the last.
	busyReads = 8
	busyGap   = 10 * time.Millisecond
	// It waits for the kernel again after idlePolls have found nothing. Only then does it
	// notice a deadline, or that the other end has closed.
	idlePolls = 20
	// maxPolled bounds the system calls of one poll.
	maxPolled = 64
	// quietBytes may arrive on a polled connection without waking anybody.
	quietBytes = 32 << 10
	// readPatience is how long Poll waits for the readers that it has woken.
	readPatience = time.Millisecond
)

// Poller has busy connections read together, when a loop is about to use what they bring.
//
// Otherwise each arrival wakes a thread, which costs more than the bets in it do, and gains
// nothing if the loop is resting. This is what network drivers call interrupt mitigation.
// A connection that is not busy, and every connection while nobody polls, is read as usual.
//
// The zero Poller is ready. Poll and Pause belong to one goroutine.
type Poller struct {
	polling atomic.Bool
	polled  atomic.Int64 // Connections.
	reading atomic.Int64 // Those that Poll has woken, and that have not come back for more.

	mu     sync.Mutex
	parked []*polledConn

	allRead  chan struct{}
	patience *time.Timer
}

// Poll wakes the readers that have bytes waiting, and lets them deal with those.
func (p *Poller) Poll() {
	if p.allRead == nil {
		p.allRead = make(chan struct{}, 1)
		p.patience = time.NewTimer(readPatience)
	}
	p.polling.Store(true)
	p.reading.Add(1)
	p.wake((*polledConn).check)
	select {
	case <-p.allRead: // From a reader that outlasted an earlier poll.
	default:
	}
	if p.reading.Add(-1) == 0 {
		return
	}
	p.patience.Reset(readPatience)
	defer p.patience.Stop()
	select {
	case <-p.allRead:
	case <-p.patience.C:
	}
}

// Pause has every connection read as usual, until the next Poll.
func (p *Poller) Pause() {
	if p.polling.Swap(false) {
		p.wake(func(*polledConn) (waiting int, wake bool) { return 0, true })
	}
}

func (p *Poller) wake(check func(*polledConn) (waiting int, wake bool)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.parked = slices.DeleteFunc(p.parked, func(c *polledConn) bool {
		waiting, wake := check(c)
		if waiting > 0 {
			c.awaited.Store(true)
			p.reading.Add(1)
		}
		if wake {
			c.ready <- waiting
		}
		return wake
	})
}

// park waits for a poll that finds bytes, and returns how many. Zero means that c is no longer polled.
func (p *Poller) park(c *polledConn) (waiting int) {
	p.mu.Lock()
	polling := p.polling.Load()
	if polling {
		p.parked = append(p.parked, c)
	}
	p.mu.Unlock()
	if !polling {
		return 0
	}
	return <-c.ready
}

// Listener returns l, with its TCP connections subject to polling. A nil Poller changes nothing.
func (p *Poller) Listener(l net.Listener) net.Listener {
	if p == nil || !canPoll {
		return l
	}
	return polledListener{l, p}
}

type polledListener struct {
	net.Listener
	poller *Poller
}

func (l polledListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c, err
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c, nil // It is closed, as its first read will say.
	}
	return &polledConn{TCPConn: tcp, raw: raw, poller: l.poller, ready: make(chan int, 1)}, nil
}

// polledConn may be read by one goroutine at a time.
type polledConn struct {
	*net.TCPConn
	raw     syscall.RawConn
	poller  *Poller
	ready   chan int
	awaited atomic.Bool // It counts in Poller.reading.
	polled  atomic.Bool // It counts in Poller.polled.

	// Only the reader uses these.
	waiting int // Bytes that a poll found, and that are not yet read.
	streak  int
	readAt  time.Time

	idle int // Only Poll uses it.
}

func (c *polledConn) Read(b []byte) (int, error) {
	if c.polled.Load() && c.waiting <= 0 {
		c.finishReading()
		c.waiting = c.poller.park(c)
		if c.waiting == 0 {
			c.stopPolling()
		}
	}
	n, err := c.TCPConn.Read(b)
	switch {
	case err != nil:
		c.stopPolling()
	case c.polled.Load():
		c.waiting -= n
	case c.poller.polling.Load():
		c.noteRead()
	}
	return n, err
}

// noteRead begins polling if the connection has become busy.
func (c *polledConn) noteRead() {
	now := time.Now()
	if now.Sub(c.readAt) > busyGap {
		c.streak = 0
	}
	c.readAt = now
	c.streak++
	if c.streak < busyReads || c.poller.polled.Load() >= maxPolled {
		return
	}
	c.streak = 0
	c.waiting = 0
	if setWakeThreshold(c.raw, quietBytes) == nil {
		c.polled.Store(true)
		c.poller.polled.Add(1)
	}
}

func (c *polledConn) stopPolling() {
	c.finishReading()
	if c.polled.Swap(false) {
		c.poller.polled.Add(-1)
		_ = setWakeThreshold(c.raw, 1) // It fails only if the connection is closed.
	}
}

func (c *polledConn) finishReading() {
	if c.awaited.Swap(false) && c.poller.reading.Add(-1) == 0 {
		select {
		case c.poller.allRead <- struct{}{}:
		default:
		}
	}
}

// check says how many bytes are waiting, and whether to wake the reader.
func (c *polledConn) check() (waiting int, wake bool) {
	waiting, err := unread(c.raw)
	c.idle++
	if err == nil && waiting == 0 && c.idle < idlePolls {
		return 0, false
	}
	c.idle = 0
	return waiting, true
}

func (c *polledConn) Close() error {
	err := c.TCPConn.Close()
	c.stopPolling() // Its reader may never come back.
	return err
}
