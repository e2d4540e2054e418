package socket

import (
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-odds/homeward/internal/base/pause"
)

// Poller watches sockets in place of Go's runtime, so that what arrives can be left to gather for a moment.
// Network cards moderate their interrupts for the same reason: waking a thread costs several times what a request does.
type Poller struct {
	interval func() time.Duration
	sockets  *Epoll
	alarm    *pause.Alarm

	mu    sync.Mutex
	conns map[int32]*polledConn // By descriptor. Nil once the Poller has ended.
}

// NewPoller returns one that the caller must close. After each look, interval says how long to wait for the next, or zero.
func NewPoller(interval func() time.Duration) (*Poller, error) {
	sockets, err := NewEpoll()
	if err != nil {
		return nil, err
	}
	alarm, err := pause.NewAlarm()
	if err != nil {
		sockets.Close()
		return nil, fmt.Errorf("make a timer: %w", err)
	}
	p := &Poller{interval: interval, sockets: sockets, alarm: alarm, conns: map[int32]*polledConn{}}
	go p.run()
	return p, nil
}

// Close also closes the connections that are left, soon afterwards.
func (p *Poller) Close() { p.sockets.Close() }

func (p *Poller) run() {
	defer p.end()
	var err error
	mustGather := func() bool {
		err = p.look()
		return err != nil || p.interval() > 0
	}
	for err == nil && p.sockets.Await(mustGather) == nil {
		for wait := p.interval(); wait > 0 && err == nil; wait = p.interval() {
			p.alarm.SleepUntil(time.Now().Add(wait))
			err = p.look()
		}
	}
}

// look wakes whoever waits for a socket that has become ready.
func (p *Poller) look() error {
	for {
		events, more, err := p.sockets.Ready()
		p.mu.Lock()
		for _, event := range events {
			if c := p.conns[event.Fd]; c != nil {
				c.notice(event.Events)
			}
		}
		p.mu.Unlock()
		if !more {
			return err
		}
	}
}

func (p *Poller) end() {
	p.mu.Lock()
	conns := p.conns
	p.conns = nil
	p.mu.Unlock()
	for _, c := range conns {
		_ = c.Close()
	}
	p.sockets.Close()
	p.alarm.Close()
}

// Listener returns l, but with the Poller watching the connections that it accepts.
func (p *Poller) Listener(l *net.TCPListener) net.Listener { return polledListener{l, p} }

type polledListener struct {
	net.Listener
	poller *Poller
}

// Accept drops a connection that it has no descriptor or memory to watch. That must not end the listener.
func (l polledListener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if c, err = l.poller.Adopt(c); err == nil {
			return c, nil
		}
	}
}

// Adopt takes a TCP connection from the runtime, and returns one to use in its place. It always closes the old one.
func (p *Poller) Adopt(old net.Conn) (net.Conn, error) {
	fd, err := release(old)
	if err != nil {
		return nil, err
	}
	c := newPolledConn(p, fd, old)
	if err := p.watch(c); err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	return c, nil
}

func (p *Poller) watch(c *polledConn) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns == nil {
		return net.ErrClosed
	}
	if err := p.sockets.Add(c, int32(c.fd), unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET); err != nil {
		return err
	}
	p.conns[int32(c.fd)] = c
	return nil
}

func (p *Poller) forget(c *polledConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.conns, int32(c.fd))
}
