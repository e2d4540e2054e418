package driver

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// relaxTimers lets the kernel wake any of the process's sleeping threads up to slack late.
// It fails in a program that uses cgo, which then only costs more CPU.
func relaxTimers(slack time.Duration) error {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0); errno != 0 {
		return errno
	}
	return nil
}

// addToNiceness changes the calling thread's priority. To raise that takes CAP_SYS_NICE, or a LimitNICE such as the unit file's.
func addToNiceness(change int) error {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
	if err != nil {
		return err
	}
	const zero = 20 // The system call returns this less the niceness.
	if niceness := zero - priority + change; niceness >= -zero {
		return unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), niceness)
	}
	return unix.ERANGE
}
