package socket

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAnEventJustBeforeASleepEndsIt(t *testing.T) {
	e, err := NewEpoll()
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	defer time.AfterFunc(time.Minute, e.Close).Stop()
	var bell Descriptor
	if err := bell.Open(unix.Eventfd(0, unix.EFD_CLOEXEC)); err != nil {
		t.Fatal(err)
	}
	defer bell.Close()
	if err := e.Add(bell, 0, unix.EPOLLIN|unix.EPOLLET); err != nil {
		t.Fatal(err)
	}
	for round := range 10 {
		rung := false
		err := e.Await(func() bool {
			events, _, _ := e.Ready()
			if !rung {
				_, err := bell.file.Write([]byte{1, 0, 0, 0, 0, 0, 0, 1})
				rung = err == nil
			}
			return len(events) > 0
		})
		if err != nil {
			t.Fatalf("round %d slept through its event: %v", round, err)
		}
	}
}
