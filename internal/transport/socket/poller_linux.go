package socket

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-odds/homeward/internal/base/pause"
)

// Poller watches sockets in place of Go's runtime, so that what arrives can be left to gather for a moment.
// Network cards moderate their interrupts for the same reason. The runtime wakes a thread for each packet,
// whether or not anybody is reading, and that costs several times what the request in it does.
//
// The sockets are in an epoll of their own, which is in a second one, the gate. The runtime watches only the
// gate. While that is open, an arrival is seen at once. While it is shut, the Poller looks at intervals.
type Poller struct {
	interval func() time.Duration
	sockets  int
	gate     *os.File
	alarm    *pause.Alarm
	events   [256]unix.EpollEvent

	mu    sync.Mutex
	conns map[int32]*polledConn // By descriptor. Nil once the Poller has ended.
}

// NewPoller returns one that the caller must close. After each look, interval says how long to wait for the next, or zero.
func NewPoller(interval func() time.Duration) (*Poller, error) {
	alarm, alarmErr := pause.NewAlarm()
	sockets, socketsErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	gate, gateErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(alarmErr, socketsErr, gateErr)
	if err == nil {
		err = errors.Join(unix.SetNonblock(gate, true), unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, sockets, new(unix.EpollEvent)))
	}
	if err != nil {
		_, _ = unix.Close(sockets), unix.Close(gate)
		return nil, fmt.Errorf("make an epoll: %w", err)
	}
	p := &Poller{interval: interval, sockets: sockets, gate: os.NewFile(uintptr(gate), "epoll"), alarm: alarm, conns: map[int32]*polledConn{}}
	go p.run()
	return p, nil
}

// Close also closes the connections that are left, soon afterwards.
func (p *Poller) Close() { _ = p.gate.Close() }

func (p *Poller) run() {
	defer p.end()
	gate, err := p.gate.SyscallConn()
	for err == nil {
		p.setGate(gate, unix.EPOLLIN)
		err = gate.Read(func(uintptr) bool { // This runs at once, and then whenever the gate is readable.
			p.look()
			return p.interval() > 0
		})
		p.setGate(gate, 0)
		for wait := p.interval(); wait > 0 && err == nil; wait = p.interval() {
			p.alarm.SleepUntil(time.Now().Add(wait))
			err = gate.Control(func(uintptr) { p.look() })
		}
	}
}

// setGate can fail only if the gate is closed, which its next use reports.
func (p *Poller) setGate(gate syscall.RawConn, events uint32) {
	_ = gate.Control(func(fd uintptr) {
		_ = unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, p.sockets, &unix.EpollEvent{Events: events})
	})
}

// look wakes whoever waits for a socket that has become ready.
func (p *Poller) look() {
	for more := true; more; {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.sockets), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
		more = errno == unix.EINTR || int(n) == len(p.events)
		p.mu.Lock()
		for _, event := range p.events[:max(int(n), 0)] {
			if c := p.conns[event.Fd]; c != nil {
				c.notice(event.Events)
			}
		}
		p.mu.Unlock()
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
	_ = unix.Close(p.sockets)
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
	defer old.Close() // The runtime lets go of a socket only as it closes its descriptor, so we keep a duplicate.
	fd, err := -1, errors.ErrUnsupported
	control(old, func(original int) { fd, err = unix.FcntlInt(uintptr(original), unix.F_DUPFD_CLOEXEC, 0) })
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
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(c.fd)}
	if err := unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, c.fd, &event); err != nil {
		return err
	}
	p.conns[event.Fd] = c
	return nil
}

func (p *Poller) forget(c *polledConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.conns, int32(c.fd))
}
