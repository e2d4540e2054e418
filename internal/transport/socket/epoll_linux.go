package socket

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Epoll is a set of descriptors that wakes a thread only while a goroutine waits for it. Go's runtime wakes
// one for every packet on a socket that it watches, whether or not anybody is reading.
//
// So the set lies within a second epoll, the gate, and the runtime watches only that. The gate is open only during Await.
// None of the frequent system calls can block, so they are raw. An ordinary one would wake the runtime's monitor thread.
//
// One goroutine at a time may call Await, and one Ready. Any may call the rest.
type Epoll struct {
	set, gate Descriptor

	// These are bound once, and keep their arguments and results here, so that a wait makes no garbage.
	boundCheck             func(gate uintptr) bool
	boundSwing, boundReady func(set uintptr)
	isOver                 func() bool
	gateFD                 uintptr
	isOpen                 bool
	events                 [256]unix.EpollEvent
	count                  int
	swingErr, readyErr     error
}

// NewEpoll returns one that the caller must close.
func NewEpoll() (*Epoll, error) {
	e := new(Epoll)
	e.boundCheck, e.boundSwing, e.boundReady = e.check, e.swing, e.ready
	gate, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = errors.Join(unix.SetNonblock(gate, true), e.gate.Open(gate, nil), e.set.Open(unix.EpollCreate1(unix.EPOLL_CLOEXEC)))
	}
	if err == nil {
		err = change(e.gate, unix.EPOLL_CTL_ADD, e.set, new(unix.EpollEvent))
	}
	if err != nil {
		e.Close()
		return nil, fmt.Errorf("make an epoll: %w", err)
	}
	return e, nil
}

// Close ends an Await, with an error.
func (e *Epoll) Close() {
	e.gate.Close()
	e.set.Close()
}

// Add watches a descriptor. Its events will bear key as their Fd.
func (e *Epoll) Add(target Controller, key int32, events uint32) error {
	return change(e.set, unix.EPOLL_CTL_ADD, target, &unix.EpollEvent{Events: events, Fd: key})
}

// Remove fails only if the descriptor is not watched.
func (e *Epoll) Remove(target Controller) error {
	return change(e.set, unix.EPOLL_CTL_DEL, target, nil)
}

func change(epoll Controller, op int, target Controller, event *unix.EpollEvent) error {
	var targetErr, changeErr error
	epollErr := epoll.Control(func(epoll uintptr) {
		targetErr = target.Control(func(fd uintptr) { changeErr = unix.EpollCtl(int(epoll), op, int(fd), event) })
	})
	return errors.Join(epollErr, targetErr, changeErr)
}

// Await calls isOver at once, and then whenever there are new events, until that returns true.
func (e *Epoll) Await(isOver func() bool) error {
	e.isOver = isOver
	return errors.Join(e.gate.Read(e.boundCheck), e.swingErr)
}

// check opens the gate only if it must sleep, and then asks again. An event that
// came just before would not end the sleep: the kernel may think that it has told of it.
func (e *Epoll) check(gate uintptr) (over bool) {
	for {
		over = e.isOver()
		if mustBeOpen := !over; e.isOpen == mustBeOpen {
			return over || e.swingErr != nil
		}
		e.gateFD, e.isOpen = gate, !over
		if closed := e.set.Control(e.boundSwing); closed != nil {
			e.swingErr = closed
		}
		if over {
			return true
		}
	}
}

func (e *Epoll) swing(set uintptr) {
	var event unix.EpollEvent
	if e.isOpen {
		event.Events = unix.EPOLLIN
	}
	if _, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, e.gateFD, unix.EPOLL_CTL_MOD, set, uintptr(unsafe.Pointer(&event)), 0, 0); errno != 0 {
		e.swingErr = os.NewSyscallError("epoll_ctl", errno)
	}
}

// Ready never waits. Its events are good until its next call, and more says that it may have left some.
func (e *Epoll) Ready() (events []unix.EpollEvent, more bool, err error) {
	e.count = 0
	closed := e.set.Control(e.boundReady)
	return e.events[:e.count], e.count == len(e.events), cmp.Or(closed, e.readyErr)
}

func (e *Epoll) ready(set uintptr) {
	count, errno := uintptr(0), unix.EINTR
	for errno == unix.EINTR {
		count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&e.events)), uintptr(len(e.events)), 0, 0, 0)
	}
	if errno != 0 {
		e.readyErr = os.NewSyscallError("epoll_pwait", errno)
	} else {
		e.count = int(count)
	}
}

// Controller lends its descriptor to a function, and cannot be closed meanwhile.
type Controller interface {
	Control(func(fd uintptr)) error
}

// Descriptor is a Controller that owns any kind of descriptor.
type Descriptor struct {
	syscall.RawConn
	file *os.File
}

// Open takes the results of the call that made the descriptor. The runtime watches it only if it is non-blocking now.
func (d *Descriptor) Open(fd int, err error) error {
	if err == nil {
		d.file = os.NewFile(uintptr(fd), "descriptor")
		d.RawConn, err = d.file.SyscallConn()
	}
	return err
}

// Close may be called more than once, and even if Open has failed.
func (d *Descriptor) Close() { _ = d.file.Close() }
