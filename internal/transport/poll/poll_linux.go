package poll

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

// ConsumersMayBlock is true where each runs on the goroutine that called Read.
const ConsumersMayBlock = false

// maxReads bounds what one socket gives in one Wait, to 2 MiB. The rest stays in the kernel, and slows its sender.
const maxReads = 16

// The states of the goroutine that waits.
const (
	awake int32 = iota
	asleep
	woken
)

// Poller sleeps on a socket.Epoll, which costs no thread. Wait and Close belong to one goroutine. Any may call the rest.
//
// None of its system calls can block, so it makes them raw. An ordinary one would wake the
// runtime's monitor thread.
type Poller struct {
	epoll       *socket.Epoll
	timer, bell socket.Descriptor // The bell is an eventfd.
	state       atomic.Int32

	mu      sync.Mutex // Held while consumers run.
	watches map[int32]*watch
	lastKey int32 // Descriptors would not do as keys, since a closed one's number is soon used again.
	buffer  [readSize]byte
	arrived arrived

	// These belong to Wait.
	boundPoll            func() bool // To bind these two methods for each wait would make garbage.
	boundSetTimer        func(timer uintptr)
	due, timerAt, wokeAt time.Time
	failure              error
}

// watch is a socket that the poller reads.
type watch struct {
	socket  *socket.Immediate
	consume Consumer
	failed  chan error
}

// New returns one that the caller must close.
func New() (*Poller, error) {
	epoll, err := socket.NewEpoll()
	if err != nil {
		return nil, err
	}
	p := &Poller{epoll: epoll, watches: map[int32]*watch{}}
	p.boundPoll, p.boundSetTimer = p.poll, p.setTimer
	err = errors.Join(
		p.timer.Open(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)),
		p.bell.Open(unix.Eventfd(0, unix.EFD_CLOEXEC)),
	)
	if err == nil {
		// These two only end a sleep. They are edge-triggered, so neither ever needs to be read.
		err = errors.Join(epoll.Add(p.timer, 0, unix.EPOLLIN|unix.EPOLLET), epoll.Add(p.bell, 0, unix.EPOLLIN|unix.EPOLLET))
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// Close frees the poller. A later Wake does nothing.
func (p *Poller) Close() {
	p.epoll.Close()
	p.timer.Close()
	p.bell.Close()
}

// Read has the goroutine that calls Wait pass the bytes of conn to consume, which must not block. It
// returns when either fails, or ctx ends. Closing conn does not end it. Unless conn is from socket.Detach, its packets also wake another thread.
func (p *Poller) Read(ctx context.Context, conn net.Conn, consume Consumer) error {
	if err := consume(new(arrived)); err != ErrDrained { // It may have read ahead already.
		return err
	}
	w := &watch{socket.NewImmediate(conn), consume, make(chan error, 1)}
	key := p.register(w)
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.forget(key, w)
	}()
	if err := p.epoll.Add(w.socket, key, unix.EPOLLIN|unix.EPOLLRDHUP); err != nil {
		return err
	}
	select {
	case err := <-w.failed:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *Poller) register(w *watch) (key int32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.lastKey++; p.lastKey == 0 || p.watches[p.lastKey] != nil; {
		p.lastKey++
	}
	p.watches[p.lastKey] = w
	return p.lastKey
}

// forget is called with mu held.
func (p *Poller) forget(key int32, w *watch) {
	delete(p.watches, key)
	_ = p.epoll.Remove(w.socket) // It fails only if the socket is no longer watched.
}

// Wake never blocks, and costs a system call only if the waiter is asleep.
func (p *Poller) Wake() {
	if p.state.Swap(woken) == asleep {
		_ = p.bell.Control(ring)
	}
}

func ring(bell uintptr) {
	one := uint64(1)
	unix.RawSyscall(unix.SYS_WRITE, bell, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
}

// Wait returns at due, or as soon as Wake has been called since it last returned. Meanwhile it reads
// the sockets, at least once. Bytes end the wait only if their consumer calls Wake.
func (p *Poller) Wait(due time.Time) error {
	p.due = due
	err := p.epoll.Await(p.boundPoll)
	p.state.Store(awake)
	return errors.Join(err, p.failure)
}

// poll reports whether the wait is over. If not, Go calls it again when there is a new event.
func (p *Poller) poll() (over bool) {
	p.wokeAt = time.Now()
	p.state.CompareAndSwap(asleep, awake)
	for more := true; more; {
		if more, _, p.failure = p.readReady(); p.failure != nil {
			return true
		}
		if p.state.Load() == woken || time.Until(p.due) <= 0 {
			return true
		}
	}
	if p.timerAt != p.due {
		p.timerAt = p.due
		_ = p.timer.Control(p.boundSetTimer)
	}
	return p.failure != nil || !p.state.CompareAndSwap(awake, asleep)
}

func (p *Poller) setTimer(timer uintptr) {
	left := max(time.Until(p.due), 1) // Zero would stop it.
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, timer, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0); errno != 0 {
		p.failure = os.NewSyscallError("timerfd_settime", errno)
	}
}

// ReadAhead reads the sockets once, on any goroutine, so that the next Wait has less to do. That Wait meets any failure again.
func (p *Poller) ReadAhead() {
	more, roused, _ := p.readReady()
	if roused { // That event comes only once, and was for a Wait that may be asleep.
		_ = p.bell.Control(ring)
	}
	if more {
		p.Wake()
	}
}

// readReady reads the sockets that have bytes, and reports whether it may have left some, and whether it took an event of the timer or the bell.
func (p *Poller) readReady() (more, roused bool, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	events, more, err := p.epoll.Ready()
	for _, event := range events {
		w := p.watches[event.Fd]
		if w == nil {
			roused = roused || event.Fd == 0
			continue
		}
		left, err := p.read(w)
		hungUp := event.Events&^unix.EPOLLIN != 0 // The end is behind those bytes, and no further event will tell of it.
		if more = more || left || hungUp; err != nil {
			p.forget(event.Fd, w)
			w.failed <- err
		}
	}
	return more, roused, err
}

func (p *Poller) read(w *watch) (left bool, _ error) {
	for range maxReads {
		n, err := w.socket.ReadNow(p.buffer[:])
		if err != nil {
			return false, err
		}
		p.arrived = p.buffer[:n]
		if err := w.consume(&p.arrived); err != ErrDrained {
			return false, err
		}
		if n < len(p.buffer) {
			return false, nil
		}
	}
	return true, nil
}

// arrived is the bytes of one read that have yet to be consumed.
type arrived []byte

func (a *arrived) Read(b []byte) (int, error) {
	if len(*a) == 0 {
		return 0, ErrDrained
	}
	n := copy(b, *a)
	*a = (*a)[n:]
	return n, nil
}
