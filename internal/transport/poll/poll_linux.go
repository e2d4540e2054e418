package poll

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

const (
	// maxReads bounds what one socket gives in one Wait, to 2 MiB. The rest stays in the kernel, and slows its sender.
	maxReads = 16
	// maxReady bounds the sockets that one Wait reads. Epoll puts the others first the next time.
	maxReady = 256
)

// The states of the goroutine that waits.
const (
	awake int32 = iota
	asleep
	woken
)

// Poller is an epoll instance that Go's own poller watches, so a sleeper costs no thread. Wait and
// Close belong to one goroutine. Any may call the rest.
//
// None of its system calls can block, so it makes them raw. An ordinary one would wake the
// runtime's monitor thread.
type Poller struct {
	epoll, timer, bell descriptor // The bell is an eventfd.
	state              atomic.Int32

	mu      sync.Mutex // Held while consumers run.
	watches map[int32]*watch
	lastKey int32 // Descriptors would not do as keys, since a closed one's number is soon used again.

	// These belong to Wait.
	boundPoll            func(epoll uintptr) bool // To bind these two methods for each wait would make garbage.
	boundSetTimer        func(timer uintptr)
	due, timerAt, wokeAt time.Time
	failure              error
	ready                [maxReady]unix.EpollEvent
	buffer               [readSize]byte
	arrived              arrived
}

// watch is a socket that the poller reads.
type watch struct {
	socket  *socket.Immediate
	consume Consumer
	failed  chan error
}

// New returns one that the caller must close.
func New() (*Poller, error) {
	p := &Poller{watches: map[int32]*watch{}}
	p.boundPoll, p.boundSetTimer = p.poll, p.setTimer
	err := errors.Join(
		p.epoll.open(unix.EpollCreate1(unix.EPOLL_CLOEXEC)),
		p.timer.open(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)),
		p.bell.open(unix.Eventfd(0, unix.EFD_CLOEXEC)),
	)
	if err == nil {
		// These two only end a sleep. They are edge-triggered, so neither ever needs to be read.
		err = errors.Join(p.add(p.timer, 0, unix.EPOLLIN|unix.EPOLLET), p.add(p.bell, 0, unix.EPOLLIN|unix.EPOLLET))
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// Close frees the poller. A later Wake does nothing.
func (p *Poller) Close() {
	for _, d := range []descriptor{p.epoll, p.timer, p.bell} {
		d.file.Close()
	}
}

// Read has the goroutine that calls Wait pass the bytes of conn to consume, which must not block. It
// returns when either fails, or ctx ends. Closing conn does not end it.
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
	if err := p.add(w.socket, key, unix.EPOLLIN); err != nil {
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
	_ = p.change(unix.EPOLL_CTL_DEL, w.socket, nil) // It fails only if the socket is no longer watched.
}

func (p *Poller) add(target syscall.RawConn, key int32, events uint32) error {
	return p.change(unix.EPOLL_CTL_ADD, target, &unix.EpollEvent{Events: events, Fd: key})
}

func (p *Poller) change(op int, target syscall.RawConn, event *unix.EpollEvent) error {
	var targetErr, changeErr error
	epollErr := p.epoll.Control(func(epoll uintptr) {
		targetErr = target.Control(func(fd uintptr) { changeErr = unix.EpollCtl(int(epoll), op, int(fd), event) })
	})
	return errors.Join(epollErr, targetErr, changeErr)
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
	err := p.epoll.Read(p.boundPoll)
	p.state.Store(awake)
	return errors.Join(err, p.failure)
}

// poll reports whether the wait is over. If not, Go calls it again when there is a new event.
func (p *Poller) poll(epoll uintptr) (over bool) {
	p.wokeAt = time.Now()
	p.state.CompareAndSwap(asleep, awake)
	for more := true; more; {
		more = p.readReady(epoll)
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

// readReady reads the sockets that have bytes, and reports whether it may have left some.
func (p *Poller) readReady(epoll uintptr) (more bool) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&p.ready)), maxReady, 0, 0, 0)
	if errno == unix.EINTR {
		return true
	} else if errno != 0 {
		p.failure = os.NewSyscallError("epoll_pwait", errno)
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range p.ready[:count] {
		w := p.watches[event.Fd]
		if w == nil {
			continue
		}
		left, err := p.read(w)
		if more = more || left; err != nil {
			p.forget(event.Fd, w)
			w.failed <- err
		}
	}
	return more || count == maxReady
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

// descriptor cannot be closed while a call of Control uses it.
type descriptor struct {
	syscall.RawConn
	file *os.File
}

func (d *descriptor) open(fd int, err error) error {
	if err != nil {
		return err
	}
	modeErr := unix.SetNonblock(fd, true) // Or Go's poller would not watch it.
	d.file = os.NewFile(uintptr(fd), "poller")
	d.RawConn, err = d.file.SyscallConn()
	return errors.Join(modeErr, err)
}
