package driver

import (
	"runtime"
	"sync/atomic"
	"testing"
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
