package driver

import (
	"errors"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheTimersOfEveryThreadAreRelaxed(t *testing.T) {
	err := relaxTimers(timerSlack)
	if errors.Is(err, syscall.ENOTSUP) {
		t.Skip("this test is linked with cgo, which a release is not")
	}
	// AllThreadsSyscall stops the program unless every thread gives the same answer.
	slack, _, _ := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_GET_TIMERSLACK, 0, 0)
	if err != nil || slack != uintptr(timerSlack) {
		t.Errorf("the slack is %d ns, with the error %v", slack, err)
	}
}
