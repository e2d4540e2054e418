package driver

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestWorkersDoEachTaskOnceAndPassAPanicOn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(6))
	var done [1000]atomic.Int32
	defer func() {
		if recover() != "broken" {
			t.Error("the node would carry on")
		}
		for i := range done {
			if n := done[i].Load(); n != 1 {
				t.Fatalf("task %d was done %d times", i, n)
			}
		}
	}()
	new(workers).Each(len(done), 4, func(i int) {
		if done[i].Add(1); i == 500 {
			panic("broken")
		}
	})
}

// Each task gets a goroutine of its own, so in most rounds the one that panics is not the caller's.
func TestAPanicIsPassedOnEvenFromTheLastWorkerToEnd(t *testing.T) {
	const tasks = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(tasks + 1))
	for last := range tasks {
		synctest.Test(t, func(t *testing.T) {
			defer func() {
				if recover() != "broken" {
					t.Errorf("the node would carry on after task %d", last)
				}
			}()
			new(workers).Each(tasks, tasks, func(i int) {
				if time.Sleep(time.Second); i == last {
					time.Sleep(time.Second)
					panic("broken")
				}
			})
		})
	}
}
