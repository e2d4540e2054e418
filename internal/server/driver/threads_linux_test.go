package driver

import (
	"errors"
	"runtime"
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

func TestALoopThatIsNoLongerStrainedLeavesItsThreadAsItFoundIt(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(fewestCoresForAide))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	priority := func() int {
		p, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	var a aide
	before := priority()
	if a.engage(true); a.favoured != (priority() == before-strainedNiceness) {
		t.Errorf("favoured is %v, and the priority has gone from %d to %d", a.favoured, before, priority())
	}
	if a.engage(false); priority() != before {
		t.Errorf("the priority was %d, and is %d", before, priority())
	}
}
