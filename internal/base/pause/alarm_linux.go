package pause

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Alarm sleeps more exactly than Go's timers, which wait in whole milliseconds
// when the process is idle. It is a timerfd that Go's poller watches, so a
// sleeper costs no thread.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
	due  time.Time
	poll func(fd uintptr) bool // a.isDue, bound once so that sleeping makes no garbage.
}

// NewAlarm returns one that the caller must close.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	a := &Alarm{file: os.NewFile(uintptr(fd), "timerfd")}
	a.poll = a.isDue
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// SleepUntil returns no sooner than due. One goroutine may call it at a time.
func (a *Alarm) SleepUntil(due time.Time) {
	a.due = due
	a.raw.Read(a.poll)
	time.Sleep(time.Until(due)) // Only if the timer failed: late is better than early.
}

// SleepUntilUrgent is SleepUntil for a process whose threads may all be busy. Go then polls only every 10 ms,
// and the sleeper joins the end of the queue. A deadline is one of Go's own timers, which put it at the front.
func (a *Alarm) SleepUntilUrgent(due time.Time) {
	_ = a.file.SetReadDeadline(due) // Without one, it is only later.
	a.SleepUntil(due)
	_ = a.file.SetReadDeadline(time.Time{})
}

// isDue sets the timer if it is not yet time. Setting it also clears its last
// expiry, so it never needs to be read.
func (a *Alarm) isDue(fd uintptr) bool {
	left := time.Until(a.due)
	if left <= 0 {
		return true
	}
	return unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}, nil) != nil
}

// Close frees the alarm. A later sleep is only less exact.
func (a *Alarm) Close() { a.file.Close() }
