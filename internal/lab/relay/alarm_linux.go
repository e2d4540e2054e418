package relay

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// alarm sleeps more exactly than Go's timers, which wait in whole milliseconds
// when the process is idle. It is a timerfd that Go's poller watches, so a
// sleeper costs no thread.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
	due  time.Time
	poll func(fd uintptr) bool // a.isDue, bound once so that sleeping makes no garbage.
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "timerfd")}
	a.poll = a.isDue
	a.raw, err = a.file.SyscallConn()
	return a, err
}

func (a *alarm) sleepUntil(due time.Time) {
	a.due = due
	a.raw.Read(a.poll)
	time.Sleep(time.Until(due)) // Only if the timer failed: late is better than early.
}

// isDue sets the timer if it is not yet time. Setting it also clears its last
// expiry, so it never needs to be read.
func (a *alarm) isDue(fd uintptr) bool {
	left := time.Until(a.due)
	if left <= 0 {
		return true
	}
	return unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}, nil) != nil
}

func (a *alarm) close() { a.file.Close() }
